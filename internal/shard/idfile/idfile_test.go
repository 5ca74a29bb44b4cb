package idfile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const testSlotCount = 40

var testID = ID{Time: 7, Hash: 0x1234}

func drawDigest(random *rand.Rand) (digest [DigestSize]byte) {
	binary.LittleEndian.PutUint64(digest[:], random.Uint64())
	binary.LittleEndian.PutUint64(digest[8:], random.Uint64())
	return digest
}

// The slot of a test's record is the byte after its digest.
func getSlot(record Record) int { return int(record.Data[DigestSize]) }

func getKey(record Record) SortKey { return ComputeSortKey(getSlot(record), record.Data) }

func getDigest(record Record) *[DigestSize]byte { return (*[DigestSize]byte)(record.Data) }

// drawRecords includes records that exceed a block, and pairs with one digest.
func drawRecords(count int) (records []Record) {
	random := rand.New(rand.NewPCG(uint64(count), 0))
	for len(records) < count {
		digest, size := drawDigest(random), random.IntN(40)
		if random.IntN(500) == 0 {
			size = random.IntN(transferSize * 2)
		}
		data := append(append(digest[:], byte(random.IntN(testSlotCount))), make([]byte, size)...)
		records = append(records, Record{Expiry: raft.LogTime(1000 + 30*random.IntN(50)), IsPayment: true, Data: data})
		if random.IntN(10) == 0 {
			records = append(records, Record{Expiry: 1000, Data: data[:DigestSize+1]})
		}
	}
	slices.SortStableFunc(records, func(left, right Record) int { return cmp.Compare(getKey(left), getKey(right)) })
	return records
}

func writeFile(t *testing.T, records []Record) *File {
	var scale ExpiryScale
	for _, record := range records {
		scale.AddExpiry(record.Expiry)
	}
	builder, err := NewDirectory(new(Scratch)).CreateBuilder(testID, len(records), scale)
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, builder.AddRecord(getKey(record), record))
	}
	file, err := builder.CommitFile()
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return file
}

func probeFile(file *File, digest *[DigestSize]byte) (mayContain, isIntact bool) {
	matches, isIntact := ProbeFilters(nil, []*File{file}, digest)
	return len(matches) > 0, isIntact
}

func getContents(file *File) *[]byte { return &file.source.(*scratchEntry).file.(*memoryFile).data }

func checkRecords(t *testing.T, file *File, records []Record) {
	for _, record := range records {
		mayContain, isIntact := probeFile(file, getDigest(record))
		require.True(t, mayContain && isIntact)
		actual, err := file.FindRecords(getSlot(record), getDigest(record))
		require.NoError(t, err)
		require.Contains(t, actual, record)
	}
}

func TestEveryRecordIsFoundAndFewOtherDigestsMatch(t *testing.T) {
	for _, count := range []int{1, 2, 3, 100, 40_000} {
		records := drawRecords(count)
		file := writeFile(t, records)
		checkRecords(t, file, records[:min(len(records), 3000)])
		const probeCount = 1 << 19
		random, matchCount := rand.New(rand.NewPCG(0, 1)), 0
		for range probeCount {
			if mayContain, _ := probeFile(file, new(drawDigest(random))); mayContain {
				matchCount++
			}
		}
		require.Less(t, matchCount, 3*probeCount>>15)
	}
}

func TestSlotRangeReadsOnlyItsPages(t *testing.T) {
	records := drawRecords(20_000)
	file := writeFile(t, records)
	for _, slots := range []slot.Range{{First: 0, Last: 0}, {First: 7, Last: 9}, {First: testSlotCount - 1, Last: slot.Count - 1}, {First: 100, Last: 100}} {
		isSelected := func(record Record) bool { return slots.First <= getSlot(record) && getSlot(record) <= slots.Last }
		actual, otherCount := []Record{}, 0
		var err error
		for reader := file.OpenSlots(slots); err == nil; {
			err = reader.VisitNextPages(func(record Record) error {
				if record.Data = slices.Clone(record.Data); isSelected(record) {
					actual = append(actual, record)
				} else {
					otherCount++
				}
				return nil
			})
		}
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return !isSelected(record) }), actual)
		require.Less(t, otherCount, 2*vfs.BlockSize/DigestSize)
	}
}

// scrubWholeFile returns the first error of a pass.
func scrubWholeFile(file *File) error {
	for offset, err := file.ScrubFile(0); ; offset, err = file.ScrubFile(offset) {
		if offset == 0 || err != nil {
			return err
		}
	}
}

func TestDamageIsReportedAndNeverHidesARecord(t *testing.T) {
	records := drawRecords(300)
	file := writeFile(t, records)
	require.NoError(t, scrubWholeFile(file))
	require.NoError(t, file.directory.GetDamage())
	contents := *getContents(file)
	for offset := 0; offset < len(contents); offset += 1 + offset%vfs.BlockSize*9 {
		contents[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, scrubWholeFile(file), ErrDamaged, "offset %d", offset)
		for _, record := range records {
			if actual, err := file.FindRecords(getSlot(record), getDigest(record)); !errors.Is(err, ErrDamaged) {
				require.Contains(t, actual, record)
			}
		}
		contents[offset] ^= 1 << (offset % 8)
	}
	require.ErrorIs(t, file.directory.GetDamage(), ErrDamaged)
}

func TestTruncatedOrRenamedFileDoesNotOpen(t *testing.T) {
	file := writeFile(t, drawRecords(300))
	entry, scratch := file.source.(*scratchEntry), file.directory.backend.(*Scratch)
	otherID := ID{Time: testID.Time, Hash: testID.Hash + 1}
	_, err := file.directory.OpenFile(otherID)
	require.ErrorIs(t, err, ErrDamaged)
	scratch.committed[otherID.GetName()] = entry
	_, err = file.directory.OpenFile(otherID)
	require.ErrorIs(t, err, ErrDamaged)
	for entry.size > 0 {
		entry.size -= vfs.SectorSize
		_, err = file.directory.OpenFile(testID)
		require.ErrorIs(t, err, ErrDamaged, "size %d", entry.size)
		reader, err := file.directory.OpenFrames(testID)
		for *getContents(file) = (*getContents(file))[:entry.size]; err == nil; {
			_, _, err = reader.ReadFrames(vfs.BlockSize)
		}
		require.ErrorIs(t, err, ErrDamaged, "size %d", entry.size)
	}
}

func TestFlippedBitOfTheSummaryNeverHidesARecord(t *testing.T) {
	records := drawRecords(200)
	file := writeFile(t, records)
	for bit := range 8 * len(file.memory) {
		file.memory[bit/8] ^= 1 << (bit % 8)
		for _, record := range records {
			mayContain, isIntact := probeFile(file, getDigest(record))
			require.True(t, mayContain || !isIntact, "bit %d", bit)
			if bit/8 >= len(file.filter.cells) {
				if actual, err := file.FindRecords(getSlot(record), getDigest(record)); err == nil {
					require.Contains(t, actual, record, "bit %d", bit)
				}
			}
		}
		file.memory[bit/8] ^= 1 << (bit % 8)
	}
}

// The fixture was written by release 0.6.0, and is never regenerated.
func TestReleasedFileIsRead(t *testing.T) {
	records := drawRecords(300)
	contents, err := os.ReadFile(filepath.Join("testdata", testID.GetName()))
	require.NoError(t, err)
	writer, err := NewDirectory(new(Scratch)).CreateFile(testID)
	require.NoError(t, err)
	isComplete, err := writer.WriteFrames(contents)
	require.NoError(t, err)
	require.True(t, isComplete)
	file, err := writer.CommitFile()
	require.NoError(t, err)
	defer file.Close()
	checkRecords(t, file, records)
}
