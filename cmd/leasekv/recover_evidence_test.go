package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func (d *deployment) waitForOutput(command, expected string) (output string) {
	testcluster.WaitUntil(d.t, func() error {
		if output, _ = testcluster.RunCommand(d.t, command, "--config", d.clusterFile); !strings.Contains(output, expected) {
			return fmt.Errorf("expected %q, actual:\n%s", expected, output)
		}
		return nil
	})
	return output
}

func TestRecoverFindsAHolderThatTheClusterFileLacks(t *testing.T) {
	d := newDeployment(t)
	machines := d.startMachinesByName()
	d.runCommand("init")
	writeKey(t, d.client, 0, "kept")
	holder := d.startMachine("d", "--join")
	d.runCommand("member", "move", "--from", "c", "d=127.0.0.1", "--base-port", strconv.Itoa(testcluster.ReservePorts(t, 2)))
	require.NoError(t, holder.Stop())
	d.moveDirectories(machines)
	require.NoError(t, os.WriteFile(d.clusterFile, d.client.GetCluster().Format(), 0o600))
	d.startMachinesByName()
	d.startMachine("d", "--join")

	d.waitForOutput("recover", "log of node 7")
	d.waitForOutput("recover", "log of node 8")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "init", "--config", d.clusterFile), "that the cluster file lacks")
	d.runCommand("recover", "--force", "--start-empty")
	current, err := d.client.DiscoverCluster(t.Context())
	require.NoError(t, err)
	requireKey(t, d.client.WithCluster(current), 0, "kept")
}

func TestMajorityOnDirectoriesOfAnotherInitIsSuspended(t *testing.T) {
	t.Setenv(identityfile.DirectoryVariable, identityfile.NoDirectory)
	d := newDeployment(t)
	machines := d.startMachinesByName()
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
	archive := d.moveDirectories(machines)
	machines = d.startMachinesByName()
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
	for _, node := range d.client.GetCluster().GetShardNodes(0)[:2] {
		require.NoError(t, machines[node.Machine].Stop())
		directory := supervisor.Directory(filepath.Join(d.directory, node.Machine)).GetNodeDirectory(node.ID)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(supervisor.Directory(filepath.Join(archive, node.Machine)).GetNodeDirectory(node.ID), directory))
		d.startMachine(node.Machine)
	}
	d.waitForOutput("status", "node 2 is excluded (foreign history: the other shards")
	d.waitForOutput("status", "shard 0: no node holds a lease")
}

func TestRepeatedRestoreOfAShardRaisesItsEpoch(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	nodes := cluster.Topology.GetShardNodes(0)
	restore := []string{"restore", "--data-dir", string(cluster.Directory), "--shard", "0", "--input", fixtureBackup, "--allow-foreign-backup"}
	testcluster.RequireSuccess(t, restore...)
	firstEpoch := getStatus(t, cluster.Admin, nodes[0]).Replica.Epoch
	testcluster.WaitUntil(t, func() error {
		inventory, err := cluster.Admin.GetInventory(t.Context(), cluster.Topology.GetShardNodes(1)[0])
		if err == nil && inventory.LeaderEpochs[0] != firstEpoch {
			return fmt.Errorf("expected a leader hint of epoch %d, actual %d", firstEpoch, inventory.LeaderEpochs[0])
		}
		return err
	})
	wipeNodes(t, cluster, nodes...)
	testcluster.RequireSuccess(t, restore...)
	require.Greater(t, getStatus(t, cluster.Admin, nodes[0]).Replica.Epoch, firstEpoch)
}
