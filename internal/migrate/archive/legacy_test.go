package archive

import (
	"io"
	"testing"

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
