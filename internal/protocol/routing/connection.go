package routing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

var (
	errLeaderChanged = errors.New("another node became the leader")
	errNodeExited    = errors.New("the node has exited")
	errUnused        = errors.New("the connection is no longer needed")
	errWriteExpired  = fmt.Errorf("a DEBIT or CREDIT is unanswered %v after RetryTimeout", WriteTimeout)
)

// Connection is the router's state of one socket. It matches replies to requests in order, or by the markers of package unordered.
// The host reports the socket's events to it. After HandleClose, it ignores them.
type Connection[P any] struct {
	router   *Router[P]
	pipeline *pipeline[P] // nil while it has carried only probes
	address  string
	socket   Socket[P]
	gateway  gatewayRoute

	inFlight      fifo.Queue[Request[P]]
	answeredCount int // requests that have left inFlight
	hedgedCount   int // requests, from the first, that need no further copy
	deferred      unordered.Tracker[deferredRead[P]]
	wait          waitMeter
	lease         connectionLease
	deadline      nodeDeadline
	congestion    congestionWindow
	commands      fifo.Queue[command]
	onOpen        func() // may be nil
	// silence counts monitor intervals and not elapsed time, so a pause of this process adds little.
	silence time.Duration
	// nodeSilence is silence, but any connection to the same address resets it.
	nodeSilence time.Duration
	// lagEndTime is until when the node counts as lagging.
	lagEndTime time.Duration

	isOpen      bool
	isActive    bool // leads to the leader and takes new requests
	isAvailable bool // is in pipeline.available
	isRetired   bool // was active, and only awaits replies
	isClosed    bool

	// isAwaitingLeader means that CLUSTER WAITLEADER is unanswered, and lacksLeaderWait that the node has rejected it.
	isAwaitingLeader, lacksLeaderWait bool
	hasSlotReports                    bool
}

// command is an unanswered command of the router itself.
type command struct {
	precedingCount int // requests that the connection sent before it
	handleReply    func(resp.Reply)
}

func (r *Router[P]) openConnection(address string) *Connection[P] {
	c := &Connection[P]{router: r, address: address}
	c.lease.timer.Suspension = r.suspension
	r.connections = append(r.connections, c)
	c.socket = r.host.OpenSocket(c)
	return c
}

// GetAddress returns the host and port of the node.
func (c *Connection[P]) GetAddress() string { return c.address }

// IsActive reports whether c leads to the presumed leader and takes new requests.
func (c *Connection[P]) IsActive() bool { return c.isActive }

// HandleOpen reports that the socket is ready for requests.
func (c *Connection[P]) HandleOpen() {
	if c.isClosed {
		return
	}
	c.isOpen = true
	if c.isActive {
		c.pipeline.dialingCount--
	}
	if c.onOpen != nil {
		c.onOpen()
	}
	c.HandleProgress()
}

// HandleReply takes the next reply. If hasResult is true, reply ends request: it is an answer or a Final error.
func (c *Connection[P]) HandleReply(reply *resp.Reply) (request Request[P], hasResult bool) {
	if c.isClosed {
		return request, false
	}
	c.silence = 0
	switch next := c.commands.Peek(); {
	case unordered.IsThrottled(reply):
		c.reduceWindow()
		return request, false
	case unordered.IsExit(reply):
		c.closeConnection(errNodeExited, false)
		return request, false
	case unordered.IsQuorumBegin(reply) || unordered.IsQuorumEnd(reply):
		c.lease.isQuorumReply = unordered.IsQuorumBegin(reply)
		return request, false
	case unordered.IsResumed(reply):
		if err := c.deferred.ResumeRequest(reply); err != nil {
			c.HandleClose(err)
		}
		return request, false
	case c.deferred.IsResuming():
		request = c.deferred.TakeResumed().request
	case next != nil && next.precedingCount == c.answeredCount:
		c.commands.Pop().handleReply(*reply)
		return request, false
	case c.inFlight.GetLength() == 0:
		c.HandleClose(fmt.Errorf("%w: a reply of type %q arrived without a request", resp.ErrProtocol, reply.Kind))
		return request, false
	default:
		request = c.inFlight.Pop()
		c.answeredCount++
	}
	if unordered.IsDeferred(reply) {
		c.deferred.DeferRequest(deferredRead[P]{request: request, deferralTime: c.router.host.ReadClock()})
		return request, false
	}
	if reply.Kind == resp.KindError && ClassifyError(reply.Bytes) != Final {
		c.handleRefusal(request, reply.Bytes)
		return request, false
	}
	if request.acceptsLease && !c.isReplyInWindow(request.leaseWindow) {
		c.pipeline.retryRequest(request, false, errLateReply)
		return request, false
	}
	if !c.pipeline.hedges.claimResult(request.hedgeID) {
		return Request[P]{}, false
	}
	c.pipeline.resultCount++
	c.pipeline.refusalCount = 0
	c.pipeline.pendingCount--
	return request, true
}

// HandleDialEnd reports that a handshake follows. The kernel also accepts connections for a paused process.
func (c *Connection[P]) HandleDialEnd() { c.silence = 0 }

// HandleProgress reports that the node has sent something: a step of the handshake, a part of a
// reply, or replies that HandleReply has just taken.
func (c *Connection[P]) HandleProgress() {
	c.silence, c.lease.arrivalTime = 0, 0
	c.resetNodeSilence()
	if c.isRetired {
		c.retireConnection()
	}
	c.ResumeSending()
}

// ResumeSending reports that Socket.CanSend may be true again.
func (c *Connection[P]) ResumeSending() {
	if c.isActive && c.isOpen {
		c.pipeline.offerConnection(c)
	}
	if c.pipeline != nil {
		c.pipeline.dispatchRequests()
	}
}

// HandleClose closes the socket because of cause, and retries or fails the requests in flight.
func (c *Connection[P]) HandleClose(cause error) { c.closeConnection(cause, true) }

// closeConnection is HandleClose. mayBeExecuted applies to the requests in flight.
func (c *Connection[P]) closeConnection(cause error, mayBeExecuted bool) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.socket.Close()
	r, p := c.router, c.pipeline
	r.connections = slices.DeleteFunc(r.connections, func(other *Connection[P]) bool { return other == c })
	cause = fmt.Errorf("connection to %s: %w", c.address, cause)
	for read := range c.deferred.IterateRequests() {
		p.retryRequest(read.request, true, cause)
	}
	for c.inFlight.GetLength() > 0 {
		p.retryRequest(c.inFlight.Pop(), mayBeExecuted, cause)
	}
	if c.isActive || errors.Is(cause, ErrWrongNode) {
		r.lastFailure = cause
	}
	if c.isActive {
		p.deactivateConnection(c)
		if p.replica == nil {
			p.beginBackOff() // bounds the dial rate if a node answers probes but drops connections
		}
		r.search.reportFailure(c.address, "", cause)
		if p == &r.reads && p.replica == nil {
			r.fallback.handleLoss()
		}
	}
	r.search.removeProbe(c)
	r.fallback.removeCandidate(c)
}

// sendCommand requires an open connection. handleReply is not called if the connection closes first.
func (c *Connection[P]) sendCommand(handleReply func(resp.Reply), arguments ...string) {
	c.commands.Push(command{precedingCount: c.countSent(), handleReply: handleReply})
	c.socket.SendCommand(arguments...)
}

// runWhenOpen calls task now, or else once the connection is open.
func (c *Connection[P]) runWhenOpen(task func()) {
	if c.isOpen {
		task()
	} else {
		c.onOpen = task
	}
}

func (c *Connection[P]) handleRefusal(request Request[P], text []byte) {
	class := ClassifyError(text)
	redirect, _ := ParseMoved(text, c.address)
	c.pipeline.retryRequest(request, class == Uncertain, &RefusalError{Message: string(text)})
	if _, isUsable := c.router.locator.GetLeader(); class == Moved && c.isActive && isUsable {
		if !c.router.shard.isMoved(request.Slot) && c.mayFollowRedirect(redirect) {
			c.router.search.reportFailure(c.address, redirect, nil)
		}
	} else if c == c.pipeline.replica {
		c.reportUnlistedRedirect(redirect)
		c.router.search.continueSearch() // an election may be under way
	}
	if request.Class.IsWrite() && class != Uncertain {
		c.retireConnection() // The node executes no further write of this connection.
	}
}

func (c *Connection[P]) countSent() int { return c.answeredCount + c.inFlight.GetLength() }

func (c *Connection[P]) isWaiting() bool {
	return !c.isOpen || c.countUnanswered()+c.commands.GetLength() > 0
}

func (c *Connection[P]) isSilent() bool { return c.silence >= SuspicionTimeout }

// checkSilence runs every MonitorInterval.
func (c *Connection[P]) checkSilence() {
	if !c.isWaiting() {
		return
	}
	c.silence, c.nodeSilence = c.silence+MonitorInterval, c.nodeSilence+MonitorInterval
	switch {
	case c.hasExpiredWrite():
		c.HandleClose(errWriteExpired)
	case c.silence >= ReadTimeout && c.router.shard.isMoved(WholeShard):
		c.closeAfterSilence() // No probe would find a successor, because every node redirects ProbeKey.
	case c.isRetired:
		c.retireConnection()
	case !c.isTimedOut():
		c.pingSilentNode()
	case c.silence >= c.getMaxSilence():
		c.closeAfterSilence()
	default:
		c.router.search.handleTimeout(c)
	}
}

// hasExpiredWrite reports whether the socket must be closed so that it cannot deliver a resent write after the
// expiry of its request ID. An attempt that was sent just before RetryTimeout still gets WriteTimeout.
func (c *Connection[P]) hasExpiredWrite() bool {
	if c.pipeline != &c.router.writes {
		return false
	}
	expiryTime := c.router.host.ReadClock() - WriteTimeout
	for index := range c.inFlight.GetLength() {
		if request := c.inFlight.PeekAt(index); request.Class == DeduplicatedWrite && c.pipeline.isExpired(request, expiryTime) {
			return true
		}
	}
	return false
}

// isTimedOut reports whether c is either broken or leads to a slow node. A second connection shows which.
func (c *Connection[P]) isTimedOut() bool {
	if c.isActive && c.isOpen {
		return c.silence >= c.pipeline.replyTimeout
	}
	return c.silence >= ReadTimeout
}

// getMaxSilence returns the time after which a reply is useless. A dial or a probe also serves later requests.
func (c *Connection[P]) getMaxSilence() time.Duration {
	if c.countUnanswered() > 0 {
		return c.pipeline.RetryTimeout
	}
	return max(c.router.reads.RetryTimeout, c.router.writes.RetryTimeout, DefaultRetryTimeout)
}

func (c *Connection[P]) closeAfterSilence() { c.HandleClose(fmt.Errorf("no reply for %v", c.silence)) }

// Retire makes the next requests take a new connection. It may follow a result of HandleReply.
func (c *Connection[P]) Retire() {
	c.retireConnection()
	c.ResumeSending()
}

// retireConnection sends no more requests on c, and closes the connection unless replies still arrive.
func (c *Connection[P]) retireConnection() {
	if c.isRetired = true; c.isActive {
		c.pipeline.deactivateConnection(c)
	}
	switch {
	case c.countUnanswered() == 0 || c.isSilent() && c.router.GetLeader() != c.address && !c.mayAnswerPlainWrite():
		c.HandleClose(errLeaderChanged)
	case c.silence >= c.pipeline.replyTimeout: // a leader may hold the writes behind a refused one
		c.closeAfterSilence()
	}
}
