package leadership

import (
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A leader hands over if its latency, as package raft defines it, has exceeded minSlowLatency and slowFactor
// times that of a majority of other voters for slowDuration within latencyWindow (journal/slow-leaders.md).
const (
	// minSlowLatency is above the scheduling delays and the sync times of a host at peak load.
	minSlowLatency = 50 * time.Millisecond
	slowFactor     = 5
	// slowDuration exceeds the pauses of 2 s that must cause no election (F2).
	slowDuration = 2400 * time.Millisecond
	// successorFactor bounds the latency of a successor, relative to the leader's. It is below slowFactor, so
	// that the successor has no reason to hand back.
	successorFactor = 2
	// maxFollowerLatency excludes followers on saturated disks, among which an election takes seconds.
	maxFollowerLatency = 500 * time.Millisecond

	// sampleInterval is the least time between two samples.
	sampleInterval = 100 * time.Millisecond
	// suspicionDuration is the time above minSlowLatency from which a leader asks for the followers' latencies.
	suspicionDuration = 200 * time.Millisecond
	// minReportSpan is the time for which a follower must have reported while the leader stayed slow.
	// After an interruption of its links, the leader completes a fast round within that time.
	minReportSpan = 400 * time.Millisecond
	// idleLogDuration is the time without a new entry after which the leader's disk no longer counts.
	// The tests of slow disks would otherwise never end.
	idleLogDuration = 2 * latencyWindow
)

// latencyMonitor holds the latencies that a leader has observed in one term.
type latencyMonitor struct {
	nextSampleTime clock.Instant
	own            latencyHistory
	// followers holds only those that are reporting.
	followers map[raft.NodeID]latencyHistory
	// A disk that is slow on every machine would hide slow links, so a return compares the round trips too.
	ownRoundTrips, preferredRoundTrips latencyHistory
	// ownDiskLatencies omits the round trips, which a snapshot on narrow links raises.
	ownDiskLatencies latencyHistory
	// areReportsSupported is false during an upgrade from a build that reports no latency.
	areReportsSupported bool
	// The log grew to lastIndex at appendTime.
	lastIndex  raft.Index
	appendTime clock.Instant
}

func newLatencyMonitor(now clock.Instant) latencyMonitor {
	return latencyMonitor{nextSampleTime: now, followers: map[raft.NodeID]latencyHistory{}}
}

// checkLatencies takes a sample if one is due, and acts on it.
func (p *Policy) checkLatencies() {
	state := &p.latencies
	if p.now.Raw < state.nextSampleTime {
		return
	}
	state.nextSampleTime, state.own = p.now.Raw.Add(sampleInterval), state.own.appendSample(p.now.Raw, p.measureOwnLatency())
	state.ownRoundTrips = state.ownRoundTrips.appendSample(p.now.Raw, p.leader.RoundTrip)
	state.ownDiskLatencies = state.ownDiskLatencies.appendSample(p.now.Raw, p.leader.DiskLatency)
	p.sampleReports()
	state.areReportsSupported = p.core.RequestLatencies(p.selectLatencyRequest())
	p.loadGuard.checkEnd(p.now.Raw, state.own)
	// handOverIfSlow selects no node with such a disk, so two senders of a snapshot cannot alternate.
	isDiskSlow := state.ownDiskLatencies.measureTimeAbove(maxFollowerLatency) >= slowDuration
	if !p.isTransferring() && (isDiskSlow || !p.mustFinishSnapshot()) {
		p.handOverIfSlow()
	}
}

func (p *Policy) sampleReports() {
	state, preferredRoundTrips := &p.latencies, p.latencies.preferredRoundTrips
	state.preferredRoundTrips = nil
	// A gap in the responses keeps the history, because this node's own links may be losing them.
	reporters := slices.DeleteFunc(p.listVoters(), func(voter raft.VoterView) bool {
		return voter.Latency == 0 || voter.LastResponse < p.now.Raw.Add(-latencyWindow)
	})
	maps.DeleteFunc(state.followers, func(id raft.NodeID, _ latencyHistory) bool { return !containsVoter(reporters, id) })
	for _, voter := range reporters {
		if !p.hasResponded(voter) {
			continue
		}
		state.followers[voter.ID] = state.followers[voter.ID].appendSample(p.now.Raw, voter.Latency)
		if voter.ID == p.core.GetPreferredLeader() {
			state.preferredRoundTrips = preferredRoundTrips.appendSample(p.now.Raw, voter.MajorityRoundTrip)
		}
	}
}

func (p *Policy) measureOwnLatency() time.Duration {
	state := &p.latencies
	if p.leader.LastIndex != state.lastIndex {
		state.lastIndex, state.appendTime = p.leader.LastIndex, p.now.Raw
	}
	if p.now.Raw.Sub(state.appendTime) > idleLogDuration {
		return p.leader.RoundTrip
	}
	return max(p.leader.RoundTrip, p.leader.DiskLatency)
}

// selectLatencyRequest asks nobody while this node is fast and the preferred leader.
func (p *Policy) selectLatencyRequest() raft.LatencyRequest {
	own := p.latencies.own
	switch preferred := p.core.GetPreferredLeader(); {
	case own.measureTimeAbove(minSlowLatency) >= suspicionDuration:
		return raft.LatencyRequest{LeaderLatency: own.computeMean()}
	case preferred != p.options.ID && preferred != raft.None && p.options.RebalanceDelay > 0:
		return raft.LatencyRequest{LeaderLatency: max(own.computeMean(), 1), Follower: preferred}
	}
	return raft.LatencyRequest{}
}

func (p *Policy) handOverIfSlow() {
	isFaster := func(voter raft.VoterView) bool { return p.isSlowerThan(voter.ID) }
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
	if p.leader.OperationDuration >= slowDuration && p.leader.RoundTrip < longRoundTrip {
		// The followers sync the disk probe without this node's disk, so the transfer keeps its preparation.
		p.reportHandover(raft.EventDiskStalled)
	} else {
		p.urgency = urgencyHigh
		p.reportHandover(EventLeaderSlow)
	}
	target := p.core.GetTransferTarget()
	p.options.Logger.Warn("handing over, because this node is slower than a majority of its followers", "round_trip", p.leader.RoundTrip,
		"disk_latency", p.leader.DiskLatency, "peer", target, "peer_latency", p.latencies.followers[target].computeMean())
}

// isSlowerThan reports whether this node is slow compared with follower.
func (p *Policy) isSlowerThan(follower raft.NodeID) bool {
	reports := p.latencies.followers[follower]
	if reports.getSpan() < minReportSpan || reports.computeMaximum() > maxFollowerLatency {
		return false
	}
	limit := max(minSlowLatency, slowFactor*max(reports.computeMean(), reports[len(reports)-1].latency, p.loadGuard.latency))
	// A report is up to one round trip old, so earlier ones may predate a slowdown of all nodes.
	minSuffixSpan := min(minReportSpan+p.leader.RoundTrip, slowDuration)
	return p.latencies.own.measureSuffixAbove(limit) >= minSuffixSpan && p.latencies.own.measureTimeAbove(limit) >= slowDuration
}

// getSuccessorLimit returns the highest latency with which a node is as good a leader as this one.
func (p *Policy) getSuccessorLimit() time.Duration {
	return max(minSlowLatency, successorFactor*max(p.latencies.own.computeMean(), p.leader.DiskLatency))
}

// isPreferredLeaderFast reports whether the preferred leader has reported latencies that allow a return to it.
func (p *Policy) isPreferredLeaderFast() bool {
	state := &p.latencies
	if !state.areReportsSupported {
		return true
	}
	return state.followers[p.core.GetPreferredLeader()].isMostlyWithin(p.getSuccessorLimit()) &&
		state.preferredRoundTrips.isMostlyWithin(max(minSlowLatency, successorFactor*state.ownRoundTrips.computeMean()))
}
