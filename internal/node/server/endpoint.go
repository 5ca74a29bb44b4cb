package server

import (
	"fmt"
	"os"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The server of a machine's endpoint has no replica. It parses, authenticates and limits its connections
// as a node does, and passes their reads and writes to a proxy.Connection.

// EndpointOptions is what such a server needs in place of Options.ID, Replica and Hints.
type EndpointOptions struct {
	Machine *proxy.Machine
	Port    int
	// LoopCount is the number of servers that share the limits of the process.
	LoopCount int
	// NodeDescriptorCount is the number of descriptors that the process needs for its attached nodes.
	NodeDescriptorCount int
	// GetHistory returns false while no node has joined a cluster.
	GetHistory func() (history raft.History, hasJoined bool)
}

// minEndpointDescriptorCount lets each loop admit some clients even if NodeDescriptorCount exceeds RLIMIT_NOFILE.
const minEndpointDescriptorCount = 256

// NewEndpoint returns the server of one event loop of an endpoint.
func NewEndpoint(options Options, endpoint EndpointOptions) *Server {
	s := newServer(options, endpoint.LoopCount, max(readDescriptorLimit()-endpoint.NodeDescriptorCount, minEndpointDescriptorCount))
	s.endpoint, s.sessions.Host = &endpoint, sessionHost{s}
	return s
}

// serveSharedGets is serveGets on an endpoint.
func (c *connection) serveSharedGets(input []byte) (consumed int) {
	s, batch := c.server, &c.server.getBatch
	for isBatchFull := true; isBatchFull && !c.session.IsFull() && !c.isEnding; {
		keys := batch.keys[:batch.parseRequests(&c.parser, input[consumed:], nil)]
		if len(keys) == 0 {
			break
		}
		maxOutputSize := min(s.getUnreadReplyLimit()-c.socket.CountUnsent(), c.GetQuota())
		replies, replyEnds := c.proxy.AppendGetReplies(s.sharedReplies[:0], c.version, keys, maxOutputSize, c.session.CanDefer())
		s.sharedReplies, isBatchFull = replies, len(replyEnds) == getBatchSize
		start, end := 0, 0
		for index, replyEnd := range replyEnds {
			if replyEnd == end {
				c.addReply(replies[start:end])
				c.parseRequest(input[consumed:])
				start = end
			}
			end, consumed = replyEnd, consumed+batch.sizes[index]
		}
		if start < end {
			c.addReply(replies[start:end])
		}
	}
	return consumed
}

// proxyRequest takes the place of queueDataCommand, and of an answer that needs a node. The node validates a write.
func (c *connection) proxyRequest(command *command, arguments [][]byte) (err error) {
	s := c.server
	request := proxy.Request{Command: &command.execution, Shard: proxy.AnyShard, Arguments: arguments, Version: c.version, NamesEndpoints: c.namesEndpoints}
	if command.answer == nil {
		if s.write.Keys, err = command.keys.appendKeys(s.write.Keys[:0], arguments); err != nil {
			return err
		}
		if len(s.write.Keys) == 0 {
			return fmt.Errorf("command %s addresses one shard, and this endpoint serves several: send it to a node", quoteArgument(arguments[0]))
		}
		if request.Slot, err = s.findSlot(s.write.Keys); err != nil {
			return err
		}
		request.Shard = slot.FindShard(request.Slot, s.options.Cluster.ShardCount)
	}
	if err := c.proxy.QueueRequest(&request); err != nil {
		c.isEnding = true // Only that makes every client ask another address for the slot map.
		return codedError("CLUSTERDOWN " + err.Error())
	}
	return nil
}

// answerEndpointLease answers "CLIENT LEASE mode [shard]". A client times the lease of each shard separately.
func (c *connection) answerEndpointLease(output []byte, acceptsLease bool, shardArguments [][]byte) ([]byte, error) {
	if len(shardArguments) == 0 && !acceptsLease {
		c.proxy.DeclineLeaseReads()
		return clientlease.AppendReport(output, clientlease.Report{}), nil
	}
	shardCount := c.server.options.Cluster.ShardCount
	if len(shardArguments) == 1 {
		if shard, isValid := resp.ParseInteger(shardArguments[0]); isValid && shard >= 0 && shard < int64(shardCount) {
			return clientlease.AppendReport(output, c.proxy.ProbeLease(int(shard), acceptsLease)), nil
		}
	}
	return nil, fmt.Errorf("on an endpoint, CLIENT LEASE needs one shard between 0 and %d after its mode", shardCount-1)
}

func (s *Server) listEndpointSections() []infoSection {
	cluster := s.options.Cluster
	history, hasJoined := s.endpoint.GetHistory()
	term := 0 // Clients use it only to recognize a node that has not joined.
	if hasJoined {
		term = 1
	}
	return []infoSection{
		{"Server", []infoField{
			{"server_name", serverName}, {"redis_version", redisVersion}, {"redis_mode", "cluster"},
			{"process_id", os.Getpid()}, {"tcp_port", s.endpoint.Port}, {"uptime_in_seconds", int64(time.Since(s.startTime).Seconds())},
		}},
		s.getClientsSection(),
		{"Persistence", []infoField{{"loading", 0}}},
		{"Replication", []infoField{{"role", "master"}, {"term", term}, {"read_mode", cluster.GetReadMode()}}},
		s.getClusterSection(history, infoField{"shard", "any"}),
		newKeyspaceSection(s.endpoint.Machine.SumLeaderKeys()),
	}
}
