package archive

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// visitRestored passes the state of each shard at target to visit.
func (h *harness) visitRestored(target Time, visit func(shard int, state *kv.State)) {
	selection, err := h.SelectInterval(h.ctx, Interval{target, target}, "")
	require.NoError(h.t, err, "time %v", target)
	defer selection.Close()
	for shard := range selection.CountParts() {
		state := kv.NewState()
		defer state.Close()
		require.NoError(h.t, selection.replayPart(h.ctx, shard, state))
		visit(shard, state)
	}
}

// requireEachRecordOnce requires that the changes from target continue the restored feeds up to the present.
func (h *harness) requireEachRecordOnce(target Time) {
	var counts [testShardCount]uint64
	h.visitRestored(target, func(shard int, state *kv.State) { counts[shard] = state.GetFeedEnd().CountRecords() })
	selection, err := h.SelectInterval(h.ctx, Interval{target, Latest}, "")
	require.NoError(h.t, err)
	defer selection.Close()
	require.NoError(h.t, selection.VisitChanges(h.ctx, target, func(shard int, record *kv.FeedRecord) error {
		counts[shard]++
		require.Equal(h.t, counts[shard], record.ID.Number, "time %v", target)
		return nil
	}))
	for shard, state := range h.states {
		require.Equal(h.t, state.GetFeedEnd().CountRecords(), counts[shard], "time %v", target)
	}
}

func (h *harness) listRestorable() []Interval {
	report, err := h.CheckObjects(h.ctx)
	require.NoError(h.t, err)
	return report.Restorable
}

// storeOrphanedBases stores bases of chains that no segment has, as a second archiver does before it exits.
func (h *harness) storeOrphanedBases() {
	survivor := h.writer
	h.restartWriter()
	clear(h.writer.pending)
	h.readFeeds()
	h.storeBases(h.now)
	h.writer = survivor
}

func TestRestoreKeepsLifetimesWhileLogTimeStandsStill(t *testing.T) {
	for _, archivesOutage := range []bool{false, true} {
		h, key := newHarness(t), [][]byte{[]byte("{a}lock")}
		h.writeSample()
		h.applyCommand(&kv.Command{Op: kv.OpSet, Keys: key, Values: [][]byte{[]byte("1")}, TTL: time.Minute})
		h.synchronizeArchive(0)
		h.advanceTime(10_000)
		if archivesOutage {
			h.synchronizeArchive(0)
		}
		h.stoppedDuration = 3 * 3_600_000
		h.advanceTime(h.stoppedDuration)
		outageTime := h.now - 3_600_000
		h.advanceTime(5000)
		h.synchronizeArchive(0)
		h.requireRestored(Latest, h.getHashes())
		minTTLs := map[Time]time.Duration{outageTime: 49_998 * time.Millisecond, h.now - 2001: 46_998 * time.Millisecond, h.now: 44_997 * time.Millisecond}
		for target, minTTL := range minTTLs {
			h.visitRestored(target, func(shard int, state *kv.State) {
				if shard != testSlotMap.FindKeyShard(key[0]) {
					return
				}
				require.Equal(t, 2, state.CountRequestIDs())
				ttl, _ := state.GetTTL(key[0])
				require.GreaterOrEqual(t, ttl, minTTL)
				if archivesOutage || target != outageTime {
					require.Less(t, ttl, minTTL+5*time.Millisecond)
				}
			})
		}
	}
}

func TestDelayedCommitIsInTheStateOrInTheChanges(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	startTime := h.now
	for range 5 {
		h.advanceTime(1000)
		h.synchronizeArchive(0)
	}
	h.leaderSkew = startTime - h.now
	h.setValue("b", "delayed")
	h.synchronizeArchive(0)
	for target := startTime; target <= h.now; target += 143 {
		h.requireEachRecordOnce(target)
	}
}

func TestStampThatIsSlightlyOutOfOrderIsNotAmbiguous(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	h.advanceTime(10)
	expected, target := h.getHashes(), h.now
	h.setValue("b", "first")
	h.leaderSkew = -2
	h.setValue("b", "second")
	h.synchronizeArchive(0)
	h.requireRestored(target, expected)
	h.requireEachRecordOnce(target)
}

func TestRestoreFromABaseBeforeTheFirstWriteContinuesTheFeed(t *testing.T) {
	h := newHarness(t)
	h.synchronizeArchive(0)
	h.setValue("a", "1")
	h.setValue("b", "1")
	h.readFeeds()
	h.flushSegment()
	h.visitRestored(Latest, func(shard int, state *kv.State) { require.Equal(t, h.states[shard].GetFeedEnd(), state.GetFeedEnd()) })
}

func TestNewEpochWithAnUnchangedFeedIsAGap(t *testing.T) {
	for _, hasRecords := range []bool{false, true} {
		h := newHarness(t)
		if hasRecords {
			h.setValue("a", "1")
		}
		h.synchronizeArchive(0)
		lastTime := h.now
		h.restartWriter()
		h.advanceTime(1000)
		h.epochKey++
		h.synchronizeArchive(0)
		require.Equal(t, []Interval{{lastTime, lastTime}, {h.now, h.now}}, h.listRestorable())
		_, err := h.restoreHashes(lastTime + 500)
		require.ErrorContains(t, err, "has a gap")
	}
}

func TestPageWithTwoHistoriesIsRefused(t *testing.T) {
	h := newHarness(t)
	h.synchronizeArchive(0)
	h.setValue("b", "1")
	h.epochKey++
	h.setValue("b", "2")
	h.epochKey--
	require.ErrorIs(t, h.readFeed(testSlotMap.FindKeyShard([]byte("b"))), errNewHistory)
}

func TestOrphanedBasesHideNoTime(t *testing.T) {
	h := newHarness(t)
	h.synchronizeArchive(0)
	startTime := h.now
	for range 2 {
		h.advanceTime(1)
		h.storeOrphanedBases()
	}
	for range 3 {
		h.synchronizeArchive(0)
	}
	require.NoError(t, h.writer.deleteExpired(h.ctx, h.now))
	require.Equal(t, []Interval{{startTime, h.now}}, h.listRestorable())
	h.requireRestored(h.now, h.getHashes())
}

func TestShardWithOnlyAnOrphanedBaseIsReadFromItsOldestRecord(t *testing.T) {
	h := newHarness(t)
	require.NoError(t, h.readFeed(0))
	h.flushSegment()
	require.NoError(t, h.readFeed(1))
	h.storeBases(h.now)
	h.restartWriter()
	h.writer.addShard(1)
	require.Equal(t, client.FeedOldest, h.writer.getCursor(1))
}

func TestOutdatedNodeProvesNothingAboutANewShard(t *testing.T) {
	h := newHarness(t)
	h.synchronizeArchive(0)
	h.setValue("b", "1")
	expected, target := h.getHashes(), h.now
	h.advanceTime(1000)
	outdated := client.FeedBatch{Cursor: client.FeedBeginning, CompleteTime: time.UnixMilli(int64(h.now)), Raw: client.RawFeedStatus{IsAbsent: true}}
	require.NoError(t, h.writer.addBatch(outdated))
	h.flushSegment()
	h.synchronizeArchive(0)
	h.requireRestored(target, expected)
}

func TestWriterWaitsForAnAbsentVolume(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	expected := h.listRestorable()
	h.setValue("b", "2")
	h.readFeeds()
	mountPoint, next := &memoryStore{}, h.takeSegment()
	h.Store = mountPoint
	require.ErrorContains(t, h.writer.storeSegment(h.ctx, next), "mount its volume")
	require.NoError(t, h.writer.findLostSegments(h.ctx))
	require.Error(t, h.writer.forgetMissingBases(h.ctx))
	names, _ := mountPoint.ListObjects(h.ctx, "", "")
	require.Empty(t, names)
	h.Store = &h.store
	require.NoError(t, h.writer.storeSegment(h.ctx, next))
	require.Equal(t, []Interval{{expected[0].First, h.now}}, h.listRestorable())

	// A restart accepts the loss.
	for name := range h.store.Range {
		if strings.HasPrefix(name.(string), segmentDirectory) {
			h.store.Delete(name)
		}
	}
	h.restartWriter()
	h.synchronizeArchive(0)
	h.requireRestored(h.now, h.getHashes())
}

func TestEachLostSegmentRaisesTheLagUntilNewBasesAreStored(t *testing.T) {
	for number := uint64(1); number <= 4; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			h := newHarness(t)
			h.setValue("b", "1")
			h.writeSample()
			h.synchronizeArchive(0)
			h.store.Delete(formatSegmentName(number))
			if number < 4 {
				require.ErrorContains(t, h.writer.findLostSegments(h.ctx), formatSegmentName(number))
			}
			h.readFeeds()
			h.flushSegment()
			require.Zero(t, h.writer.getCompleteTime())
			h.synchronizeArchive(0)
			require.NoError(t, h.writer.findLostSegments(h.ctx))
			require.Equal(t, h.now, h.writer.getCompleteTime())
			h.requireRestored(h.now, h.getHashes())
		})
	}
}

func TestPausedWriterDoesNotRecreateExpiredSegments(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	paused, next := h.writer, h.takeSegment()
	h.restartWriter()
	for range 6 {
		h.synchronizeArchive(h.now + 1)
	}
	require.NoError(t, h.writer.deleteExpired(h.ctx, h.now))
	require.ErrorIs(t, paused.storeSegment(h.ctx, next), errOtherWriter)
}

func TestArchiveRecoversFromAWriterClockThatWasAhead(t *testing.T) {
	for _, minBaseTime := range []Time{0, testStartTime + 3_600_000} {
		h := newHarness(t)
		h.writeSample()
		h.now, h.stoppedDuration = h.now+3_600_000, 3_600_000
		h.synchronizeArchive(minBaseTime)
		h.now, h.stoppedDuration = h.now-3_600_000, 0
		h.restartWriter()
		for range 3 {
			h.setValue("b", fmt.Sprint(h.now))
			h.synchronizeArchive(0)
		}
		h.requireRestored(h.now, h.getHashes())
		restorable := h.listRestorable()
		require.Equal(t, h.now, restorable[len(restorable)-1].Last)
		h.epochKey++
		h.setValue("b", "after a gap")
		h.synchronizeArchive(0)
		h.requireRestored(Latest, h.getHashes())
	}
}

// interceptedStore calls beforeOpen before each read.
type interceptedStore struct {
	objectstore.Store
	beforeOpen func()
}

func (s interceptedStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	s.beforeOpen()
	return s.Store.OpenObject(ctx, name)
}

func TestCheckReadsUnneededSegmentsAndOutlastsRetention(t *testing.T) {
	h := newHarness(t)
	for range 6 {
		h.synchronizeArchive(h.now + 1)
	}
	reader := Archive{Store: interceptedStore{h.Store, sync.OnceFunc(func() { assert.NoError(t, h.writer.deleteExpired(h.ctx, h.now)) })}}
	report, err := reader.CheckObjects(h.ctx)
	require.NoError(t, err)
	require.Empty(t, report.Problems)

	h.store.Store(formatSegmentName(1), []byte("damaged"))
	report, err = reader.CheckObjects(h.ctx)
	require.NoError(t, err)
	require.Len(t, report.Problems, 1)
}

func TestLagOmitsAShardThatHasNoFeed(t *testing.T) {
	h := newHarness(t)
	h.synchronizeArchive(0)
	h.restartWriter()
	h.writer.setFeedCount(1)
	h.advanceTime(1000)
	require.NoError(t, h.readFeed(0))
	h.flushSegment()
	require.Equal(t, h.now, h.writer.getCompleteTime())
}

// fullStore accepts no object until one is deleted.
type fullStore struct {
	objectstore.Store
	hasSpace atomic.Bool
}

func (s *fullStore) CreateObject(ctx context.Context, name string, input io.Reader, size int64) error {
	if !s.hasSpace.Load() {
		return syscall.ENOSPC
	}
	return s.Store.CreateObject(ctx, name, input, size)
}

func (s *fullStore) DeleteObject(ctx context.Context, name string) error {
	s.hasSpace.Store(true)
	return s.Store.DeleteObject(ctx, name)
}

func TestStartOnAFullDiskDeletesExpiredObjects(t *testing.T) {
	h := newHarness(t)
	h.now = getCurrentTime().addDuration(-time.Hour)
	for range 4 {
		h.synchronizeArchive(h.now + 1)
	}
	h.Store = &fullStore{Store: h.Store}
	archiver := Archiver{Options: Options{Retention: 2 * time.Hour}, writer: h.writer}
	require.ErrorIs(t, archiver.storeFirstSegment(h.ctx), syscall.ENOSPC)
	archiver.Retention = time.Minute
	require.NoError(t, archiver.storeFirstSegment(h.ctx))
}

func TestEmptyShardWithAReusedNumberGetsOneBase(t *testing.T) {
	h := newHarness(t)
	require.NoError(t, h.writer.addBatch(client.FeedBatch{Cursor: "1000000000001-7"}))
	h.storeBases(0)
	_, isDue := h.writer.planBase(0, 0)
	require.False(t, isDue)
}

// The request ID and the charge of a debit are in one record, so no restored time has one without the other.
func TestDebitThatIsRetriedAfterARestoreIsChargedOnce(t *testing.T) {
	h, key := newHarness(t), []byte("a")
	debit := &kv.Command{Op: kv.OpDebit, Keys: [][]byte{key}, Amount: 30, RequestID: []byte("d"), Retention: time.Hour}
	h.setValue("a", "100")
	h.synchronizeArchive(0)
	firstTime := h.now
	h.applyCommand(debit)
	h.synchronizeArchive(0)
	for target := firstTime; target <= h.now; target++ {
		h.visitRestored(target, func(shard int, state *kv.State) {
			if shard == testSlotMap.FindKeyShard(key) {
				require.NoError(t, state.ApplyBatch(wire.AppendBytes(nil, kv.AppendCommand(nil, debit)), new(kv.Result), nil))
				balance, _ := state.GetValue(key)
				require.Equal(t, "70", string(balance), "time %v", target)
			}
		})
	}
}
