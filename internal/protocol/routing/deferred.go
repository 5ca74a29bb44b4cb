package routing

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// maxDeferralTime is the time after which a deferred read is overdue. Such a read waits for a round trip between
// the nodes, which a replica would need too. A leader that is cut off from them never answers it.
// On a slow network, deferralIntervalCount check intervals replace it.
const maxDeferralTime, deferralIntervalCount = 100 * time.Millisecond, 4

// deferredRead is a read that the node answers out of order, because it waits for a write of its key.
type deferredRead[P any] struct {
	request      Request[P]
	deferralTime time.Duration
	isHedged     bool
}

func (c *Connection[P]) acceptUnorderedReplies() {
	c.sendCommand(func(resp.Reply) {}, "CLIENT", "UNORDERED")
}

func (c *Connection[P]) countUnanswered() int {
	return c.inFlight.GetLength() + c.deferred.CountRequests()
}

func (c *Connection[P]) hasOverdueDeferral(now time.Duration) bool {
	for oldest := range c.deferred.IterateRequests() {
		return now-oldest.deferralTime >= max(maxDeferralTime, deferralIntervalCount*c.router.fallback.detector.minInterval)
	}
	return false
}
