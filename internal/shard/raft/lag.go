package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxLag is the default request_timeout: if the quorum came to depend on a follower that is further
// behind, writes could time out.
const maxLag = 1500 * time.Millisecond

// lagProbe bounds the time by which a follower is behind the commit index.
type lagProbe struct {
	// index was the commit index at startTime.
	index     Index
	startTime clock.Instant
	// The follower has synced every entry that was committed at syncedTime.
	syncedTime clock.Instant
}

// syncProbe times a follower's sync of the last entry that it had been sent at startTime. Unlike
// lagProbe it shows a stalled majority, which also stops the commit index.
type syncProbe struct {
	index     Index
	startTime clock.Instant
}

// loopDelay is the longest recent time for which the leader's own event loop did not serve a follower.
type loopDelay struct {
	checkTime, expiryTime clock.Instant
	duration              time.Duration
}

// measureLoopDelay relies on a leader running at least once a heartbeat interval.
func (l *leaderState) measureLoopDelay(delay loopDelay) loopDelay {
	current := min(maxLag, max(0, l.now.Raw.Sub(delay.checkTime)-l.config.Timing.HeartbeatInterval))
	if current >= delay.duration || l.now.Raw > delay.expiryTime {
		delay.duration, delay.expiryTime = current, l.now.Raw.Add(maxLag)
	}
	delay.checkTime = l.now.Raw
	return delay
}

func (l *leaderState) advanceLagProbe(follower *progress) {
	follower.loopDelay = l.measureLoopDelay(follower.loopDelay)
	if follower.lastResponse != beginning && follower.match >= follower.syncProbe.index {
		follower.syncProbe = syncProbe{index: follower.sent, startTime: l.now.Raw}
	}
	probe := &follower.lag
	if follower.match < probe.index {
		return
	}
	*probe = lagProbe{index: l.log.commit, startTime: l.now.Raw, syncedTime: probe.startTime}
	if follower.match >= l.log.commit {
		// The next commit, whenever it comes, is the first that the follower can lack.
		probe.startTime = clock.Never
	}
	probe.syncedTime = min(probe.syncedTime, l.now.Raw)
}

// isLagging reports whether follower needs a snapshot, or is not known to have synced the entries
// that were committed maxLag ago. A follower that stays within half of maxLag never lags.
func (l *leaderState) isLagging(follower *progress) bool {
	return l.isBehindLog(follower) || follower.match < follower.lag.index && follower.lag.syncedTime < l.now.Raw.Add(-maxLag)
}

// isStalled reports whether a sync, or the acknowledgement of a heartbeat, is outstanding for more than maxLag,
// without the time that the lag of the leader explains, or whether follower reports a stalled disk.
func (l *leaderState) isStalled(follower *progress) bool {
	if follower.reportedLatency == maxLatency {
		return true
	}
	cutoff := l.now.Raw.Add(-maxLag - roundTripIterationCount*l.measureLoopDelay(follower.loopDelay).duration)
	if follower.lastResponse == beginning {
		return follower.syncProbe.startTime < cutoff
	}
	return follower.match < follower.syncProbe.index && follower.syncProbe.startTime < cutoff ||
		follower.lastResponse.Add(l.config.Timing.HeartbeatInterval-follower.roundTrip) < cutoff
}

// isLagReported gives follower maxLag for its first response to a new leader, before it is told that it lags.
func (l *leaderState) isLagReported(follower *progress) bool {
	return l.isStalled(follower) || follower.lastResponse != beginning && l.isLagging(follower)
}

// isBehindLog reports whether follower needs entries that are no longer in memory.
func (l *leaderState) isBehindLog(follower *progress) bool { return follower.sent < l.log.base.Index }

// IsCaughtUp reports whether a quorum could rely on the follower without delaying writes. It is the
// definition for every health report and quorum check.
func (p PeerStatus) IsCaughtUp() bool { return p.DescribeProblem() == "" }

// DescribeProblem returns why the follower is not caught up, or an empty string.
func (p PeerStatus) DescribeProblem() string {
	switch {
	case !p.IsResponsive:
		return "unresponsive"
	case p.IsRecovering:
		return "recovering"
	case p.IsFailedForMemory:
		return "low on memory"
	case p.IsLagging:
		return "lagging"
	}
	return ""
}

func (l *leaderState) isCaughtUp(follower *progress) bool {
	return l.describePeer(follower).IsCaughtUp()
}

// IsFollowerCurrent reports whether this node leads, and peer is a voter that does not need its disk to catch up.
func (c *Core) IsFollowerCurrent(peer NodeID) bool {
	follower := c.findFollower(peer)
	return follower != nil && follower.isCounted() && c.leader.isResponsive(follower) && !c.leader.isBehindLog(follower)
}

// CountCurrentCopies returns the number of such voters, this leader included.
func (c *Core) CountCurrentCopies() int {
	count := 1
	for _, follower := range c.leader.followers {
		if c.IsFollowerCurrent(follower.id) {
			count++
		}
	}
	return count
}
