package leadership

import (
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// sampleInterval is the least time between two samples.
	sampleInterval = 100 * time.Millisecond
	// reportRequestDelay is the time above minSlowLatency from which a leader asks for the followers' latencies.
	reportRequestDelay = 200 * time.Millisecond
	// idleLogDuration is the time without a new entry after which the leader's disk no longer counts.
	// The tests of slow disks would otherwise never end.
	idleLogDuration = 2 * latencyWindow
)

// latencyMonitor holds the latencies that a leader has observed in one term.
type latencyMonitor struct {
	nextSampleTime clock.Instant
	own            latencyHistory
	// runTime is that of the last ApplyRules.
	runTime clock.Instant
	pauses  pauseHistory
	// pauseOnset is the end of the first pause of the current series. A much longer pause begins a new series.
	pauseOnset clock.Instant
	// followers holds only those that are reporting.
	followers map[raft.NodeID]latencyHistory
	// A disk that is slow on every machine would hide slow links, so a return compares the round trips too.
	ownRoundTrips, targetRoundTrips latencyHistory
	// ownDiskLatencies omits the round trips, which a snapshot on narrow links raises.
	ownDiskLatencies latencyHistory
	// The log grew to lastIndex at appendTime.
	lastIndex  raft.Index
	appendTime clock.Instant
}

func newLatencyMonitor(now clock.Instant) latencyMonitor {
	return latencyMonitor{nextSampleTime: now, runTime: now, followers: map[raft.NodeID]latencyHistory{}}
}

// sampleLatencies takes a sample if one is due.
func (p *Policy) sampleLatencies() (isDue bool) {
	state := &p.latencies
	if p.now.Raw < state.nextSampleTime {
		return false
	}
	state.nextSampleTime, state.own = p.now.Raw.Add(sampleInterval), state.own.appendSample(p.now.Raw, p.measureOwnLatency())
	state.ownRoundTrips = state.ownRoundTrips.appendSample(p.now.Raw, max(p.leader.RoundTrip, p.measureDeliveryDelay()))
	state.ownDiskLatencies = state.ownDiskLatencies.appendSample(p.now.Raw, p.leader.DiskLatency)
	p.sampleReports()
	p.core.RequestLatencies(p.selectLatencyRequest())
	p.loadGuard.checkEnd(p.now.Raw, state.own)
	return true
}

// recordPause keeps the pauses of the last window, and those that the newest one has followed closely.
func (p *Policy) recordPause() {
	state, maxPausedTime := &p.latencies, p.getMaxPausedTime()
	windowStart := p.now.Raw.Add(-maxPausedTime * 3 / 2)
	if p.leader.Pause > minSlowLatency {
		state.pauses = state.pauses.removeBefore(min(windowStart, state.runTime.Add(-maxPausedTime/2)))
		if similarTime, _ := state.pauses.measureTimeAbove(p.leader.Pause / 2); similarTime == 0 {
			state.pauseOnset = p.now.Raw
		}
		state.pauses = append(state.pauses, pause{endTime: p.now.Raw, duration: p.now.Raw.Sub(state.runTime), delay: p.leader.Pause})
	} else if count := len(state.pauses); count > 0 && state.pauses[count-1].endTime < windowStart {
		state.pauses = nil
	}
	state.runTime = p.now.Raw
}

func (p *Policy) sampleReports() {
	state, targetRoundTrips := &p.latencies, p.latencies.targetRoundTrips
	state.targetRoundTrips = nil
	// A gap in the responses keeps the history, because this node's own links may be losing them.
	reporters := slices.DeleteFunc(p.listVoters(), func(voter raft.VoterView) bool {
		return voter.Latency == 0 || voter.LastResponse < p.now.Raw.Add(-latencyWindow)
	})
	maps.DeleteFunc(state.followers, func(id raft.NodeID, _ latencyHistory) bool { return !containsVoter(reporters, id) })
	for _, voter := range reporters {
		if !p.hasResponded(voter) && len(state.followers[voter.ID]) > 0 {
			continue
		}
		state.followers[voter.ID] = state.followers[voter.ID].appendSample(p.now.Raw, voter.Latency)
		if voter.ID == p.getReturnTarget() {
			state.targetRoundTrips = targetRoundTrips.appendSample(p.now.Raw, voter.MajorityRoundTrip)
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
	pausedTime, _ := p.latencies.pauses.measureTimeAbove(minSlowLatency)
	slowTime := max(own.measureTimeAbove(minSlowLatency), p.latencies.ownRoundTrips.measureTimeAbove(minSlowLatency), pausedTime)
	latency := max(own.computeMean(), 1)
	if p.core.GetOutage().IsIsolated {
		// No load explains a round that gets no response, so the successor's loadGuard must not inherit it.
		latency = 1
	}
	switch target := p.getReturnTarget(); {
	case slowTime >= reportRequestDelay:
		return raft.LatencyRequest{LeaderLatency: latency}
	case target != p.options.ID && target != raft.None && p.options.RebalanceDelay > 0:
		return raft.LatencyRequest{LeaderLatency: latency, Follower: target}
	}
	return raft.LatencyRequest{}
}

// getSuccessorLimit returns the highest latency with which a node is as good a leader as this one.
func (p *Policy) getSuccessorLimit() time.Duration {
	return max(minSlowLatency, successorFactor*max(p.latencies.own.computeMean(), p.leader.DiskLatency))
}

// isReturnTargetFast reports whether the target of a return has reported latencies that allow it.
func (p *Policy) isReturnTargetFast() bool {
	state := &p.latencies
	return state.followers[p.getReturnTarget()].isMostlyWithin(p.getSuccessorLimit()) &&
		state.targetRoundTrips.isMostlyWithin(max(minSlowLatency, successorFactor*state.ownRoundTrips.computeMean()))
}
