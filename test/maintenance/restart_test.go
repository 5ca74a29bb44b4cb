package maintenance

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
)

func TestRepeatedRestartSkipsOnlyCurrentNodesOfAnUnfinishedRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	interruptAfterFirstNode := func() {
		ctx, cancel := context.WithCancel(testcluster.NewContext(t))
		defer cancel()
		operator, err := member.NewOperator(ctx, cluster.Admin, member.Options{Parallelism: 1, OnProgress: func(line string) {
			if strings.Contains(line, "restart node 2") {
				cancel()
			}
		}})
		require.NoError(t, err)
		require.ErrorIs(t, operator.RestartMachines(ctx, []string{"m2", "m3"}), context.Canceled)
	}
	expectOutput := func(expected string) {
		t.Helper()
		testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "restart", "--data-dir="+string(cluster.Directory), "m2", "m3"), expected, "restart node 3")
	}
	interruptAfterFirstNode()
	expectOutput("skip node 2")
	expectOutput("restart node 2")

	interruptAfterFirstNode()
	require.NoError(t, os.WriteFile(cluster.Directory.GetClusterFile(), append(cluster.Topology.Format(), "# edited\n"...), 0o600))
	expectOutput("restart node 2")
}
