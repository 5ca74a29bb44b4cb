package server

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/kv"
)

// The loop bounds the input of a connection in one iteration, but a short request can cost much more than
// its size. So each connection also has a quota of work. One that has spent it and has more to do is
// suspended. Suspended connections resume one in each iteration, so however many there are, they delay
// the requests of the others by one quota. The unit of cost is the time to copy one byte of a reply.

const (
	quotaSize = 256 << 10
	// laggingQuotaFactor multiplies the quota, and the connections that resume, while the loop lags.
	laggingQuotaFactor = 8
	// The costs below are added to the size of a reply.
	errorCost      = 1 << 10
	formattingCost = 16 << 10
	scanCost       = quotaSize
)

func (c *connection) getQuotaFactor() int {
	if c.socket.GetLoop().IsLagging() {
		return laggingQuotaFactor
	}
	return 1
}

// getQuota returns the cost that the connection may still incur in this iteration. The request that
// exceeds it is completed.
func (c *connection) getQuota() int {
	if c.isSuspended {
		return 0
	}
	if c.quotaIteration != c.server.iteration {
		c.quotaIteration, c.quota = c.server.iteration, quotaSize*c.getQuotaFactor()
	}
	return c.quota
}

func (c *connection) spendQuota(cost int) { c.quota = c.getQuota() - cost }

// suspendIfOverQuota is called before more work, and reports whether that work must wait.
func (c *connection) suspendIfOverQuota() bool {
	if c.getQuota() <= 0 && !c.isSuspended {
		c.isSuspended = true
		c.server.suspended.Push(c)
	}
	return c.isSuspended
}

// resumeConnections schedules the connections that have been suspended the longest.
func (s *Server) resumeConnections(now time.Time) {
	for resumedCount := 0; s.suspended.GetLength() > 0 && resumedCount < (*s.suspended.Peek()).getQuotaFactor(); {
		if c := s.suspended.Pop(); !c.isClosed {
			c.isSuspended, c.lastResumeTime = false, now
			c.scheduleAdvance()
			resumedCount++
		}
	}
}

// getCost returns the cost of a queued request without that of its reply.
func (r *request) getCost() int {
	if r.command == nil {
		return 0
	}
	return r.command.cost + len(r.arguments)*sliceHeaderSize
}

// followsCostlyReads reports whether the reads between write and the write before it would exceed a quota,
// judging by the present values. Reads between two writes in flight cannot be suspended.
func followsCostlyReads(write *request, state *kv.State) bool {
	cost := 0
	for r := write.previous; r != nil && !r.isWrite() && cost < quotaSize; r = r.previous {
		if r.state == stateQueued {
			cost += r.getCost() + sumValueSizes(state, r.arguments)
		}
	}
	return cost >= quotaSize
}
