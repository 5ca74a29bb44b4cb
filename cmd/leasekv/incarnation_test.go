package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (d *deployment) loadIncarnation() raft.HistoryID {
	cluster, err := topology.LoadCluster(d.clusterFile)
	require.NoError(d.t, err)
	return cluster.Incarnation
}

// copyClusterFile returns the deployment with a copy of its present cluster file.
func (d *deployment) copyClusterFile() *deployment {
	data, err := os.ReadFile(d.clusterFile)
	require.NoError(d.t, err)
	result := *d
	result.clusterFile = filepath.Join(d.t.TempDir(), "cluster.toml")
	require.NoError(d.t, os.WriteFile(result.clusterFile, data, 0o600))
	return &result
}

// returnDirectories undoes moveDirectories, with a reboot.
func (d *deployment) returnDirectories(archive string, names ...string) {
	removeBootHistories(d.t, d.client.GetCluster())
	for _, name := range names {
		require.NoError(d.t, os.Rename(filepath.Join(archive, name), filepath.Join(d.directory, name)))
	}
}

func TestMachinesRefuseASecondInitAndTheDirectoriesOfTheFirst(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	machineFiles := d.copyClusterFile()
	machines := machineFiles.startMachinesByName()
	d.runCommand("init")
	writeKey(t, d.client, 1, "first")
	first := d.copyClusterFile()
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "machine", "reset", "--name=a", "--config", d.clusterFile), "stop the machine first")
	firstArchive := d.moveDirectories(machines)

	machines = machineFiles.startMachinesByName()
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "init", "--config", d.clusterFile), first.loadIncarnation().String(), "machine reset")
	d.moveDirectories(machines)
	d.resetMachines()
	machines = machineFiles.startMachinesByName()
	d.runCommand("init")
	require.NotEqual(t, first.loadIncarnation(), d.loadIncarnation())
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "drain", "a", "--config", first.clusterFile), "from another init or restore")
	require.ErrorContains(t, d.client.WithIncarnation(first.loadIncarnation()).StopNode(t.Context(), d.client.GetCluster().Nodes[0]), "from another init or restore")

	// The history files return with the directories.
	d.moveDirectories(machines)
	d.returnDirectories(firstArchive, "a", "b", "c")
	machines = machineFiles.startMachinesByName()
	waitForMachineSuspension(t, d.client)
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", "--force", "--config", first.clusterFile), "machine reset")
	for _, machine := range machines {
		require.NoError(t, machine.Stop())
	}
	d.resetMachines()
	machineFiles.startMachinesByName()
	requireKey(t, d.client, 1, "first")
}

func TestRestoredClusterRestartsWithTheFilesOfItsPredecessor(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	machines, backupDirectory := d.startMachinesByName(), t.TempDir()
	d.runCommand("init")
	d.runCommand("drain", "a")
	writeKey(t, d.client, 1, "value")
	d.runCommand("backup", "--output", backupDirectory)
	d.moveDirectories(machines)

	machineFiles := d.copyClusterFile()
	machines = machineFiles.startMachinesByName()
	d.runCommand("restore", "--input", backupDirectory)
	require.NotEqual(t, machineFiles.loadIncarnation(), d.loadIncarnation())
	d.moveDirectories(map[string]*supervisor.Process{"c": machines["c"]})
	machines["a"].Kill()
	machines["b"].Kill()
	machineFiles.startMachinesByName()
	waitUntilHealthy(t, d.client)
	requireKey(t, d.client, 1, "value")
}

func TestInitAddsTheIncarnationToTheFileOfAServingCluster(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	other := d.copyClusterFile()
	d.startMachinesByName()
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
	testcluster.WaitForValue(t, d.loadIncarnation().String(), func() string {
		other.runCommand("init")
		return other.loadIncarnation().String()
	})
}

func TestInterruptedInitIsNotResumedWithAStaleFile(t *testing.T) {
	t.Parallel()
	d, ctx := newDeployment(t), testcluster.NewContext(t)
	stale, nodes := d.copyClusterFile(), d.client.GetCluster().Nodes
	require.NoError(t, topology.SaveIncarnation(stale.clusterFile, 1))
	d.startMachinesByName()
	statuses, err := d.client.WaitForNodes(ctx, nodes)
	require.NoError(t, err)
	require.NoError(t, d.client.PrepareShards(ctx, statuses))
	for index := range len(nodes) - 1 {
		statuses[index].Replica.IsEmpty = false // Only the last node is activated.
	}
	_, err = d.client.ActivateShards(ctx, statuses)
	require.NoError(t, err)
	_, err = d.client.WithIncarnation(1).InitializeCluster(ctx)
	require.ErrorContains(t, err, "from another init or restore")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "init", "--config", stale.clusterFile), "from another init or restore")
	d.runCommand("init")
}

// moveMachine moves the nodes of machine c to the new machine d, and waits until c has stopped them.
func (d *deployment) moveMachine(machineFiles *deployment, machines map[string]*supervisor.Process) (spare *supervisor.Process) {
	spare = machineFiles.startMachine("d", "--join")
	d.runCommand("member", "move", "--from=c", fmt.Sprint("--base-port=", testcluster.ReservePorts(d.t, 2)), "d=127.0.0.1")
	testcluster.WaitForValue(d.t, "[]", func() string { return fmt.Sprint(findProcesses(d.t, filepath.Join(d.directory, "c", "node-"))) })
	return spare
}

func TestOutdatedClusterFileStartsNoSecondShard(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	outdated := d.copyClusterFile()
	machines := outdated.startMachinesByName()
	d.runCommand("init")
	require.NoError(t, d.moveMachine(outdated, machines).Stop())
	d.moveDirectories(machines)
	outdated.startMachinesByName()
	for _, arguments := range [][]string{
		{"restore", "--input", fixtureBackup},
		{"restore", "--input", fixtureBackup, "--shard=1", "--allow-foreign-backup"},
		{"recover", "--force", "--start-empty"},
	} {
		testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, append(arguments, "--config", outdated.clusterFile)...), "the cluster file is outdated")
	}
}

func TestRecoverDoesNotContinueAnEarlierInit(t *testing.T) {
	t.Parallel()
	first := newDeployment(t)
	machineFiles, second := first.copyClusterFile(), first.copyClusterFile()
	machines := machineFiles.startMachinesByName()
	first.runCommand("init")
	writeKey(t, first.client, 1, "first")
	require.NoError(t, first.moveMachine(machineFiles, machines).Stop())
	first.moveDirectories(machines)
	first.resetMachines()
	machines = machineFiles.startMachinesByName()
	second.runCommand("init")
	second.moveDirectories(machines)

	machineFiles.startMachinesByName()
	machineFiles.startMachine("d")
	testcluster.WaitForValue(t, "true", func() string {
		return fmt.Sprint(first.client.WithPeerLayouts(t.Context()).GetCluster().SumRevisions() > 0)
	})
	for _, d := range []*deployment{second, machineFiles, first} {
		testcluster.RequireFailure(t, "recover", "--force", "--config", d.clusterFile)
		require.True(t, getStatus(t, d.client, d.client.GetCluster().Nodes[0]).Replica.IsEmpty)
	}
}

func TestReplacedDirectoryRecoversWithoutContact(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	machines, node := d.startMachinesByName(), d.client.GetCluster().GetMachineNodes("c")[0]
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
	archive := d.moveDirectories(map[string]*supervisor.Process{"c": machines["c"]})
	machines["c"] = d.startMachine("c")
	testcluster.WaitUntil(t, func() error {
		status := getStatus(t, d.client, node)
		machine, err := status.Identity.File.LoadMachine()
		if actual := machine.Nodes[node.ID].DirectoryID; actual != status.Replica.DirectoryID {
			return fmt.Errorf("expected directory ID %v, actual %v", status.Replica.DirectoryID, actual)
		}
		return err
	})
	d.moveDirectories(machines)
	d.returnDirectories(archive, "c")
	d.startMachine("c")
	require.Contains(t, getStatus(t, d.client, node).Replica.RecoveryCause, "identity file does not list")
}

func TestRestoreBesideARunningClusterKeepsItsIdentityFiles(t *testing.T) {
	t.Parallel()
	d, second := newDeployment(t), newDeployment(t)
	machines, sameID := d.startMachinesByName(), *second.client.GetCluster()
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
	writeKey(t, d.client, 1, "value")
	sameID.ID = d.client.GetCluster().ID
	require.NoError(t, os.WriteFile(second.clusterFile, sameID.Format(), 0o600))
	second.startMachinesByName()
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "restore", "--input", fixtureBackup, "--config", second.clusterFile), "another cluster_id or --identity-dir")
	for _, machine := range machines {
		require.NoError(t, machine.Stop())
	}
	d.startMachinesByName()
	requireKey(t, d.client, 1, "value")
}
