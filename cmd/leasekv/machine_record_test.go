package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func waitForMachineSuspension(t *testing.T, client *adminclient.Client) {
	for _, node := range client.GetCluster().Nodes {
		testcluster.WaitUntil(t, func() error {
			if actual := getStatus(t, client, node).Replica.ExclusionCause; !strings.Contains(actual, "on this machine") {
				return fmt.Errorf("node %d: expected a suspension by the machine record, actual cause %q", node.ID, actual)
			}
			return nil
		})
	}
}

func TestSupervisorExposesTheDirectoriesOfAnEarlierInitAfterAReboot(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	location, nodes := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes
	writeKey(t, cluster.Admin, 0, "earlier")
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	}
	releaseNodes(t, cluster, nodes...)
	testcluster.RequireSuccess(t, "init", "--config", cluster.Directory.GetClusterFile())
	writeKey(t, cluster.Admin, 0, "current")
	waitUntilHealthy(t, cluster.Admin)
	require.NoError(t, cluster.Process.Stop())

	removeBootHistories(t, cluster.Topology)
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+"-unmounted", directory))
	}
	testcluster.StartCommand(t, "local", location)
	waitForMachineSuspension(t, cluster.Admin)
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", location, "--force"), "does not match the other shards")
	require.NoError(t, os.WriteFile(cluster.Directory.GetClusterFile(), cluster.Topology.Format(), 0o600))
	// --data-dir also reads the stored document, which has the second incarnation until the supervisor has polled its nodes.
	testcluster.WaitUntil(t, func() error {
		document, err := cluster.Directory.GetDocumentCache().LoadDocument()
		if document != nil {
			return fmt.Errorf("expected no stored document, actual one of incarnation %v", document.Incarnation)
		}
		return err
	})
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "MAY BE LOST")
	requireKey(t, cluster.Admin, 0, "earlier")
}

func TestSuspensionOfAWholeSupervisorDirectoryOutlastsAReboot(t *testing.T) {
	t.Setenv(identityfile.DirectoryVariable, identityfile.NoDirectory)
	d := newDeployment(t)
	var archives []string
	for range 2 {
		machines := d.startMachinesByName()
		d.runCommand("init")
		waitUntilHealthy(t, d.client)
		archives = append(archives, d.moveDirectories(machines))
	}
	for _, name := range d.client.GetCluster().GetMachineNames() {
		require.NoError(t, os.Rename(filepath.Join(archives[0], name), filepath.Join(d.directory, name)))
	}
	for range 2 {
		machines := d.startMachinesByName()
		waitForMachineSuspension(t, d.client)
		for _, machine := range machines {
			require.NoError(t, machine.Stop())
		}
		removeBootHistories(t, d.client.GetCluster())
	}
}
