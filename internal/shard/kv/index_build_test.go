package kv

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
)

func runOnGoroutines(taskCount int, task func(int)) { parallel.RunOnGoroutines(4, taskCount, task) }

func TestBuiltIndexFindsEveryEntry(t *testing.T) {
	entryLimit := computeEntryLimit(maxSegmentSize)
	for _, entryCount := range []int{0, 1, entryLimit, entryLimit + 1, 8 * entryLimit, 50_000, entriesPerTask + 1} {
		// The smaller range sends all entries to the first segments, which overflow.
		for _, hashLimit := range []uint32{1 << hashBits, 1 << (hashBits - 3)} {
			random := rand.New(rand.NewPCG(uint64(entryCount), 1))
			var index hashIndex
			index.reserveDeferredEntries(entryCount)
			hashes := make([]keyHash, entryCount)
			for i := range hashes {
				hashes[i] = keyHash(1 + random.Uint32N(hashLimit-1))
				viewEntries(&index.deferred)[i] = newIndexEntry(hashes[i], reference(i))
			}
			_, hasDuplicate := index.buildSegments(runOnGoroutines, func(first, second reference) bool { return first == second })
			require.False(t, hasDuplicate)
			for i, hash := range hashes {
				require.Contains(t, slices.Collect(index.findReferences(hash)), reference(i))
				index.removeEntry(newIndexEntry(hash, reference(i)))
			}
			require.False(t, slices.ContainsFunc(index.entries, func(entry indexEntry) bool { return entry != 0 }))
			index.freeMemory()
		}
	}
}

func TestRestoreRefusesDuplicates(t *testing.T) {
	source := newTestState(t, 1)
	fillState(t, source, 0, 1, "10", 0)
	applyCommand(t, source, newDebit(formatKey(0), 1, "id"))
	var records []Record
	snapshot := slices.Concat(takeSnapshot(source)...)
	require.NoError(t, DecodeSnapshotChunk(snapshot, func(record Record) error {
		records = append(records, record)
		return nil
	}))
	request := append(wire.AppendUint([]byte{byte(RecordRequest)}, records[2].Time), 1, 0)
	for itemName, duplicated := range map[string][]byte{
		"key":        append([]byte{byte(RecordKey)}, records[1].stored.encoded...),
		"request ID": append(request, records[2].stored.encoded...),
	} {
		for _, copyCount := range []int{2, 3 * maxSegmentSize} {
			t.Run(itemName+"/"+strconv.Itoa(copyCount), func(t *testing.T) {
				state := newTestState(t, 2)
				require.NoError(t, state.RestoreChunks([][]byte{source.encodeSnapshotHeader(), bytes.Repeat(duplicated, copyCount)}, runOnGoroutines))
				require.ErrorContains(t, state.CheckRestored(), "ends before its trailer")
				trailer := binary.LittleEndian.AppendUint64([]byte{byte(RecordTrailer)}, state.GetHash())
				require.ErrorContains(t, state.RestoreChunks([][]byte{trailer}, runOnGoroutines), "a "+itemName+" of slot")
			})
		}
	}
}
