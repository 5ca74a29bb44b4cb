package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func (d *deployment) startMachinesByName() map[string]*supervisor.Process {
	return map[string]*supervisor.Process{"a": d.startMachine("a"), "b": d.startMachine("b"), "c": d.startMachine("c")}
}

// moveDirectories stops machines, and moves their directories into the result.
func (d *deployment) moveDirectories(machines map[string]*supervisor.Process) (archive string) {
	archive = d.t.TempDir()
	for name, machine := range machines {
		require.NoError(d.t, machine.Stop())
		require.NoError(d.t, os.Rename(filepath.Join(d.directory, name), filepath.Join(archive, name)))
	}
	return archive
}

// resetMachines prepares the stopped machines a, b and c for another init.
func (d *deployment) resetMachines() {
	for _, name := range []string{"a", "b", "c"} {
		d.runCommand("machine", "reset", "--name", name)
	}
}

func (d *deployment) runCommand(arguments ...string) string {
	return testcluster.RequireSuccess(d.t, append(slices.Clone(arguments), "--config", d.clusterFile)...)
}

func (d *deployment) requireOriginalLayouts() {
	discovered, err := d.client.DiscoverCluster(d.t.Context())
	require.NoError(d.t, err)
	require.Equal(d.t, d.client.GetCluster().Nodes, discovered.Nodes, "the layouts of the first history must not spread")
}

func TestMachineOnDirectoryOfAnotherHistoryIsRefused(t *testing.T) {
	initialize, restore := []string{"init"}, []string{"restore", "--input", fixtureBackup}
	for name, test := range map[string]struct{ first, second []string }{
		"init and init":       {initialize, initialize},
		"restore and init":    {restore, initialize},
		"restore and restore": {restore, restore},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDeployment(t)
			cluster, machines := d.client.GetCluster(), d.startMachinesByName()
			foreignNode := cluster.GetShardNodes(0)[2]
			d.runCommand(test.first...)
			writeKey(t, d.client, 1, "first")
			d.runCommand("drain", "a")
			waitUntilHealthy(t, d.client)
			foreignDirectory := supervisor.Directory(filepath.Join(d.directory, "c"))
			var foreignMembers []byte
			testcluster.WaitUntil(t, func() (err error) {
				foreignMembers, err = os.ReadFile(string(foreignDirectory.GetDocumentCache()))
				return err
			})
			archive := d.moveDirectories(machines)
			require.NoError(t, os.WriteFile(d.clusterFile, cluster.Format(), 0o600))
			if test.second[0] == "init" {
				d.resetMachines()
			}

			machines = d.startMachinesByName()
			d.runCommand(test.second...)
			writeKey(t, d.client, 1, "second")
			d.moveDirectories(map[string]*supervisor.Process{"c": machines["c"]})
			require.NoError(t, os.Rename(filepath.Join(archive, "c"), filepath.Join(d.directory, "c")))
			foreignMachine := d.startMachine("c")
			expected := getStatus(t, d.client, foreignNode).Replica

			// The supervisors poll for layouts meanwhile.
			time.Sleep(2 * time.Second)
			requireKey(t, d.client, 1, "second")
			d.requireOriginalLayouts()
			testcluster.WaitUntil(t, func() error {
				if output, _ := testcluster.RunCommand(t, "status", "--config", d.clusterFile); !strings.Contains(output, "node 3 is refused") {
					return fmt.Errorf("status reports no refusal: %s", output)
				}
				return nil
			})
			actual := getStatus(t, d.client, foreignNode).Replica
			require.Equal(t, expected.Term, actual.Term)
			require.Equal(t, expected.LastIndex, actual.LastIndex)

			// An empty node does not join the foreign one, and recover does not compare the two logs.
			d.moveDirectories(map[string]*supervisor.Process{"b": machines["b"]})
			d.startMachine("b")
			testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", "--force", "--config", d.clusterFile), "another init or restore")
			// The document of the first history stays.
			require.NoError(t, foreignMachine.Stop())
			for _, node := range cluster.GetMachineNodes("c") {
				require.NoError(t, os.RemoveAll(foreignDirectory.GetNodeDirectory(node.ID)))
			}
			require.NoError(t, os.WriteFile(string(foreignDirectory.GetDocumentCache()), foreignMembers, 0o600))
			d.startMachine("c")
			d.runCommand("recover", "--force")
			requireKey(t, d.client, 1, "second")
			d.requireOriginalLayouts()
		})
	}
}

// writeEditedClusterFile returns a cluster file with the given ID, counts and free ports.
func writeEditedClusterFile(t *testing.T, clusterID string, shardCount, replicaCount int) string {
	arguments := []string{"config", "--profile", "fixed-1s", "--shards", strconv.Itoa(shardCount), "--replicas", strconv.Itoa(replicaCount),
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, shardCount*replicaCount))}
	cluster, err := topology.ParseCluster([]byte(testcluster.RequireSuccess(t, append(arguments, slices.Repeat([]string{"127.0.0.1"}, replicaCount)...)...)))
	require.NoError(t, err)
	cluster.ID = clusterID
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(path, cluster.Format(), 0o600))
	return path
}

func TestNodeRefusesEditedClusterFile(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	writeKey(t, cluster.Admin, 1, "value")
	waitUntilHealthy(t, cluster.Admin)
	require.NoError(t, cluster.Process.Stop())
	for expected, counts := range map[string]struct{ shardCount, replicaCount int }{
		"shard_count is 4 instead of 2": {4, 3},
		"shard_count is 1 instead of 2": {1, 3},
		"replica_count differs":         {2, 1},
	} {
		edited := writeEditedClusterFile(t, cluster.Topology.ID, counts.shardCount, counts.replicaCount)
		testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "node", "--config", edited, "--id", "1", "--data-dir", cluster.Directory.GetNodeDirectory(1)), expected)
	}
	cluster.Reopen()
	requireKey(t, cluster.Admin, 1, "value")
}

func TestDirectoriesOfAllVersionsRefuseEditedShardCount(t *testing.T) {
	for _, fixture := range listFixtures(t) {
		directory := copyDirectory(t, filepath.Join(fixture, "node"))
		output := testcluster.RequireFailure(t, "node", "--config", writeEditedClusterFile(t, "fixture", 2, 1), "--id", "1", "--data-dir", directory)
		testcluster.RequireSubstrings(t, output, "does not match the data directory", "shard_count")
		clusterFile, adminClient, _ := startFixtureNode(t, directory)
		getStatus(t, adminClient, adminClient.GetCluster().Nodes[0])
		testcluster.RequireSuccess(t, "recover", "--config", clusterFile, "--force")
		requireSample(t, dialCluster(t, adminClient.GetCluster()))
	}
}

func TestRestoreOfOneShardRefusesForeignBackup(t *testing.T) {
	d := newDeployment(t)
	machines, firstBackup := d.startMachinesByName(), t.TempDir()
	d.runCommand("init")
	d.runCommand("backup", "--output", firstBackup)
	d.moveDirectories(machines)
	d.resetMachines()
	d.startMachinesByName()
	d.runCommand("init")
	for _, input := range []string{fixtureBackup, firstBackup} {
		output := testcluster.RequireFailure(t, "restore", "--config", d.clusterFile, "--shard", "0", "--input", input)
		testcluster.RequireSubstrings(t, output, "the backup is of cluster", "nothing was modified")
	}
	d.runCommand("restore", "--shard", "0", "--input", fixtureBackup, "--allow-foreign-backup")
	// As after an interrupted restore, the cluster now knows the source.
	d.runCommand("restore", "--shard", "1", "--input", fixtureBackup)
	requireSample(t, dialCluster(t, d.client.GetCluster()))
}

func TestBackupRefusesClusterFileWithFewerShards(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	edited, path := *cluster.Topology, filepath.Join(t.TempDir(), "cluster.toml")
	edited.ShardCount, edited.Nodes = 1, edited.Nodes[:1]
	require.NoError(t, os.WriteFile(path, edited.Format(), 0o600))
	output := testcluster.RequireFailure(t, "backup", "--config", path, "--output", t.TempDir(), "--timeout", "3s")
	testcluster.RequireSubstrings(t, output, "shard_count is 1 instead of 2")
}
