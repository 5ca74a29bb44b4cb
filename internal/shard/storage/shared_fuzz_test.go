package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// checkRoundTrip requires that a value which decode accepts survives encode.
func checkRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func([]byte, *T) []byte) {
	if expected, err := decode(data); err == nil {
		actual, err := decode(encode(nil, &expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func FuzzDecodeSharedRecord(f *testing.F) {
	record := appendSharedRecord(nil, &sharedRecord{node: 1, nonce: 2, commit: 3, entries: []raft.Entry{{Index: 4, Term: 5, Type: raft.EntryCommands, Data: []byte("data")}}})
	f.Add(record[:len(record)-wire.ChecksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, decodeSharedRecord, appendSharedRecord)
		checkRoundTrip(t, wire.AppendChecksum(bytes.Clone(data), wire.ComputeChecksum(0, data)), decodeSharedRecord, appendSharedRecord)
	})
}

func FuzzDecodeSharedChunk(f *testing.F) {
	f.Add(appendSharedChunk(nil, new(newSharedEntry(1, []byte("record")))))
	f.Fuzz(func(t *testing.T, data []byte) { checkRoundTrip(t, data, decodeSharedChunk, appendSharedChunk) })
}

// FuzzSharedLogFile overwrites part of a file of a shared log, and may correct its checksums. The
// node and the writer must start, and the node must hold a prefix of its entries.
func FuzzSharedLogFile(f *testing.F) {
	for fileIndex := range uint8(24) {
		f.Add(fileIndex, uint16(vfs.BlockSize+sectorHeaderSize+40), []byte{0xff}, fileIndex%2 == 0)
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, data []byte, correctsChecksums bool) {
		m := newTestMachine(t, 1, 2)
		n := m.nodes[0]
		n.appendShared(2)
		m.nodes[1].compactSharedLog()
		n.appendShared(2)
		n.stopNode()
		names := m.memory.ListFiles(sharedDirectory)
		name := names[int(fileIndex)%len(names)]
		contents := m.memory.GetContents(sharedDirectory, name)
		if copy(contents[int(offset)%len(contents):], data); correctsChecksums {
			rewriteChecksums(name, contents)
		}
		actual, nodeErr := n.openAndLoad()
		m.memory.Kill()
		_, writerErr := OpenSharedLog(m.options)
		if errors.Is(writerErr, wire.ErrMalformed) {
			_, writerErr = OpenSharedLog(m.options)
		}
		if err := errors.Join(nodeErr, writerErr); !errors.Is(err, ErrUnknownVersion) && !errors.Is(err, ErrForeignDirectory) {
			require.NoError(t, err)
			require.Equal(t, n.acknowledged.Entries[:len(actual.Entries)], actual.Entries)
		}
	})
}
