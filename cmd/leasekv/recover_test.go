package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestRecoverFromTheOnlyIntactMember(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	location := "--data-dir=" + string(cluster.Directory)
	store := dialCluster(t, cluster.Topology)
	writeSample(t, store)
	waitUntilHealthy(t, cluster.Admin)
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "no shard needs recovery")

	wipeNodes(t, cluster, cluster.Topology.GetShardNodes(0)[:2]...)
	testcluster.WaitUntil(t, func() error {
		if cluster.Admin.GetShardStatus(t.Context(), 0).IsServing {
			return fmt.Errorf("shard 0 still serves")
		}
		return nil
	})
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", location), "too many nodes are empty or recovering", "leasekv recover")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", location), "Shard 0", "intact", "log of node 3", "MAY BE LOST", "add --force")
	if actual := getStatus(t, cluster.Admin, cluster.Topology.Nodes[2]).Replica.Epoch; actual != 0 {
		t.Fatalf("expected epoch 0 without --force, actual %d", actual)
	}

	startTime := time.Now()
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "shard 0 serves in epoch")
	if expected, actual := cluster.Topology.Timing.ElectionTimeout, time.Since(startTime); actual < expected {
		t.Errorf("expected a wait of at least %v, actual %v", expected, actual)
	}
	requireSample(t, store)
	startCheckedLoad(t, cluster)()
	waitUntilHealthy(t, cluster.Admin)
}

func TestNodeOfAnEarlierEpochRejoinsByItself(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	location, nodes, ctx := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes, testcluster.NewContext(t)
	writeKey(t, cluster.Admin, 0, "kept")
	waitUntilHealthy(t, cluster.Admin)
	_, err := cluster.Admin.TransferLeadership(ctx, 0, nodes[2].ID)
	require.NoError(t, err)
	// Only nodes 2 and 3 get these writes. Node 2 then loses its disk, and node 3 is down.
	require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[:1]))
	for range 20 {
		writeKey(t, cluster.Admin, 0, "lost")
	}
	require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[1:]))
	releaseNodes(t, cluster, nodes[0])
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", location, "--force"), "1 voters respond, and 2 must")

	require.NoError(t, os.RemoveAll(cluster.Directory.GetNodeDirectory(nodes[1].ID)))
	releaseNodes(t, cluster, nodes[1])
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", location, "--force"), "MAY BE LOST", "do not respond (3)", "--remove-unreachable")
	// Node 3 responds without its volume, which is mounted again afterwards.
	directory := cluster.Directory.GetNodeDirectory(nodes[2].ID)
	require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	releaseNodes(t, cluster, nodes[2])
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "MAY BE LOST", "from the log of node 1")
	require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[2:]))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+"-unmounted", directory))
	requireKey(t, cluster.Admin, 0, "kept")
	finishLoad := startCheckedLoad(t, cluster)
	releaseNodes(t, cluster, nodes[2])
	testcluster.WaitUntil(t, func() error {
		_, err := cluster.Admin.TransferLeadership(ctx, 0, nodes[2].ID)
		return err
	})
	requireKey(t, cluster.Admin, 0, "kept")
	// An empty node does not know the epoch either.
	wipeNodes(t, cluster, nodes[0])
	finishLoad()
	waitUntilHealthy(t, cluster.Admin)
}

func TestRecoverWithoutTheLostMachines(t *testing.T) {
	d := newDeployment(t)
	d.startMachine("a")
	lostMachines := []*supervisor.Process{d.startMachine("b"), d.startMachine("c")}
	location := "--config=" + d.clusterFile
	testcluster.RequireSuccess(t, "init", location)
	store := dialCluster(t, d.client.GetCluster())
	writeSample(t, store)
	waitUntilHealthy(t, d.client)
	for _, machine := range lostMachines {
		machine.Kill()
	}
	testcluster.WaitUntil(t, func() error {
		if output, _ := testcluster.RunCommand(t, "recover", location); strings.Count(output, "unreachable (") != 4 {
			return fmt.Errorf("expected 4 unreachable nodes, actual:\n%s", output)
		}
		return nil
	})
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", location, "--force"), "--remove-unreachable")
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force", "--remove-unreachable"), "only the 1 members", "shard 0 serves", "shard 1 serves")
	requireSample(t, store)

	// The removed nodes are a majority of the old epoch, but they learn of their removal.
	oldClusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(oldClusterFile, d.client.GetCluster().Format(), 0o600))
	for _, node := range d.client.GetCluster().GetShardNodes(0)[1:] {
		dataDirectory := supervisor.Directory(filepath.Join(d.directory, node.Machine)).GetNodeDirectory(node.ID)
		process := testcluster.StartCommand(t, "node", "--config", oldClusterFile, "--id", fmt.Sprint(node.ID), "--data-dir", dataDirectory)
		testcluster.WaitUntil(t, func() error {
			if actual := process.GetOutput(); !strings.Contains(actual, "has been removed") {
				return fmt.Errorf("expected a removed node, actual:\n%s", actual)
			}
			return nil
		})
	}
	requireSample(t, dialCluster(t, d.client.GetCluster()))
}

func TestDivergedNodeRebuildsItself(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	nodes, ctx := cluster.Topology.Nodes, testcluster.NewContext(t)
	// No correct sequence of calls makes replicas differ. This one seeds an epoch with two states.
	start := adminapi.EpochStart{Epoch: 5, Members: cluster.Topology.GetMembers(0)}
	for _, node := range nodes {
		require.NoError(t, cluster.Admin.FenceEpoch(ctx, node, replica.FenceRequest{Epoch: start.Epoch, DirectoryID: getStatus(t, cluster.Admin, node).Replica.DirectoryID}))
	}
	// While two nodes are paused, the third cannot be elected and pass its state on.
	require.NoError(t, cluster.Faults.PauseNodes(nodes))
	for index, name := range []string{"shard-00000.lkv", "shard-00000.lkv", "shard-00001.lkv"} {
		file, err := os.Open(filepath.Join(fixtureBackup, name))
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, cluster.Faults.ResumeNodes(nodes[index:index+1]))
		require.NoError(t, cluster.Admin.ImportSnapshot(ctx, nodes[index], start, file))
		require.NoError(t, cluster.Faults.PauseNodes(nodes[index:index+1]))
	}
	require.NoError(t, cluster.Faults.ResumeNodes(nodes))
	testcluster.WaitUntil(t, func() error { return findInFile(cluster.Directory.GetLogFile(nodes[2].ID), "the state has diverged") })
	waitUntilHealthy(t, cluster.Admin)
	testcluster.WaitUntil(t, func() error {
		status, err := cluster.Admin.GetStatus(ctx, nodes[2])
		if expected := getStatus(t, cluster.Admin, nodes[0]).Replica.StateHash; err == nil && status.Replica.StateHash != expected {
			return fmt.Errorf("node 3 has state hash %d, expected %d", status.Replica.StateHash, expected)
		}
		return err
	})
	require.Positive(t, getStatus(t, cluster.Admin, nodes[2]).Metrics.Events[replica.EventStateDiverged])
	for _, node := range nodes[:2] {
		require.Error(t, findInFile(cluster.Directory.GetLogFile(node.ID), "the state has diverged"))
	}
}

func TestRecursiveChmodOfAllNodesLosesNothing(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	location, nodes := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes
	store := dialCluster(t, cluster.Topology)
	writeSample(t, store)
	removeBootRecords(t, cluster.Admin, nodes...)
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	require.NoError(t, exec.Command("chmod", "-R", "g+rX", string(cluster.Directory)).Run())
	releaseNodes(t, cluster, nodes...)

	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", location), "file attributes were changed", "see leasekv recover")
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "no such write if nodes 1, 2, 3", "chmod -R")
	requireSample(t, store)
}
