package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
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

func TestArchiverRefusesAStoreWithoutConditionalWrites(t *testing.T) {
	h := newHarness(t)
	h.Store = overwritingStore{h.Store}
	require.ErrorIs(t, (&Archiver{writer: h.writer}).storeFirstSegment(h.ctx), objectstore.ErrOverwrites)
	for name := range h.store.Range {
		t.Errorf("the refused archiver has left the object %s", name)
	}
}
