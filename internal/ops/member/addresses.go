package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var errPortCollision = errors.New("port collision")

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

// checkPorts returns errPortCollision, as a permanent error, if the node id is a learner that must give up
// its ports. Concurrent commands for different shards can choose the same ones. A voter keeps them, or else the lower ID.
func (o *Operator) checkPorts(ctx context.Context, leader topology.Node, id raft.NodeID) error {
	node, _ := o.GetCluster().FindNode(id)
	if !node.IsLearner {
		return nil
	}
	cluster, err := o.getClient().FetchCluster(ctx, leader)
	if err != nil {
		return err
	}
	for _, other := range cluster.Nodes {
		if node.SharesPort(other) && (!other.IsLearner || other.ID < id) {
			return adminclient.MarkPermanent(fmt.Errorf("%w with node %d on host %s", errPortCollision, other.ID, node.Host))
		}
	}
	return nil
}

// checkNewPorts returns a permanent error if leader knows that another shard has taken a port of a node that next adds.
func (o *Operator) checkNewPorts(ctx context.Context, leader topology.Node, next topology.Layout) error {
	cluster, err := o.getClient().FetchCluster(ctx, leader)
	if err != nil {
		return err
	}
	for _, node := range next.Nodes {
		if _, isMember := cluster.FindNode(node.ID); !isMember && slices.ContainsFunc(cluster.Nodes, func(other topology.Node) bool {
			return other.Shard != next.Shard && node.SharesPort(other)
		}) {
			return adminclient.MarkPermanent(fmt.Errorf("%w on host %s: %w", errPortCollision, node.Host, errPlanOutdated))
		}
	}
	return nil
}

// removeLearner undoes the addition of learner.
func (o *Operator) removeLearner(ctx context.Context, learner topology.Node) error {
	current := o.GetCluster().GetLayout(learner.Shard)
	if node := current.FindNode(learner.ID); node == nil || !node.IsLearner {
		return nil
	}
	target := current.GetNextRevision()
	removeNode(&target, learner.ID)
	return o.applyStep(ctx, computeSteps(current, target)[0])
}
