package server

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/resp"
)

// The replica times a write from its proposal. A write that waited for a leader first has only the
// rest of request_timeout, which the functions below enforce.

// commitTimeDivisor gives the fraction of request_timeout that must remain for a proposal. With less,
// the reply would often be UNCERTAIN, which unlike a refusal cannot be retried for every command.
const commitTimeDivisor = 10

var errHeldTooLong = errors.New("the write waited too long for a leader to commit within request_timeout")

// getHeldTime returns the age of r, without the time in which the client did not read its replies
// or was suspended, and without the time before its last progress while throttled.
func (c *connection) getHeldTime(r *request, now time.Time) time.Duration {
	return min(now.Sub(r.arrivalTime), now.Sub(c.lastBlockedTime), now.Sub(c.lastResumeTime))
}

func (c *connection) wasHeld(r *request) bool { return !r.arrivalTime.After(c.lastHoldTime) }

func (c *connection) isHeldTooLong(r *request) bool {
	timeout := c.server.options.Cluster.RequestTimeout
	return c.wasHeld(r) && c.getHeldTime(r, time.Now()) >= timeout-timeout/commitTimeDivisor
}

// expireHeldWrite answers the proposed write at the head of the queue with UNCERTAIN if it was held and
// request_timeout has passed since its arrival. It reports whether it did.
func (c *connection) expireHeldWrite() bool {
	r := c.queue.head
	if !c.wasHeld(r) {
		return false
	}
	if c.getHeldTime(r, time.Now()) < c.server.options.Cluster.RequestTimeout {
		c.schedulePoll()
		return false
	}
	r.isAbandoned = true
	c.endProposal(r)
	c.server.counters.UncertainWrites++
	c.queue.setReply(r, stateAnswered, resp.AppendError(r.reply, uncertainMessage))
	return true
}
