package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// captureLog returns a function that makes the directory of the stopped member what a block-level copy of its present
// state would be on another machine. A temporary manifest explains the new modification times.
func (c *testCluster) captureLog(member topology.Node) (rollBack func()) {
	directory, contents := c.getOptions(member).DataDirectory, map[string][]byte{}
	paths, err := filepath.Glob(filepath.Join(directory, "segment-*"))
	require.NoError(c.t, err)
	contents[paths[0]], err = os.ReadFile(paths[0])
	require.NoError(c.t, err)
	contents[filepath.Join(directory, "temporary-manifest")] = nil
	status, err := c.admin.GetStatus(c.ctx, member)
	require.NoError(c.t, err)
	return func() {
		for path, data := range contents {
			require.NoError(c.t, os.WriteFile(path, data, 0o600))
		}
		path, err := vfs.GetVolatilePath(status.Replica.DirectoryID.String())
		require.NoError(c.t, err)
		require.NoError(c.t, os.Remove(path))
	}
}

func TestCopyRecoversIfAPeerHasHeardLaterBatchesOfTheOriginal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, topology.NewFastTiming(), false)
	holder, copied, witness := c.topology.Nodes[0], c.topology.Nodes[1], c.topology.Nodes[2]
	c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100")
	c.waitForStatuses("the node is a voter with the key", c.topology.Nodes, func(status replica.Status) bool { return status.KeyCount == 1 && !status.IsRecovering })
	rollBack := c.captureLog(copied)
	c.stopNodes(witness)
	c.findServingNode([]topology.Node{holder, copied}, "OK", "SET", "card", "40")
	c.stopNodes(holder)
	// The report of the original precedes its votes on the new connection.
	c.startNode(witness)
	c.waitForLeader(witness)
	c.stopNodes(copied)
	c.waitForStatuses("no leader remembers the acknowledgements", []topology.Node{witness}, func(status replica.Status) bool { return status.Leader == raft.None })

	rollBack()
	c.startNode(copied)
	c.waitForStatuses("the copy recovers", []topology.Node{copied}, func(status replica.Status) bool { return status.IsRecovering })
	c.startNode(holder)
	c.waitForStatuses("the copy has a new generation", []topology.Node{copied}, func(status replica.Status) bool {
		return !status.IsRecovering && status.Generation != raft.Generation{}
	})
	c.findServingNode(c.topology.Nodes, "40", "GET", "card")
}
