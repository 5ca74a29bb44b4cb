package archive

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// forgetMissingBases makes a base due for each shard whose last one has disappeared, as with an unmounted volume.
func (w *writer) forgetMissingBases(ctx context.Context) error {
	w.mutex.Lock()
	expected := maps.Clone(w.lastBases)
	w.mutex.Unlock()
	actual, err := w.listBases(ctx)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.lastBases, func(shard int, id baseID) bool { return id == expected[shard] && !slices.Contains(actual[shard], id) })
	return nil
}

// deleteExpired deletes the objects that no restore to oldestTime or later needs. Bases go
// first, so that an interruption leaves none without its segments.
func (a *Archive) deleteExpired(ctx context.Context, oldestTime Time, shardCount int) error {
	bases, err := a.listBases(ctx)
	// The first base of a shard may be in progress, and need any segment.
	if err != nil || len(bases) < shardCount {
		return err
	}
	firstNeeded, hasDeleted := uint64(math.MaxUint64), false
	for _, ids := range bases {
		// The newest base may be unusable until a later segment confirms it, so two remain.
		for ; len(ids) > 2 && ids[1].time <= oldestTime; ids, hasDeleted = ids[1:], true {
			if err := a.Store.DeleteObject(ctx, ids[0].formatName()); err != nil {
				return err
			}
		}
		for _, id := range ids {
			firstNeeded = min(firstNeeded, id.firstSegment)
		}
	}
	if !hasDeleted {
		return nil
	}
	numbers, err := a.listSegments(ctx, 1)
	if err != nil {
		return err
	}
	// The segment before firstNeeded may be the last, from which a writer resumes.
	expiredCount, _ := slices.BinarySearch(numbers, firstNeeded-1)
	return adminclient.RunLimited(ctx, expiredCount, prefetchCount, func(ctx context.Context, index int) error {
		return a.Store.DeleteObject(ctx, formatSegmentName(numbers[index]))
	})
}
