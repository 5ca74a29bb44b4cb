package archive

import (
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
			require.NoError(t, selection.VisitPart(h.ctx, index, func(record kv.Record) error {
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
