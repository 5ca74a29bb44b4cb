package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
)

func TestPlanIncludesTheUncommittedStepOfAnInterruptedCommand(t *testing.T) {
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
