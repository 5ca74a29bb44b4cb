package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// checkFileLayout returns an error if the leader of a shard contradicts stored, the layout in the command's cluster file.
// Only a higher revision replaces that layout, so plans would start from members that the shard does not have.
// It retries, because a deposed leader may lack a revision. A shard without a leader fails later, if it has to change.
func (o *Operator) checkFileLayout(ctx context.Context, stored topology.Layout) error {
	expected := stored.Revision.Number
	if expected == 0 || o.GetCluster().GetLayout(stored.Shard).Revision.Number > expected {
		return nil
	}
	var conflictErr error
	_ = retryUntilSettled(ctx, func() error {
		leader, err := o.getClient().FindLeader(ctx, stored.Shard)
		if err != nil {
			return conflictErr
		}
		actual, err := o.getClient().FetchLayout(ctx, leader)
		switch {
		case err != nil:
		case actual.Revision.Number < expected:
			conflictErr = fmt.Errorf("it has revision %d of shard %d, and the leader has revision %d", expected, stored.Shard, actual.Revision.Number)
		case actual.Revision.Number == expected && !slices.Equal(listMemberStates(actual), listMemberStates(stored)):
			conflictErr = fmt.Errorf("its revision %d of shard %d has other voters, learners or drained nodes than the leader's", expected, stored.Shard)
		default:
			conflictErr = nil
		}
		return conflictErr
	})
	if conflictErr != nil {
		return fmt.Errorf("refused, and nothing was changed: the cluster file is from another init, restore or recover, or was edited: %w; use the file of a running machine", conflictErr)
	}
	return nil
}

// listMemberStates omits the addresses and the order of the nodes, in which cluster files may differ.
func listMemberStates(layout topology.Layout) (states []topology.Node) {
	for _, node := range layout.Nodes {
		states = append(states, topology.Node{ID: node.ID, IsLearner: node.IsLearner, IsDrained: node.IsDrained})
	}
	slices.SortFunc(states, func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) })
	return states
}
