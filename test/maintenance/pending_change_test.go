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
)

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
