package server

import (
	"bytes"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// The number in a stream key selects the shard. Its hash tag only shortens the route: the slot can move, and a shard may have none.

// FeedForwarder is implemented by the Backend of a gateway.
type FeedForwarder interface {
	// ForwardFeedCommand executes FEEDS or FEEDREAD without regard to slots. It calls handleReply later, on the loop.
	ForwardFeedCommand(arguments [][]byte, handleReply func(reply []byte))
}

func runFeeds(c *connection, arguments [][]byte) error {
	s, isNode := c.server.backend.(*NodeServer)
	if !isNode {
		c.forwardFeedCommand(arguments, c.pauseUntilReply())
		return nil
	}
	if s.getFeedIncarnation() == "" {
		return codedError("TRYAGAIN this server has not reached its cluster yet")
	}
	c.SpendQuota(scanCost)
	filterReply := c.pauseUntilReply()
	s.runAfterConfirmation(c, filterReply, func() error {
		c.addReply(filterReply(nil, resp.AppendCommand(nil, feedstream.ListKeys(s.getFeedIncarnation(), s.directory.cluster.CountFeeds(), s.slotMap)...)))
		return nil
	})
	return nil
}

// runAfterConfirmation calls answer once the node's list of shards is proven current. An error goes to filterReply.
func (s *NodeServer) runAfterConfirmation(c *connection, filterReply session.ReplyFilter, answer func() error) {
	s.options.ConfirmFeeds(func(err error) {
		if c.session.IsClosed() {
			return
		}
		if err != nil {
			err = codedError(fmt.Sprintf("TRYAGAIN this node cannot confirm its list of shards: %.300q", err))
		} else {
			err = answer()
		}
		if err != nil {
			c.addReply(filterReply(nil, appendError(nil, err)))
		}
		c.advanceQueue()
	})
}

func runFeedRead(c *connection, arguments [][]byte) error {
	if options := arguments[5:]; len(options) > 1 || len(options) == 1 && !isKeyword(options[0], "status") {
		return errSyntax
	}
	if c.node != nil {
		return c.queueFeedRead(arguments, func(output, reply []byte) []byte { return append(output, reply...) })
	}
	err := c.queueFeedRead(cloneArguments(arguments), c.pauseUntilReply())
	if err != nil {
		c.streamRead = nil
	}
	return err
}

// pauseUntilReply accepts no further request until its result has run.
func (c *connection) pauseUntilReply() session.ReplyFilter {
	c.streamRead = &streamRead{connection: c}
	return func(output, reply []byte) []byte {
		c.streamRead = nil
		return append(output, reply...)
	}
}

func (c *connection) forwardFeedCommand(arguments [][]byte, filterReply session.ReplyFilter) {
	c.server.backend.(FeedForwarder).ForwardFeedCommand(arguments, func(reply []byte) {
		if !c.session.IsClosed() {
			c.addReply(filterReply(nil, reply))
			c.advanceQueue()
		}
	})
}

// queueFeedRead takes the arguments of FEEDREAD, which a gateway keeps, and DataRequest.FilterReply.
func (c *connection) queueFeedRead(arguments [][]byte, filterReply session.ReplyFilter) error {
	if err := c.locateKeys(&feedReadCommand, arguments); err != nil {
		return err
	}
	request := &c.server.request
	if request.FilterReply = filterReply; c.node != nil {
		return c.node.routeFeedRead(request, false)
	}
	request.FilterReply = func(output, reply []byte) []byte {
		if !bytes.HasPrefix(reply, []byte("-ASK ")) {
			return filterReply(output, reply)
		}
		c.forwardFeedCommand(arguments, filterReply)
		return output
	}
	return c.session.QueueRequest(request)
}

// postponeFeedRead routes request again after a confirmation.
func (n *nodeSession) postponeFeedRead(request *DataRequest) {
	c, arguments, filterReply := n.connection, cloneArguments(request.Arguments), request.FilterReply
	if c.streamRead == nil { // An XREAD has paused the connection already.
		filterReply = c.pauseUntilReply()
	}
	n.server.runAfterConfirmation(c, filterReply, func() error {
		if err := c.locateKeys(&feedReadCommand, arguments); err != nil {
			return err
		}
		c.server.request.FilterReply = filterReply
		return n.routeFeedRead(&c.server.request, true)
	})
}

// routeFeedRead needs a confirmation for a shard without slots: it may have started, or have been retired and added again elsewhere.
func (n *nodeSession) routeFeedRead(request *DataRequest, isConfirmed bool) error {
	s, cluster, key := n.server, n.server.directory.cluster, request.Keys[0]
	incarnation, shard, isValid := feedstream.ParseKey(key)
	if own := s.getFeedIncarnation(); !isValid || shard >= cluster.CountFeeds() || own != "" && own != incarnation {
		return codedError(fmt.Sprintf("%s key %s is not the feed of a shard of this cluster: FEEDS lists the stream keys, and there are no other streams",
			feedstream.CodeStream, quoteArgument(key)))
	}
	retiredEnd := kv.FeedBeginning
	if shard < len(cluster.FeedEnds) {
		retiredEnd = cluster.FeedEnds[shard]
	}
	hasSlots := shard < cluster.ShardCount && len(s.slotMap.GetSlots(shard)) > 0
	isAbsent := shard >= cluster.ShardCount || cluster.IsShardStarting(shard) && !hasSlots
	needsConfirmation := !isConfirmed && (isAbsent || shard == s.self.shard && !hasSlots)
	switch {
	case needsConfirmation && n.isGateway: // The wait would delay all clients that share the connection.
		return newFeedRedirect(request, s.self.address)
	case needsConfirmation:
		n.postponeFeedRead(request)
	case isAbsent:
		stream := kv.FeedStream{RetiredEnd: retiredEnd, IsStarting: shard < cluster.ShardCount}
		n.connection.addReply(request.FilterReply(nil, appendFeedPage(nil, stream, feedStatus{hasMoved: true}, &session.Request{Arguments: request.Arguments[1:]})))
	case shard == s.self.shard:
		s.feed.retiredEnd = retiredEnd
		n.countDataRequest(false)
		n.QueueRead(s.getFeedExecution(), request.Version, request.Slot, request.Arguments[1:])
		n.FilterLastReply(request.FilterReply)
	case shard == s.slotMap.FindShard(request.Slot):
		s.sessions.Counters.Redirects++
		return codedError(fmt.Sprintf("MOVED %d %s", request.Slot, s.chooseMaster(shard).address))
	default:
		return newFeedRedirect(request, s.chooseMaster(shard).address)
	}
	return nil
}

func newFeedRedirect(request *DataRequest, address string) error {
	return codedError(fmt.Sprintf("ASK %d %s", request.Slot, address))
}

func (s *NodeServer) getFeedExecution() *session.Command {
	if s.feed.execution == nil {
		s.feed.execution = &session.Command{Cost: errorCost, IgnoresSlotTable: true, AppendRead: func(output []byte, state *kv.State, r *session.Request) []byte {
			status := feedStatus{epochKey: s.replica.ComputeEpochKey()}
			if hasStatusOption(r.Arguments) {
				s.replica.RefreshTimestamp()
				status.timestamp, status.servedSlots, status.hasMoved = state.GetTimestamp(), s.ListServedSlots(), s.mayHaveMovedSlots()
			}
			return appendFeedPage(output, kv.FeedStream{State: state, RetiredEnd: s.feed.retiredEnd}, status, r)
		}}
	}
	return s.feed.execution
}

// getFeedIncarnation returns "" on a node that has yet to learn its incarnation.
func (s *NodeServer) getFeedIncarnation() string {
	if term := s.replica.GetRoute().Term; term != s.feed.term {
		status := s.replica.GetStatus()
		s.feed.term, s.feed.incarnation = term, status.GetHistory().Origin.String()
	}
	return s.feed.incarnation
}

// answerAsking accepts what cluster clients send after an ASK. A node needs no such permission.
func answerAsking(_ *connection, output []byte, _ [][]byte) ([]byte, error) {
	return append(output, "+OK\r\n"...), nil
}
