package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// readStoredLog returns the entries after previousIndex up to the stored commit, in as many reads as sizeLimit requires.
func (n *testNode) readStoredLog(previousIndex raft.Index, sizeLimit int64) (entries []raft.Entry, found bool, err error) {
	for previousIndex < n.store.GetStoredCommit() {
		reader, found := n.store.FindEntries(previousIndex, n.store.GetStoredCommit())
		if !found {
			return nil, false, nil
		}
		previous, added, err := reader.ReadEntries(sizeLimit)
		if err != nil {
			return nil, true, err
		}
		require.Equal(n, previousIndex, previous.Index)
		if len(entries) > 0 {
			require.Equal(n, entries[len(entries)-1].Term, previous.Term)
		}
		entries, previousIndex = append(entries, added...), added[len(added)-1].Index
	}
	return entries, true, nil
}

// The writes overwrite entries, take snapshots and discard the log. Each power loss interrupts the background jobs.
func TestStoredLogYieldsExactlyTheCommittedEntries(t *testing.T) {
	beforeSnapshotCount := 0
	for seed := range uint64(20) {
		n := newMemoryNode(t, seed)
		n.options.MinStoredLogSize = 8 * testSegmentSize
		require.NoError(t, n.restartIntact())
		written := map[raft.Index]raft.Entry{}
		for range 100 {
			require.NoError(t, n.runRandomWrite())
			for _, entry := range n.acknowledged.Entries {
				written[entry.Index] = entry
			}
			if n.random.IntN(8) == 0 {
				n.memory.Crash()
				require.NoError(t, n.restartIntact())
			}
			require.Equal(t, n.acknowledged.Commit, n.store.GetStoredCommit())
			snapshotIndex := n.acknowledged.Snapshot.Index
			previousIndex := n.acknowledged.Commit - min(n.acknowledged.Commit, raft.Index(n.random.IntN(20)))
			entries, found, err := n.readStoredLog(previousIndex, int64(1+n.random.IntN(4*testSegmentSize)))
			require.NoError(t, err)
			require.True(t, found || previousIndex < snapshotIndex, "the log after the snapshot is missing")
			for offset, actual := range entries {
				require.Equal(t, written[previousIndex+1+raft.Index(offset)], actual, "seed %d", seed)
			}
			if found && previousIndex < snapshotIndex {
				beforeSnapshotCount++
			}
		}
	}
	require.Greater(t, beforeSnapshotCount, 100)
}

// compactRepeatedly writes batchCount batches of one block and one entry, and adopts a snapshot after every tenth.
func (n *testNode) compactRepeatedly(batchCount int) {
	for index := range batchCount {
		if require.NoError(n, n.appendEntries(100)); index%10 == 9 {
			require.NoError(n, n.adoptSnapshot(n.acknowledged.Commit))
		}
	}
	n.executor.runUntilIdle()
}

func (n *testNode) hasStoredIndex(index raft.Index) bool {
	_, found, err := n.readStoredLog(index, testSegmentSize)
	require.NoError(n, err)
	return found
}

func TestRetainedSegmentsAreBoundedAndOutlastARestartThatDoesNotReadThem(t *testing.T) {
	const retainedBatchCount = 100
	n := newMemoryNode(t, 1)
	n.options.MinStoredLogSize = retainedBatchCount * vfs.BlockSize
	require.NoError(t, n.restartIntact())
	n.compactRepeatedly(5 * retainedBatchCount)
	n.memory.Crash()
	previousReadSize := n.memory.CountReadBytes()
	require.NoError(t, n.restartIntact())
	require.Less(t, n.memory.CountReadBytes()-previousReadSize, n.options.MinStoredLogSize)
	require.True(t, n.hasStoredIndex(n.acknowledged.Commit-retainedBatchCount*3/4))
	require.False(t, n.hasStoredIndex(n.acknowledged.Commit-retainedBatchCount))
	require.Less(t, int64(len(n.readAllFiles())), n.options.MinStoredLogSize+6*testSegmentSize)
}

func TestPinnedEntriesAreKeptUntilTheirRelease(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.restartIntact())
	n.store.PinEntries(20)
	n.compactRepeatedly(200)
	require.True(t, n.hasStoredIndex(20))
	require.False(t, n.hasStoredIndex(5))
	n.store.PinEntries(0)
	require.False(t, n.hasStoredIndex(20))
}

func TestDamagedBatchDoesNotExposeTheEntryThatItReplaced(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.restartIntact())
	require.NoError(t, n.appendEntries(100))
	replacementOffset := n.store.log.offset
	require.NoError(t, n.appendWrite(n.makeWrite(1, 200)))
	require.NoError(t, n.appendEntries(300))
	n.memory.FlipBit(testDirectory, n.store.log.getActive().getName(), int(8*replacementOffset))
	_, _, err := n.readStoredLog(0, testSegmentSize)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestLossOfARetainedSegmentCausesNoRecovery(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.options.MinStoredLogSize = 1 << 30
	require.NoError(t, n.restartIntact())
	n.compactRepeatedly(100)
	lost := n.store.log.retained[2]
	require.NoError(t, n.store.directory.Remove(lost.getName()))
	n.stopNode()
	require.NoError(t, n.restartIntact())
	require.False(t, n.hasStoredIndex(lost.minIndex))
	require.True(t, n.hasStoredIndex(lost.minIndex+10))
}
