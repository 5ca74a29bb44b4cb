package main_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestShardOnDirectoriesFromBeforeARestoreIsSuspendedUntilRecover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	location, nodes := "--data-dir="+string(cluster.Directory), cluster.Topology.GetShardNodes(0)
	writeKey(t, cluster.Admin, 0, "earlier")
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	}
	releaseNodes(t, cluster, nodes...)
	testcluster.RequireSuccess(t, "restore", location, "--shard=0", "--input", fixtureBackup, "--allow-foreign-backup")
	restoredEpoch := getStatus(t, cluster.Admin, nodes[0]).Replica.Epoch
	for _, node := range cluster.Topology.GetShardNodes(1) {
		testcluster.WaitUntil(t, func() error {
			inventory, err := cluster.Admin.GetInventory(t.Context(), node)
			if err == nil && inventory.LeaderEpochs[0] != restoredEpoch {
				return errors.New("shard 1 has no leader hint of the restored epoch")
			}
			return err
		})
	}

	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+"-unmounted", directory))
	}
	releaseNodes(t, cluster, nodes...)
	for _, node := range nodes {
		testcluster.WaitUntil(t, func() error {
			if !strings.Contains(getStatus(t, cluster.Admin, node).Replica.ExclusionCause, "has had a leader in epoch") {
				return errors.New("a node of the earlier epoch is not suspended")
			}
			return nil
		})
	}

	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "MAY BE LOST")
	require.Greater(t, getStatus(t, cluster.Admin, nodes[0]).Replica.Epoch, restoredEpoch)
	requireKey(t, cluster.Admin, 0, "earlier")
}
