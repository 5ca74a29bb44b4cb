package archive

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// deleteExpired deletes the objects that no restore to oldestTime or later needs. Bases go
// first, so that an interruption leaves none without its segments.
func (w *writer) deleteExpired(ctx context.Context, oldestTime Time) error {
	ids, err := w.listBasesNewestFirst(ctx)
	if err != nil {
		return err
	}
	var expired []baseID
	var readErr error
	// These slots have yet to get a base, a second base, and a confirmed one up to oldestTime.
	lackingFirst, lackingSecond, lackingOldest := slot.NewFullSet(), slot.NewFullSet(), slot.NewFullSet()
	firstNeeded := w.getFirstPlannedSegment()
	for _, id := range ids {
		h, err := w.getBaseHeader(ctx, id)
		// An unreadable base may serve any slot, and replaces no other base.
		if err != nil {
			if id.time <= oldestTime && len(lackingSecond)+len(lackingOldest) == 0 {
				expired = append(expired, id)
			} else {
				firstNeeded, readErr = min(firstNeeded, id.firstSegment), err
			}
			continue
		}
		// The newest base may be unusable until a later segment confirms it, so two remain.
		if id.time <= oldestTime && !h.slots.Intersects(lackingSecond) && !h.slots.Intersects(lackingOldest) {
			expired = append(expired, id)
			continue
		}
		lackingSecond, lackingFirst = lackingSecond.ComputeDifference(h.slots.ComputeDifference(lackingFirst)), lackingFirst.ComputeDifference(h.slots)
		if firstNeeded = min(firstNeeded, id.firstSegment); id.time > oldestTime || !h.slots.Intersects(lackingOldest) {
			continue
		}
		// After an error, the older base stays as well.
		if isConfirmed, _ := w.confirmedBases.Load(id); isConfirmed == nil {
			if isConfirmed, _ := w.confirmBase(ctx, &base{id, h}); !isConfirmed {
				continue
			}
			w.confirmedBases.Store(id, true)
		}
		lackingOldest = lackingOldest.ComputeDifference(h.slots)
	}
	return errors.Join(readErr, w.deleteObjects(ctx, expired, firstNeeded))
}

// deleteObjects deletes the expired bases, which are newest first, and then the segments before firstNeeded.
func (w *writer) deleteObjects(ctx context.Context, expired []baseID, firstNeeded uint64) error {
	for _, id := range slices.Backward(expired) {
		if err := w.Store.DeleteObject(ctx, id.formatName()); err != nil {
			return err
		}
		w.baseHeaders.Delete(id)
		w.confirmedBases.Delete(id)
	}
	if len(expired) == 0 {
		return nil
	}
	numbers, err := w.listSegments(ctx, 1)
	if err != nil {
		return err
	}
	// The segment before firstNeeded may be the last, from which a writer resumes.
	expiredCount, _ := slices.BinarySearch(numbers, firstNeeded-1)
	return adminclient.RunLimited(ctx, expiredCount, prefetchCount, func(ctx context.Context, index int) error {
		return w.Store.DeleteObject(ctx, formatSegmentName(numbers[index]))
	})
}

// getFirstPlannedSegment returns the first segment that a base in progress needs.
func (w *writer) getFirstPlannedSegment() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Min(slices.AppendSeq([]uint64{math.MaxUint64}, maps.Values(w.plannedSegments)))
}

func (w *writer) getBaseHeader(ctx context.Context, id baseID) (*header, error) {
	if cached, isCached := w.baseHeaders.Load(id); isCached {
		return cached.(*header), nil
	}
	b, err := w.readBaseHeader(ctx, id)
	if err == nil {
		w.baseHeaders.Store(id, b.header)
	}
	return b.header, err
}
