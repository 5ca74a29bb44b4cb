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

// commitStall times the commit of the entry at index, which was the last at startTime.
type commitStall struct {
	index     raft.Index
	startTime clock.Instant
	// isOverdue is true if that commit is late. isActive is also true if the lease has long been missing.
	isOverdue, isActive bool
	// isSendingSnapshot is true if a responsive voter needs a snapshot.
	isSendingSnapshot bool
}

// observeCommits updates p.stall, and has the followers checked while it is active.
func (p *Policy) observeCommits() {
	stall, timing, mustFinish := &p.stall, &p.options.Timing, p.mustFinishSnapshot()
	if p.leader.CommitIndex >= stall.index {
		*stall = commitStall{index: p.leader.LastIndex, startTime: p.now.Raw}
	}
	timeout := p.core.GetCurrentTimeout() / commitStallDivisor
	// If an append outlasts a short promise on every link, each successor would release before its own has arrived.
	if p.leader.IsTakeoverAfterTransfer {
		timeout = timing.ElectionTimeout / commitStallDivisor
	}
	// A takeover may need a snapshot, which each release would interrupt.
	if !p.leader.CanServe {
		timeout *= 2
		for _, voter := range p.listVoters() {
			stall.startTime = max(stall.startTime, p.core.GetDeliveryTime(voter.ID))
		}
	}
	if mustFinish {
		p.leaseTime = p.now.Raw
	}
	stall.isOverdue = p.now.Raw.Sub(stall.startTime) >= timeout || p.leader.RoundTrip >= max(timing.ElectionTimeout/2, slowDuration)
	if stall.isActive = stall.isOverdue || p.now.Raw.Sub(p.leaseTime) >= max(timing.ComputeQuorumTimeout(), latencyWindow+minReportSpan); stall.isActive {
		p.core.RequestElectability()
		stall.isSendingSnapshot = slices.ContainsFunc(p.listVoters(), func(voter raft.VoterView) bool { return voter.IsResponsive && voter.IsBehindLog })
	}
}

// mustFinishSnapshot reports whether this node must not hand over because it seems slow. A snapshot delays its
// sender's heartbeats and restarts in each term, so only the first sender may try another node. The core still
// ends a takeover that makes no progress for an election timeout. The same holds for any copy that has failed repeatedly.
func (p *Policy) mustFinishSnapshot() bool {
	return p.leader.RepeatedCopyTimeout > 0 || p.leader.IsTakeoverAfterTransfer && slices.ContainsFunc(p.listVoters(), func(voter raft.VoterView) bool { return voter.IsBehindLog }) &&
		!p.isMajority(true, func(voter raft.VoterView) bool { return voter.IsResponsive && !voter.IsBehindLog })
}

// canEndCommitStall reports whether this node does not commit, and voter would: it reaches a voter that this node does not,
// or its links are far faster. So stalled or saturated disks alone never cost the lease.
func (p *Policy) canEndCommitStall(voter raft.VoterView) bool {
	stall, reports := &p.stall, p.latencies.followers[voter.ID]
	reachesOtherMajority := voter.IsElectable && voter.ReachesOtherVoter && voter.Match > p.leader.CommitIndex
	switch {
	case !stall.isActive || voter.Match < p.leader.CommitIndex:
		return false
	case p.mustFinishSnapshot():
		// A receiver with a stalled disk reports a busy job, which the core counts as progress.
		return reachesOtherMajority && voter.ReachesOtherVoterWithinLog && p.now.Raw.Sub(stall.startTime) >= max(p.options.Timing.ElectionTimeout, p.leader.RepeatedCopyTimeout)/2
	case reachesOtherMajority && (stall.isOverdue || p.leader.CanServe || stall.isSendingSnapshot):
		// Otherwise a snapshot has just been installed, and the commit is closer than another election.
		return true
	case !isReportedFast(voter) || len(reports) == 0 || p.now.Raw.Sub(reports[0].time) < minReportSpan:
		return false
	case stall.isSendingSnapshot && voter.IsElectable && p.leader.DiskLatency >= slowDuration:
		return true
	}
	// Reports may be too rare for a series. A round trip below longRoundTrip leaves time for a transfer.
	limit := min(max(p.computeSlowLimit(voter.Latency), min(longRoundTrip, p.options.Timing.ComputeEffectiveLease())), slowDuration)
	// A leader that only lacks a majority keeps its term for the quorum timeout.
	hasSlowLink := voter.RoundTrip > limit || voter.Match < stall.index
	return hasSlowLink && p.latencies.ownRoundTrips.measureTimeAbove(limit) >= slowDuration-min(limit, p.leader.RoundTrip)
}

// measureDeliveryDelay returns for how long a majority has answered heartbeats, and has synced all that
// it has, without receiving the waiting entries. The links then drop large packets.
func (p *Policy) measureDeliveryDelay() time.Duration {
	isWaiting := func(voter raft.VoterView) bool {
		return voter.IsResponsive && voter.LastSync == voter.LastResponse && !voter.IsBehindLog && voter.Match < p.stall.index &&
			voter.LastResponse.Sub(max(p.stall.startTime, p.core.GetDeliveryTime(voter.ID))) > voter.RoundTrip
	}
	if !p.stall.isOverdue || !p.isMajority(false, isWaiting) {
		return 0
	}
	return p.now.Raw.Sub(p.stall.startTime)
}
