package server

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// The loop bounds the input of a connection in one iteration, but a short request can cost much more than
// its size. So each connection also has a quota of work. One that has spent it and has more to do is
// suspended. The unit of cost is the time to copy one byte of a reply.
//
// Bulk work is also charged to the loop's handler budget, which all connections share. Suspended connections
// resume in FIFO order while it lasts. While one is suspended or the budget is spent, the others
// have a reduced quota and start no bulk read. So however many connections do bulk work, they delay a small
// request by one quota or one reply.

const (
	quotaSize        = eventloop.BudgetSize
	reducedQuotaSize = eventloop.BulkSize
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

// GetQuota returns the cost that the connection may still incur in this iteration. The request that
// exceeds it is completed.
func (c *connection) GetQuota() int {
	if c.isSuspended {
		return 0
	}
	if c.quotaIteration != c.server.iteration {
		c.isResumed = false
		c.grantQuota(c.mayStartBulkWork())
	}
	return c.quota
}

// mayStartBulkWork lets a connection pass suspended ones in a lagging loop, where a suspension costs two slow iterations.
func (c *connection) mayStartBulkWork() bool {
	loop := c.socket.GetLoop()
	if c.server.suspended.GetLength() == 0 {
		return loop.HasHandlerBudget()
	}
	return loop.IsLagging() && loop.HasSpareHandlerBudget()
}

func (c *connection) grantQuota(isFull bool) {
	size := reducedQuotaSize
	if isFull {
		size = quotaSize
	}
	c.quotaIteration, c.quota, c.hasFullQuota = c.server.iteration, size*c.getQuotaFactor(), isFull
}

// SpendQuota charges the budget only under a full quota. Otherwise the deficit would have no bound, and
// suspended connections could starve.
func (c *connection) SpendQuota(cost int) {
	if c.quota = c.GetQuota() - cost; cost >= eventloop.BulkSize && c.hasFullQuota {
		c.socket.GetLoop().SpendHandlerBudget(cost)
	}
}

// EndQuota implements session.Connection.
func (c *connection) EndQuota() { c.quota = 0 }

// HasFullQuota implements session.Connection. Others may have spent the budget since the quota was granted.
func (c *connection) HasFullQuota() bool {
	return c.hasFullQuota && (c.isResumed || c.mayStartBulkWork())
}

// DeferBulkRead reports whether a read of this cost must wait for a full quota, and if so ends the reduced one.
// The caller has called GetQuota in this iteration.
func (c *connection) DeferBulkRead(cost int) bool {
	if cost < eventloop.BulkSize || c.HasFullQuota() {
		return false
	}
	c.quota = 0
	return true
}

// SuspendIfOverQuota is called before more work, and reports whether that work must wait.
func (c *connection) SuspendIfOverQuota() bool {
	if c.GetQuota() <= 0 && !c.isSuspended {
		c.isSuspended = true
		c.server.suspended.Push(c)
	}
	return c.isSuspended
}

// resumeConnections advances the connections that have been suspended the longest. One that has kept input spends
// its quota only in the next iteration, so the budget cannot limit the number of those.
func (s *Server) resumeConnections() {
	if first := s.suspended.Peek(); first != nil {
		(*first).socket.GetLoop().RestartHandlerDeadline()
	}
	for keptInputCount := 0; s.suspended.GetLength() > 0; {
		c := *s.suspended.Peek()
		loop := c.socket.GetLoop()
		if keptInputCount >= c.getQuotaFactor() || !loop.HasHandlerBudget() {
			return
		}
		if s.suspended.Pop(); c.session.IsClosed() {
			continue
		}
		loop.SpendHandlerBudget(eventloop.BulkSize)
		if c.resumeWithFullQuota(); c.keptInputSize > 0 {
			keptInputCount++
		}
	}
}

// resumeWithFullQuota suspends the connection again if its output buffer is not ready, or a large reply has no memory.
func (c *connection) resumeWithFullQuota() {
	replySize := 0
	if c.node != nil {
		replySize = c.node.GetDeferredReplySize()
	}
	outputSize := max(quotaSize+kv.MaxValueSize, replySize)
	if !c.IsOutputFull() && (replySize > 0 && !c.server.admitLargeBuffer() || !c.socket.ReserveOutput(outputSize)) {
		c.server.suspended.Push(c)
		return
	}
	c.isSuspended, c.isResumed = false, true
	c.session.RestartTimeout()
	c.grantQuota(true)
	c.advanceQueue()
	c.isResumed = c.keptInputSize > 0
}
