package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func TestLogEndIsUnprovedAfterARebootUnlessItsRecordWasKept(t *testing.T) {
	for seed := range uint64(16) {
		isKept, reboots, isSealed := seed&1 != 0, seed&2 != 0, seed&4 != 0
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(3))
		node.attempted.State.IsRecovering = false
		require.NoError(t, node.appendEntries(10))
		if isSealed {
			require.NoError(t, node.store.SealDirectory())
		}
		if node.memory.Kill(); reboots {
			node.memory.Crash()
		}
		// The suspicion outlasts a process that writes no batch, even if the record is kept again.
		for startIndex := range 2 {
			node.options.IsLogEndKept = func(DirectoryID) bool { return isKept || startIndex > 0 }
			_, err := node.openAndLoad()
			require.NoError(t, err)
			require.Equal(t, reboots && !isKept, node.store.IsRollbackSuspected(), "seed %d, start %d", seed, startIndex)
			require.Equal(t, reboots && !isKept, node.store.IsLogEndUnproved(), "seed %d, start %d", seed, startIndex)
			node.memory.Kill()
		}
	}
}

func TestUnprovedLogEndOutlastsARestartUntilEvidenceAppears(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		node := newMemoryNode(t, 0)
		require.NoError(t, node.runWorkload(3))
		node.memory.Crash()
		node.options.IsLogEndKept = func(DirectoryID) bool { return false }
		require.NoError(t, node.restartIntact())
		appendSuspicion := func() {
			write := node.makeWrite(node.acknowledged.getLastIndex() + 1)
			write.State.IsRollbackSuspected = true
			require.NoError(t, node.appendWrite(write))
		}
		appendSuspicion()
		image := node.memory.CaptureImage(testDirectory)
		appendSuspicion()
		if node.memory.Crash(); isOverwritten {
			node.memory.AdvanceClock(time.Minute)
			node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
		}
		for range 2 {
			contents, err := node.openAndLoad()
			require.NoError(t, err)
			require.False(t, contents.State.IsRecovering)
			require.True(t, contents.State.IsRollbackSuspected)
			require.Equal(t, !isOverwritten, node.store.IsLogEndUnproved())
			node.memory.Kill()
		}
	}
}
