package maintenance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestNodeThatKnowsNoCurrentMemberLearnsOfItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	waitForAllVoters(t, cluster, cluster.WaitForLeader(0))
	originalFile := filepath.Join(t.TempDir(), "original.toml")
	require.NoError(t, os.WriteFile(originalFile, cluster.Topology.Format(), 0o600))
	for id := 1; id <= 3; id++ {
		testcluster.RequireSuccess(t, "member", "replace", "--data-dir="+string(cluster.Directory),
			fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), fmt.Sprint("--node=", id), fmt.Sprintf("m%d=127.0.0.1", id+3))
	}
	require.NoError(t, cluster.Process.Stop())
	cluster.Reopen()
	removed := testcluster.StartCommand(t, "node", "--config", originalFile, "--id=1", "--data-dir", filepath.Join(string(cluster.Directory), "node-1"))
	testcluster.WaitForOutput(t, removed, "this node has been removed from its shard")
}
