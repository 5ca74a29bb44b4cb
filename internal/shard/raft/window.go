package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// MaxWindowSize bounds the unacknowledged bytes for one follower. With one more message, they fit
	// the send queue of a connection.
	MaxWindowSize = 12 << 20
	// maxUnsyncedSize is the size of unsynced entries from which a node takes no more from its peers. One leader
	// stays below it, but each new leader has a window of its own, and relays and copies have none.
	maxUnsyncedSize = MaxWindowSize + 4<<20
	// burstWindowSize is the least window of a follower without a backlog, so that a burst of writes
	// need not wait for the window to open.
	burstWindowSize = 2 << 20
	// minWindowPeriod is twice the longest round trip at which a follower must get the whole link.
	minWindowPeriod = 100 * time.Millisecond
	// maxWindowPeriodDivisor gives the longest period from the election timeout. A follower stays responsive within it.
	maxWindowPeriodDivisor = 2 * silenceDivisor
)

// deliveryMeter estimates the bytes that a follower has acknowledged within the last period.
type deliveryMeter struct {
	size int
	time clock.Instant
}

func (m deliveryMeter) getSize(now clock.Instant, period time.Duration) int {
	age := min(max(now.Sub(m.time), 0), period)
	return int(int64(m.size) * (period - age).Microseconds() / period.Microseconds())
}

// GetWindowPeriod returns the time that peer needs to acknowledge a fully open window, or 0 if it is no follower of this node.
func (c *Core) GetWindowPeriod(peer NodeID) time.Duration {
	if follower := c.findFollower(peer); follower != nil {
		return c.leader.getWindowPeriod(follower)
	}
	return 0
}

func (l *leaderState) getMinWindowPeriod() time.Duration {
	return max(l.config.Timing.HeartbeatInterval, minWindowPeriod)
}

// getWindowPeriod grows with the shortest round trip, which omits the disk, while the shard waits for its first commit. Under lag, the
// window would otherwise stay at one message. No lease exists yet that the delay of the heartbeats could end.
func (l *leaderState) getWindowPeriod(follower *progress) time.Duration {
	period := l.getMinWindowPeriod()
	if l.log.commit < l.firstIndex {
		period = max(period, min(4*follower.minRoundTrip, l.scaleTimeout(maxWindowPeriodDivisor)))
	}
	return period
}

// recordDelivery notes that follower has stored size more bytes of entries or of a snapshot.
func (l *leaderState) recordDelivery(follower *progress, size int) {
	follower.delivered = deliveryMeter{size: follower.delivered.getSize(l.now.Raw, l.getWindowPeriod(follower)) + size, time: l.now.Raw}
	follower.lastProgress = l.now.Raw
}

// computeWindowSize returns how many bytes may await the acknowledgement of follower: one message
// more than it has acknowledged in the last period. The window thus grows while a round trip is
// shorter than the period, and a heartbeat waits behind it for about one period on a link of any rate.
func (l *leaderState) computeWindowSize(follower *progress) int {
	return min(maxAppendSize+follower.delivered.getSize(l.now.Raw, l.getWindowPeriod(follower)), MaxWindowSize)
}

// hasWindowSpace reports whether follower may be sent more entries. A new leader has measured no
// link yet, and the shard waits for its first commit.
func (l *leaderState) hasWindowSpace(follower *progress) bool {
	// Compacted entries are still in flight, but their size is unknown.
	if follower.windowStart < l.log.base.Index && !follower.hasStoredIndex(follower.windowStart) {
		return false
	}
	size := l.measureFollowerSize(follower, follower.windowStart, follower.sent)
	allowsBurst := l.log.commit < l.firstIndex || !l.isLagging(follower)
	return allowsBurst && size < burstWindowSize || size < l.computeWindowSize(follower)
}

// hasLogSpace reports whether this node may merge entries from a peer.
func (n *localNode) hasLogSpace() bool { return n.GetUnsyncedSize() < maxUnsyncedSize }

// GetWindowSize returns how many bytes of a snapshot may await the acknowledgement of peer. If the round trip determines the period,
// the window is twice as large, because it would otherwise grow by less than half in each round trip.
func (c *Core) GetWindowSize(peer NodeID) int {
	follower := c.findFollower(peer)
	if follower == nil {
		return 0
	}
	size := c.leader.computeWindowSize(follower)
	if c.leader.getWindowPeriod(follower) > c.leader.getMinWindowPeriod() {
		size = min(2*size-maxAppendSize, MaxWindowSize)
	}
	return size
}

// GetNextRound returns the round that follows every message sent so far. The node must lead.
func (c *Core) GetNextRound() Round { return c.leader.round + 1 }

// HasPeerAcknowledged reports whether this node leads and peer has acknowledged round.
func (c *Core) HasPeerAcknowledged(peer NodeID, round Round) bool {
	follower := c.findFollower(peer)
	return follower != nil && follower.round >= round
}
