package kv

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuiltIndexFindsEveryEntry(t *testing.T) {
	entryLimit := computeEntryLimit(maxSegmentSize)
	for _, entryCount := range []int{0, 1, entryLimit, entryLimit + 1, 8 * entryLimit, 50_000} {
		// The smaller range sends all entries to the first segments, which overflow.
		for _, hashLimit := range []uint32{1 << hashBits, 1 << (hashBits - 3)} {
			random := rand.New(rand.NewPCG(uint64(entryCount), 1))
			var index hashIndex
			index.deferEntries()
			hashes := make([]keyHash, entryCount)
			for i := range hashes {
				hashes[i] = keyHash(1 + random.Uint32N(hashLimit-1))
				index.insertEntry(newIndexEntry(hashes[i], reference(i)))
			}
			require.False(t, index.buildSegments(func(first, second reference) bool { return first == second }))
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
	require.NoError(t, DecodeSnapshotChunk(slices.Concat(takeSnapshot(source)...), func(record Record) error {
		records = append(records, record)
		return nil
	}))
	for itemName, duplicated := range map[string]Record{"key": records[1], "request ID": records[2]} {
		for _, copyCount := range []int{2, 3 * maxSegmentSize} {
			t.Run(itemName+"/"+strconv.Itoa(copyCount), func(t *testing.T) {
				state := newTestState(t, 2)
				require.NoError(t, state.restoreRecord(&records[0]))
				for range copyCount {
					require.NoError(t, state.restoreRecord(&duplicated))
				}
				require.ErrorContains(t, state.CheckRestored(), "ends before its trailer")
				require.ErrorContains(t, state.restoreRecord(&Record{Kind: RecordTrailer, hash: state.GetHash()}), "a "+itemName+" of slot")
			})
		}
	}
}
