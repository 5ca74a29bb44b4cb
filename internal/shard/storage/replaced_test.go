package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// enterEpoch replaces the log with a snapshot of epoch.
func (n *testNode) enterEpoch(epoch raft.Epoch) (err error) {
	index := epoch.GetMinIndex()
	write := &raft.Write{State: raft.HardState{Term: raft.Term(index)}, Commit: index, DiscardsLog: true}
	if write.Snapshot, err = n.commitSnapshot(raft.Position{Index: index, Term: write.State.Term}); err != nil {
		return err
	}
	return n.appendWrite(write)
}

// requireReplacedLog loads the files that epoch has replaced, under their original names, in a new directory.
func (n *testNode) requireReplacedLog(epoch raft.Epoch, expected Contents) {
	n.Helper()
	other := newMemoryNode(n.TB, 1)
	other.memory.RestoreCopy(testDirectory, n.memory.CaptureImage(testDirectory), vfs.CopyOptions{})
	directory, err := other.memory.LockDirectory(testDirectory)
	require.NoError(n, err)
	for _, name := range other.listFiles("") {
		if strings.HasPrefix(name, fmt.Sprint(replacedPrefix, epoch, "-")) {
			continue
		}
		require.NoError(n, directory.Remove(name))
	}
	for _, name := range other.listFiles("") {
		require.NoError(n, directory.Rename(name, strings.SplitN(name, "-", 4)[3]))
	}
	require.NoError(n, directory.Close())
	expected.State.IsRecovering = true
	actual := other.restartRecovering("")
	require.True(n, isEqual(expected, actual), "expected %s, actual %s", describeContents(expected), describeContents(actual))
}

func TestReplacedLogSurvivesCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(9) {
		for ordinal, isInterrupted := 1, true; isInterrupted; ordinal++ {
			node := newMemoryNode(t, seed)
			require.NoError(t, node.runWorkload(int(seed)*5))
			require.NoError(t, node.appendEntries(10))
			var expected [2]Contents
			replaceTwice := func() error {
				for epoch := node.acknowledged.Snapshot.Term.GetEpoch(); epoch < 2; epoch++ {
					expected[epoch] = node.acknowledged
					if err := node.enterEpoch(epoch + 1); err != nil {
						return err
					}
				}
				node.executor.runUntilIdle()
				return nil
			}
			node.memory.StopAtOperation(ordinal)
			_ = replaceTwice()
			isInterrupted = node.memory.IsStopped()
			node.endProcess()
			if seed%3 == 2 {
				node.memory.RestoreCopy(testDirectory, node.memory.CaptureImage(testDirectory), vfs.CopyOptions{})
				node.restartRecovering("restored copy")
			} else {
				require.NoError(t, node.restartIntact())
			}
			require.NoError(t, replaceTwice())
			for range 20 {
				require.NoError(t, node.runRandomWrite())
			}
			node.stopNode()
			node.requireReplacedLog(1, expected[0])
			node.requireReplacedLog(2, expected[1])
		}
	}
}

func TestEmptyLogAndLogOfSameEpochAreNotKept(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	require.NoError(t, node.enterEpoch(1))
	require.NoError(t, node.appendEntries(10))
	require.NoError(t, node.adoptSnapshot(node.acknowledged.getLastIndex()+3))
	node.stopNode()
	require.Empty(t, node.listFiles(replacedPrefix))
}
