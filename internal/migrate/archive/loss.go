package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

// checkLastSegment precedes each new object, so that none goes below the mount point of an absent volume.
func (w *writer) checkLastSegment(ctx context.Context) error {
	w.mutex.Lock()
	last, isKnownLost := w.lastSegment, w.lastSegment == w.lastLostSegment
	w.mutex.Unlock()
	if isKnownLost {
		return nil
	}
	if err := w.Store.CheckObject(ctx, formatSegmentName(last)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch numbers, err := w.listSegments(ctx, 1); {
	case err != nil || slices.Contains(numbers, last):
		return err
	case len(numbers) == 0:
		return errors.New("the location has lost all segments: mount its volume, or restart the command to begin a new archive")
	case numbers[len(numbers)-1] > last+1:
		return fmt.Errorf("%w: it has stored %s", errOtherWriter, formatSegmentName(numbers[len(numbers)-1]))
	}
	w.recordLostSegment(last)
	return nil
}

// findLostSegments makes a base due for each shard that cannot be replayed from its last one. It returns an error for each new loss.
func (w *writer) findLostSegments(ctx context.Context) error {
	w.mutex.Lock()
	first, last := w.lastSegment+1, w.lastSegment
	for _, id := range w.lastBases {
		if id.firstSegment > 0 {
			first = min(first, max(id.firstSegment, w.lastLostSegment+1))
		}
	}
	w.mutex.Unlock()
	numbers, err := w.listSegments(ctx, first)
	// checkLastSegment decides whether the volume is absent.
	for number := last; number >= first && len(numbers) > 0; number-- {
		if _, isStored := slices.BinarySearch(numbers, number); !isStored && err == nil {
			w.recordLostSegment(number)
			return fmt.Errorf("%s is missing, so the archive has a gap until the next base backups", formatSegmentName(number))
		}
	}
	return err
}

func (w *writer) recordLostSegment(number uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastLostSegment = max(w.lastLostSegment, number)
	for shard, id := range w.lastBases {
		if w.isOutdated(id) {
			w.storedTimes[shard] = 0
		}
	}
}

// isOutdated reports whether a restore from id cannot reach the present. It needs the mutex.
func (w *writer) isOutdated(id baseID) bool {
	return id.firstSegment > 0 && id.firstSegment <= max(w.lastLostSegment, w.clockStepSegment)
}

// forgetMissingBases makes a base due for each shard whose last one has disappeared.
func (w *writer) forgetMissingBases(ctx context.Context) error {
	w.mutex.Lock()
	expected := maps.Clone(w.lastBases)
	w.mutex.Unlock()
	actual, err := w.listBases(ctx)
	if err == nil {
		err = w.checkLastSegment(ctx)
	}
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.lastBases, func(shard int, id baseID) bool {
		return id == expected[shard] && !slices.Contains(actual[shard], id) && id.firstSegment > 0
	})
	return nil
}
