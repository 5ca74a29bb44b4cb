package replica

import "github.com/bellhaven-pay/leasekv/internal/raft"

// describeExclusion returns Status.ExclusionCause.
func (r *Replica) describeExclusion() string {
	if err := r.core.CheckFeatureSupport(); err != nil {
		return err.Error()
	}
	return ""
}

func (r *Replica) logExclusion(event raft.Event) {
	if event.Kind == raft.EventUpgradeRequired {
		r.options.Logger.Error("this node cannot follow its leader", "leader", event.Peer, "cause", r.describeExclusion())
	}
}
