package client

import (
	"context"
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
)

// memoryFeeds holds records in the notation of deliverFeeds. A page has one record.
type memoryFeeds struct {
	mutex         sync.Mutex
	records       [][]string
	trimmedCounts []int
	// afterRead, unless nil, may change the feeds.
	afterRead func()
}

// parseMemoryFeeds trims the records before each "|".
func parseMemoryFeeds(texts ...string) *memoryFeeds {
	feeds := &memoryFeeds{}
	for _, text := range texts {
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
		command, moveID, _ := strings.Cut(records[index], ":")
		amount, _ := strconv.Atoi(moveID)
		batch.Entries = []FeedEntry{{ID: batch.Cursor, Data: fmt.Appendf(nil, `{"command":%q,"amount":%d}`, command, amount)}}
	}
	if index+1 >= len(records) {
		batch.CompleteTime = time.Now()
	}
	return batch, nil
}

// deliverFrom returns the values that a consumer receives if it starts at cursor in each shard.
func (f *memoryFeeds) deliverFrom(t *testing.T, cursor string) (values []string) {
	checkpoint := FeedCheckpoint{}
	for shard := range f.records {
		checkpoint[shard] = cursor
	}
	starts, err := resolveFeedStarts(t.Context(), f.readBatch, checkpoint, len(checkpoint))
	require.NoError(t, err)
	var texts []string
	for _, start := range starts {
		texts = append(texts, strings.Join(f.records[start.shard][parseRecordCount(start.cursor):], " "))
	}
	synctest.Test(t, func(t *testing.T) { values = deliverFeeds(t, texts, time.Second) })
	return values
}

func TestFeedFromOldestSkipsRecordsOnlyBeforeAGap(t *testing.T) {
	for name, test := range map[string]struct {
		feeds    []string
		expected string
	}{
		"nothing trimmed":          {[]string{"a slots-out:1", "slots-in:1 b"}, "a b"},
		"retained slots-in":        {[]string{"a slots-out:1", "x | slots-in:1 b"}, "a b"},
		"trimmed source":           {[]string{"a slots-out:1 |", "slots-in:1 b"}, "b"},
		"unfinished move":          {[]string{"x | a slots-out:1", ""}, "a"},
		"trimmed slots-in":         {[]string{"a slots-out:1", "slots-in:1 b | c"}, "c"},
		"trimmed before a return":  {[]string{"a slots-out:1 slots-in:2 d", "slots-in:1 b | c slots-out:2"}, "c d"},
		"retired second shard":     {[]string{"a slots-out:1", "slots-in:1 b slots-out:2 |", "slots-in:2 c"}, "c"},
		"skip of another slots-in": {[]string{"a slots-out:1", "slots-in:1 b slots-out:2", "slots-in:2 c | d"}, "d"},
		"skip of a slots-reset":    {[]string{"a", "slots-reset:1 b slots-out:2", "slots-in:2 c |"}, ""},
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
		random, feeds := rand.New(rand.NewPCG(seed, 0)), parseMemoryFeeds("", "", "")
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
	_, err := resolveFeedStarts(t.Context(), feeds.readBatch, FeedCheckpoint{0: "7-1", 1: FeedOldest}, 2)
	require.ErrorIs(t, err, ErrFeedTrimmed)
	starts, err := resolveFeedStarts(t.Context(), feeds.readBatch, FeedCheckpoint{0: FeedOldest, 1: "7-2"}, 2)
	require.NoError(t, err)
	require.Equal(t, []string{"7-3", "7-2"}, []string{starts[0].cursor, starts[1].cursor})
}

func TestKnownIssueFeedFromOldestMissesATrimmedSlotsReset(t *testing.T) {
	actual := parseMemoryFeeds("slots-reset:1 b | c", "a").deliverFrom(t, FeedOldest)
	require.Equal(t, []string{"c", "a"}, actual, "the correct result is c alone")
}
