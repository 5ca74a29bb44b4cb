package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

const movingKey = "moving"

var movingSlots = slot.Set{{First: slot.ComputeSlot([]byte(movingKey)), Last: slot.ComputeSlot([]byte(movingKey))}}

// memoryFeeds holds records in the notation of deliverFeeds. A page has one record. The values that begin with "k" have a key that never
// moves. The others have movingKey, whose slot all events name.
type memoryFeeds struct {
	// owner serves the slot of movingKey, unless it is negative.
	owner         int
	mutex         sync.Mutex
	records       [][]string
	trimmedCounts []int
	// afterRead, unless nil, may change the feeds.
	afterRead func()
}

// parseMemoryFeeds trims the records before each "|". The feed of the owner ends with "*".
func parseMemoryFeeds(texts ...string) *memoryFeeds {
	feeds := &memoryFeeds{owner: -1}
	for shard, text := range texts {
		if strings.HasSuffix(text, "*") {
			feeds.owner, text = shard, strings.TrimSuffix(text, "*")
		}
		feeds.records = append(feeds.records, strings.Fields(strings.Replace(text, "|", "", 1)))
		feeds.trimmedCounts = append(feeds.trimmedCounts, max(slices.Index(strings.Fields(text), "|"), 0))
	}
	return feeds
}

func (f *memoryFeeds) readBatch(_ context.Context, shard int, cursor string) (FeedBatch, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.afterRead != nil {
		defer f.afterRead()
	}
	records, index := f.records[shard], int(parseRecordCount(cursor))
	switch {
	case cursor == FeedOldest:
		index = f.trimmedCounts[shard]
	case cursor == FeedEnd:
		index = len(records)
	case index < f.trimmedCounts[shard]:
		return FeedBatch{}, ErrFeedTrimmed
	}
	batch := FeedBatch{Shard: shard, Cursor: fmt.Sprint("7-", min(index+1, len(records)))}
	if index < len(records) {
		batch.Entries = []FeedEntry{f.getEntry(shard, index)}
	}
	if index+1 >= len(records) {
		batch.CompleteTime = time.Now()
	}
	return batch, nil
}

func (f *memoryFeeds) getEntry(shard, index int) FeedEntry {
	command, moveID, isEvent := strings.Cut(f.records[shard][index], ":")
	amount, _ := strconv.Atoi(moveID)
	key := movingKey
	if isEvent {
		key = movingSlots.String()
	} else if strings.HasPrefix(command, "k") {
		key = "stationary"
	}
	return FeedEntry{ID: fmt.Sprint("7-", index+1), Data: fmt.Appendf(nil, `{"command":%q,"key":%q,"amount":%d}`, command, key, amount)}
}

func (f *memoryFeeds) readSlots(_ context.Context, shard int) (slotStatus, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if shard == f.owner {
		return slotStatus{true, movingSlots}, nil
	}
	return slotStatus{hasMoved: true}, nil
}

// deliverFrom returns the values that a consumer receives if it starts at cursor in each shard, and resumes from a checkpoint at each record.
func (f *memoryFeeds) deliverFrom(t *testing.T, cursor string) (values []string) {
	checkpoint := FeedCheckpoint{}
	for shard := range f.records {
		checkpoint[shard] = cursor
	}
	starts, err := resolveFeedStarts(t.Context(), f.readBatch, f.readSlots, checkpoint, len(checkpoint))
	require.NoError(t, err)
	texts := make([]string, len(starts))
	for shard, start := range starts {
		checkpoint[shard] = start.filter.formatCursor(start.cursor)
		for index := int(parseRecordCount(start.cursor)); index < len(f.records[shard]); index++ {
			resumed, err := newFeedStart(checkpoint, shard)
			require.NoError(t, err)
			entry := f.getEntry(shard, index)
			batch := resumed.filter.filterBatch(FeedBatch{Entries: []FeedEntry{entry}, Cursor: entry.ID})
			require.Equal(t, 1, len(batch.Entries)+batch.SkippedCount)
			if checkpoint[shard] = batch.Cursor; batch.SkippedCount == 0 {
				texts[shard] += " " + f.records[shard][index]
			}
		}
		require.NotContains(t, checkpoint[shard], ";")
	}
	synctest.Test(t, func(t *testing.T) { values = deliverFeeds(t, texts, time.Second) })
	return values
}

func TestFeedFromOldestSkipsRecordsOnlyBeforeAGap(t *testing.T) {
	for name, test := range map[string]struct {
		feeds    []string
		expected string
	}{
		"nothing trimmed":                      {[]string{"a slots-out:1", "slots-in:1 b"}, "a b"},
		"retained slots-in":                    {[]string{"a slots-out:1", "x | slots-in:1 b"}, "a b"},
		"trimmed source":                       {[]string{"a slots-out:1 |", "slots-in:1 b"}, "b"},
		"unfinished move":                      {[]string{"x | a slots-out:1", ""}, "a"},
		"trimmed slots-in":                     {[]string{"a slots-out:1", "slots-in:1 b | c"}, "c"},
		"trimmed before a return":              {[]string{"a slots-out:1 slots-in:2 d", "slots-in:1 b | c slots-out:2"}, "c d"},
		"retired second shard":                 {[]string{"a slots-out:1", "slots-in:1 b slots-out:2 |", "slots-in:2 c"}, "c"},
		"skip of another slots-in":             {[]string{"a slots-out:1", "slots-in:1 b slots-out:2", "slots-in:2 c | d"}, "d"},
		"skip of a slots-reset":                {[]string{"a", "slots-reset:1 b slots-out:2", "slots-in:2 c |*"}, ""},
		"key that never moved":                 {[]string{"k1 a k2 slots-out:1 k3", "slots-in:1 b |*"}, "k1 k2 k3"},
		"key of an intermediate shard":         {[]string{"a slots-out:1", "k1 slots-in:1 b k2 slots-out:2", "slots-in:2 c |*"}, "k1 k2"},
		"trimmed slots-reset":                  {[]string{"a", "slots-reset:1 b | c*"}, "c"},
		"trimmed slots-reset and another key":  {[]string{"k1 a k2", "slots-reset:1 b |*"}, "k1 k2"},
		"trimmed slots-reset after a slots-in": {[]string{"a slots-out:1", "slots-in:1 b", "slots-reset:2 c | d*"}, "d"},
		"trimmed slots-reset before a move":    {[]string{"a", "slots-reset:1 b | c slots-out:2", "slots-in:2 d*"}, "c d"},
		"retained slots-reset":                 {[]string{"a", "k | slots-reset:1 b*"}, "a b"},
		"return to a trimmed shard":            {[]string{"a | b slots-out:1 slots-in:2 d*", "k | slots-in:1 c slots-out:2"}, "b c d"},
	} {
		for range 2 {
			slices.Reverse(test.feeds)
			t.Run(name, func(t *testing.T) {
				require.Equal(t, test.expected, strings.Join(parseMemoryFeeds(test.feeds...).deliverFrom(t, FeedOldest), " "), "%q", test.feeds)
			})
		}
	}
}

func TestFeedStartsAtASuffixOfAKeyThatMovesMeanwhile(t *testing.T) {
	for seed := range uint64(400) {
		random, feeds := rand.New(rand.NewPCG(seed, 0)), parseMemoryFeeds("*", "", "")
		var values []string
		owner, stepCount := 0, 0
		appendRecord := func(record string) { feeds.records[owner] = append(feeds.records[owner], record) }
		feeds.afterRead = func() {
			if stepCount++; stepCount > 30 {
				return
			}
			values = append(values, strconv.Itoa(stepCount))
			if appendRecord(strconv.Itoa(stepCount)); random.IntN(3) == 0 {
				appendRecord(fmt.Sprint("slots-out:", stepCount))
				owner = (owner + 1 + random.IntN(2)) % 3
				feeds.owner = owner
				appendRecord(fmt.Sprint("slots-in:", stepCount))
			}
		}
		for range random.IntN(30) {
			feeds.afterRead()
		}
		for shard, records := range feeds.records {
			feeds.trimmedCounts[shard] = random.IntN(2) * random.IntN(len(records)+1)
		}
		actual := feeds.deliverFrom(t, []string{FeedOldest, FeedEnd}[seed%2])
		require.True(t, slices.Equal(values[len(values)-len(actual):], actual), "seed %d delivered %q of %q", seed, actual, feeds.records)
	}
}

func TestFeedFailsIfAFixedCursorPrecedesAMoveWithATrimmedSlotsIn(t *testing.T) {
	feeds := parseMemoryFeeds("a b slots-out:1", "slots-in:1 c | d")
	_, err := resolveFeedStarts(t.Context(), feeds.readBatch, feeds.readSlots, FeedCheckpoint{0: "7-1", 1: FeedOldest}, 2)
	require.ErrorIs(t, err, ErrFeedTrimmed)
	starts, err := resolveFeedStarts(t.Context(), feeds.readBatch, feeds.readSlots, FeedCheckpoint{0: FeedOldest, 1: "7-2"}, 2)
	require.NoError(t, err)
	cursor := starts[0].filter.formatCursor("7-1")
	require.Equal(t, []string{"7-1;7-3:" + movingSlots.String(), "7-2"}, []string{cursor, starts[1].cursor})
	_, err = resolveFeedStarts(t.Context(), feeds.readBatch, feeds.readSlots, FeedCheckpoint{0: cursor, 1: FeedOldest}, 2)
	require.NoError(t, err, "the cursor skips the moved slot")
}

// A recovered or restored shard repeats the numbers of its discarded records, and a new shard those of a retired one.
func TestFeedSkipsNoRecordOfAnotherHistory(t *testing.T) {
	feeds := parseMemoryFeeds("a b c slots-out:1", "slots-in:1 d |*")
	starts, err := resolveFeedStarts(t.Context(), feeds.readBatch, feeds.readSlots, FeedCheckpoint{0: FeedOldest, 1: FeedOldest}, 2)
	require.NoError(t, err)
	resumed, err := newFeedStart(FeedCheckpoint{0: starts[0].filter.formatCursor(starts[0].cursor)}, 0)
	require.NoError(t, err)
	for _, filter := range []feedFilter{starts[0].filter, resumed.filter} {
		entry := feeds.getEntry(0, 1)
		require.True(t, filter.isSkipped(entry))
		for _, entry.ID = range []string{"6-2", "8-2"} {
			batch := FeedBatch{Entries: []FeedEntry{entry}, Cursor: entry.ID}
			require.Equal(t, batch, filter.filterBatch(batch))
		}
	}
}

func TestFeedSkipsTheRecordsOfEachScannedHistory(t *testing.T) {
	feeds := parseMemoryFeeds("a b slots-out:1", "slots-in:1 c |*")
	read := func(ctx context.Context, shard int, cursor string) (FeedBatch, error) {
		batch, err := feeds.readBatch(ctx, shard, cursor)
		if batch.Cursor == "7-1" {
			batch.Cursor, batch.Entries[0].ID = "6-1", "6-1"
		}
		return batch, err
	}
	starts, err := resolveFeedStarts(t.Context(), read, feeds.readSlots, FeedCheckpoint{0: FeedOldest, 1: FeedOldest}, 2)
	require.NoError(t, err)
	cursor := starts[0].filter.formatCursor(starts[0].cursor)
	for range 2 {
		resumed, err := newFeedStart(FeedCheckpoint{0: cursor}, 0)
		require.NoError(t, err)
		batch, err := read(t.Context(), 0, resumed.cursor)
		require.NoError(t, err)
		batch = resumed.filter.filterBatch(batch)
		require.Equal(t, 1, batch.SkippedCount, cursor)
		cursor = batch.Cursor
	}
}

func TestFeedStartsAtTheEndOfARetiredShardWhoseNumberIsReused(t *testing.T) {
	feeds := parseMemoryFeeds("k | a slots-out:1", "slots-in:1 b*")
	readCount := 0
	read := func(ctx context.Context, shard int, cursor string) (FeedBatch, error) {
		if shard == 1 {
			if readCount++; readCount > 100 {
				return FeedBatch{}, errors.New("the scan repeats without end")
			} else if cursor == "9-500" {
				cursor = FeedBeginning
			}
		}
		return feeds.readBatch(ctx, shard, cursor)
	}
	starts, err := resolveFeedStarts(t.Context(), read, feeds.readSlots, FeedCheckpoint{0: FeedOldest, 1: "9-500"}, 2)
	require.NoError(t, err)
	require.False(t, starts[0].filter.isSkipped(feeds.getEntry(0, 1)))
}

// Shard 1 has the history 9 until its retirement, and its successor the history 7. The retirement and the reuse precede each read of the start in turn.
func TestFeedSkipsNoRecordOfAShardNumberThatIsReusedDuringTheStart(t *testing.T) {
	const retiredEnd, maxReadCount = "9-3", 12
	for reuseIndex := range maxReadCount {
		for retirementIndex := range reuseIndex + 1 {
			source, predecessor, successor := parseMemoryFeeds("slots-in:1 | k*"), parseMemoryFeeds("", "a b slots-out:1"), parseMemoryFeeds("", "k c")
			readCount := 0
			read := func(ctx context.Context, shard int, cursor string) (FeedBatch, error) {
				if shard == 0 {
					return source.readBatch(ctx, shard, cursor)
				}
				switch readCount++; {
				case readCount > 100:
					return FeedBatch{}, errors.New("the scan repeats without end")
				case readCount <= retirementIndex:
					batch, err := predecessor.readBatch(ctx, shard, cursor)
					if batch.Cursor = strings.Replace(batch.Cursor, "7-", "9-", 1); len(batch.Entries) > 0 {
						batch.Entries[0].ID = batch.Cursor
					}
					return batch, err
				case cursor != retiredEnd && cursor != FeedOldest && parseHistory(cursor) != "7":
					return FeedBatch{}, ErrFeedTrimmed
				case readCount <= reuseIndex:
					return FeedBatch{Shard: shard, Cursor: retiredEnd, CompleteTime: time.Now()}, nil
				case cursor == retiredEnd:
					cursor = FeedBeginning
				}
				return successor.readBatch(ctx, shard, cursor)
			}
			starts, err := resolveFeedStarts(t.Context(), read, source.readSlots, FeedCheckpoint{0: FeedOldest, 1: FeedOldest}, 2)
			if errors.Is(err, ErrFeedTrimmed) && (retirementIndex == 2 || retirementIndex == 3) { // The retirement has interrupted the first scan.
				continue
			}
			require.NoError(t, err)
			successor.records[1] = append(successor.records[1], "d")
			require.False(t, starts[1].filter.isSkipped(successor.getEntry(1, 2)), "retirementIndex %d, reuseIndex %d", retirementIndex, reuseIndex)
		}
	}
}

func TestFeedOfAShardWithoutSlotTableStartsWhileAnotherIsUnavailable(t *testing.T) {
	feeds := parseMemoryFeeds("a | b", "c", "d | e")
	starter := feedStarter{
		checkpoint: FeedCheckpoint{0: FeedOldest, 1: FeedOldest, 2: "7-1"},
		read: func(ctx context.Context, shard int, cursor string) (FeedBatch, error) {
			require.NotEqual(t, 1, shard, "the shard is unavailable")
			return feeds.readBatch(ctx, shard, cursor)
		},
		readSlots:   func(context.Context, int) (slotStatus, error) { return slotStatus{}, nil },
		countShards: func(context.Context) (int, error) { return 3, nil },
	}
	for _, shard := range []int{0, 2} {
		start, err := starter.selectStart(t.Context(), shard)
		require.NoError(t, err)
		require.Equal(t, []FeedEntry{feeds.getEntry(shard, 1)}, start.page.Entries)
	}
}

func TestFeedSkipsTheRecordsBeforeATrimmedSlotsReset(t *testing.T) {
	require.Equal(t, []string{"c"}, parseMemoryFeeds("slots-reset:1 b | c *", "a").deliverFrom(t, FeedOldest))
}
