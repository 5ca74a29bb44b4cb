package maintenance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestFoundersAndLaterNodesRefuseAnEditedReplicaCount(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	testcluster.RequireSuccess(t, "member", "add", "--data-dir="+string(cluster.Directory), fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--shard=0", "m4=127.0.0.1")
	require.NoError(t, cluster.Process.Stop())
	edited, path := loadCluster(t, cluster.Directory.GetClusterFile()), filepath.Join(t.TempDir(), "cluster.toml")
	edited.ReplicaCount = 4
	require.NoError(t, os.WriteFile(path, edited.Format(), 0o600))
	require.Len(t, edited.Nodes, 4)
	for _, node := range edited.Nodes {
		expectRefusal(t, "replica_count is 4 instead of 3", "node", "--config", path, fmt.Sprint("--id=", node.ID), "--data-dir", cluster.Directory.GetNodeDirectory(node.ID))
	}
	cluster.Reopen()
}
