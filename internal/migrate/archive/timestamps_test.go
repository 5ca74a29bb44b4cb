package archive

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// resolveShards commits an entry without commands in each shard. The first starts its clock.
func (h *harness) resolveShards() {
	h.advanceTime(1)
	for _, state := range h.states {
		batch := kv.AppendClockSettings(nil, kv.ClockSettings{HasLimit: true, Limit: math.MaxInt64 / 4})
		batch = state.AppendStamp(batch, kv.Stamp{WallTime: kv.WallTime(h.now + h.leaderSkew), FeedCapacity: h.feedCapacity, EpochKey: h.epochKey})
		require.NoError(h.t, state.ApplyBatch(batch, new(kv.Result), nil))
	}
}

// startTimestampedArchive returns an archive that can restore the present by either clock.
func startTimestampedArchive(t *testing.T, leaderSkew Time) *harness {
	h := newHarness(t)
	h.leaderSkew = leaderSkew
	for range 4 {
		h.resolveShards()
		h.setValue("{a}", "first")
		h.setValue("{b}", "first")
		h.synchronizeArchive(0)
		h.advanceTime(maxClockSkew)
	}
	return h
}

// The shards are read at different times, so a time that the writer's clock assigned would differ between them.
func TestEachTimeIsACutDespiteTheWritersClock(t *testing.T) {
	for _, leaderSkew := range []Time{-2000, 0, 2000} {
		h, expected := startTimestampedArchive(t, leaderSkew), map[Time][]uint64{}
		for index := range 20 {
			h.setValue([]string{"{a}", "{b}"}[index%2], fmt.Sprint(index))
			expected[h.now+leaderSkew] = h.getHashes()
			require.NoError(t, h.readFeed(index/3%testShardCount))
			if index%5 == 0 {
				h.flushSegment()
			}
		}
		h.resolveShards()
		h.synchronizeArchive(0)
		for target, hashes := range expected {
			h.requireRestored(target, hashes)
			h.requireEachRecordOnce(target)
		}
	}
}

func TestTimeIsRestorableOnlyOnceEveryShardHasResolvedIt(t *testing.T) {
	h := startTimestampedArchive(t, 0)
	h.resolveShards()
	h.setValue("{a}", "second")
	target, expected := h.now, h.getHashes()
	h.advanceTime(100)
	h.synchronizeArchive(0)
	_, err := h.restoreHashes(target)
	require.ErrorContains(t, err, "ends or has a gap")
	h.resolveShards()
	h.synchronizeArchive(0)
	h.requireRestored(target, expected)
}

func TestWritersClockReplacesTimestampsThatAreFarFromIt(t *testing.T) {
	const year = 365 * 24 * 3_600_000
	for _, leaderSkew := range []Time{-year, year} {
		h := startTimestampedArchive(t, leaderSkew)
		for index := range 3 {
			h.setValue("{a}", fmt.Sprint(index))
			h.resolveShards()
			h.synchronizeArchive(0)
			h.requireRestored(h.now, h.getHashes())
		}
	}
}
