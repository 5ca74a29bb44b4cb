package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// slowStore accepts bytesPerSecond.
type slowStore struct {
	objectstore.Store
	bytesPerSecond int64
}

func (s slowStore) CreateObject(ctx context.Context, name string, input io.Reader, size int64) error {
	if !clock.SleepUntilDone(ctx, time.Duration(size/s.bytesPerSecond)*time.Second) {
		return ctx.Err()
	}
	return s.Store.CreateObject(ctx, name, input, size)
}

func TestLargeSegmentIsStoredOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.Store = slowStore{h.Store, 200 << 10}
		h.writer.pending[0] = &section{records: make([]byte, 8<<20), size: 8 << 20}
		require.NoError(t, (&Archiver{writer: h.writer}).flushSegment(h.ctx, false))
	})
}

func TestDamagedBaseDoesNotStopRetention(t *testing.T) {
	const baseCount, retainedCount = 7, 3
	for damagedIndex := range baseCount {
		h := newHarness(t)
		for range baseCount {
			h.synchronizeArchive(h.now + 1)
		}
		bases, err := h.listBases(h.ctx)
		require.NoError(t, err)
		// The order of all bases is by time and shard, so those of shard 1 follow those of shard 0.
		damaged, oldestTime := bases[1][damagedIndex], bases[1][baseCount-retainedCount].time
		h.store.Store(damaged.formatName(), []byte("damaged"))
		expected := bases[1][baseCount-retainedCount:]
		if damaged == expected[0] {
			expected = bases[1][baseCount-retainedCount-1:]
		}
		err = h.writer.deleteExpired(h.ctx, oldestTime)
		require.Equal(t, slices.Contains(expected, damaged), err != nil, "base %d: %v", damagedIndex, err)
		actual, err := h.listBases(h.ctx)
		require.NoError(t, err)
		require.Equal(t, expected, actual[1], "base %d", damagedIndex)

		h.store.Delete(damaged.formatName())
		require.Equal(t, []Interval{{oldestTime, h.now}}, h.listRestorable(), "base %d", damagedIndex)
	}
}

// delayedStore reports an object as missing once.
type delayedStore struct {
	objectstore.Store
	name       string
	hasArrived atomic.Bool
}

func (s *delayedStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == s.name && !s.hasArrived.Swap(true) {
		return nil, fs.ErrNotExist
	}
	return s.Store.OpenObject(ctx, name)
}

func TestSegmentThatIsStoredDuringARestoreIsNotReportedAsMissing(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	h.synchronizeArchive(h.now + 1)
	h.Store = &delayedStore{Store: h.Store, name: formatSegmentName(h.writer.lastSegment)}
	h.requireRestored(Latest, h.getHashes())
}

func TestWriterRefusesTheFeedOfARestoredCluster(t *testing.T) {
	h := newHarness(t)
	batch := client.FeedBatch{Cursor: client.FeedBeginning, Raw: client.RawFeedStatus{Incarnation: testSource.Origin.String()}}
	require.NoError(t, h.writer.addBatch(batch))
	batch.Raw.Incarnation = (testSource.Origin + 1).String()
	require.ErrorIs(t, h.writer.addBatch(batch), errOtherIncarnation)
}

// forbiddenStore lists its objects, but refuses to read them.
type forbiddenStore struct{ objectstore.Store }

func (forbiddenStore) OpenObject(context.Context, string) (io.ReadCloser, error) {
	return nil, fs.ErrPermission
}

func TestRefusedReadAtTheStartIsNotReportedAsDamage(t *testing.T) {
	h := newHarness(t)
	h.synchronizeArchive(0)
	h.Store = forbiddenStore{h.Store}
	_, err := h.openWriter(h.ctx, testSource)
	require.ErrorIs(t, err, fs.ErrPermission)
	require.NotContains(t, err.Error(), "delete")
}

func TestSegmentTimeoutGrowsUntilTheLinkSuffices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.Store = slowStore{h.Store, minUploadRate / 8}
		h.writer.pending[0] = &section{records: make([]byte, 8<<20), size: 8 << 20}
		archiver := &Archiver{writer: h.writer}
		archiver.Logger = slog.New(slog.DiscardHandler)
		ctx, cancel := context.WithTimeout(h.ctx, time.Hour)
		defer cancel()
		require.NoError(t, archiver.flushSegment(ctx, true))
	})
}

func TestReplayedBackupLeavesNoFile(t *testing.T) {
	h, directory := newHarness(t), t.TempDir()
	h.writeSample()
	selection, err := h.SelectInterval(h.ctx, Interval{Latest, Latest}, directory)
	require.NoError(t, err)
	defer selection.Close()
	_, err = selection.WriteBackup(h.ctx, directory, 2)
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// overwritingStore is an S3 service that ignores If-None-Match.
type overwritingStore struct{ objectstore.Store }

func (s overwritingStore) CreateObject(ctx context.Context, name string, input io.Reader, size int64) error {
	return errors.Join(s.DeleteObject(ctx, name), s.Store.CreateObject(ctx, name, input, size))
}

func TestSecondWriterIsDetectedWithoutConditionalWrites(t *testing.T) {
	h := newHarness(t)
	h.Store = overwritingStore{h.Store}
	h.synchronizeArchive(0)
	first := h.writer
	h.restartWriter()
	h.synchronizeArchive(0)
	h.writer = first
	require.ErrorIs(t, first.storeSegment(h.ctx, h.takeSegment()), errOtherWriter)
}

// racingStore stands for a segment that the other writer stores just after the check for it.
type racingStore struct {
	objectstore.Store
	harness *harness
}

func (s racingStore) CheckObject(ctx context.Context, name string) error {
	if name == formatSegmentName(s.harness.writer.lastSegment+1) {
		return fs.ErrNotExist
	}
	return s.Store.CheckObject(ctx, name)
}

// The refusals are the known issue of journal/bugs/archivers-overwrite-segments.md. No restore may be wrong.
func TestKnownIssueRacingWritersLeaveGapsWithoutConditionalWrites(t *testing.T) {
	restoredCount, refusedCount := 0, 0
	for seed := range uint64(40) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		h.Store = racingStore{overwritingStore{h.Store}, h}
		h.setValue("a", "0")
		h.setValue("b", "0")
		first := h.writer
		if seed%2 == 0 { // The second writer continues the chains of the first.
			h.synchronizeArchive(0)
		}
		h.restartWriter()
		writers, expected := []*writer{first, h.writer}, map[Time][]uint64{}
		for step := range 30 {
			if h.writer = writers[random.IntN(2)]; random.IntN(3) == 0 {
				h.setValue([]string{"a", "b"}[random.IntN(2)], strconv.Itoa(step))
			}
			h.synchronizeArchive(h.now - Time(random.IntN(20)))
			expected[h.now] = h.getHashes()
		}
		for target, hashes := range expected {
			if actual, err := h.restoreHashes(target); err != nil {
				refusedCount++
			} else {
				restoredCount++
				require.Equal(t, hashes, actual, "seed %d, time %v", seed, target)
			}
		}
	}
	t.Logf("%d times were restored, and %d refused", restoredCount, refusedCount)
	require.Positive(t, restoredCount)
	require.Positive(t, refusedCount)
}
