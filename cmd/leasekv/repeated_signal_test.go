package main_test

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// If every process of a cgroup gets SIGTERM, a node gets a second one from its supervisor.
func TestNodeStopsCleanlyAfterRepeatedSIGTERM(t *testing.T) {
	directory, supervisorProcess := startSharingMachine(t)
	nodeDirectory := filepath.Join(directory, "node-1")
	processID, err := strconv.Atoi(findProcesses(t, nodeDirectory)[0])
	require.NoError(t, err)
	nodeProcess, err := os.FindProcess(processID)
	require.NoError(t, err)
	stopResult := make(chan error)
	go func() { stopResult <- supervisorProcess.Stop() }()
	for nodeProcess.Signal(syscall.SIGTERM) == nil {
		time.Sleep(100 * time.Microsecond)
	}
	require.NoError(t, <-stopResult)

	// Both changes are harmless only after a clean stop.
	require.NoError(t, os.Chmod(filepath.Join(nodeDirectory, "stamp"), 0o640))
	require.NoError(t, os.RemoveAll(findSharedLog(t, directory)))
	_, client, _ := startFixtureNode(t, nodeDirectory)
	requireKey(t, client, 0, sharedValue)
}
