package storage

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// newOutdatedImage returns a running node, and an image that lacks its last batch, which holds only a vote.
func newOutdatedImage(t *testing.T, seed uint64) (*testNode, vfs.Image) {
	node := newMemoryNode(t, seed)
	require.NoError(t, node.runWorkload(1+int(seed)))
	image := node.memory.CaptureImage(testDirectory)
	require.NoError(t, node.appendEntries())
	return node, image
}

func TestBlockLevelRollbackWithinOneBootIsDetected(t *testing.T) {
	for seed := range uint64(30) {
		node, image := newOutdatedImage(t, seed)
		for range 2 {
			node.memory.Kill()
			node.memory.RollBack(testDirectory, image)
			node.restartRecovering("rolled back")
			require.True(t, node.store.GetHardState().IsRecovering)
			require.NoError(t, node.appendEntries(10))
		}
	}
}

func TestRollbackDetectedOnFullDiskOutlastsReboot(t *testing.T) {
	for seed := range uint64(10) {
		node, image := newOutdatedImage(t, seed)
		node.memory.Kill()
		node.memory.RollBack(testDirectory, image)
		node.memory.SetCapacity(0)
		_, err := node.openAndLoad()
		require.ErrorContains(t, err, "no space left on device")
		node.memory.Crash()
		node.memory.SetCapacity(math.MaxInt64)
		node.restartRecovering(stampName)
	}
}

func TestOverwrittenSegmentIsDetectedAfterReboot(t *testing.T) {
	for seed := range uint64(30) {
		node, image := newOutdatedImage(t, seed)
		node.memory.Crash()
		node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
		// The distrust outlasts a process that writes no batch.
		for range 2 {
			contents, err := node.openAndLoad()
			require.NoError(t, err)
			require.True(t, contents.State.IsRecovering || node.store.IsRollbackSuspected())
			node.memory.Crash()
		}
	}
}

func TestInterruptedManifestUpdateHidesNoOverwrittenSegment(t *testing.T) {
	for seed := range uint64(30) {
		for _, isBeforeRestore := range []bool{true, false} {
			node, image := newOutdatedImage(t, seed)
			interruptUpdate := func() {
				node.memory.Kill()
				directory, err := node.memory.LockDirectory(testDirectory)
				require.NoError(t, err)
				file, err := directory.Create(temporaryPrefix + manifestName)
				require.NoError(t, err)
				require.NoError(t, directory.Sync(file))
			}
			if isBeforeRestore {
				interruptUpdate()
			}
			node.memory.Crash()
			node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
			if !isBeforeRestore {
				interruptUpdate() // That of a start which records a suspected rollback.
				node.memory.Crash()
			}
			contents, err := node.openAndLoad()
			require.NoError(t, err)
			require.True(t, contents.State.IsRecovering || node.store.IsRollbackSuspected(), "seed %d, isBeforeRestore %t", seed, isBeforeRestore)
		}
	}
}

func TestKilledStartHidesNoOverwrittenSegment(t *testing.T) {
	for ordinal, isInterrupted := 1, true; isInterrupted; ordinal++ {
		node, image := newOutdatedImage(t, 0)
		node.memory.Crash()
		node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
		node.memory.StopAtOperation(ordinal)
		_, err := node.openAndLoad()
		isInterrupted = err != nil
		node.memory.Kill()
		contents, err := node.openAndLoad()
		require.NoError(t, err)
		require.True(t, contents.State.IsRecovering || node.store.IsRollbackSuspected(), "ordinal %d", ordinal)
	}
}

func TestErasureFileExplainsLateModificationOnlyUnderItsManifest(t *testing.T) {
	for _, isManifestReplaced := range []bool{false, true} {
		node := newMemoryNode(t, 0)
		require.NoError(t, node.runWorkload(1))
		require.NoError(t, node.store.announceErasure())
		if isManifestReplaced {
			require.NoError(t, node.store.updateManifest(func(*manifest) {}))
		}
		image := node.memory.CaptureImage(testDirectory)
		require.NoError(t, node.appendEntries())
		node.memory.Crash()
		// The late modification is that of a slow erasure. With another manifest, the restore also creates the file again.
		if isManifestReplaced {
			for _, name := range node.listFiles(temporaryPrefix) {
				node.memory.RemoveFile(testDirectory, name)
			}
		}
		node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
		contents, err := node.openAndLoad()
		require.NoError(t, err)
		require.False(t, contents.State.IsRecovering)
		require.Equal(t, isManifestReplaced, node.store.IsRollbackSuspected())
		require.Empty(t, node.listFiles(temporaryPrefix))
	}
}

func TestLabelProvesOverwrittenSegmentAfterReboot(t *testing.T) {
	for batchCount := range 3 * maxLabelWriteCount {
		node := newMemoryNode(t, uint64(batchCount))
		require.NoError(t, node.restartIntact())
		for range batchCount {
			require.NoError(t, node.appendEntries(10))
		}
		image := node.memory.CaptureImage(testDirectory)
		require.NoError(t, node.appendEntries())
		if batchCount >= maxLabelWriteCount {
			node.store.VerifyFiles(func(err error) { require.NoError(t, err) })
		}
		node.executor.runUntilIdle()
		node.memory.Reboot()
		node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
		node.restartRecovering("restored copy")
	}
}

func TestAttributeChangesAfterKillCauseNoRecovery(t *testing.T) {
	for seed := range uint64(20) {
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(1))
		for range 30 {
			node.memory.Kill()
			node.memory.ChangeAttributes(testDirectory)
			node.memory.StopAtOperation(1 + node.random.IntN(80))
			require.ErrorIs(t, node.runWorkload(1000), vfs.ErrProcessEnded)
		}
		node.memory.Kill()
		require.NoError(t, node.restartIntact())
		node.memory.Crash()
		require.NoError(t, node.restartIntact())
	}
}

func TestBootRecordDoesNotCoverRunOnAnotherMachine(t *testing.T) {
	node, other := newMemoryNode(t, 1).populateStore(), newMemoryNode(t, 2)
	// The reboot keeps the inode numbers of the two machines apart.
	other.memory.Reboot()
	other.memory.RollBack(testDirectory, node.memory.CaptureImage(testDirectory))
	other.acknowledged = node.acknowledged
	require.NoError(t, other.restartIntact())
	image := other.memory.CaptureImage(testDirectory)
	require.NoError(t, other.appendEntries(10))
	// These two steps leave what cp -a over the original leaves.
	node.memory.RollBack(testDirectory, image)
	node.memory.ChangeAttributes(testDirectory)
	node.restartRecovering("restored copy")
}

// anonymousFile is on a file system that has no birth times and always reuses inode numbers.
type anonymousFile struct{ vfs.File }

func (f anonymousFile) Stat() (vfs.Attributes, error) {
	attributes, err := f.File.Stat()
	attributes.Inode, attributes.BirthTime = 1, 0
	return attributes, err
}

func TestSealedCopyIsDetectedWithoutBirthTimes(t *testing.T) {
	node := newMemoryNode(t, 1)
	node.options.FS = &wrappingFS{FS: node.memory, wrapFile: func(file vfs.File) vfs.File { return anonymousFile{file} }}
	require.NoError(t, node.runWorkload(1))
	node.stopCleanly()
	image := node.memory.CaptureImage(testDirectory)
	require.NoError(t, node.restartIntact())
	require.NoError(t, node.appendEntries(10))
	node.stopCleanly()
	node.memory.Reboot()
	node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, PreservesTimes: true})
	node.restartRecovering("restored copy")
}

func TestQueuedJobDoesNotChangeSeal(t *testing.T) {
	for seed := range uint64(30) {
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(1+int(seed)))
		require.NoError(t, node.store.SealDirectory())
		expected := node.store.manifest.Load()
		node.stopNode()
		require.Equal(t, expected, node.store.manifest.Load())
		require.NoError(t, node.restartIntact())
	}
}

func TestRecoveryIDAppliesOnce(t *testing.T) {
	node := newMemoryNode(t, 1).populateStore()
	for _, start := range []struct {
		id              string
		expectsRecovery bool
	}{{"a", true}, {"a", false}, {"b", true}, {"b", false}, {"", false}, {"b", true}} {
		if node.options.RecoveryID = start.id; start.expectsRecovery {
			node.restartRecovering(errForced.Error())
		} else {
			require.NoError(t, node.restartIntact())
		}
		require.NoError(t, node.appendEntries(10))
		node.memory.Crash()
	}
}

func TestSnapshotStaysDistrustedWhenRestoredAgainWithoutRecoveryID(t *testing.T) {
	node, image := newOutdatedImage(t, 1)
	node.memory.Crash()
	for _, node.options.RecoveryID = range []string{"a", ""} {
		node.memory.RollBack(testDirectory, image)
		node.restartRecovering(errForced.Error())
		node.memory.Kill()
	}
}

func TestRecoveryIDNeedsData(t *testing.T) {
	node := newMemoryNode(t, 1)
	node.options.RecoveryID = "a"
	node.requireRefusal(ErrNothingToRecover)

	// An earlier start on the empty mount point has left files, but no data.
	node.options.RecoveryID = ""
	require.NoError(t, node.restartIntact())
	node.stopNode()
	node.options.RecoveryID = "a"
	_, err := node.openAndLoad()
	require.ErrorIs(t, err, ErrNothingToRecover)

	node.options.AllowsEmptyRecovery = true
	node.restartRecovering("")
	require.NoError(t, node.appendEntries(10))
	node.memory.Crash()
	require.NoError(t, node.restartIntact())
}

func TestRecoveryOfCopyLeavesOriginalIntact(t *testing.T) {
	node := newMemoryNode(t, 1).populateStore()
	node.memory.RestoreCopy("copy", node.memory.CaptureImage(testDirectory), vfs.CopyOptions{})
	copied := newNode(t, 2, node.memory, "copy")
	copied.options.RecoveryID = "a"
	copied.restartRecovering("restored copy")
	require.NoError(t, node.restartIntact())
}

func TestRecoveryOfMountedSnapshotLeavesOriginalIntact(t *testing.T) {
	node := newMemoryNode(t, 1).populateStore()
	node.memory.RollBack("snapshot", node.memory.CaptureImage(testDirectory))
	mounted := newNode(t, 2, node.memory, "snapshot")
	mounted.options.RecoveryID = "a"
	mounted.restartRecovering(errForced.Error())
	require.NoError(t, node.restartIntact())
}

func TestLateWriteCausesNoRecovery(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		node := newMemoryNode(t, 1)
		require.NoError(t, node.restartIntact())
		write, isDone := node.makeWrite(1, 10), false
		node.attempted = applyWrite(node.acknowledged, write)
		node.store.AppendWrite(write, func(err error) { isDone = err == nil })
		node.memory.AdvanceClock(time.Second)
		if isRenewed {
			node.store.RenewWriteTime()
		}
		// With a renewed time, the power may fail directly after the write.
		for node.executor.runStep(); !isDone && !isRenewed; {
			node.executor.runStep()
		}
		node.memory.Reboot()
		require.NoError(t, node.restartIntact())
		require.False(t, node.store.IsRollbackSuspected())
	}
}

func TestPowerLossDuringLateWriteCausesNoRecovery(t *testing.T) {
	for seed := range uint64(100) {
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(2))
		write := node.makeWrite(node.acknowledged.getLastIndex()+1, 10)
		node.attempted = applyWrite(node.acknowledged, write)
		node.store.AppendWrite(write, func(error) {})
		node.memory.AdvanceClock(time.Second)
		node.memory.StopAtOperation(1 + int(seed%8))
		node.executor.runUntilIdle()
		node.memory.Crash()
		require.NoError(t, node.restartIntact())
	}
}

func TestInterruptedWriteThatKeepsOnlyItsTimestampCausesNoSuspectedRollback(t *testing.T) {
	for _, idleTime := range []time.Duration{0, 100 * time.Millisecond, 200 * time.Millisecond, time.Hour} {
		node := newMemoryNode(t, 1)
		require.NoError(t, node.restartIntact())
		require.NoError(t, node.appendEntries(10))
		node.executor.runUntilIdle()
		node.memory.AdvanceClock(idleTime)
		node.store.AppendWrite(node.makeWrite(2, 10), func(error) {})
		node.store.AnnounceWrite()
		// A delayed job for the previous batch must keep the announced time.
		node.store.writeLabel(1, 0)
		node.memory.AdvanceClock(100 * time.Millisecond)
		require.NoError(t, node.store.log.getActive().file.UpdateTimes())
		for range 2 {
			node.memory.Reboot()
			require.NoError(t, node.restartIntact())
			require.False(t, node.store.IsRollbackSuspected(), "idle time %v", idleTime)
		}
	}
}

func TestAnnouncedWriteDoesNotExplainALaterRestore(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	require.NoError(t, node.appendEntries(10))
	node.executor.runUntilIdle()
	image := node.memory.CaptureImage(testDirectory)
	node.memory.AdvanceClock(time.Second)
	// The label does not get the number of the next batch.
	node.store.log.label.writeCount = maxLabelWriteCount
	node.store.AppendWrite(node.makeWrite(2, 10), func(err error) { require.NoError(t, err) })
	node.store.AnnounceWrite()
	node.executor.runUntilIdle()
	node.memory.Reboot()
	node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
	_, err := node.openAndLoad()
	require.NoError(t, err)
	require.True(t, node.store.IsRollbackSuspected())
}

func TestLabelOfRepairedDirectoryIsNotAhead(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	image := node.memory.CaptureImage(testDirectory)
	for range maxLabelWriteCount {
		require.NoError(t, node.appendEntries())
	}
	node.executor.runUntilIdle()
	node.memory.Reboot()
	node.memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{IsInPlace: true})
	node.restartRecovering("restored copy")
	require.NoError(t, node.appendEntries(10))
	node.executor.runUntilIdle()
	expected := node.store.GetDirectoryID()
	node.memory.Reboot()
	require.NoError(t, node.restartIntact())
	require.Equal(t, expected, node.store.GetDirectoryID())
}

func TestLabelFollowsEachBatchAgainAfterABusyInterval(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	measureLabelLag := func() uint64 {
		node.executor.runUntilIdle()
		return node.store.log.nextBatch - 1 - node.store.readLabel(node.store.GetDirectoryID()).batchNumber
	}
	node.store.VerifyFiles(func(err error) { require.NoError(t, err) })
	node.executor.runUntilIdle()
	for range 3 * maxLabelWriteCount {
		require.NoError(t, node.appendEntries(10))
	}
	for _, expectedLag := range []uint64{1, 0} {
		node.store.VerifyFiles(func(err error) { require.NoError(t, err) })
		require.Zero(t, measureLabelLag())
		require.NoError(t, node.appendEntries(10))
		require.Equal(t, expectedLag, measureLabelLag())
	}
}
