package routing

import (
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const (
	// deadlineGranularity lets the debits of one second share a CLIENT DEADLINE.
	deadlineGranularity = time.Second
	// The node's clock is assumed to run slower than the host's by one part in driftDivisor.
	driftDivisor = 50
	// maxReadingAge bounds the time that this assumption takes from a deadline.
	maxReadingAge = time.Minute
)

// nodeDeadline makes the node refuse a write with a request ID that arrives too late. Only the node can: a proxy may
// hold a request after its connection has closed, and this process may pause just before it writes one.
type nodeDeadline struct {
	// nodeTime is a reading of the node's clock that had arrived by receiveTime, or 0 if the node has no CLIENT DEADLINE.
	nodeTime, receiveTime time.Duration
	// current is the last deadline that was sent, on the host's clock.
	current time.Duration
}

// RecordIdentity takes the identity that the node has just stated on this connection. Without it, no deadlines are sent.
func (c *Connection[P]) RecordIdentity(node Identity) { c.recordNodeTime(node.clockMilliseconds) }

func (c *Connection[P]) recordNodeTime(milliseconds int64) {
	c.deadline.nodeTime, c.deadline.receiveTime = time.Duration(milliseconds)*time.Millisecond, c.router.host.ReadClock()
}

// prepareDeadline precedes each attempt of request. A plain write can be a transaction that has a request ID.
func (c *Connection[P]) prepareDeadline(request *Request[P]) {
	if !request.Class.IsWrite() || c.deadline.nodeTime == 0 {
		return
	}
	if deadline := (request.StartTime + c.pipeline.getRetryTimeout(DeduplicatedWrite) + WriteTimeout).Truncate(deadlineGranularity); deadline != c.deadline.current {
		c.sendDeadline(deadline)
	}
}

// refreshNodeTime runs every MonitorInterval. At most one refresh is in flight.
func (c *Connection[P]) refreshNodeTime() {
	if c.pipeline != &c.router.writes || !c.isActive || !c.isOpen || c.commands.GetLength() > 0 || c.deadline.nodeTime == 0 {
		return
	}
	if now := c.router.host.ReadClock(); now-c.deadline.receiveTime >= maxReadingAge {
		c.sendDeadline(now)
	}
}

// convertTime returns a time of the host on the node's clock, or 0 if that is unknown. It errs on the early side, because
// the node read its clock before receiveTime.
func (d *nodeDeadline) convertTime(hostTime time.Duration) time.Duration {
	if d.nodeTime == 0 {
		return 0
	}
	interval := hostTime - d.receiveTime
	return max(d.nodeTime+interval-interval/driftDivisor, time.Millisecond)
}

func (c *Connection[P]) sendDeadline(deadline time.Duration) {
	c.deadline.current = deadline
	nodeTime := c.deadline.convertTime(deadline)
	c.sendCommand(func(reply resp.Reply) {
		if reply.Kind == resp.KindInteger {
			c.recordNodeTime(reply.Integer)
		}
	}, "CLIENT", "DEADLINE", strconv.FormatInt(nodeTime.Milliseconds(), 10))
}
