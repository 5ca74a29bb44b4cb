package main_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// Each directory in fixtureRoot was written by one format version, and is never regenerated. It
// holds the data of writeSample as a backup of 2 shards, and as the data directory of a single node.
const (
	fixtureRoot   = "testdata/formats"
	fixtureBackup = fixtureRoot + "/v1/backup"
)

var newFixtureName = flag.String("write-fixture", "", "add a fixture with this name for the current formats")

func listFixtures(t *testing.T) []string {
	fixtures, err := filepath.Glob(filepath.Join(fixtureRoot, "v*"))
	if len(fixtures) == 0 {
		t.Fatalf("expected fixtures in %s, actual none and error %v", fixtureRoot, err)
	}
	return fixtures
}

func findInFile(path, expected string) error {
	data, err := os.ReadFile(path)
	if !strings.Contains(string(data), expected) {
		return errors.Join(fmt.Errorf("%s does not contain %q", path, expected), err)
	}
	return nil
}

// removeBootHistories deletes the machine records that a reboot would.
func removeBootHistories(t *testing.T, cluster *topology.Cluster) {
	for _, member := range cluster.Nodes {
		path, err := node.GetBootHistoryPath(cluster.ID, member)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(path))
	}
}

// startFixtureNode runs the only node of the cluster "fixture" on dataDirectory.
func startFixtureNode(t *testing.T, dataDirectory string, flags ...string) (clusterFile string, adminClient *adminclient.Client, stop func() error) {
	cluster, err := topology.ParseCluster([]byte(testcluster.RequireSuccess(t, "config", "--shards", "1", "--replicas", "1", "--profile", "fixed-1s",
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, 1)), "127.0.0.1")))
	require.NoError(t, err)
	cluster.ID, clusterFile = "fixture", filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(clusterFile, cluster.Format(), 0o600))
	// An earlier test may have run this cluster ID on these ports.
	removeBootHistories(t, cluster)
	process := testcluster.StartCommand(t, append([]string{"node", "--config", clusterFile, "--id", "1", "--data-dir", dataDirectory, "--identity-dir", t.TempDir()}, flags...)...)
	return clusterFile, adminclient.NewClient(cluster), process.Stop
}

func TestBackupsOfAllVersionsRestore(t *testing.T) {
	for _, fixture := range listFixtures(t) {
		cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
		testcluster.RequireSuccess(t, "restore", "--data-dir", string(cluster.Directory), "--input", filepath.Join(fixture, "backup"))
		requireSample(t, dialCluster(t, cluster.Topology))
	}
}

func TestDataDirectoriesOfAllVersionsOpen(t *testing.T) {
	for _, fixture := range listFixtures(t) {
		clusterFile, adminClient, _ := startFixtureNode(t, copyDirectory(t, filepath.Join(fixture, "node")))
		actual := getStatus(t, adminClient, adminClient.GetCluster().Nodes[0]).Replica
		if !actual.IsRecovering || !strings.Contains(actual.RecoveryCause, "restored copy") || actual.SnapshotIndex == 0 || actual.LastIndex <= actual.SnapshotIndex {
			t.Fatalf("%s: expected an undamaged copy with a snapshot and entries, actual %+v", fixture, actual)
		}
		testcluster.RequireSuccess(t, "recover", "--config", clusterFile, "--force")
		requireSample(t, dialCluster(t, adminClient.GetCluster()))
		requireKey(t, adminClient, 0, "after the snapshot")
	}
}

func TestWriteFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("needs -write-fixture NAME")
	}
	fixture := filepath.Join(fixtureRoot, *newFixtureName)
	require.NoError(t, errors.Join(os.MkdirAll(fixtureRoot, 0o755), os.Mkdir(fixture, 0o755)))
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	writeSample(t, dialCluster(t, cluster.Topology))
	testcluster.RequireSuccess(t, "backup", "--data-dir", string(cluster.Directory), "--output", filepath.Join(fixture, "backup"))

	// The manifest stores the recovery ID.
	clusterFile, adminClient, stop := startFixtureNode(t, filepath.Join(fixture, "node"), "--recover=fixture-recovery", "--allow-empty-recovery")
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	writeSample(t, dialCluster(t, adminClient.GetCluster()))
	// A backup makes the node take a snapshot.
	testcluster.RequireSuccess(t, "backup", "--config", clusterFile, "--output", t.TempDir())
	writeKey(t, adminClient, 0, "after the snapshot")
	require.NoError(t, stop())
}
