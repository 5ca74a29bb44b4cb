package routing

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// ErrOverloaded is the cause with which a write fails that a throttling leader cannot take in time.
var ErrOverloaded = errors.New("the shard is overloaded, and could not execute the write before its deadline")

const (
	minCongestionWindow = 4
	// minBulkWindow replaces it after DeclareBulk, so that the writes that a pacer admits together share one entry.
	minBulkWindow = 128
	// The window grows by one for each growthPeriod replies, which is a quarter in each round trip.
	growthPeriod = 4
	// A write that waits for the window keeps three quarters of its timeout for the commit, and at most
	// maxCommitReserve, the default request_timeout.
	maxCommitReserve = 1500 * time.Millisecond
)

// congestionWindow limits the writes in flight on a connection that the node throttles. The others stay in the
// router, where they can still be cancelled or refused. In the socket, they would execute after their
// deadlines, and delay everyone until long after the overload (journal/write-backpressure.md).
type congestionWindow struct {
	isRequested, hasClass bool
	// size is 0 while there is no limit. It has grown for the replies up to grownCount.
	size, grownCount int
	// recoveryCount is the number of requests that were sent before the last reduction.
	recoveryCount int
}

// requestBackpressure precedes each write.
func (c *Connection[P]) requestBackpressure() {
	if !c.congestion.isRequested && c.deadline.nodeTime != 0 && c.inFlight.GetLength() > 0 {
		c.congestion.isRequested = true
		c.sendCommand(func(resp.Reply) {}, "CLIENT", "BACKPRESSURE")
	}
}

// The arguments of CLIENT CLASS. A leader cannot see the payments that take a write channel, and would pace the other
// writes of their client, which a payment may have to follow.
const bulkClass, paymentClass = "BULK", "PAYMENTS"

// DeclareBulk makes the leader pace all writes without a request ID. It must precede the first request.
func (r *Router[P]) DeclareBulk() { r.writeClass = bulkClass }

// declareClass precedes each write without a request ID. It ignores the error of an earlier release, which paces no write.
func (c *Connection[P]) declareClass() {
	if !c.congestion.hasClass && c.deadline.nodeTime != 0 && c.router.writeClass != "" {
		c.congestion.hasClass = true
		c.sendCommand(func(resp.Reply) {}, "CLIENT", "CLASS", c.router.writeClass)
	}
}

// reduceWindow takes a THROTTLED marker. It halves the window at most once in each round trip.
func (c *Connection[P]) reduceWindow() {
	if w := &c.congestion; c.answeredCount >= w.recoveryCount {
		minSize := minCongestionWindow
		if c.router.writeClass == bulkClass {
			minSize = minBulkWindow
		}
		w.size, w.recoveryCount, w.grownCount = max(c.inFlight.GetLength()/2, minSize), c.countSent(), c.countSent()
	}
}

// updateWindow returns the number of requests that c may have in flight.
func (c *Connection[P]) updateWindow() int {
	w := &c.congestion
	if w.size == 0 {
		return c.pipeline.Window
	}
	growth := max(0, c.answeredCount-w.grownCount) / growthPeriod
	if w.size, w.grownCount = w.size+growth, w.grownCount+growth*growthPeriod; w.size >= c.pipeline.Window {
		w.size = 0
		return c.pipeline.Window
	}
	return w.size
}

// isCongested reports whether a leader that still answers keeps a congestion window of p full.
func (p *pipeline[P]) isCongested() bool {
	for _, c := range p.router.connections {
		if c.pipeline == p && c.isActive && c.congestion.size != 0 && c.inFlight.GetLength() >= c.congestion.size && c.silence < outageDelay {
			return true
		}
	}
	return false
}

// refuseLateWrites fails the oldest unsent writes if too little time remains for their commit.
func (p *pipeline[P]) refuseLateWrites(now time.Duration) {
	if !p.isCongested() {
		return
	}
	p.failOldestUnsent(func(request *Request[P]) bool {
		timeout := p.getRetryTimeout(request.Class)
		if request.Timeout != 0 {
			timeout = min(timeout, request.Timeout)
		}
		return now-request.StartTime >= timeout-min(timeout/4*3, maxCommitReserve)
	}, ErrOverloaded)
}
