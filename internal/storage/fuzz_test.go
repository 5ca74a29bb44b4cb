package storage

import (
	"errors"
	"reflect"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/vfs"
	"github.com/bellhaven-pay/leasekv/internal/wire"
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
	f.Add(newMemoryNode(f, 1).populate().store.manifest.Load().appendFields(nil))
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
		requireNoError(t, err)
		isLastBatchTorn := actual.State.Term == fixture.original.State.Term-1
		if !actual.State.IsRecovering && !isEqual(fixture.original, actual) && !isLastBatchTorn {
			t.Fatalf("expected recovery or %s, actual %s", describeContents(fixture.original), describeContents(actual))
		}
	})
}
