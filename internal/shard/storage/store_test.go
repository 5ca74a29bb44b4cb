package storage

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func (n *testNode) requireRefusal(expected error) {
	n.Helper()
	expectedFiles := n.readAllFiles()
	_, err := Open(n.options)
	require.ErrorIs(n, err, expected)
	if !bytes.Equal(expectedFiles, n.readAllFiles()) {
		n.Fatalf("Open modified the directory before it returned %v", err)
	}
}

// writeHeaderFile replaces the file name with a stream that holds header.
func (n *testNode) writeHeaderFile(name string, header []byte) {
	directory, err := n.memory.LockDirectory(testDirectory)
	require.NoError(n, err)
	file, err := directory.Create(name)
	require.NoError(n, err)
	require.NoError(n, writeHeaderStream(file, header))
	require.NoError(n, file.Sync())
	require.NoError(n, directory.Close())
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	node.requireRefusal(ErrLocked)
}

func TestOpenRefusesForeignDirectory(t *testing.T) {
	for _, identity := range []Identity{{"other", 3, 17}, {"test", 4, 17}, {"test", 3, 18}} {
		node := newMemoryNode(t, 1).populateStore()
		node.options.Identity, node.options.RecoveryID = identity, "a"
		node.requireRefusal(ErrForeignDirectory)
		node.memory.RemoveFile(testDirectory, manifestName)
		node.requireRefusal(ErrForeignDirectory)
	}
}

func TestOpenRefusesUnrelatedFiles(t *testing.T) {
	node := newMemoryNode(t, 1)
	node.writeHeaderFile("thesis.pdf", nil)
	node.requireRefusal(ErrForeignDirectory)
	node.writeHeaderFile(manifestName, []byte("another program's manifest"))
	node.requireRefusal(ErrForeignDirectory)

	node.memory.Wipe(testDirectory)
	node.writeHeaderFile("lost+found", nil)
	node.writeHeaderFile(".keep", nil)
	node.requireRefusal(ErrForeignDirectory)
	node.memory.TruncateFile(testDirectory, ".keep", 0)
	node.restartRecovering(errEmpty.Error())
}

func TestOpenRefusesUnknownVersion(t *testing.T) {
	node := newMemoryNode(t, 1).populateStore()
	node.writeHeaderFile(manifestName, wire.AppendUint(wire.AppendBytes(nil, manifestMagic), formatVersion+1))
	node.requireRefusal(ErrUnknownVersion)
}

func TestOpenRefusesUnreleasedFormat(t *testing.T) {
	// The unreleased commit 8973abf wrote this manifest.
	data, err := os.ReadFile("testdata/unreleased-manifest")
	require.NoError(t, err)
	node := newMemoryNode(t, 1)
	node.options.Identity = Identity{ClusterID: "fixture", Node: 1}
	node.writeHeaderFile(manifestName, data[recordHeaderSize:][:binary.LittleEndian.Uint32(data)])
	node.requireRefusal(errUnreleasedFormat)
}

func TestForceRecoveryKeepsDataAndDropsInitRecord(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	expectedRecord := []DirectoryID{node.store.GetDirectoryID(), {2}}
	require.NoError(t, node.store.SaveInitRecord(expectedRecord))
	node.memory.Crash()
	require.NoError(t, node.runWorkload(30))
	if actual := node.store.GetInitRecord(); !slices.Equal(expectedRecord, actual) {
		t.Fatalf("expected init record %v, actual %v", expectedRecord, actual)
	}
	node.stopNode()

	expected := node.acknowledged
	expected.State.IsRecovering, node.options.RecoveryID = true, "a"
	if actual := node.restartRecovering(errForced.Error()); !isEqual(expected, actual) {
		t.Errorf("expected %s, actual %s", describeContents(expected), describeContents(actual))
	}
	if id, record := node.store.GetDirectoryID(), node.store.GetInitRecord(); id == expectedRecord[0] || len(record)+len(node.listFiles(damagedPrefix)) > 0 {
		t.Errorf("expected a new ID, no init record and nothing set aside, actual %v, %v and %v", id, record, node.listFiles(""))
	}
}

func TestWriteCanStartRecovery(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.runWorkload(1))
	require.NoError(t, node.appendWrite(&raft.Write{State: raft.HardState{Term: 9, IsRecovering: true}}))
	node.memory.Crash()
	node.restartRecovering(reportedCause)
}

func TestEarlierLocksAreKnownUntilReboot(t *testing.T) {
	memory := vfs.NewMemory(1)
	node := newNode(t, 1, memory, "node")
	require.NoError(t, node.runWorkload(1))
	expected := []raft.LockID{node.store.GetLockID()}
	memory.Kill()
	require.NoError(t, node.runWorkload(1))
	require.Equal(t, expected, node.store.ListEarlierLocks())
	memory.Reboot()
	require.NoError(t, node.runWorkload(1))
	require.Empty(t, node.store.ListEarlierLocks())
}

func TestDirectoryIDRoundTripsThroughJSON(t *testing.T) {
	expected, actual := DirectoryID{1, 0xab}, DirectoryID{}
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	if err := json.Unmarshal(encoded, &actual); err != nil || expected != actual {
		t.Errorf("expected %v, actual %v, %v", expected, actual, err)
	}
	if actual.UnmarshalText([]byte("01ab")) == nil {
		t.Error("expected an error for a short ID")
	}
}

func TestAppendRejectsInconsistentWrite(t *testing.T) {
	for expected, write := range map[string]*raft.Write{
		"beyond the next index": {Entries: []raft.Entry{{Index: 1000}}},
		"is not committed":      {Snapshot: &raft.SnapshotMetadata{Position: raft.Position{Index: 20, Term: 1}}},
	} {
		node := newMemoryNode(t, 1).populateStore()
		require.NoError(t, node.restartIntact())
		if actual := node.appendWrite(write); actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
}

// zeroCountingFile adds the bytes that are written from zeroBlocks to zeroSize.
type zeroCountingFile struct {
	vfs.File
	zeroSize *int
}

func (f zeroCountingFile) WriteAt(data []byte, offset int64) error {
	if &data[0] == &zeroBlocks[0] {
		*f.zeroSize += len(data)
	}
	return f.File.WriteAt(data, offset)
}

// TestSteadyStateRecyclesSegments uses the default sizes, with 16 MiB of log between snapshots.
func TestSteadyStateRecyclesSegments(t *testing.T) {
	node := newMemoryNode(t, 1)
	var zeroSize int
	node.options.FS = &wrappingFS{FS: node.memory, wrapFile: func(file vfs.File) vfs.File { return zeroCountingFile{file, &zeroSize} }}
	node.options.SegmentSize = 0
	require.NoError(t, node.restartIntact())
	if actual := node.memory.GetUsedSize(); actual > 2*initialSegmentSize {
		t.Fatalf("expected a new node to use at most %d bytes, actual %d", 2*initialSegmentSize, actual)
	}
	const batchCount = 4096
	for cycle := range 6 {
		cycleStartSize := zeroSize
		for range batchCount {
			startSize := zeroSize
			if log := &node.store.log; log.offset == log.getActive().size && !log.hasPreparedSegment() {
				t.Fatalf("cycle %d: no segment is prepared for the rollover", cycle)
			}
			require.NoError(t, node.appendEntries())
			node.executor.runUntilIdle()
			if actual := zeroSize - startSize; actual > 2*transferSize {
				t.Fatalf("expected at most %d bytes of zeros per batch, actual %d", 2*transferSize, actual)
			}
			if node.acknowledged.State.Term%64 == 0 {
				require.NoError(t, node.appendEntries(10))
			}
		}
		if expected, actual := int64(batchCount*vfs.BlockSize), node.store.GetLogSize(); actual < expected || actual > expected*11/10 {
			t.Fatalf("expected a log size near %d, actual %d", expected, actual)
		}
		require.NoError(t, node.adoptSnapshot(node.acknowledged.getLastIndex()))
		node.executor.runUntilIdle()
		if actual := zeroSize - cycleStartSize; cycle >= 3 && actual > 0 {
			t.Errorf("cycle %d: expected no zero-filling, actual %d bytes", cycle, actual)
		}
	}
	if actual := node.memory.GetUsedSize(); actual > 5*DefaultSegmentSize+1<<20 || len(node.listFiles(snapshotPrefix)) != 1 {
		t.Errorf("expected at most 5 segments and 1 snapshot, actual %d bytes in %v", actual, node.listFiles(""))
	}
	expectedLogSize, expectedSnapshotSize := node.store.GetLogSize(), node.store.GetSnapshotSize()
	node.memory.Crash()
	require.NoError(t, node.restartIntact())
	if logSize, snapshotSize := node.store.GetLogSize(), node.store.GetSnapshotSize(); logSize != expectedLogSize || snapshotSize != expectedSnapshotSize {
		t.Errorf("expected sizes %d and %d after a restart, actual %d and %d", expectedLogSize, expectedSnapshotSize, logSize, snapshotSize)
	}
}

func TestSnapshotIsReadableAfterDeletion(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	writer, err := node.store.CreateSnapshot(raft.SnapshotMetadata{Position: raft.Position{Index: 4, Term: 1}})
	require.NoError(t, err)
	var expectedChunks [][]byte
	for index, size := range []int{1, transferSize - 100, 0, 2 << 20, transferSize} {
		expectedChunks = append(expectedChunks, bytes.Repeat([]byte{byte(index + 1)}, size))
		require.NoError(t, writer.WriteChunk(expectedChunks[index]))
	}
	require.NoError(t, writer.CommitSnapshot())
	reader, err := node.store.OpenSnapshot(4)
	require.NoError(t, err)

	require.NoError(t, node.adoptSnapshot(9))
	node.executor.runUntilIdle()
	_, err = node.store.OpenSnapshot(4)
	require.ErrorIs(t, err, fs.ErrNotExist)
	var chunk []byte
	for index, expected := range expectedChunks {
		if chunk, err = reader.ReadChunk(chunk); err != nil || !bytes.Equal(expected, chunk) {
			t.Fatalf("chunk %d: expected %d bytes, actual %d, %v", index, len(expected), len(chunk), err)
		}
	}
	_, err = reader.ReadChunk(chunk)
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, reader.Close())
}

func TestFailedSnapshotLeavesNoFile(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	writer, err := node.store.CreateSnapshot(raft.SnapshotMetadata{Position: raft.Position{Index: 4, Term: 1}})
	require.NoError(t, err)
	if writer.WriteChunk(make([]byte, MaxChunkSize+1)) == nil || writer.CommitSnapshot() == nil {
		t.Error("expected an oversized chunk to fail WriteChunk and Commit")
	}
	if actual := append(node.listFiles(temporaryPrefix), node.listFiles(snapshotPrefix)...); len(actual) > 0 {
		t.Errorf("expected no snapshot file, actual %v", actual)
	}
}

// TestBlankLogSpaceIsSmall bounds the bytes that LoadContents reads beyond the batches.
func TestBlankLogSpaceIsSmall(t *testing.T) {
	node := newMemoryNode(t, 1)
	node.options.SegmentSize = 0
	require.NoError(t, node.restartIntact())
	for range 4096 {
		require.NoError(t, node.appendEntries())
		node.executor.runUntilIdle()
		logSize := node.store.GetLogSize()
		require.LessOrEqual(t, node.memory.GetUsedSize()-logSize, max(logSize/3, 5*initialSegmentSize))
	}
}
