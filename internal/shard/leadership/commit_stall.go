package leadership

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// commitStallDivisor gives, from the election timeout, the time for which an entry may wait for its
// commit before the leader looks for a follower with better links. By default that is less than request_timeout.
const commitStallDivisor = 8

// commitTimer times the commit of the entry at index, which was the last at startTime.
type commitTimer struct {
	index     raft.Index
	startTime clock.Instant
	// isWaiting is true from waitStart, while a responsive majority receives no entries.
	isWaiting bool
	waitStart clock.Instant
}

// releaseIfCommitStalled ends the leadership of a node whose majority acknowledges heartbeats but does not sync. It
// requires an electable follower that reaches a voter which this node does not, or that is far faster. So
// stalled or saturated disks alone never cost the lease.
func (p *Policy) releaseIfCommitStalled() (hasReleased bool) {
	timer := &p.commitTimer
	if p.mustFinishSnapshot() {
		p.commitTimer, p.leaseTime = commitTimer{}, p.now.Raw
		return p.releaseIfSnapshotStalled()
	}
	if p.leader.CommitIndex >= timer.index {
		*timer = commitTimer{index: p.leader.LastIndex, startTime: p.now.Raw}
	}
	timeout := p.options.Timing.ElectionTimeout / commitStallDivisor
	// A takeover may need a snapshot, which each release would interrupt.
	if !p.leader.CanServe {
		timeout *= 2
		for _, voter := range p.listVoters() {
			timer.startTime = max(timer.startTime, p.core.GetDeliveryTime(voter.ID))
		}
	}
	// From this round trip on, every commit is late and a check may never complete.
	maxRoundTrip := max(p.options.Timing.ElectionTimeout/2, slowDuration)
	isRoundTripExcessive := p.leader.RoundTrip >= maxRoundTrip
	if p.now.Raw.Sub(timer.startTime) < timeout && !isRoundTripExcessive && !p.exceedsCongestionTimeout(p.leaseTime) {
		return false
	}
	p.core.RequestElectability()
	isSendingSnapshot := slices.ContainsFunc(p.listVoters(), func(voter raft.VoterView) bool { return voter.IsResponsive && voter.IsBehindLog })
	// A snapshot can use up the timeout for a missing lease. Once it is installed, the commit is closer than another election.
	isTakeoverAdvancing := !p.leader.CanServe && !isSendingSnapshot && !isRoundTripExcessive && p.now.Raw.Sub(timer.startTime) < timeout
	best := p.findBestTarget(func(voter raft.VoterView) bool {
		if p.isFarSlowerThan(voter, isSendingSnapshot) {
			return voter.IsElectable || isRoundTripExcessive && voter.RoundTrip >= maxRoundTrip
		}
		return p.reachesOtherMajority(voter) && !isTakeoverAdvancing
	})
	if best == raft.None {
		best = p.findSuccessorWithoutDeliveries(maxRoundTrip)
	}
	if best == raft.None {
		best = p.findSuccessorOfCongestedLeader()
	}
	if best != raft.None {
		p.core.ReleaseLeadership(best, EventReleaseOnCommitStall)
	}
	return best != raft.None
}

// mustFinishSnapshot reports whether this node must not hand over because it seems slow. A snapshot delays its
// sender's heartbeats and restarts in each term, so only the first sender may try another node. The core still
// ends a takeover that makes no progress for an election timeout.
func (p *Policy) mustFinishSnapshot() bool {
	return p.leader.IsTakeoverAfterTransfer && slices.ContainsFunc(p.listVoters(), func(voter raft.VoterView) bool { return voter.IsBehindLog }) &&
		!p.isMajority(true, func(voter raft.VoterView) bool { return voter.IsResponsive && !voter.IsBehindLog })
}

// releaseIfSnapshotStalled releases to a follower that reaches another majority, if no voter has stored a chunk for
// half an election timeout. A receiver with a stalled disk reports a busy job, which the core counts as progress.
func (p *Policy) releaseIfSnapshotStalled() (hasReleased bool) {
	timeout := p.options.Timing.ElectionTimeout / 2
	hasDeliveredWithin := func(duration time.Duration) bool {
		return slices.ContainsFunc(p.listVoters(), func(voter raft.VoterView) bool { return p.core.GetDeliveryTime(voter.ID) > p.now.Raw.Add(-duration) })
	}
	if !hasDeliveredWithin(timeout / 2) {
		// The relayed checks also measure this node's disk.
		p.core.RequestElectability()
	}
	if hasDeliveredWithin(timeout) {
		return false
	}
	best := p.findBestTarget(func(voter raft.VoterView) bool {
		return p.reachesOtherMajority(voter) && voter.ReachesOtherVoterWithinLog
	})
	if best != raft.None {
		p.core.ReleaseLeadership(best, EventReleaseOnCommitStall)
	}
	return best != raft.None
}

// reachesOtherMajority reports whether voter can be elected, and reaches a voter that this node does not.
func (p *Policy) reachesOtherMajority(voter raft.VoterView) bool {
	return voter.IsElectable && voter.ReachesOtherVoter && voter.Match > p.leader.CommitIndex
}

// findSuccessorWithoutDeliveries returns raft.None unless a majority answers heartbeats and has synced all that it
// has, but has received none of the waiting entries for duration. The links then drop large packets.
func (p *Policy) findSuccessorWithoutDeliveries(duration time.Duration) raft.NodeID {
	cutoff := p.now.Raw.Add(-duration)
	isWaiting := func(voter raft.VoterView) bool {
		return voter.IsResponsive && voter.LastSync == voter.LastResponse && !voter.IsBehindLog && voter.Match < p.commitTimer.index &&
			max(p.commitTimer.startTime, p.core.GetDeliveryTime(voter.ID)) < cutoff
	}
	timer := &p.commitTimer
	if !p.isMajority(false, isWaiting) {
		timer.isWaiting = false
		return raft.None
	}
	if !timer.isWaiting {
		timer.isWaiting, timer.waitStart = true, p.now.Raw
	}
	// Links that have just been repaired need time to deliver.
	if p.now.Raw.Sub(timer.waitStart) < duration/4 {
		return raft.None
	}
	// The predecessor may share the fault.
	return p.findBestTarget(func(voter raft.VoterView) bool {
		return voter.ID != p.predecessor && (voter.IsElectable || isReportedFast(voter))
	})
}

// exceedsCongestionTimeout reports whether more time has passed than a leader survives in silence, or needs to find itself slow.
func (p *Policy) exceedsCongestionTimeout(since clock.Instant) bool {
	return p.now.Raw.Sub(since) >= max(p.options.Timing.ComputeQuorumTimeout(), latencyWindow+minReportSpan)
}

// findSuccessorOfCongestedLeader returns raft.None unless a commit or the lease has been missing for the congestion
// timeout, and the round trip is mostly long. On links that have become narrow, each reconnection confirms one
// round before the backlog blocks them again, which is too brief for a check or a series of reports.
func (p *Policy) findSuccessorOfCongestedLeader() raft.NodeID {
	if p.isTransferring() || !p.exceedsCongestionTimeout(min(p.commitTimer.startTime, p.leaseTime)) {
		return raft.None
	}
	minLimit := min(longRoundTrip, p.options.Timing.ComputeEffectiveLease())
	return p.findBestTarget(func(voter raft.VoterView) bool {
		limit := max(minLimit, slowFactor*max(voter.Latency, p.loadGuard.latency))
		return isReportedFast(voter) && voter.Match >= p.leader.CommitIndex && p.latencies.ownRoundTrips.measureTimeAbove(limit) >= slowDuration
	})
}

func isReportedFast(voter raft.VoterView) bool {
	return voter.Latency != 0 && voter.Latency <= maxFollowerLatency
}

// isFarSlowerThan reports whether voter is fast, while this node is too slow for the round trips of a transfer
// or for the snapshot that a commit may need.
func (p *Policy) isFarSlowerThan(voter raft.VoterView, isSendingSnapshot bool) bool {
	latency := min(p.leader.RoundTrip, voter.RoundTrip)
	if isSendingSnapshot {
		latency = max(latency, p.leader.DiskLatency)
	}
	return latency >= slowDuration && isReportedFast(voter) && voter.Match >= p.leader.CommitIndex
}
