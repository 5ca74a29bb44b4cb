package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

type testSegment struct{ *shm.Segment }

func (s testSegment) GetBytes() []byte { return s.Data }

// sharedState is a State, and a view of it through a second, read-only mapping.
type sharedState struct {
	*State
	view       *TableView
	segment    *shm.Segment
	values     SharedValues
	prefetcher ViewPrefetcher
}

func newSharedState(t testing.TB, windowSize int) *sharedState {
	segment, err := shm.CreateSegment("test", ComputeSharedSize(windowSize))
	require.NoError(t, err)
	mapping, err := shm.MapSegment(segment.File, false)
	require.NoError(t, err)
	s := &sharedState{State: NewSeededState(1), segment: segment}
	s.ShareKeys(func() SharedMemory { return testSegment{segment} })
	s.view, err = NewTableView(mapping.Data)
	require.NoError(t, err)
	t.Cleanup(mapping.Close)
	t.Cleanup(s.Close)
	return s
}

// storeValue deletes key if value is nil.
func (s *sharedState) storeValue(key, value []byte, expiry raft.LogTime) {
	if lookup := s.keys.findKey(key); value != nil {
		s.putKey(&lookup, key, &keyContents{value: value, expiry: expiry})
	} else if lookup.isLive {
		s.deleteKey(&lookup)
	}
}

func (s *sharedState) publishAll() {
	s.PublishKeys(PublishedState{}, PendingEntries{}, PendingEntries{})
}

const maxSharedValueSize = 4000

// readValue returns nil for a missing key.
func (s *sharedState) readValue(key []byte) (value []byte, isValid bool) {
	s.prefetcher.AddKey(s.view, key)
	s.prefetcher.LoadRecords()
	if s.values.ClearValues(); s.view.ReadValues([][]byte{key}, maxSharedValueSize, &s.values) != ViewCurrent {
		return nil, false
	}
	return s.values.Values[0].GetValue(), true
}

func (s *sharedState) describeRead(key string) string {
	switch value, isValid := s.readValue([]byte(key)); {
	case !isValid:
		return "refused"
	case value == nil:
		return "missing"
	default:
		return string(value)
	}
}

func (s *sharedState) storeNumbers(keyCount int) {
	for number := range keyCount {
		key := []byte(strconv.Itoa(number))
		s.storeValue(key, key, noExpiry)
	}
	s.publishAll()
}

func TestViewReadsOnlyPublishedAndUnaffectedKeys(t *testing.T) {
	s := newSharedState(t, 1<<20)
	requireReads := func(expected string) {
		t.Helper()
		require.Equal(t, expected, fmt.Sprint([]string{s.describeRead("plain"), s.describeRead("expiring"), s.describeRead("large")}))
	}
	requireReads("[refused refused refused]")
	s.publishAll()
	requireReads("[missing missing missing]")
	s.storeValue([]byte("plain"), []byte("1"), noExpiry)
	s.storeValue([]byte("expiring"), []byte("2"), 5e9)
	s.storeValue([]byte("large"), make([]byte, maxSharedValueSize+1), noExpiry)
	requireReads("[refused refused refused]")
	s.publishAll()
	requireReads("[1 2 refused]")
	s.PublishKeys(PublishedState{CommitIndex: 2}, PendingEntries{LastTime: 5e9}, PendingEntries{})
	requireReads("[1 refused refused]")

	var pending PendingKeys
	command := Command{Op: OpDel, Keys: [][]byte{[]byte("plain")}}
	pending.addCommands(&raft.Entry{Index: 1, Data: wire.AppendBytes(nil, AppendCommand(nil, &command))})
	s.PublishKeys(PublishedState{CommitIndex: 2}, PendingEntries{Keys: &pending}, PendingEntries{})
	requireReads("[refused 2 refused]")
	pending.addCommands(&raft.Entry{Index: 2, Data: []byte{1, 255}})
	s.PublishKeys(PublishedState{CommitIndex: 2}, PendingEntries{Keys: &pending}, PendingEntries{})
	requireReads("[refused refused refused]")

	s.publishAll()
	s.AdvanceTime(5e9)
	requireReads("[refused refused refused]")
	s.publishAll()
	requireReads("[1 missing refused]")
	s.Close()
	require.True(t, s.view.IsClosed())
}

func TestViewReadsRestoredTable(t *testing.T) {
	const keyCount = 20_000
	source, target := newSharedState(t, 1<<20), newSharedState(t, 1<<20)
	source.storeNumbers(keyCount)
	snapshot := source.BeginSnapshot()
	defer snapshot.Close()
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		require.NoError(t, target.RestoreChunk(chunk))
	}
	target.publishAll()
	for number := range keyCount {
		require.Equal(t, strconv.Itoa(number), target.describeRead(strconv.Itoa(number)))
	}
}

func TestSharedTableReleasesMemoryAndSurvivesOutgrowingIt(t *testing.T) {
	s := newSharedState(t, 1<<20)
	measureSize := func() int64 {
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(int(s.segment.File.Fd()), &status))
		return status.Blocks * 512
	}
	s.storeNumbers(30_000)
	fullSize := measureSize()
	for number := range 30_000 {
		s.storeValue([]byte(strconv.Itoa(number)), nil, noExpiry)
	}
	require.Less(t, measureSize(), fullSize-800_000)
	s.storeNumbers(150_000)
	require.Equal(t, "refused", s.describeRead("1"))
	for number := range 150_000 {
		value, _ := s.GetValue([]byte(strconv.Itoa(number)))
		require.Equal(t, strconv.Itoa(number), string(value))
	}
	require.NoError(t, s.CheckIntegrity())
}

func TestViewOfDamagedMemoryNeverPanicsAndDetectsFlippedBits(t *testing.T) {
	const keyCount = 4000
	s, random := newSharedState(t, 1<<18), rand.New(rand.NewPCG(1, 2))
	s.storeNumbers(keyCount)
	refusalCount := 0
	for number := range 50 {
		key := strconv.Itoa(number)
		lookup := s.keys.findKey([]byte(key))
		for _, variable := range append(s.ListLookupMemory([]byte(key), nil), s.keys.cells.getCell(lookup.cell), s.segment.Data[:8+unsafe.Sizeof(publication{})]) {
			for bit := range 8 * len(variable) {
				variable[bit/8] ^= 1 << (bit % 8)
				if actual := s.describeRead(key); actual != key {
					require.Equal(t, "refused", actual)
					refusalCount++
				}
				variable[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
	require.Positive(t, refusalCount)

	// These words pass their own checks, as parts of different versions of a table would.
	index, cells := &s.keys.index, s.keys.cells.arrays[0].memory.data
	for _, damageTable := range []func(){
		func() { cells[random.IntN(len(cells))] = byte(random.Uint32()) },
		func() {
			entry := &index.entries[random.IntN(len(index.entries))]
			*entry = newIndexEntry(entry.getHash(), reference(random.Uint64()&referenceMask))
		},
		func() { index.entries[random.IntN(len(index.entries))] = newIndexEntry(1, 0) },
		func() {
			index.directory[random.IntN(len(index.directory))] = newSegmentPointer(random.IntN(1<<random.IntN(32)), random.Uint32())
		},
	} {
		for range 300_000 {
			damageTable()
		}
		for number := range keyCount {
			key := strconv.Itoa(number)
			require.Contains(t, []string{key, "refused", "missing"}, s.describeRead(key))
		}
	}
}

// buildVersionedValue returns nil for a deletion. The sizes move a key between size classes.
func buildVersionedValue(number int, version uint64) []byte {
	if version%5 == 0 {
		return nil
	}
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, version<<32|uint64(number)), 1+int(version*version%40))
}

func TestViewIsLinearizableDuringChangesAndGrowth(t *testing.T) {
	const writeCount, hotKeyCount, minServedCount = 600_000, 8, 100_000
	s := newSharedState(t, 1<<26)
	// A write raises started before it changes the table, and finished after it.
	started, finished := make([]atomic.Uint64, writeCount), make([]atomic.Uint64, writeCount)
	var progress, servedCount atomic.Int64
	drawNumber := func(random *rand.Rand) int {
		return random.IntN(hotKeyCount + random.IntN(2)*int(min(progress.Load(), writeCount))/4)
	}
	isRunning := func() bool {
		return progress.Load() < writeCount || servedCount.Load() < minServedCount && progress.Load() < 100*writeCount
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer progress.Store(100 * writeCount)
	writer.Go(func() {
		for random := rand.New(rand.NewPCG(1, 1)); isRunning(); progress.Add(1) {
			number := drawNumber(random)
			s.storeValue([]byte(strconv.Itoa(number)), buildVersionedValue(number, started[number].Add(1)), noExpiry)
			finished[number].Add(1)
			s.publishAll()
		}
	})
	for random := rand.New(rand.NewPCG(2, 2)); isRunning(); {
		number := drawNumber(random)
		version := finished[number].Load()
		value, isValid := s.readValue([]byte(strconv.Itoa(number)))
		if !isValid {
			continue
		}
		for lastVersion := started[number].Load(); !bytes.Equal(value, buildVersionedValue(number, version)); version++ {
			require.Less(t, version, lastVersion, "key %d has the value %x", number, value)
		}
		servedCount.Add(1)
	}
	require.GreaterOrEqual(t, servedCount.Load(), int64(minServedCount))
}

func BenchmarkViewReadValue(b *testing.B) {
	s := newSharedState(b, 1<<26)
	s.storeNumbers(1000)
	for key := []byte("500"); b.Loop(); {
		s.readValue(key)
	}
}
