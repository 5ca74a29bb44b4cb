package member

import (
	"context"
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// DrainMachine returns once the named machine leads no shard, and the running nodes that its shutdown
// would make necessary have caught up. It stays drained until UndoDrain.
func (o *Operator) DrainMachine(ctx context.Context, name string) error {
	plan := NewPlan(o.GetCluster())
	if err := plan.DrainMachine(name, true); err != nil {
		return err
	}
	if err := o.ApplyPlan(ctx, plan); err != nil {
		return err
	}
	nodes := o.GetCluster().GetMachineNodes(name)
	return o.runLimited(ctx, len(nodes), func(ctx context.Context, index int) error { return o.waitForRemainingVoters(ctx, nodes[index]) })
}

// waitForRemainingVoters waits for a caught-up quorum without drained. If too few other voters run,
// no wait can help, and it only reports that.
func (o *Operator) waitForRemainingVoters(ctx context.Context, drained topology.Node) error {
	layout := o.GetCluster().GetLayout(drained.Shard)
	return o.waitUntil(ctx, drained.Shard, fmt.Sprintf("a quorum without node %d", drained.ID), func() error {
		health, err := observeShard(ctx, o.getClient(), drained.Shard)
		if err != nil {
			return err
		}
		if err := checkQuorumWithout(layout, drained.ID, health.checkRunning); err != nil {
			o.reportProgress(0, drained.Shard, fmt.Sprintf("do not stop %s: %v", drained.Machine, err))
			return nil
		}
		return checkQuorumWithout(layout, drained.ID, health.checkVoter)
	})
}

// UndoDrain waits until the nodes of the named machine have caught up, and gives it leaders again.
func (o *Operator) UndoDrain(ctx context.Context, name string) error {
	plan, nodes := NewPlan(o.GetCluster()), o.GetCluster().GetMachineNodes(name)
	if err := plan.DrainMachine(name, false); err != nil {
		return err
	}
	if err := o.runLimited(ctx, len(nodes), func(ctx context.Context, index int) error { return o.waitUntilCaughtUp(ctx, nodes[index]) }); err != nil {
		return err
	}
	return o.ApplyPlan(ctx, plan)
}

// RestartMachines restarts the nodes of the named machines, one machine at a time, and then returns
// each shard to its preferred leader. A node's supervisor must start it again when it exits.
func (o *Operator) RestartMachines(ctx context.Context, names []string) error {
	var groups [][]topology.Node
	nodeCount := 0
	for _, name := range names {
		nodes, err := o.GetCluster().FindMachineNodes(name)
		if err != nil {
			return err
		}
		groups, nodeCount = append(groups, nodes), nodeCount+len(nodes)
		for _, node := range nodes {
			if voterCount := o.GetCluster().GetLayout(node.Shard).CountVoters(); voterCount < 3 && !node.IsLearner {
				return fmt.Errorf("shard %d has %d voters, so it would lose its quorum while node %d restarts", node.Shard, voterCount, node.ID)
			}
		}
	}
	o.setStepCount(nodeCount)
	for _, nodes := range groups {
		if err := o.runLimited(ctx, len(nodes), func(ctx context.Context, index int) error { return o.restartNode(ctx, nodes[index]) }); err != nil {
			return err
		}
	}
	return o.runLimited(ctx, o.GetCluster().ShardCount, o.returnLeadership)
}

func (o *Operator) restartNode(ctx context.Context, node topology.Node) error {
	client, processID := o.getClient(), 0
	err := o.waitUntil(ctx, node.Shard, fmt.Sprintf("a quorum without node %d", node.ID), func() error {
		health, err := observeShard(ctx, client, node.Shard)
		if err != nil {
			return err
		}
		if err := health.checkVoter(node.ID); err != nil {
			return err
		}
		processID = health.Members[node.Replica].Status.ProcessID
		return checkQuorumWithout(client.GetCluster().GetLayout(node.Shard), node.ID, health.checkVoter)
	})
	if err != nil {
		return err
	}
	// The node may exit before it responds, so only its process ID shows whether the request arrived.
	stopErr := client.StopNode(ctx, node)
	err = o.waitUntil(ctx, node.Shard, fmt.Sprintf("node %d to start again", node.ID), func() error {
		status, err := client.GetStatus(ctx, node)
		if err == nil && status.ProcessID == processID {
			return errors.Join(fmt.Errorf("process %d still runs", processID), stopErr)
		}
		return err
	})
	if err == nil {
		err = o.waitUntilCaughtUp(ctx, node)
	}
	if err == nil {
		o.reportProgress(1, node.Shard, fmt.Sprintf("restart node %d on %s", node.ID, node.Machine))
	}
	return err
}
