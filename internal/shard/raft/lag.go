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
func (c *Core) measureLoopDelay(delay loopDelay) loopDelay {
	current := min(maxLag, max(0, c.now.Raw.Sub(delay.checkTime)-c.config.Timing.HeartbeatInterval))
	if current >= delay.duration || c.now.Raw > delay.expiryTime {
		delay.duration, delay.expiryTime = current, c.now.Raw.Add(maxLag)
	}
	delay.checkTime = c.now.Raw
	return delay
}

func (c *Core) advanceLagProbe(follower *progress) {
	follower.loopDelay = c.measureLoopDelay(follower.loopDelay)
	if follower.lastResponse != beginning && follower.match >= follower.syncProbe.index {
		follower.syncProbe = syncProbe{index: follower.sent, startTime: c.now.Raw}
	}
	probe := &follower.lag
	if follower.match < probe.index {
		return
	}
	*probe = lagProbe{index: c.log.commit, startTime: c.now.Raw, syncedTime: probe.startTime}
	if follower.match >= c.log.commit {
		// The next commit, whenever it comes, is the first that the follower can lack.
		probe.startTime = clock.Never
	}
	probe.syncedTime = min(probe.syncedTime, c.now.Raw)
}

// isLagging reports whether follower needs a snapshot, or is not known to have synced the entries
// that were committed maxLag ago. A follower that stays within half of maxLag never lags.
func (c *Core) isLagging(follower *progress) bool {
	return c.isBehindLog(follower) || follower.match < follower.lag.index && follower.lag.syncedTime < c.now.Raw.Add(-maxLag)
}

// isStalled reports whether a sync, or the acknowledgement of a heartbeat, is outstanding for more than maxLag,
// without the time that the lag of the leader explains, or whether follower reports a stalled disk.
func (c *Core) isStalled(follower *progress) bool {
	if follower.reportedLatency == maxLatency {
		return true
	}
	cutoff := c.now.Raw.Add(-maxLag - roundTripIterationCount*c.measureLoopDelay(follower.loopDelay).duration)
	if follower.lastResponse == beginning {
		return follower.syncProbe.startTime < cutoff
	}
	return follower.match < follower.syncProbe.index && follower.syncProbe.startTime < cutoff ||
		follower.lastResponse.Add(c.config.Timing.HeartbeatInterval-follower.roundTrip) < cutoff
}

// isLagReported gives follower maxLag for its first response to a new leader, before it is told that it lags.
func (c *Core) isLagReported(follower *progress) bool {
	return c.isStalled(follower) || follower.lastResponse != beginning && c.isLagging(follower)
}

// isHeartbeatOverdue is true on a follower whose leader can no longer tell it that it lags. It is false
// while a majority hears no leader, because nothing is committed then, and those followers answer the reads.
func (c *Core) isHeartbeatOverdue() bool {
	silenceStart := c.outage.contactTime
	if silenceStart == beginning && c.outage.isReportingSilence {
		silenceStart = c.outage.silenceStart
	}
	return c.follower.leader != None && !c.outage.hasMajority && silenceStart < c.now.Raw.Add(-maxLag-c.config.Timing.HeartbeatInterval)
}

// isBehindLog reports whether follower needs entries that are no longer in memory.
func (c *Core) isBehindLog(follower *progress) bool { return follower.sent < c.log.base.Index }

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
	case p.IsLagging:
		return "lagging"
	}
	return ""
}

func (c *Core) isCaughtUp(follower *progress) bool { return c.describePeer(follower).IsCaughtUp() }
