package server

import (
	"time"
)

// A connection whose next write the replica does not admit yet is throttled: the node stops reading from
// it, so TCP slows the client down. Throttled connections propose in rotation as commits open the window.

// turnSize is the size of proposed writes from which the turn of a throttled connection ends.
const turnSize = 4 << 10

func (c *connection) throttleWrites() {
	c.isThrottled = true
	if !c.isAwaitingTurn {
		c.isAwaitingTurn = true
		c.server.throttled.Push(c)
	}
}

// holdThrottledWrite refuses the head write if the connection has made no progress for request_timeout, and
// reports whether it did.
func (c *connection) holdThrottledWrite() bool {
	if c.getHeldTime(c.queue.head, time.Now()) < c.server.options.Cluster.RequestTimeout {
		c.schedulePoll()
		return false
	}
	c.refuseHead(overloadedMessage)
	return true
}

// admitThrottledWrites runs before any other connection can use the window that the replica has just opened.
func (s *Server) admitThrottledWrites(now time.Time) {
	for s.throttled.GetLength() > 0 {
		c := *s.throttled.Peek()
		previousSize := c.proposedSize
		if c.isThrottled = false; c.nextWrite != nil && c.nextWrite == c.queue.head {
			c.runHead()
		}
		c.proposePipelinedWrites(previousSize + turnSize)
		if c.proposedSize > previousSize {
			c.lastResumeTime = now
		} else if c.isThrottled {
			return
		}
		s.throttled.Pop()
		c.isAwaitingTurn = false
		if c.isThrottled || c.nextWrite != nil && c.proposedSize >= previousSize+turnSize {
			c.throttleWrites()
		}
		c.scheduleAdvance()
	}
}
