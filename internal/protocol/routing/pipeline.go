package routing

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// MaxWindow bounds the requests that one lost connection leaves unanswered.
const MaxWindow = 4096

// PipelineOptions configures the reads, the scans or the writes of a Router.
type PipelineOptions struct {
	// ConnectionCount connections to the leader carry at most Window unanswered requests each.
	ConnectionCount, Window int
	// RetryTimeout is the age from which a request is no longer sent or resent.
	RetryTimeout time.Duration
	// DeduplicatedRetryTimeout, if not 0, is a shorter RetryTimeout for the class DeduplicatedWrite.
	DeduplicatedRetryTimeout time.Duration
}

// pipeline holds the reads, the scans or the writes of a shard, so that a read never waits for a commit.
type pipeline[P any] struct {
	PipelineOptions
	router *Router[P]
	// replyTimeout doubles whenever it closes a connection, so that a slow request is eventually answered.
	replyTimeout, minReplyTimeout time.Duration

	// unsent is ordered by start time. retries is unordered, bounded by the windows, and sent first.
	unsent, retries fifo.Queue[Request[P]]
	// backlog holds the requests with a Sender that found others waiting. They pass through unsent one at a time.
	backlog      fairQueue[P]
	pendingCount int // includes the requests in flight
	resultCount  int
	// queuedDuration counts the consecutive monitor intervals that ended with queued requests.
	queuedDuration time.Duration

	// replica, unless nil, takes the requests instead of the leader. Only reads have a replica or hedges.
	replica *Connection[P]
	hedges  hedgeLedger

	// available holds every connection that accepts requests, and some that no longer do.
	available fifo.Queue[*Connection[P]]
	// activeCount counts the active connections, of which dialingCount are not open yet.
	activeCount, dialingCount int

	backOffTimer Timer
	retryBudget  attemptBudget
	isBackingOff bool
	refusalCount int // back-off periods since the last result
}

// fullScanInterval is a multiple of MonitorInterval.
const fullScanInterval = 250 * time.Millisecond

// maxDialCount bounds a pipeline's concurrent dials, which must fit in the server's listen queue.
const maxDialCount = 16

// The budget of retries. An attempt is the resending of the queue after one back-off period.
const retryBurstCount, maxBudgetRetryDelay = 8, 200 * time.Millisecond

// replyTimeoutDecay is subtracted from a raised reply timeout in each MonitorInterval.
const replyTimeoutDecay = MonitorInterval / 50

func (p *pipeline[P]) initialize(router *Router[P], options PipelineOptions, replyTimeout time.Duration) {
	p.PipelineOptions, p.router, p.hedges = options, router, newHedgeLedger()
	p.replyTimeout, p.minReplyTimeout = replyTimeout, replyTimeout
	p.retryBudget = newAttemptBudget(retryBurstCount, maxBudgetRetryDelay)
	p.backOffTimer = router.host.NewTimer(func() {
		p.isBackingOff = false
		p.dispatchRequests()
	})
}

func (p *pipeline[P]) isConnected() bool { return p.activeCount-p.dialingCount == p.ConnectionCount }

func (p *pipeline[P]) queueRequest(request Request[P]) {
	if request.Sender != 0 && p.countUnsent() > 0 {
		p.backlog.pushRequest(request)
	} else {
		p.unsent.Push(request)
	}
}

// failOldestUnsent fails each sender's unsent requests up to the first that mustEnd rejects. Once in fullScanInterval,
// it examines the others too, because classes and callers have different timeouts.
func (p *pipeline[P]) failOldestUnsent(mustEnd func(*Request[P]) bool, cause error) {
	p.failUnsentRequests(mustEnd, mustEnd, cause)
}

// failUnsentRequests is failOldestUnsent with the condition mustEndInQueue for the full scan.
func (p *pipeline[P]) failUnsentRequests(mustEnd, mustEndInQueue func(*Request[P]) bool, cause error) {
	trim := func(queue *fifo.Queue[Request[P]]) {
		for queue.GetLength() > 0 && mustEnd(queue.Peek()) {
			p.failRequest(queue.Pop(), cause)
		}
		if p.queuedDuration%fullScanInterval == 0 {
			p.failMatchingRequests(queue, mustEndInQueue, cause)
		}
	}
	trim(&p.unsent)
	p.backlog.trimQueues(trim)
}

// failMatchingRequests keeps the order of the other requests, also if the host submits more at a failure.
func (p *pipeline[P]) failMatchingRequests(queue *fifo.Queue[Request[P]], mustEnd func(*Request[P]) bool, cause error) {
	var ended []Request[P]
	for range queue.GetLength() {
		if mustEnd(queue.Peek()) {
			ended = append(ended, queue.Pop())
		} else {
			queue.Push(queue.Pop())
		}
	}
	for _, request := range ended {
		p.failRequest(request, cause)
	}
}

func (p *pipeline[P]) countUnsent() int { return p.unsent.GetLength() + p.backlog.length }

func (p *pipeline[P]) hasQueued() bool { return p.countUnsent()+p.retries.GetLength() > 0 }

func (p *pipeline[P]) selectQueue() *fifo.Queue[Request[P]] {
	if p.retries.GetLength() > 0 {
		return &p.retries
	}
	if p.unsent.GetLength() == 0 && p.backlog.length > 0 {
		p.unsent.Push(p.backlog.popRequest())
	}
	return &p.unsent
}

// dispatchRequests starts whatever the queued requests need next: a search, a dial or a send.
func (p *pipeline[P]) dispatchRequests() {
	r := p.router
	if r.isClosed || !r.isEager && !p.hasQueued() {
		return
	}
	leader, isUsable := r.locator.GetLeader()
	if !isUsable {
		r.search.startSearch()
	}
	if p.isBackingOff {
		return
	}
	for isUsable && p.activeCount < p.ConnectionCount && p.dialingCount < maxDialCount {
		p.activateConnection(r.openConnection(leader))
	}
	if p.replica != nil {
		p.sendRequests(p.replica, MaxWindow)
		return
	}
	for isUsable && p.available.GetLength() > 0 {
		c := *p.available.Peek()
		// A write on a silent connection risks an unknown outcome. A read risks nothing, and holding
		// it back would double its latency on a slow node.
		if c.isActive && (p != &r.writes || !c.isSilent() || c.isNodeLagging()) {
			window := c.updateWindow()
			if p.sendRequests(c, window); c.inFlight.GetLength() < window {
				return
			}
		}
		p.available.Pop().isAvailable = false
	}
}

// sendRequests moves queued requests to c until window requests are in flight or its socket takes no more.
func (p *pipeline[P]) sendRequests(c *Connection[P], window int) {
	if !p.hasQueued() || !c.socket.CanSend() {
		return
	}
	isPrepared, now := p == &p.router.writes, p.router.host.ReadClock()
	for p.hasQueued() && c.inFlight.GetLength() < window && c.socket.CanSend() {
		switch queue := p.selectQueue(); {
		case p.isAbandoned(queue.Peek()):
			p.failRequest(queue.Pop(), context.Canceled)
		case p.isExpired(queue.Peek(), now): // after a pause of this process, expireRequests may not have run yet
			p.failRequest(queue.Pop(), p.describeRetryTimeout())
		case queue.Peek().Class == PlainWrite && c.isSilent():
			return
		case isPrepared:
			c.sendNextRequest(queue)
		default:
			isPrepared = true
			probe, isAcquiring := c.prepareReads()
			// The reply to a probe behind a quorum read grants the lease. Otherwise a backlog would need a second window of them.
			if c.sendNextRequest(queue); isAcquiring && p.hasQueued() {
				c.sendLeaseProbe(probe)
			}
			if p == &p.router.scans {
				c.verifyLeader()
			}
		}
	}
}

func (c *Connection[P]) sendNextRequest(queue *fifo.Queue[Request[P]]) {
	if queue.Peek().Class == PlainWrite {
		c.declareClass()
	}
	if queue.Peek().Class.IsWrite() {
		c.requestBackpressure()
	} else if queue.Peek().Slot == WholeShard {
		c.requestSlotReports()
	}
	c.prepareDeadline(queue.Peek())
	queue.Peek().acceptsLease, queue.Peek().leaseWindow = c.lease.timer.AcceptsLease(), c.lease.timer.GetWindow()
	c.socket.SendRequest(queue.Peek())
	c.inFlight.Push(queue.Pop())
}

// activateConnection makes c, a connection to the leader, carry new requests.
func (p *pipeline[P]) activateConnection(c *Connection[P]) {
	c.pipeline, c.isActive = p, true
	p.activeCount++
	if c.isOpen {
		p.offerConnection(c)
	} else {
		p.dialingCount++
	}
}

func (p *pipeline[P]) deactivateConnection(c *Connection[P]) {
	c.isActive = false
	p.activeCount--
	if !c.isOpen {
		p.dialingCount--
	}
}

func (p *pipeline[P]) offerConnection(c *Connection[P]) {
	if !c.isAvailable {
		c.isAvailable = true
		p.available.Push(c)
	}
}

func (p *pipeline[P]) isAbandoned(request *Request[P]) bool {
	return p.hedges.isObsolete(request.hedgeID) || p.router.host.IsCancelled(&request.Payload)
}

func (p *pipeline[P]) getRetryTimeout(class Class) time.Duration {
	if class == DeduplicatedWrite && p.DeduplicatedRetryTimeout != 0 {
		return p.DeduplicatedRetryTimeout
	}
	return p.RetryTimeout
}

func (p *pipeline[P]) isExpired(request *Request[P], now time.Duration) bool {
	return now-request.StartTime >= p.getRetryTimeout(request.Class)
}

func (p *pipeline[P]) failRequest(request Request[P], cause error) {
	if p.hedges.claimResult(request.hedgeID) {
		p.pendingCount--
		request.hedgeID = 0 // The host may submit it to another router, whose ledger would take it for an obsolete copy.
		p.router.host.FailRequest(request, cause)
	}
}

// retryRequest queues a request again after an attempt that brought no result, unless that is unsafe.
func (p *pipeline[P]) retryRequest(request Request[P], mayBeExecuted bool, cause error) {
	if p.hedges.isObsolete(request.hedgeID) {
		return
	}
	request.IsUncertain = request.IsUncertain || mayBeExecuted && request.Class.IsWrite()
	p.router.lastFailure = cause
	switch {
	case request.IsUncertain && request.Class == PlainWrite:
		p.failRequest(request, cause)
	case p.isExpired(&request, p.router.host.ReadClock()):
		p.failRequest(request, p.describeRetryTimeout())
	case p.router.shard.isMoved(request.Slot):
		p.failRequest(request, ErrSlotMoved)
	default:
		p.router.host.RecordRetry(request)
		p.retries.Push(request)
		p.beginBackOff()
	}
}

// beginBackOff suspends the whole pipeline, so that a refusing node sees one burst for each delay.
func (p *pipeline[P]) beginBackOff() {
	if !p.isBackingOff {
		p.isBackingOff = true
		p.refusalCount++
		now := p.router.host.ReadClock()
		delay := max(ComputeRetryDelay(p.refusalCount), min(p.retryBudget.computeDelay(now, p.resultCount), maxBudgetRetryDelay))
		p.retryBudget.recordAttempt(now + delay)
		p.backOffTimer.Reset(delay)
	}
}

func (p *pipeline[P]) describeRetryTimeout() error {
	timeout := p.RetryTimeout.String()
	if shorter := p.getRetryTimeout(DeduplicatedWrite); shorter != p.RetryTimeout {
		timeout += fmt.Sprintf(", or %v for DEBIT and CREDIT", shorter)
	}
	if p.router.lastFailure == nil {
		return fmt.Errorf("%w (%v)", ErrRetryTimeout, timeout)
	}
	// The last failure may be another request's, so it is text and not a wrapped cause.
	return fmt.Errorf("%w (%v); last failure on the shard: %s", ErrRetryTimeout, timeout, p.router.lastFailure.Error())
}

// expireRequests removes queued requests that are abandoned or older than RetryTimeout.
func (p *pipeline[P]) expireRequests() {
	if p.queuedDuration += MonitorInterval; !p.hasQueued() {
		p.queuedDuration = 0
		return
	}
	if p.router.shard.hasLostSlots { // A channel or a concurrent caller may have queued them after AdoptTable.
		p.returnMovedRequests(&p.retries)
		p.failOldestUnsent(func(request *Request[P]) bool { return p.router.shard.isMoved(request.Slot) }, ErrSlotMoved)
	}
	now, cause := p.router.host.ReadClock(), p.describeRetryTimeout()
	mustEnd := func(request *Request[P]) bool { return p.isAbandoned(request) || p.isExpired(request, now) }
	p.failMatchingRequests(&p.retries, mustEnd, cause)
	mustEndInQueue := mustEnd
	if host, isOrdering := p.router.host.(OrderingHost[P]); isOrdering {
		mustEndInQueue = func(request *Request[P]) bool {
			return p.hedges.isObsolete(request.hedgeID) || host.IsCancelledInQueue(&request.Payload) || p.isExpired(request, now)
		}
	}
	p.failUnsentRequests(mustEnd, mustEndInQueue, cause)
	p.refuseLateWrites(now)
}
