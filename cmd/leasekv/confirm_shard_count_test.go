package main_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// logOnlyExecutor is a storage.Executor that writes batches synchronously, and never starts a background job.
type logOnlyExecutor struct{}

func (logOnlyExecutor) Run(func() error, func(error)) {}

func (logOnlyExecutor) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	done(file.WriteDurably(data, offset))
}

// eraseStoredSettings gives the stopped fixture node in directory a hard state without a shard count, as the first release wrote it.
func eraseStoredSettings(t *testing.T, directory string) {
	store, err := storage.Open(storage.Options{FS: vfs.OS, Executor: logOnlyExecutor{}, Directory: directory, Identity: storage.Identity{ClusterID: "fixture", Node: 1}})
	require.NoError(t, err)
	defer store.Close()
	contents, err := store.LoadContents(func([][]byte) error { return nil })
	require.NoError(t, err)
	contents.State.History.Settings = raft.FixedSettings{}
	isWritten := false
	store.AppendWrite(&raft.Write{State: contents.State, Commit: contents.Commit}, func(err error) {
		require.NoError(t, err)
		isWritten = true
	})
	require.True(t, isWritten)
}

func TestConfirmShardCountAcceptsKeysSelectedBySlot(t *testing.T) {
	machineDirectory := t.TempDir()
	nodeDirectory := supervisor.Directory(machineDirectory).GetNodeDirectory(1)
	clusterFile, adminClient, stop := startFixtureNode(t, nodeDirectory)
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	writeKey(t, adminClient, 0, "value")
	client := dialCluster(t, adminClient.GetCluster())
	for index := range 600 {
		if key := fmt.Sprint("key-", index); slot.ComputeSlot([]byte(key)) < slot.Count/4 {
			require.NoError(t, client.Set(testcluster.NewContext(t), key, []byte("value")))
		}
	}
	require.NoError(t, stop())
	eraseStoredSettings(t, nodeDirectory)

	output := testcluster.RequireFailure(t, "node", "--config", clusterFile, "--id", "1", "--data-dir", nodeDirectory)
	testcluster.RequireSubstrings(t, output, "start with --confirm-shard-count")

	// leasekv machine passes the flag to leasekv node, so this covers both commands.
	testcluster.StartCommand(t, "machine", "--config", clusterFile, "--name", adminClient.GetCluster().Nodes[0].Machine,
		"--data-dir", machineDirectory, "--confirm-shard-count")
	requireKey(t, adminClient, 0, "value")
}
