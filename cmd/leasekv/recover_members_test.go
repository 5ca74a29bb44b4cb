package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// addLearner commits a layout of shard 0 with one more node, and returns a client that knows it.
func addLearner(t *testing.T, cluster *testcluster.Cluster) (*adminclient.Client, topology.Node) {
	t.Helper()
	port, next := testcluster.ReservePorts(t, 1), cluster.Topology.GetLayout(0).GetNextRevision()
	learner := topology.Node{
		ID: next.GetLastNodeID() + 1, Machine: "new", Host: next.Nodes[0].Host, IsLearner: true,
		ClientPort: port, PeerPort: port + 1, AdminPort: port + 2,
	}
	next.Nodes, next.GroupEpoch = append(next.Nodes, learner), configuration.FirstEpoch
	testcluster.WaitUntil(t, func() error { return cluster.Admin.ChangeLayout(t.Context(), cluster.WaitForLeader(0), next) })
	client := cluster.Admin.WithCluster(cluster.Topology.MergeLayouts(next))
	waitUntilHealthy(t, client)
	return client, learner
}

// writeClusterFile returns the flag that names a new file with cluster.
func writeClusterFile(t *testing.T, cluster *topology.Cluster) (location string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(path, cluster.Format(), 0o600))
	return "--config=" + path
}

func TestRecoverFromALearner(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	writeKey(t, cluster.Admin, 0, "kept")
	client, learner := addLearner(t, cluster)
	wipeNodes(t, cluster, cluster.Topology.Nodes...)

	output := testcluster.RequireSuccess(t, "recover", "--data-dir", string(cluster.Directory), "--force")
	testcluster.RequireSubstrings(t, output, fmt.Sprint("from the log of node ", learner.ID))
	requireKey(t, client, 0, "kept")
	waitUntilHealthy(t, client)
}

func TestRecoverRefusesAShardThatStillHasALeader(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	waitUntilHealthy(t, cluster.Admin)
	// The command reaches one follower. The other nodes run, but not at the admin ports of its file.
	partial, err := topology.LoadCluster(cluster.Directory.GetClusterFile())
	require.NoError(t, err)
	reachable, closedPort := int(cluster.WaitForLeader(0).ID)%len(partial.Nodes), testcluster.ReservePorts(t, 1)
	for index := range partial.Nodes {
		if index != reachable {
			partial.Nodes[index].AdminPort = closedPort + index
		}
	}
	output := testcluster.RequireFailure(t, "recover", writeClusterFile(t, partial), "--force", "--remove-unreachable")
	testcluster.RequireSubstrings(t, output, "is still the leader")
	if actual := getStatus(t, cluster.Admin, cluster.Topology.Nodes[reachable]).Replica.Epoch; actual != 0 {
		t.Fatalf("expected epoch 0, actual %d", actual)
	}
}

func TestRestoreKeepsMembersThatTheClusterFileLacks(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	client, learner := addLearner(t, cluster)
	outdated := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(outdated, "cluster.toml"), cluster.Topology.Format(), 0o600))

	testcluster.RequireSuccess(t, "restore", "--data-dir", outdated, "--input", fixtureBackup)
	inventory, err := client.GetInventory(t.Context(), cluster.Topology.Nodes[0])
	require.NoError(t, err)
	if expected, actual := int(learner.ID), len(inventory.Members); actual != expected {
		t.Fatalf("expected %d members, actual %d", expected, actual)
	}
	waitUntilHealthy(t, client)
}

func TestWipedShardStartsEmptyOnlyOnRequest(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	location, nodes := "--data-dir="+string(cluster.Directory), cluster.Topology.GetShardNodes(0)
	// The nodes of shard 1 keep a hint with a higher term than the first of a new shard.
	for _, target := range []topology.Node{nodes[1], nodes[0], nodes[2]} {
		testcluster.WaitUntil(t, func() error {
			_, err := cluster.Admin.TransferLeadership(testcluster.NewContext(t), 0, target.ID)
			return err
		})
	}
	wipeNodes(t, cluster, nodes...)

	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "init", location), "shard 0", "has lost its data")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", location, "--force"), "--start-empty")
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force", "--start-empty"), "starts without data", "shard 0 serves")
	expected := "MOVED 3300 " + cluster.WaitForLeader(0).GetClientAddress()
	testcluster.WaitUntil(t, func() error {
		if _, actual := sendCommandTo(t, cluster.Topology.GetShardNodes(1)[0], "GET", formatKey(0)); fmt.Sprint(actual) != expected {
			return fmt.Errorf("expected %s, actual %w", expected, actual)
		}
		return nil
	})
	writeKey(t, cluster.Admin, 0, "value")
}
