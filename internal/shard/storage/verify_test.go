package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func (n *testNode) verifyFiles() (err error) {
	// The second call reports an error of the renewal that the first one starts.
	for range 2 {
		n.store.VerifyFiles(func(result error) { err = result })
		n.executor.runUntilIdle()
	}
	return err
}

func TestWriteIntoDeletedSegmentFails(t *testing.T) {
	node := newRealNode(t)
	node.runScript("rm node/segment-*")
	require.ErrorContains(t, node.appendEntries(10), "deleted")
}

func TestVerifyFilesReportsLostData(t *testing.T) {
	for name, damageNode := range map[string]func(*testNode){
		"segment":  func(n *testNode) { n.memory.RemoveFile(testDirectory, n.store.log.segments[0].getName()) },
		"snapshot": func(n *testNode) { n.memory.RemoveFile(testDirectory, n.listFiles(snapshotPrefix)[0]) },
		"new inodes": func(n *testNode) {
			n.memory.RestoreCopy(testDirectory, n.memory.CaptureImage(testDirectory), vfs.CopyOptions{})
		},
		"restore in place": func(n *testNode) {
			image := n.memory.CaptureImage(testDirectory)
			require.NoError(n, n.appendEntries(10))
			n.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, PreservesTimes: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := newMemoryNode(t, 1).populateStore()
			require.NoError(t, node.restartIntact())
			require.NoError(t, node.verifyFiles())
			damageNode(node)
			require.ErrorIs(t, node.verifyFiles(), ErrCorrupt)
			require.ErrorIs(t, node.appendEntries(10), ErrCorrupt)
		})
	}
}

func TestVerifyFilesRenewsStamps(t *testing.T) {
	for seed := range uint64(60) {
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(1))
		for range 20 {
			if node.random.IntN(3) == 0 {
				node.memory.ChangeAttributes(testDirectory)
			}
			node.store.VerifyFiles(func(err error) { require.NoError(t, err) })
			require.NoError(t, node.runRandomWrite())
		}
		if name := []string{"", stampName, manifestName}[seed%3]; name != "" {
			node.memory.RemoveFile(testDirectory, name)
		}
		require.NoError(t, node.verifyFiles())
		operationCount := node.memory.CountOperations()
		require.NoError(t, node.verifyFiles())
		require.Equal(t, operationCount, node.memory.CountOperations(), "writes to a directory with valid stamps")
		node.memory.Reboot()
		require.NoError(t, node.restartIntact())
	}
}
