package bench

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// pipelinedWindow bounds the unanswered requests of a pipelined connection.
	pipelinedWindow = 4096
	// maxUnsentSize bounds the bytes of one write, so that a burst of large values does not delay the reads.
	maxUnsentSize = 32 << 10
	// maxDialCount bounds a pipeline's concurrent dials, which must fit in the server's listen queue.
	maxDialCount = 16
)

// pipeline holds the reads or the writes of one route, and their connections.
type pipeline struct {
	driver *loopDriver
	route  *route
	op     operation

	// backlog holds requests that were never sent, oldest first. retries is sent first, and is
	// bounded by the windows of the connections.
	backlog, retries fifo.Queue[request]
	backlogLimit     int

	connections []*connection           // includes retired ones that await replies
	available   fifo.Queue[*connection] // have room in their window, or have been retired since
	window      int
	// activeCount includes dialingCount and excludes retired connections.
	targetCount, activeCount, dialingCount int

	isDeferred   bool // is in driver.deferred
	backOffTimer *eventloop.Timer
	refusalCount int // back-off periods since the last answer
}

func newPipeline(r *route, op operation, connectionCount, backlogLimit int) *pipeline {
	p := &pipeline{driver: r.driver, route: r, op: op, targetCount: connectionCount, backlogLimit: backlogLimit, window: r.driver.options.PipelineDepth}
	if r.driver.options.ConnectionCount == 0 {
		p.window = pipelinedWindow
	}
	p.backOffTimer = r.driver.loop.NewTimer(p.dispatchRequests)
	return p
}

func (p *pipeline) isConnected() bool { return p.activeCount-p.dialingCount == p.targetCount }

func (p *pipeline) submitRequest(req *request, now time.Duration) {
	if p.backlog.GetLength() >= p.backlogLimit {
		p.driver.failRequest(req, FailureBacklog, now)
		return
	}
	p.driver.pendingCount++
	p.backlog.Push(*req)
	p.dispatchRequests()
}

// dispatchRequests opens the missing connections and sends as many requests as the windows allow.
func (p *pipeline) dispatchRequests() {
	leader, isUsable := p.route.locator.GetLeader()
	if !isUsable || p.backOffTimer.IsScheduled() {
		return
	}
	for p.activeCount < p.targetCount && p.dialingCount < maxDialCount {
		openConnection(p, leader)
	}
	for p.backlog.GetLength()+p.retries.GetLength() > 0 && p.available.GetLength() > 0 {
		c := *p.available.Peek()
		switch {
		case c.isRetired:
		case c.isSilent():
			// Its next reply makes it available again.
		case c.socket.CountUnsent() >= maxUnsentSize:
			p.deferDispatch()
			return
		case p.retries.GetLength() > 0:
			c.sendRequest(new(p.retries.Pop()))
		default:
			c.sendRequest(new(p.backlog.Pop()))
		}
		if c.isRetired || c.isSilent() || c.inFlight.GetLength() == p.window {
			p.available.Pop()
			c.isAvailable = false
		}
	}
}

// deferDispatch continues the dispatch after the loop's next write.
func (p *pipeline) deferDispatch() {
	if !p.isDeferred {
		p.isDeferred = true
		p.driver.deferred.Push(p)
	}
}

// retryRequest queues req again after an attempt without an answer, unless that is unsafe.
func (p *pipeline) retryRequest(req *request, mayBeExecuted bool, now time.Duration) {
	d := p.driver
	req.isUncertain = req.op == opWrite && (req.isUncertain || mayBeExecuted)
	switch {
	case req.isUncertain && (!d.load.hasRequestIDs || d.options.ValueSize > 0):
		p.abandonRequest(req, FailureNotResent, now)
	case p.isExpired(req, now):
		p.abandonRequest(req, FailureTimeout, now)
	default:
		d.retryCount++
		p.retries.Push(*req)
		p.beginBackOff()
	}
}

func (p *pipeline) abandonRequest(req *request, cause FailureCause, now time.Duration) {
	p.driver.pendingCount--
	p.driver.failRequest(req, cause, now)
}

func (p *pipeline) isExpired(req *request, now time.Duration) bool {
	return now-req.intendedTime >= p.driver.options.getTimeout(p.op)
}

// beginBackOff suspends the whole pipeline, so that a refusing leader sees one burst for each delay.
func (p *pipeline) beginBackOff() {
	if !p.backOffTimer.IsScheduled() {
		p.refusalCount++
		p.backOffTimer.Reset(routing.ComputeRetryDelay(p.refusalCount))
	}
}

// checkTimeouts ends the requests and connections that have timed out, and reports whether the
// leader is silent or refuses requests.
func (p *pipeline) checkTimeouts(now time.Duration) (isSuspected bool) {
	for _, c := range slices.Backward(p.connections) { // a connection may remove itself
		c.checkSilence()
		isSuspected = isSuspected || c.isSilent() && !c.isRetired
	}
	for range p.retries.GetLength() {
		if req := p.retries.Pop(); p.isExpired(&req, now) {
			p.abandonRequest(&req, FailureTimeout, now)
		} else {
			p.retries.Push(req)
		}
	}
	for p.backlog.GetLength() > 0 && p.isExpired(p.backlog.Peek(), now) {
		p.abandonRequest(new(p.backlog.Pop()), FailureTimeout, now)
	}
	p.dispatchRequests()
	return isSuspected || p.refusalCount > 0 && p.retries.GetLength() > 0
}
