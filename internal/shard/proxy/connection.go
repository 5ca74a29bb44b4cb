package proxy

import (
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// AnyShard is the Shard of a request that every node can answer.
const AnyShard = -1

// The limits of one stream of deferred requests. A node that stops leaves most of the session's size to the others. The
// count exceeds the window of the Go client, which leaves the endpoint after a refusal.
const (
	maxDeferredCount = 2 * session.MaxQueuedRequests
	maxDeferredSize  = session.MaxQueuedSize / 4
)

const backlogMessage = "TRYAGAIN overloaded: too many requests of this connection are waiting for one node"

// ErrNoNode means that a request was not executed, and that the connection should end.
var ErrNoNode = errors.New("no node of this machine responds")

// Request is a valid request of a client.
type Request struct {
	Command     *session.Command
	Shard, Slot int
	// Arguments starts with the command name.
	Arguments [][]byte
	Version   resp.Version
	// NamesEndpoints makes redirects and slot maps name endpoints instead of nodes.
	NamesEndpoints bool
}

// shardState is what the fast path needs to know of a connection's use of a shard.
type shardState struct {
	// These give the mode of the last CLIENT LEASE. Before the first, the node's read mode decides.
	isLeaseOn, isLeaseOff bool
	// hasOrderedRequests is true while a request that the next one must follow is unanswered.
	hasOrderedRequests bool
}

func (s shardState) acceptsLease(n *Node) bool {
	return s.isLeaseOn || !s.isLeaseOff && !n.RequiresClientLease
}

// Connection holds the unanswered requests of one client. Those of one shard execute in order, unless they are deferred.
type Connection struct {
	machine *Machine
	session *session.Session
	client  session.Connection
	shards  []shardState
	streams []*stream
	// redirectingNode sent the last redirect. It also supplies the next slot map, so that the two agree.
	redirectingNode *Node
	hasPausedStream bool
}

// NewConnection returns a connection whose replies go to replies, the session of client.
func (m *Machine) NewConnection(replies *session.Session, client session.Connection) *Connection {
	return &Connection{machine: m, session: replies, client: client, shards: make([]shardState, m.options.ShardCount)}
}

// ResetLeaseReads restores the mode of a new connection.
func (c *Connection) ResetLeaseReads() { c.resetLeaseModes(false) }

// DeclineLeaseReads gives the following reads of all shards a quorum.
func (c *Connection) DeclineLeaseReads() { c.resetLeaseModes(true) }

func (c *Connection) resetLeaseModes(isOff bool) {
	for shard := range c.shards {
		c.shards[shard].isLeaseOn, c.shards[shard].isLeaseOff = false, isOff
	}
}

// ProbeLease handles the probe of a client-timed lease of shard.
func (c *Connection) ProbeLease(shard int, acceptsLease bool) clientlease.Report {
	c.shards[shard].isLeaseOn, c.shards[shard].isLeaseOff = acceptsLease, !acceptsLease
	if n := c.machine.shardNodes[shard]; n.isReadable() {
		return n.Reader.ReportClientLease()
	}
	return clientlease.Report{}
}

// QueueRequest answers, holds or forwards r, which is valid only during the call.
func (c *Connection) QueueRequest(r *Request) error {
	isWrite, isDeferred := r.Command.AppendResult != nil, c.session.CanDefer()
	s := c.selectStream(r.Shard, isWrite && isDeferred)
	if s == nil {
		return ErrNoNode
	}
	if isWrite && !c.session.AcceptsDeferral() && c.session.RefusePipelinedWrite(r.Shard, r.Slot) {
		return nil
	}
	if isDeferred && (s.countRequests() >= maxDeferredCount || s.size >= maxDeferredSize) {
		c.session.AddReply(resp.AppendError(nil, backlogMessage))
		return nil
	}
	requestMode := mode{version: r.Version, namesEndpoints: r.NamesEndpoints, acceptsFollower: c.session.AcceptsFollowerReads()}
	if r.Shard != AnyShard {
		shard := &c.shards[r.Shard]
		requestMode.acceptsLease, shard.hasOrderedRequests = shard.acceptsLease(s.node), shard.hasOrderedRequests || !isDeferred
	}
	reservation := c.session.ReserveReply(isWrite)
	if r.Command.ReadsOnlyValues && len(r.Arguments) <= maxLocalKeyCount && requestMode.acceptsLease && s.mayReadLocally() {
		s.holdRead(r, requestMode, reservation)
		return nil
	}
	if !isDeferred && !defect.WriteOvertakesHeldRead {
		s.forwardHeldReads()
	}
	s.forwardRequest(r.Arguments, requestMode, reservation)
	return nil
}

// selectStream keeps a stream that has requests, even to another shard's node: a write must not execute ahead
// of the client's retry of a redirected one. It returns nil if no node responds.
func (c *Connection) selectStream(shard int, carriesDeferredWrites bool) *stream {
	preferred := c.redirectingNode
	if shard == AnyShard {
		c.redirectingNode = nil
	} else {
		preferred = c.machine.shardNodes[shard]
	}
	if index := slices.IndexFunc(c.streams, func(s *stream) bool { return s.shard == shard && s.carriesDeferredWrites == carriesDeferredWrites }); index >= 0 {
		s := c.streams[index]
		if s.node == preferred || s.countRequests() > 0 || shard != AnyShard && !c.machine.isResponding(preferred) {
			return s
		}
		s.close()
	}
	n := c.machine.selectNode(preferred)
	if n == nil {
		return nil
	}
	s := &stream{connection: c, node: n, shard: shard, carriesDeferredWrites: carriesDeferredWrites}
	s.element, c.streams = n.streams.PushBack(s), append(c.streams, s)
	return s
}

// ResumeStreams must be called whenever the session advances.
func (c *Connection) ResumeStreams() {
	if !c.hasPausedStream {
		return
	}
	c.hasPausedStream = false
	for _, s := range c.streams {
		if s.isPaused && c.session.CanSupplyReply(s.forwarded.Peek().Reservation) {
			s.isPaused = false
			s.transport.ResumeInput()
		}
		c.hasPausedStream = c.hasPausedStream || s.isPaused
	}
}

// Close abandons the requests. Forwarded writes may still commit.
func (c *Connection) Close() {
	for len(c.streams) > 0 {
		c.streams[len(c.streams)-1].close()
	}
}
