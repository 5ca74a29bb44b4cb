package leadership

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The score of a voter is its estimated time to commit as the leader: its round trip to a majority or one operation of
// its disk, whichever is longer. A follower outscores the leader once the leader's score has been slowFactor times as high
// for slowDuration within latencyWindow (journal/handover-score.md).
const (
	// minSlowLatency is above the scheduling delays and the sync times of a host at peak load. No lower score is slow.
	minSlowLatency = 50 * time.Millisecond
	slowFactor     = 5
	// slowDuration exceeds the pauses of 2 s that must cause no election (F2).
	slowDuration = 2400 * time.Millisecond
	// successorFactor bounds the score of a successor, relative to the leader's. It is below slowFactor, so
	// that the successor has no reason to hand back.
	successorFactor = 2
	// maxFollowerLatency excludes followers on saturated disks, among which an election takes seconds.
	maxFollowerLatency = 500 * time.Millisecond
	// minReportSpan is the time for which a follower must have reported while the leader stayed slow.
	// After an interruption of its links, the leader completes a fast round within that time.
	minReportSpan = 400 * time.Millisecond
)

// advantage says how a follower outscores the leader, and so how it takes over.
type advantage int

const (
	advantageNone advantage = iota
	// advantageFaster allows a transfer, because the leader still commits.
	advantageFaster
	// advantageRunning needs a transfer that completes before the leader's next pause.
	advantageRunning
	// advantageCommitting needs a release, because the leader could not complete a transfer.
	advantageCommitting
)

// getMaxPausedTime is slowDuration for pauses, or less if a failed leader would be replaced sooner. Pauses
// lengthen adaptive promises, so those need the lowest limit.
func (p *Policy) getMaxPausedTime() time.Duration {
	if p.options.Timing.IsAdaptive() {
		return min(slowDuration, p.options.Timing.MinElectionTimeout*2/5)
	}
	return min(slowDuration, p.options.Timing.ElectionTimeout)
}

// isPausing reports whether this node keeps pausing for more than limit. The longest pause counts half, and
// a single one only if waiting for the end of a second would take longer than the replacement of a failed leader.
func (p *Policy) isPausing(limit time.Duration) bool {
	const margin = 300 * time.Millisecond
	pauses := p.latencies.pauses
	// The pauses can outlast the reports which showed that the followers were slow too.
	if len(pauses) == 0 || p.now.Raw.Sub(pauses[len(pauses)-1].endTime) > p.getMaxPausedTime() {
		return false
	}
	sum, longest := pauses.measureTimeAbove(limit)
	return sum > longest && sum-longest/2 >= p.getMaxPausedTime() || longest >= p.options.Timing.GetMinElectionTimeout()/2+margin
}

// computeSlowLimit returns the score above which this node is slow compared with score.
func (p *Policy) computeSlowLimit(score time.Duration) time.Duration {
	return max(minSlowLatency, slowFactor*max(score, p.loadGuard.latency))
}

func isReportedFast(voter raft.VoterView) bool {
	return voter.Latency != 0 && voter.Latency <= maxFollowerLatency
}

func (p *Policy) computeAdvantage(voter raft.VoterView) advantage {
	if p.canEndCommitStall(voter) {
		return advantageCommitting
	}
	own, reports := p.latencies.own, p.latencies.followers[voter.ID]
	if !isReportedFast(voter) || reports.computeMaximum() > maxFollowerLatency {
		return advantageNone
	}
	limit := p.computeSlowLimit(max(reports.computeMean(), voter.Latency))
	// A report is up to one round trip old, so earlier ones may predate a slowdown of all nodes.
	isStillSlow := reports.getSpan() >= minReportSpan && own.measureSuffixAbove(limit) >= min(minReportSpan+p.leader.RoundTrip, slowDuration)
	followsOnset := voter.RoundSendTime >= p.latencies.pauseOnset || len(reports) > 0 && reports[0].time > p.latencies.pauseOnset
	switch {
	case p.isPausing(limit) && followsOnset:
		return advantageRunning
	case isStillSlow && own.measureTimeAbove(limit) >= slowDuration:
		return advantageFaster
	}
	return advantageNone
}

// replaceIfOutscored releases or starts a transfer. hasNewSample limits the comparisons of a healthy leader.
func (p *Policy) replaceIfOutscored(hasNewSample bool) (hasReleased bool) {
	if !hasNewSample && !p.stall.isActive && !p.isPausing(minSlowLatency) {
		return false
	}
	if best := p.findBestTarget(func(voter raft.VoterView) bool { return p.computeAdvantage(voter) == advantageCommitting }); best != raft.None {
		p.core.ReleaseLeadership(best, EventReleaseOnCommitStall)
		return true
	}
	// No node with such a disk has an advantage, so two senders of a snapshot cannot alternate.
	isDiskSlow := p.latencies.ownDiskLatencies.measureTimeAbove(maxFollowerLatency) >= slowDuration
	if !p.isTransferring() && (isDiskSlow || !p.mustFinishSnapshot()) {
		p.handOverIfSlow()
	}
	return false
}

func (p *Policy) handOverIfSlow() {
	isFaster := func(voter raft.VoterView) bool { return p.computeAdvantage(voter) != advantageNone }
	if !slices.ContainsFunc(p.listVoters(), isFaster) {
		return
	}
	// The voters that this node does not reach report nothing, so a follower must show that it reaches them.
	hasFasterMajority := p.isMajority(false, isFaster)
	if !hasFasterMajority {
		p.core.RequestElectability()
	}
	isExcluded := func(voter raft.VoterView) bool {
		// A drained node would hand over again at once.
		return p.core.IsAvoided(voter.ID) || !isFaster(voter) || !hasFasterMajority && (!voter.IsElectable || !voter.ReachesOtherVoter)
	}
	if p.handOver(isExcluded) != nil {
		return
	}
	target, cause := p.getTargetView(), EventLeaderSlow
	switch {
	case p.computeAdvantage(target) == advantageRunning:
		p.urgency = urgencyImmediate
	case p.leader.OperationDuration >= slowDuration && p.leader.RoundTrip < longRoundTrip:
		// The followers sync the disk probe without this node's disk, so the transfer keeps its preparation.
		cause = raft.EventDiskStalled
	default:
		p.urgency = urgencyHigh
	}
	p.reportHandover(cause)
	p.options.Logger.Warn("handing over, because this node is slower than a majority of its followers", "round_trip", p.leader.RoundTrip,
		"disk_latency", p.leader.DiskLatency, "pause_count", len(p.latencies.pauses), "peer", target.ID, "peer_latency", target.Latency)
}
