package health

import (
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A leader measures its followers relative to itself. So what it finds in all of them is its own problem.

func listPeerProblems(leader *adminapi.NodeStatus) (problems Problems) {
	state := &leader.Replica
	for _, divergence := range state.Divergences {
		problems.AddProblem(Diverged, divergence.Peer, "the state of node %d differs from the leader's since index %d", divergence.Index)
	}
	if leader.Conditions.IsIsolated {
		return problems
	}
	var responsive []raft.PeerStatus
	for _, peer := range state.Peers {
		if !peer.IsCaughtUp() {
			problems.AddProblem(findPeerKind(peer), peer.ID, "node %d is %s (it has confirmed index %d of %d to leader %d)",
				peer.DescribeProblem(), peer.MatchIndex, state.CommitIndex, state.ID)
		}
		if peer.IsResponsive {
			responsive = append(responsive, peer)
		}
	}
	problems.addSlowResponses(state.ID, responsive)
	if bound := leader.Conditions.MaxClockDrift; bound > 0 && !leader.Conditions.IsClockStopped {
		problems.addClockDrift(append(responsive, raft.PeerStatus{ID: state.ID}), bound)
	}
	return problems
}

func findPeerKind(peer raft.PeerStatus) Kind {
	switch {
	case !peer.IsResponsive:
		return Unresponsive
	case peer.IsRecovering:
		return Recovering
	case peer.IsFailedForMemory:
		return MemoryLow
	}
	return Lagging
}

func (p *Problems) addSlowResponses(leader raft.NodeID, peers []raft.PeerStatus) {
	slow := slices.DeleteFunc(slices.Clone(peers), func(peer raft.PeerStatus) bool { return peer.RoundTrip < slowThreshold })
	if len(slow) > 1 && len(slow) == len(peers) {
		p.AddProblem(SlowResponses, leader, "leader %d has a round trip of about %v to every follower", roundDuration(slow[0].RoundTrip))
		return
	}
	for _, peer := range slow {
		p.AddProblem(SlowResponses, peer.ID, "node %d takes %v to respond to leader %d", roundDuration(peer.RoundTrip), leader)
	}
}

// addClockDrift reports nothing unless two rates prove that a clock exceeds bound. The median then stands in for real time.
func (p *Problems) addClockDrift(members []raft.PeerStatus, bound float64) {
	var rates []float64
	for _, member := range members {
		rates = append(rates, 1+member.ClockDrift)
	}
	slices.Sort(rates)
	last := len(rates) - 1
	if rates[last]*(1-bound) <= rates[0]*(1+bound) {
		return
	}
	median := (rates[last/2] + rates[(last+1)/2]) / 2
	for _, member := range members {
		if drift := (1+member.ClockDrift)/median - 1; math.Abs(drift) > bound {
			p.AddProblem(ClockDrift, member.ID, "the clock rate of node %d differs by %+.2f%% from the median of its shard, and max_clock_drift is %.2f%%", 100*drift, 100*bound)
		}
	}
}
