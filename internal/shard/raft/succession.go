package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds what package leadership observes to decide when, and to whom, a leader hands over.

// LeaderView is a leader's view of itself.
type LeaderView struct {
	QuorumSize int
	IsVoter    bool
	// CanServe is false until the takeover is complete.
	CanServe bool
	// IsTakeoverAfterTransfer is true until the first commit of the term, if the previous leader named a successor.
	IsTakeoverAfterTransfer bool
	// RepeatedCopyTimeout, unless 0, is for how long a copy that has failed in earlier takeovers may deliver nothing.
	RepeatedCopyTimeout time.Duration
	// IsClockStopped is true once the clocks have stood still for the quorum timeout, or run too slowly for a lease.
	IsClockStopped bool
	// WriteDuration is the age of the log write in flight, or 0. OperationDuration is that of
	// the one disk operation that it waits for.
	WriteDuration, OperationDuration time.Duration
	// RoundTrip, to a majority, and DiskLatency are the two parts of this node's latency.
	RoundTrip, DiskLatency time.Duration
	// Pause is the time by which this call is late.
	Pause                  time.Duration
	LastIndex, CommitIndex Index
}

// GetLeaderView describes this node, which must lead.
func (c *Core) GetLeaderView(now clock.Reading) LeaderView {
	c.now = now
	return LeaderView{
		QuorumSize: c.log.getMembership().CountQuorum(), IsVoter: c.countOwnVote() > 0, CanServe: c.isStateCurrent(),
		IsClockStopped: c.clockStop.isActive && now.Raw.Sub(c.clockStop.start) >= c.config.Timing.scaleToPromise(c.config.Timing.ComputeQuorumTimeout(), c.GetCurrentTimeout()) || c.leader.isClockTooSlow(),
		WriteDuration:  c.getWriteDuration(), OperationDuration: min(c.getWriteDuration(), c.diskLatency.getAge(now.Raw)),
		RoundTrip: c.leader.latency.roundTrip.getLatency(now.Raw), DiskLatency: c.diskLatency.getLatency(now.Raw), LastIndex: c.log.getLastIndex(),
		Pause: c.ping.pauses.getPause(now.Raw), CommitIndex: c.log.commit, IsTakeoverAfterTransfer: c.leader.followsTransfer && c.log.commit < c.leader.firstIndex,
		RepeatedCopyTimeout: c.leader.getRepeatedCopyTimeout(),
	}
}

// VoterView is a leader's view of a follower that counts in its quorums.
type VoterView struct {
	ID NodeID
	// Priority is that of the ranking; lower is better.
	Priority uint64
	Match    Index
	// LastResponse and LastSync are when the follower last answered, and last showed a working disk.
	LastResponse, LastSync clock.Instant
	// RoundTrip is that from the leader, of the round that it sent at RoundSendTime.
	RoundTrip     time.Duration
	RoundSendTime clock.Instant
	// Latency and MajorityRoundTrip are the follower's own, or 0 if it reports none.
	Latency, MajorityRoundTrip time.Duration
	IsResponsive               bool
	// IsUpToDate is true if the follower responds and keeps up with the commit index.
	// It ignores isStalled, which a slow leader that must hand over sees in every follower.
	IsUpToDate bool
	// HasBacklog is true if the follower lacks more than two messages of committed entries, or has many to apply.
	HasBacklog bool
	// IsElectable is true if a check has just shown that the follower reaches a majority with working disks.
	// CheckDuration is the age of a check that has not shown that yet, or 0.
	IsElectable   bool
	CheckDuration time.Duration
	// ReachesOtherVoter is true if that check has reached a voter that the leader does not reach in time.
	ReachesOtherVoter bool
	// ReachesOtherVoterWithinLog omits the receivers of a snapshot, whose chunks delay the leader's rounds.
	ReachesOtherVoterWithinLog bool
	// IsBehindLog is true if only a snapshot can catch the follower up.
	IsBehindLog    bool
	IsClockStopped bool
	// IsFailedForMemory is that of PeerStatus.
	IsFailedForMemory bool
	// IsClockSlow is true if the follower's clock is slower than the leader's beyond the drift bound.
	IsClockSlow bool
	// SharesSlowClock is true if the leader's clock is too slow for a lease, and the follower's is not known to be faster.
	SharesSlowClock bool
}

// AppendVoterViews appends the other voters that are not recovering. The node must lead.
func (c *Core) AppendVoterViews(views []VoterView, now clock.Reading) []VoterView {
	c.now = now
	isOwnClockSlow := c.leader.isClockTooSlow()
	for _, follower := range c.leader.followers {
		if !follower.isCounted() {
			continue
		}
		isWithinLog, checkTimer := follower.match >= max(c.leader.firstIndex, c.log.base.Index), follower.check.timer
		views = append(views, VoterView{
			ID: follower.id, Priority: c.computePriority(follower.id), Match: follower.match,
			RoundTrip: follower.roundTrip, RoundSendTime: follower.roundSendTime, Latency: follower.reportedLatency, MajorityRoundTrip: follower.reportedRoundTrip,
			LastResponse: follower.lastResponse, LastSync: follower.lastSync, IsResponsive: c.leader.isResponsive(follower),
			HasBacklog:  !isWithinLog || c.log.measureSize(min(follower.match, c.log.commit), c.log.commit) > 2*maxAppendSize || c.leader.hasApplyBacklog(follower),
			IsElectable: c.leader.isElectable(follower), CheckDuration: checkTimer.getAge(now.Raw), ReachesOtherVoter: c.leader.reachesOtherVoter(follower, false),
			IsUpToDate: isWithinLog && c.leader.isResponsive(follower) && !c.leader.isLagging(follower), IsBehindLog: c.leader.isBehindLog(follower), IsClockStopped: follower.clock.isStopped,
			IsClockSlow: c.leader.isFollowerClockSlow(follower), SharesSlowClock: isOwnClockSlow && follower.rate.fastIntervalCount == 0,
			ReachesOtherVoterWithinLog: c.leader.reachesOtherVoter(follower, true), IsFailedForMemory: c.leader.isFailedForMemory(follower),
		})
	}
	return views
}
