package main_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

func TestShardOnDirectoriesFromBeforeARestoreIsSuspendedUntilRecover(t *testing.T) {
	t.Run("other shard keeps running", func(t *testing.T) { checkRevertedShard(t, false) })
	t.Run("whole cluster restarts", func(t *testing.T) { checkRevertedShard(t, true) })
}

func checkRevertedShard(t *testing.T, restartsCluster bool) {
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

	stoppedNodes := nodes
	if restartsCluster {
		stoppedNodes = cluster.Topology.Nodes
		for _, node := range cluster.Topology.GetShardNodes(1) {
			testcluster.WaitUntil(t, func() error {
				_, err := os.Stat(filepath.Join(cluster.Directory.GetNodeDirectory(node.ID), storage.LeaderEpochsName))
				return err
			})
		}
	}
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), stoppedNodes))
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+"-unmounted", directory))
	}
	releaseNodes(t, cluster, stoppedNodes...)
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
