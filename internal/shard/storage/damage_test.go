package storage

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// damageFixture is a populated node that can be reset, so that each case starts from the same files.
type damageFixture struct {
	*testNode
	image      vfs.Image
	original   Contents
	originalID DirectoryID
	// liveNames are the files that the node depends on.
	liveNames []string
}

func newDamageFixture(t testing.TB) *damageFixture {
	node := newMemoryNode(t, 1).populateStore()
	f := &damageFixture{testNode: node, image: node.memory.CaptureImage(testDirectory), original: node.acknowledged, originalID: node.store.GetDirectoryID()}
	f.liveNames = append(node.listFiles(snapshotPrefix), manifestName, stampName)
	for _, record := range node.store.manifest.Load().segments {
		f.liveNames = append(f.liveNames, record.getName())
	}
	return f
}

func (f *damageFixture) resetDirectory() {
	f.memory.Kill()
	f.memory.RollBack(testDirectory, f.image)
}

// requireRecovery verifies that the node recovers with a prefix of its data, stays recovering after
// a power loss, and becomes healthy with a write.
func (f *damageFixture) requireRecovery(description string) Contents {
	f.Helper()
	defer func() {
		if f.Failed() {
			f.Log("damage:", description)
		}
	}()
	kept := f.restartRecovering("")
	for _, entry := range kept.Entries {
		if offset := int(entry.Index) - int(f.original.Snapshot.Index) - 1; offset >= 0 && !reflect.DeepEqual(f.original.Entries[offset], entry) {
			f.Fatalf("entry %d differs from the written one", entry.Index)
		}
	}
	expectedID, expectedCause := f.store.GetDirectoryID(), f.store.GetRecoveryCause()
	f.memory.Crash()
	require.NoError(f, f.restartIntact())
	if id, cause := f.store.GetDirectoryID(), f.store.GetRecoveryCause(); id == f.originalID || id != expectedID || cause != expectedCause {
		f.Fatalf("expected the new ID %v and cause %q, actual %v and %q", expectedID, expectedCause, id, cause)
	}
	require.NoError(f, f.appendEntries(10))
	f.memory.Crash()
	require.NoError(f, f.restartIntact())
	if actual := f.store.GetRecoveryCause(); actual != "" {
		f.Fatalf("expected no recovery cause, actual %q", actual)
	}
	f.resetDirectory()
	return kept
}

func TestFlippedBitInAnySectorCausesRecovery(t *testing.T) {
	f := newDamageFixture(t)
	for _, name := range f.liveNames {
		for offset := 0; offset < len(f.memory.GetContents(testDirectory, name)); offset += vfs.SectorSize {
			for _, bitCount := range []int{8 * sectorHeaderSize, 8 * vfs.SectorSize} {
				bitIndex := 8*offset + f.random.IntN(bitCount)
				f.memory.FlipBit(testDirectory, name, bitIndex)
				kept := f.requireRecovery(fmt.Sprintf("bit %d of %s", bitIndex, name))
				if isSectorDamage := offset >= firstBatchOffset; isSectorDamage && kept.State.Term < f.original.State.Term-1 {
					t.Fatalf("bit %d of %s: expected a term near %d, actual %d", bitIndex, name, f.original.State.Term, kept.State.Term)
				}
			}
		}
	}
}

func TestMissingOrResizedFileCausesRecovery(t *testing.T) {
	f := newDamageFixture(t)
	for _, name := range f.liveNames {
		f.memory.RemoveFile(testDirectory, name)
		f.requireRecovery("removal of " + name)
		size := len(f.memory.GetContents(testDirectory, name))
		for _, newSize := range []int{0, 100, size / 2, size - vfs.BlockSize, size - 1, size + vfs.BlockSize} {
			f.memory.TruncateFile(testDirectory, name, newSize)
			f.requireRecovery(fmt.Sprintf("size %d of %s", newSize, name))
		}
		clear(f.memory.GetContents(testDirectory, name))
		f.requireRecovery("zeros in " + name)
	}
	f.memory.Wipe(testDirectory)
	f.requireRecovery("wipe")
}

func TestZeroedOrMisplacedSectorCausesRecovery(t *testing.T) {
	f := newDamageFixture(t)
	log := &f.store.log
	segments, lastBatchOffset := slices.Clone(log.segments[:log.activeIndex+1]), log.offset-vfs.BlockSize
	for _, current := range segments {
		for offset := int64(firstBatchOffset); offset < current.size; offset += vfs.BlockSize {
			if current == segments[len(segments)-1] && offset >= lastBatchOffset {
				break // a blank sector in the last batch is a torn write
			}
			clear(f.memory.GetContents(testDirectory, current.getName())[offset:][:vfs.SectorSize])
			f.requireRecovery(fmt.Sprintf("zeros at offset %d of %s", offset, current.getName()))
			contents := f.memory.GetContents(testDirectory, current.getName())
			copy(contents[offset:][:vfs.BlockSize], contents[offset-vfs.BlockSize:])
			f.requireRecovery(fmt.Sprintf("misplaced block at offset %d of %s", offset, current.getName()))
		}
	}
}

func TestRecoveryKeepsValidDataAndSetsDamageAside(t *testing.T) {
	f := newDamageFixture(t)
	name, lastBatchOffset := f.store.log.getActive().getName(), f.store.log.offset-vfs.BlockSize
	f.memory.FlipBit(testDirectory, name, 8*int(lastBatchOffset)+400)
	damaged := bytes.Clone(f.memory.GetContents(testDirectory, name))

	actual := f.restartRecovering(name + " has a checksum mismatch")
	if !f.store.GetHardState().IsRecovering {
		t.Error("expected Open to find the damage in the last batch")
	}
	if expected := f.original.getLastIndex() - 2; expected != actual.getLastIndex() || actual.Snapshot.Index != f.original.Snapshot.Index {
		t.Errorf("expected the snapshot and last index %d, actual %s", expected, describeContents(actual))
	}
	if !bytes.Equal(damaged, f.memory.GetContents(testDirectory, damagedPrefix+f.store.GetDirectoryID().String()[:8]+"-"+name)) {
		t.Error("the file that was set aside differs from the damaged one")
	}
}

func TestLostMetadataKeepsAllData(t *testing.T) {
	f := newDamageFixture(t)
	expected := f.original
	expected.State.IsRecovering = true
	for _, name := range []string{manifestName, stampName} {
		f.memory.RemoveFile(testDirectory, name)
		if actual := f.requireRecovery(name); !isEqual(expected, actual) {
			t.Errorf("without %s: expected %s, actual %s", name, describeContents(expected), describeContents(actual))
		}
	}
}

func TestSnapshotBeyondPrefixDropsUnprovenEntries(t *testing.T) {
	replay := logReplay{entries: []raft.Entry{{Index: 5, Term: 1}, {Index: 6, Term: 1}}}
	for term, expectedCount := range map[raft.Term]int{1: 1, 2: 0} {
		actual := replay.buildContents(raft.SnapshotMetadata{Position: raft.Position{Index: 5, Term: term}})
		if expectedCount != len(actual.Entries) {
			t.Errorf("snapshot term %d: expected %d entries, actual %d", term, expectedCount, len(actual.Entries))
		}
	}
}

func TestRestoredCopyCausesRecovery(t *testing.T) {
	for _, options := range []vfs.CopyOptions{{}, {IsInPlace: true}, {PreservesTimes: true}, {IsInPlace: true, PreservesTimes: true}} {
		f := newDamageFixture(t)
		// Within one boot, the boot record proves that this copy lacks nothing.
		f.memory.Reboot()
		f.memory.RestoreCopy(testDirectory, f.image, options)
		f.requireRecovery(fmt.Sprintf("%+v", options))
	}
}

// TestRandomDamageNeverLosesDataSilently also damages spare and temporary files, after crashes.
func TestRandomDamageNeverLosesDataSilently(t *testing.T) {
	for seed := range uint64(30) {
		node := newMemoryNode(t, seed)
		for range 20 {
			node.memory.StopAtOperation(40 + node.random.IntN(100))
			require.ErrorIs(t, node.runWorkload(1000), vfs.ErrProcessEnded)
			node.memory.Crash()
			names := slices.Concat(node.listFiles("s"), node.listFiles(manifestName), node.listFiles(temporaryPrefix))
			name := names[node.random.IntN(len(names))]
			if size := len(node.memory.GetContents(testDirectory, name)); size > 0 && node.random.IntN(3) > 0 {
				node.memory.FlipBit(testDirectory, name, node.random.IntN(8*size))
			} else {
				node.memory.RemoveFile(testDirectory, name)
			}
			actual, err := node.openAndLoad()
			require.NoError(t, err)
			if !actual.State.IsRecovering && !isEqual(node.acknowledged, actual) && !isEqual(node.attempted, actual) {
				t.Fatalf("seed %d, %s: expected recovery or %s, actual %s", seed, name, describeContents(node.acknowledged), describeContents(actual))
			}
			node.acknowledged, node.attempted = actual, actual
			node.endProcess()
		}
	}
}
