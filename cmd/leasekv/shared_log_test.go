package main_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// sharedLogFixture is the directory of a machine that was killed after startSharingMachine, with data directory version 4.
const (
	sharedLogFixture = fixtureRoot + "/shared-log-v4"
	sharedValue      = "only in the shared log"
)

var writesSharedLogFixture = flag.Bool("write-shared-log-fixture", false, "create "+sharedLogFixture)

func findSharedLog(t *testing.T, directory string) string {
	paths, _ := filepath.Glob(filepath.Join(directory, "service-log-*"))
	require.Len(t, paths, 1)
	return paths[0]
}

func isInSegments(directory, value string) (isFound bool) {
	paths, _ := filepath.Glob(filepath.Join(directory, "segment-*"))
	for _, path := range paths {
		isFound = isFound || findInFile(path, value) == nil
	}
	return isFound
}

// startSharingMachine runs the cluster "fixture", and returns once key 0 has got sharedValue through the shared log.
func startSharingMachine(t *testing.T) (directory string, process *supervisor.Process) {
	clusterFile, cluster := writeFixtureClusterFile(t)
	directory, client := t.TempDir(), adminclient.NewClient(cluster)
	process = testcluster.StartCommand(t, "machine", "--config", clusterFile, "--name", cluster.Nodes[0].Machine, "--data-dir", directory)
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	for _, value := range []string{"first", "second", sharedValue} {
		testcluster.WaitUntil(t, func() error {
			previous := getStatus(t, client, cluster.Nodes[0]).Metrics.SharedLogRecords
			writeKey(t, client, 0, value)
			if getStatus(t, client, cluster.Nodes[0]).Metrics.SharedLogRecords == previous {
				return fmt.Errorf("the record count is still %d", previous)
			}
			return nil
		})
	}
	return directory, process
}

func crashSharingMachine(t *testing.T) (directory string) {
	directory, process := startSharingMachine(t)
	// A running node would write a checkpoint if the writer ended first.
	for _, id := range findProcesses(t, filepath.Join(directory, "node-1")) {
		processID, err := strconv.Atoi(id)
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	}
	process.Kill()
	requireProcessCount(t, directory, 0)
	return directory
}

func TestNodeAloneReadsItsEntriesFromTheSharedLog(t *testing.T) {
	_, client, _ := startFixtureNode(t, filepath.Join(crashSharingMachine(t), "node-1"))
	requireKey(t, client, 0, sharedValue)
}

func TestDirectoryNeedsNoSharedLogAfterCleanStop(t *testing.T) {
	directory, process := startSharingMachine(t)
	require.NoError(t, process.Stop())
	require.NoError(t, os.RemoveAll(findSharedLog(t, directory)))
	_, client, _ := startFixtureNode(t, filepath.Join(directory, "node-1"))
	requireKey(t, client, 0, sharedValue)
}

func TestSharedLogFixtureOpens(t *testing.T) {
	if *writesSharedLogFixture {
		directory := crashSharingMachine(t)
		for _, path := range []string{filepath.Join(directory, "node-1"), findSharedLog(t, directory)} {
			require.NoError(t, os.CopyFS(filepath.Join(sharedLogFixture, filepath.Base(path)), os.DirFS(path)))
		}
	}
	nodeDirectory := filepath.Join(copyDirectory(t, sharedLogFixture), "node-1")
	require.False(t, isInSegments(nodeDirectory, sharedValue))
	clusterFile, client, _ := startFixtureNode(t, nodeDirectory)
	require.Contains(t, getStatus(t, client, client.GetCluster().Nodes[0]).Replica.RecoveryCause, "restored copy")
	testcluster.RequireSuccess(t, "recover", "--config", clusterFile, "--force")
	requireKey(t, client, 0, sharedValue)
}
