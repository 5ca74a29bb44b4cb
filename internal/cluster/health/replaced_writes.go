package health

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MayHaveBeenAcknowledged reports whether a client can have received a reply for the entry at first or a later one,
// all of which holder has replaced by its leader's. voters holds the status of each voter of the shard, or nil.
//
// A write is acknowledged only once a majority knows of its commit, and a node that knows of it follows no leader that lacks it.
// So it was never acknowledged if every majority has a voter that has run since before it, and now has the holder's history.
func MayHaveBeenAcknowledged(first raft.Position, holder *adminapi.NodeStatus, voters []*adminapi.NodeStatus) bool {
	witnessCount := 0
	for _, voter := range voters {
		if voter == nil || voter.Replica.HasConflict {
			continue
		}
		observation := voter.Conditions.Observation
		if observation.VoterCount == len(voters) && observation.Start.IsBefore(first) &&
			observation.CommitTerm > first.Term && observation.CommitTerm == holder.Conditions.Observation.CommitTerm {
			witnessCount++
		}
	}
	return len(voters)-witnessCount >= raft.ComputeQuorum(len(voters))
}
