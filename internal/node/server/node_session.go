package server

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// mapReloadDelay lets the hint of a new leader reach the other shards, from whose nodes redis-py may reload its
// slot map. The library makes its four attempts without a pause.
const mapReloadDelay = 500 * time.Millisecond

var errFormerMaster = codedError("TRYAGAIN this node is no longer the master of its shard: reload the slot map and count again")

// nodeSession is the Session of a connection to a node.
type nodeSession struct {
	session.Session
	server     *NodeServer
	connection *connection
	leaderWait *leaderWait // may be nil
	// writeOnlyCount is the number of writes before the first read.
	writeOnlyCount int
	hasRead        bool
	// verifiesIdentity marks the Go client and the gateway.
	reportsSlots, verifiesIdentity bool
	// isGateway is true after a gateway's library name.
	isGateway bool
}

// OpenSession implements Backend.
func (s *NodeServer) OpenSession(client Client, socket *eventloop.Conn) Session {
	n := &nodeSession{server: s, connection: client.(*connection)}
	n.Init(&s.sessions, n.connection, &socket.Output)
	return n
}

// mayServeGets reports whether the next request may take the fast path. It is false for a nil session.
func (n *nodeSession) mayServeGets() bool {
	return n != nil && n.IsEmpty() && !n.HasDeferredReads() && n.MayUseLease() && !n.HasRefusedWrite()
}

// ComputeRetention returns for how long the shard remembers a new request ID.
func (s *NodeServer) ComputeRetention() time.Duration {
	return s.options.Cluster.ComputeRequestIDLifetime(s.options.GetRetention()) + s.options.Cluster.Timing.ComputeMaxLogTimeGain()
}

func (s *NodeServer) setRetention(write *kv.Command) {
	write.Retention = s.ComputeRetention()
	write.HasExactRetention = s.replica.GetFeatureVersion() >= kv.ExactRetentionVersion
}

// dropUnsupportedUnixExpiry leaves only the TTL while a member may be unable to store the Unix time.
func (s *NodeServer) dropUnsupportedUnixExpiry(write *kv.Command) {
	if write.UnixExpiry != 0 && s.replica.GetFeatureVersion() < kv.UnixExpiryVersion {
		write.UnixExpiry = 0
	}
}

// QueueRequest implements Session. It redirects a request that belongs to another shard.
func (n *nodeSession) QueueRequest(request *DataRequest) error {
	s, keySlot := n.server, request.Slot
	isWrite := request.write != nil || request.transaction != nil
	if n.countDataRequest(isWrite); n.connection.transaction != nil {
		n.hideRedirectFromWatcher(request)
	}
	if keySlot == NoSlot {
		keySlot = 0
	} else if !s.slots.Contains(keySlot) && !n.MustQueueForOtherShard(keySlot, isWrite) {
		s.reply = s.sessions.AppendRedirect(s.reply[:0], keySlot, sessionHost{s}.FindSlotOwner(keySlot))
		if request.FilterReply != nil {
			s.reply = request.FilterReply(nil, s.reply)
		}
		n.connection.addReply(s.reply)
		return nil
	}
	s.traffic.recordKeys(isWrite, request.Keys)
	err := n.queueInShard(request, keySlot)
	if err == nil && request.FilterReply != nil {
		n.FilterLastReply(request.FilterReply)
	}
	return err
}

func (n *nodeSession) queueInShard(request *DataRequest, keySlot int) error {
	s, c, command := n.server, n.connection, request.command
	if request.answerOnNode != nil {
		c.addReply(request.answerOnNode(s))
		return nil
	}
	if request.program != nil {
		return n.queueProgram(request, keySlot)
	}
	if request.transaction != nil {
		return n.QueueTransaction(request.transaction, request.Version, keySlot)
	}
	if request.write != nil {
		return n.QueueWrite(&command.execution, request.Version, keySlot, request.write)
	}
	if command.isSummedOverShards && n.MayCountFormerMaster() && s.hasOtherLeader() {
		// A close makes redis-py reload its slot map and ask the masters again. So does CLUSTERDOWN, but at that
		// error its asyncio client aborts the commands of all tasks, and resends their writes.
		c.isEnding, c.earliestCloseTime = true, time.Now().Add(mapReloadDelay)
		return nil
	}
	if command.isSummedOverShards && n.IsDemotionPending() && s.hasOtherLeader() {
		return errFormerMaster // After a close, ioredis would drop this node without reloading its slot map.
	}
	n.QueueRead(n.selectRead(command), request.Version, keySlot, request.Arguments[1:])
	if n.connection.transaction != nil {
		n.selectReplicaForWatcher(request)
	}
	return nil
}

// hasOtherLeader reports whether another node leads this shard and is not silent.
func (s *NodeServer) hasOtherLeader() bool {
	route := s.replica.GetRoute()
	return !route.IsLeaderSilent && s.findOtherLeader(route) != nil
}
