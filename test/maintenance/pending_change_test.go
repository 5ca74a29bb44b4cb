package maintenance

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestPlanIncludesTheUncommittedStepOfAnInterruptedCommand(t *testing.T) {
	testcluster.DisableAdoption(t)
	t.Parallel()
	ctx, cluster := testcluster.NewContext(t), testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader, interrupted := cluster.WaitForLeader(0), cluster.Topology.GetLayout(0).GetNextRevision()
	interrupted.Nodes[2].IsDrained = true
	testcluster.RequireSuccess(t, "fault", "disk", "--delay=400ms", "--all", "--data-dir="+string(cluster.Directory))
	testcluster.WaitUntil(t, func() error { return cluster.Admin.ChangeLayout(ctx, leader, interrupted) })

	operator, err := member.NewOperator(ctx, cluster.Admin, member.Options{Parallelism: 1, OnProgress: func(line string) { t.Log(line) }})
	require.NoError(t, err)
	plan := member.NewPlan(operator.GetCluster())
	require.NoError(t, plan.DrainMachine(interrupted.Nodes[1].Machine, true))
	require.NoError(t, operator.ApplyPlan(ctx, plan))
	nodes := operator.GetCluster().Nodes
	require.True(t, nodes[1].IsDrained && nodes[2].IsDrained, "nodes %+v", nodes)
}

func TestChangeContinuesALateStepOfItsInterruptedRun(t *testing.T) {
	testcluster.DisableAdoption(t)
	t.Parallel()
	ctx, cluster := testcluster.NewContext(t), testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	machine, port := topology.NewLocalMachines(4)[3], testcluster.ReservePorts(t, 1)
	late := cluster.Topology.GetLayout(0).GetNextRevision()
	late.Nodes = append(late.Nodes, topology.Node{
		ID: 9, Replica: 3, Machine: machine.Name, Host: machine.Host, ClientPort: port, PeerPort: port + 1, AdminPort: port + 2, IsLearner: true, Replaces: 3,
	})
	sendLateStep := sync.OnceFunc(func() {
		testcluster.WaitUntil(t, func() error { return cluster.Admin.ChangeLayout(ctx, cluster.WaitForLeader(0), late) })
	})

	operator, err := member.NewOperator(ctx, cluster.Admin, member.Options{Parallelism: 1, OnProgress: func(line string) { t.Log(line) }})
	require.NoError(t, err)
	require.NoError(t, operator.ApplyChange(ctx, func(plan *member.Plan) error {
		sendLateStep()
		plan.BasePort = port
		return plan.ReplaceNode(3, machine)
	}))
	require.Equal(t, []raft.NodeID{1, 2, 9}, operator.GetCluster().GetLayout(0).ListVoters())
}

// The command must still be examining the quorum when its context expires.
func TestChangeIsNotRefusedOnOneObservation(t *testing.T) {
	t.Parallel()
	ctx, cluster := testcluster.NewContext(t), testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	require.NoError(t, cluster.Faults.KillAndHold(ctx, cluster.Topology.GetMachineNodes("m3")))
	operator, err := member.NewOperator(ctx, cluster.Admin, member.Options{Parallelism: 1, OnProgress: func(line string) { t.Log(line) }})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	require.ErrorIs(t, operator.ApplyChange(ctx, func(plan *member.Plan) error { return plan.RemoveNode(2) }), context.DeadlineExceeded)
}

func TestChangeChoosesOtherPortsIfAnotherShardTakesThem(t *testing.T) {
	t.Parallel()
	ctx, cluster := testcluster.NewContext(t), testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault})
	machine, port := topology.NewLocalMachines(4)[3], testcluster.ReservePorts(t, 2)
	takePorts := sync.OnceFunc(func() {
		testcluster.RequireSuccess(t, "member", "add", "--data-dir="+string(cluster.Directory), "--keep-leaders", fmt.Sprint("--base-port=", port), "--shard=0", "m4="+machine.Host)
	})
	operator, err := member.NewOperator(ctx, cluster.Admin, member.Options{Parallelism: 1, OnProgress: func(line string) { t.Log(line) }})
	require.NoError(t, err)
	require.NoError(t, operator.ApplyChange(ctx, func(plan *member.Plan) error {
		takePorts()
		plan.BasePort, plan.KeepsLeaders = port, true
		return plan.AddNode(1, machine)
	}))
	require.Len(t, operator.GetCluster().GetMachineNodes(machine.Name), 2)
}
