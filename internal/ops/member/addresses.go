package member

import (
	"cmp"
	"context"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// fetchListenHosts omits learners, whose listen_host may be unusable.
func (o *Operator) fetchListenHosts(ctx context.Context) map[string]string {
	voters := slices.DeleteFunc(slices.Clone(o.GetCluster().Nodes), func(node topology.Node) bool { return node.IsLearner })
	return o.getClient().FetchListenHosts(ctx, voters)
}

// preserveAddresses keeps steps from changing the address of a member, because a committed layout
// overrides every cluster file. It corrects the listen hosts of steps, and refuses any other difference.
func (o *Operator) preserveAddresses(ctx context.Context, leader topology.Node, steps []step, listenHosts map[string]string) error {
	current, err := o.getClient().FetchLayout(ctx, leader)
	if err != nil {
		return err
	}
	for _, next := range steps {
		steps = append(slices.Clip(steps), next.reversedSteps...)
	}
	for _, next := range steps {
		if err := next.layout.CheckAddresses(current); err != nil {
			return adminclient.MarkPermanent(err)
		}
		for index := range next.layout.Nodes {
			node := &next.layout.Nodes[index]
			if listenHost, found := listenHosts[node.Machine]; found {
				node.ListenHost = listenHost
			} else if member := current.FindNode(node.ID); member != nil {
				node.ListenHost = cmp.Or(member.ListenHost, node.ListenHost)
			}
		}
	}
	return nil
}
