package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// DrainMachine returns once the named machine leads no shard, and the running nodes that its shutdown
// would make necessary have caught up. It stays drained until UndoDrain.
func (o *Operator) DrainMachine(ctx context.Context, name string) error {
	if err := o.ApplyChange(ctx, func(plan *Plan) error { return plan.DrainMachine(name, true) }); err != nil {
		return err
	}
	nodes := o.GetCluster().GetMachineNodes(name)
	return o.runLimited(ctx, len(nodes), func(ctx context.Context, index int) error { return o.waitForRemainingVoters(ctx, nodes[index]) })
}

// waitForRemainingVoters waits for a caught-up quorum without drained. If too few other voters run,
// no wait can help, and it only reports that.
func (o *Operator) waitForRemainingVoters(ctx context.Context, drained topology.Node) error {
	return o.waitUntil(ctx, drained.Shard, fmt.Sprintf("a quorum without node %d", drained.ID), func() error {
		health, err := o.observeCurrentShard(ctx, drained.Shard)
		if err != nil {
			return err
		}
		layout := health.layout
		if err := checkQuorumWithout(layout, drained.ID, health.checkRunning); err != nil {
			o.reportProgress(0, drained.Shard, fmt.Sprintf("do not stop %s: %v", drained.Machine, err))
			return nil
		}
		if err := checkQuorumWithout(layout, drained.ID, health.checkVoter); err != nil {
			return err
		}
		return o.verifyQuorum(ctx, health, health.newQuorumRequest(layout, drained.ID))
	})
}

// UndoDrain waits until the nodes of the named machine have caught up, and gives it leaders again.
func (o *Operator) UndoDrain(ctx context.Context, name string) error {
	nodes, err := findDrainedNodes(o.GetCluster(), name)
	if err != nil {
		return err
	}
	if err := o.runLimited(ctx, len(nodes), func(ctx context.Context, index int) error { return o.waitUntilCaughtUp(ctx, nodes[index]) }); err != nil {
		return err
	}
	if slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.IsDrained }) {
		o.waitBeforeReturns(ctx, listShardsOfNodes(o.GetCluster().Nodes), func(topology.Node) bool { return true }) // The plan can change any preferred leader.
	}
	return o.ApplyChange(ctx, func(plan *Plan) error { return plan.DrainMachine(name, false) })
}

var errNoRedundancy = errors.New("it would lose its quorum")

// RestartMachines restarts the nodes of the named machines, one machine at a time, and then returns
// their shards to the preferred leaders. A node's supervisor must start it again when it exits.
// It resumes an unfinished call for the same machines.
func (o *Operator) RestartMachines(ctx context.Context, names []string) error {
	nodes, err := o.listRestartedNodes(names)
	if err != nil {
		return err
	}
	o.setStepCount(len(nodes))
	for _, name := range names {
		if err := o.restartMachine(ctx, name, newRestartMark(names), o.listGroupInstanceIDs(ctx, name)); err != nil {
			return err
		}
	}
	return o.finishRestart(ctx, nodes)
}

func newRestartMark(names []string) adminapi.RestartMark {
	return adminapi.RestartMark{Command: fmt.Sprint(slices.Sorted(slices.Values(names)))}
}

// listRestartedNodes returns errNoRedundancy if a shard cannot do without one of them.
func (o *Operator) listRestartedNodes(names []string) (all []topology.Node, err error) {
	for _, name := range names {
		nodes, err := o.GetCluster().FindMachineNodes(name)
		if err != nil {
			return nil, err
		}
		for _, node := range nodes {
			if voterCount := o.GetCluster().GetLayout(node.Shard).CountVoters(); voterCount < 3 && !node.IsLearner {
				return nil, fmt.Errorf("shard %d has %d voters, so %w while node %d restarts", node.Shard, voterCount, errNoRedundancy, node.ID)
			}
		}
		all = append(all, nodes...)
	}
	return all, nil
}

// restartMachine skips the nodes that have mark, and gives it to the others. With the zero mark it skips none.
func (o *Operator) restartMachine(ctx context.Context, name string, mark adminapi.RestartMark, groupInstanceIDs []string) error {
	nodes := o.GetCluster().GetMachineNodes(name)
	restarted := o.findMarkedNodes(ctx, nodes, mark)
	if err := o.restartGroupNode(ctx, name, groupInstanceIDs); err != nil {
		return err
	}
	if err := o.runLimited(ctx, len(nodes), func(ctx context.Context, index int) error {
		return o.restartNode(ctx, nodes[index], mark, restarted[nodes[index].ID])
	}); err != nil {
		return err
	}
	return o.waitForGateway(ctx, name)
}

// finishRestart returns the shards of nodes to their preferred leaders, and removes the marks of nodes.
func (o *Operator) finishRestart(ctx context.Context, nodes []topology.Node) error {
	shards := listShardsOfNodes(nodes)
	o.waitBeforeReturns(ctx, shards, func(leader topology.Node) bool { return leader.ID != o.GetCluster().GetPreferredLeader(leader.Shard) })
	if err := o.runLimited(ctx, len(shards), func(ctx context.Context, index int) error { return o.returnLeadership(ctx, shards[index]) }); err != nil {
		return err
	}
	o.setRestartMarks(ctx, nodes, adminapi.RestartMark{})
	return nil
}
