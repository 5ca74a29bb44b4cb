package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func FuzzDecodeBatch(f *testing.F) {
	f.Add(appendBatch(nil, &batch{recoveryCause: "cause", commit: 1, entries: []raft.Entry{{Index: 1, Term: 2, Data: []byte("data")}}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		expected, err := decodeBatch(payload)
		if err != nil {
			return
		}
		if actual, err := decodeBatch(appendBatch(nil, &expected)); err != nil || !reflect.DeepEqual(expected, actual) {
			t.Fatalf("expected %+v, actual %+v, %v", expected, actual, err)
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(newMemoryNode(f, 1).populateStore().store.manifest.Load().appendFields(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual manifest
		fields := wire.NewReader(data)
		if expected.readFields(&fields); fields.Finish() != nil {
			return
		}
		fields = wire.NewReader(expected.appendFields(nil))
		if actual.readFields(&fields); fields.Finish() != nil || !reflect.DeepEqual(expected, actual) {
			t.Fatalf("expected %+v, actual %+v, %v", expected, actual, fields.Err())
		}
	})
}

// FuzzDamagedFile overwrites part of a segment, a snapshot or a metadata file. The node must start,
// and hold either everything, or everything but a last batch that looks torn, or be recovering.
func FuzzDamagedFile(f *testing.F) {
	for fileIndex := range uint8(6) {
		f.Add(fileIndex, uint32(0), []byte{0xff, 0xff, 0xff, 0xff})
		f.Add(fileIndex, uint32(vfs.BlockSize), make([]byte, vfs.SectorSize))
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint32, data []byte) {
		fixture := newDamageFixture(t)
		contents := fixture.memory.GetContents(testDirectory, fixture.liveNames[int(fileIndex)%len(fixture.liveNames)])
		copy(contents[int(offset)%len(contents):], data[:min(len(data), vfs.SectorSize)])
		actual, err := fixture.openAndLoad()
		if errors.Is(err, ErrUnknownVersion) || errors.Is(err, ErrForeignDirectory) {
			return
		}
		require.NoError(t, err)
		isLastBatchTorn := actual.State.Term == fixture.original.State.Term-1
		if !actual.State.IsRecovering && !isEqual(fixture.original, actual) && !isLastBatchTorn {
			t.Fatalf("expected recovery or %s, actual %s", describeContents(fixture.original), describeContents(actual))
		}
	})
}

// rewriteChecksums makes the checksums of a file match its contents, as far as its framing is intact.
func rewriteChecksums(name string, contents []byte) {
	var checksum uint32
	for rest := contents; len(rest) >= recordHeaderSize; {
		size := binary.LittleEndian.Uint32(rest)
		end := min(recordHeaderSize+int(size), len(rest))
		if checksum = crc32.Update(checksum, checksumTable, rest[:4]); size != endMarker {
			checksum = crc32.Update(checksum, checksumTable, rest[recordHeaderSize:end])
		}
		binary.LittleEndian.PutUint32(rest[4:], checksum)
		rest = rest[end:]
	}
	if strings.HasPrefix(name, segmentPrefix) {
		rewriteSectorChecksums(contents)
	}
}

func rewriteSectorChecksums(contents []byte) {
	for offset := firstBatchOffset; offset < len(contents); offset += vfs.SectorSize {
		if data := contents[offset:][:vfs.SectorSize]; !isZero(data) {
			binary.LittleEndian.PutUint32(data, computeSectorChecksum(data, int64(offset)))
		}
	}
}

// FuzzFileWithValidChecksums overwrites part of a file and corrects its checksums, so that the parsers
// behind them see the change. The node must start with consistent contents, and find them again after a restart.
func FuzzFileWithValidChecksums(f *testing.F) {
	fixture := newDamageFixture(f)
	for fileIndex, name := range fixture.liveNames {
		contents := fixture.memory.GetContents(testDirectory, name)
		for offset := 0; offset < min(len(contents), 4*vfs.BlockSize); offset += vfs.BlockSize {
			f.Add(uint8(fileIndex), uint8(offset/vfs.SectorSize), contents[offset:][:160:160])
		}
	}
	f.Fuzz(func(t *testing.T, fileIndex, sectorIndex uint8, data []byte) {
		fixture := newDamageFixture(t)
		name := fixture.liveNames[int(fileIndex)%len(fixture.liveNames)]
		contents := fixture.memory.GetContents(testDirectory, name)
		copy(contents[int(sectorIndex)*vfs.SectorSize%len(contents):], data)
		rewriteChecksums(name, contents)
		loadContents := func() (Contents, error) {
			store, err := Open(fixture.options)
			if err != nil {
				return Contents{}, err
			}
			defer store.Close()
			return store.LoadContents(func([][]byte) error { return nil })
		}
		expected, err := loadContents()
		if errors.Is(err, ErrUnknownVersion) || errors.Is(err, ErrForeignDirectory) {
			return
		}
		require.NoError(t, err)
		isContiguous := len(expected.Entries) == 0 || expected.Entries[len(expected.Entries)-1].Index == expected.getLastIndex()
		if !isContiguous || expected.Commit < expected.Snapshot.Index || expected.Commit > expected.getLastIndex() {
			t.Fatalf("expected contiguous entries that include the commit index, actual %s", describeContents(expected))
		}
		if actual, err := loadContents(); err != nil || !isEqual(expected, actual) {
			t.Fatalf("expected %s after a restart, actual %s and error %v", describeContents(expected), describeContents(actual), err)
		}
	})
}
