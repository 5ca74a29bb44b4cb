package archive

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// Release 0.4.0 wrote the fixture: a, b and c hold 100, the slot of c moves, and each key is debited 10 before and after the second bases.
func TestMoveInAnArchiveOfRelease040IsFollowed(t *testing.T) {
	for _, baseCount := range []int{1, 2} {
		h, fixture := newHarness(t), Archive{Store: objectstore.Directory("testdata/0.4.0-with-move")}
		names, _ := fixture.Store.ListObjects(h.ctx, segmentDirectory, "")
		bases, _ := fixture.listBases(h.ctx)
		for _, ids := range bases {
			for _, id := range ids[:baseCount] {
				names = append(names, id.formatName())
			}
		}
		for _, name := range names {
			input, err := fixture.Store.OpenObject(h.ctx, name)
			require.NoError(t, err)
			data, _ := io.ReadAll(input)
			h.store.Store(name, data)
			require.NoError(t, input.Close())
		}
		restorable := h.listRestorable()
		require.Len(t, restorable, 1)
		selection, err := h.SelectInterval(h.ctx, Interval{restorable[0].Last, restorable[0].Last}, "")
		require.NoError(t, err)
		defer selection.Close()
		var actual []string
		for index := range selection.CountParts() {
			require.NoError(t, visitPartRecords(h.ctx, selection, index, func(record kv.Record) error {
				if record.Kind == kv.RecordKey {
					actual = append(actual, string(record.Key)+"="+string(record.Value))
				}
				return nil
			}))
		}
		require.ElementsMatch(t, []string{"a=80", "b=80", "c=80"}, actual)

		w, err := h.openWriter(h.ctx, selection.Source)
		require.NoError(t, err)
		_, isDue := w.planBase(0, 0)
		require.True(t, isDue)
		w.addShard(2)
		require.Equal(t, client.FeedOldest, w.getCursor(2))
	}
}

func TestLifetimesElapseWhileAShardOfRelease040Answers(t *testing.T) {
	h, key := newHarness(t), []byte("b")
	h.omitsLogTime = true
	requireTTL := func(expected time.Duration) {
		h.visitRestored(h.now, func(shard int, state *kv.State) {
			if shard == testSlotMap.FindKeyShard(key) {
				actual, isLive := state.GetTTL(key)
				require.True(t, isLive)
				require.InDelta(t, expected, actual, float64(100*time.Millisecond))
			}
		})
	}
	archiveSeconds := func(count int, stoppedDuration Time) {
		for range count {
			h.stoppedDuration += stoppedDuration
			h.advanceTime(999)
			h.synchronizeArchive(0)
		}
	}
	h.writeSample()
	h.applyCommand(&kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{key}, TTL: 100 * time.Second})
	archiveSeconds(20, 0)
	requireTTL(80 * time.Second)

	h.stoppedDuration = 3_600_000
	h.advanceTime(h.stoppedDuration)
	h.synchronizeArchive(0)
	archiveSeconds(10, 0)
	requireTTL(70 * time.Second)

	// The shard answers without a leader. The key must stay, because it has no record of an expiry.
	archiveSeconds(100, 1000)
	requireTTL(0)
}

// removeMoveMarks gives every stored object the header of release 0.4.0.
func (h *harness) removeMoveMarks() {
	for name, data := range h.store.Range {
		stored, payload, err := readHeader(bytes.NewReader(data.([]byte)))
		require.NoError(h.t, err)
		payload, err = stored.decryptPayload(payload, h.Identities)
		require.NoError(h.t, err)
		var rewritten bytes.Buffer
		stored.describesMoves = false
		require.NoError(h.t, writeObject(&rewritten, *stored, payload, h.Recipients))
		h.store.Store(name, rewritten.Bytes())
	}
}

func TestCheckWithoutTheKeyListsOnlyTimesThatNoEncryptedMoveCanAffect(t *testing.T) {
	h := newHarness(t)
	h.enableEncryption()
	h.writeSample()
	h.removeMoveMarks()
	keyless := Archive{Store: h.Store}
	report, err := keyless.CheckObjects(h.ctx)
	require.NoError(t, err)
	require.Empty(t, report.Restorable)
	require.Equal(t, []error{errMovesEncrypted}, report.Problems)
	require.Len(t, h.listRestorable(), 1)

	// The bases of an upgraded archiver have no slot table, which excludes earlier moves.
	h.restartWriter()
	h.synchronizeArchive(0)
	report, err = keyless.CheckObjects(h.ctx)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Equal(t, h.listRestorable(), report.Restorable)

	// An archiver of release 0.4.0 continues the chains.
	lastProvenTime, current := h.now, map[any]any{}
	for name, data := range h.store.Range {
		current[name] = data
	}
	h.setValue("b", "1")
	h.synchronizeArchive(0)
	h.removeMoveMarks()
	for name, data := range current {
		h.store.Store(name, data)
	}
	report, err = keyless.CheckObjects(h.ctx)
	require.NoError(t, err)
	require.Equal(t, []error{errMovesEncrypted}, report.Problems)
	require.Equal(t, []Interval{{h.listRestorable()[0].First, lastProvenTime}}, report.Restorable)
}

// Each case loses a write of "a" while the writer is stopped, and continues the feed at the writer's cursor.
func TestArchiveOfRelease040RefusesTheTimesThatAShardRestoreMayHaveDropped(t *testing.T) {
	for _, test := range []struct{ isFeedEmpty, hasUnreadRecord, isUpgraded, hasLaterWrite bool }{
		{}, {hasLaterWrite: true}, {isUpgraded: true}, {hasUnreadRecord: true}, {isFeedEmpty: true}, {isFeedEmpty: true, hasLaterWrite: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h, restored := newHarness(t), newHarness(t)
			h.omitsLogTime = true
			setBoth := func(value string) {
				restored.now = h.now
				h.setValue("a", value)
				restored.setValue("a", value)
			}
			if !test.isFeedEmpty {
				setBoth("100")
			}
			h.synchronizeArchive(0)
			readTime, readHashes := h.now, h.getHashes()
			if test.hasUnreadRecord {
				setBoth("90")
			}
			h.setValue("a", "40")
			lostTime := h.now + 1

			h.states, h.epochKey, h.omitsLogTime = restored.states, h.epochKey+1, !test.isUpgraded
			h.restartWriter()
			h.advanceTime(maxReadInterval)
			h.synchronizeArchive(0)
			resumeTime, resumeHashes := h.now, h.getHashes()
			if test.hasLaterWrite {
				h.setValue("a", "70")
				h.synchronizeArchive(0)
			}

			_, err := h.restoreHashes(lostTime)
			require.ErrorContains(t, err, "may have a gap")
			_, err = h.SelectInterval(h.ctx, Interval{readTime, resumeTime}, "")
			require.ErrorContains(t, err, "may have a gap")
			h.requireRestored(readTime, readHashes)
			h.requireRestored(resumeTime, resumeHashes)
			restorable := h.listRestorable()
			require.Equal(t, []Time{readTime, resumeTime}, []Time{restorable[0].Last, restorable[1].First})
		})
	}
}

func TestLaterRecordOfRelease040ProvesThatAnInterruptionHasNoGap(t *testing.T) {
	h := newHarness(t)
	h.omitsLogTime = true
	writeBothShards := func() {
		h.setValue("a", h.now.String())
		h.setValue("b", h.now.String())
	}
	writeBothShards()
	h.synchronizeArchive(0)
	writeBothShards()
	unreadTime, unreadHashes := h.now, h.getHashes()
	h.advanceTime(60_000)
	h.synchronizeArchive(0)
	h.synchronizeArchive(0)
	writeBothShards()
	h.synchronizeArchive(0)
	h.requireRestored(unreadTime, unreadHashes)
	require.Len(t, h.listRestorable(), 1)
}
