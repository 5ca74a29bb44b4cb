package replica

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GetGeneration returns the generation that this node states or, for a peer, that the log records.
func (r *Replica) GetGeneration(id raft.NodeID) raft.Generation { return r.core.GetGeneration(id) }

// describeExclusion returns Status.ExclusionCause.
func (r *Replica) describeExclusion() string {
	if err := cmp.Or(r.core.CheckMissingCommit(), r.core.CheckSuspension(), r.core.CheckFeatureSupport(), r.core.CheckGeneration()); err != nil {
		return err.Error()
	}
	return ""
}

func (r *Replica) logExclusion(event raft.Event) {
	if event.Kind == raft.EventCommitConflict {
		r.options.Logger.Error("refusing the messages of a peer", "peer", event.Peer, "cause", r.core.CheckConflict())
	}
	if event.Kind == raft.EventUpgradeRequired || event.Kind == raft.EventDirectoryRefused || event.Kind == raft.EventCommitMissing || event.Kind == raft.EventSuspended {
		r.options.Logger.Error("this node cannot follow its leader", "leader", event.Peer, "cause", r.describeExclusion())
	}
}
