package archive

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
)

// base is a stored base whose header has been read.
type base struct {
	baseID
	header *header
}

// listBasesNewestFirst returns the order in which a slot prefers them: it takes the first that serves it, up to the target time.
func (a *Archive) listBasesNewestFirst(ctx context.Context) ([]baseID, error) {
	bases, err := a.listBases(ctx)
	// A base whose writer's clock was ahead is still older than the next of its shard.
	ids, sortTimes := slices.Concat(slices.Collect(maps.Values(bases))...), map[baseID]Time{}
	for _, shardIDs := range bases {
		limit := Latest
		for _, id := range slices.Backward(shardIDs) {
			limit = min(limit, id.time)
			sortTimes[id] = limit
		}
	}
	slices.SortFunc(ids, func(a, b baseID) int {
		return cmp.Or(cmp.Compare(sortTimes[b], sortTimes[a]), a.shard-b.shard, cmp.Compare(b.firstSegment, a.firstSegment), cmp.Compare(b.time, a.time), cmp.Compare(b.chainID, a.chainID))
	})
	return ids, err
}

func (a *Archive) readBaseHeader(ctx context.Context, id baseID) (*base, error) {
	h, err := a.readObject(ctx, id.formatName(), func(h *header, stored io.Reader) (err error) {
		if h.canCorrect(a.Identities) {
			_, err = h.correctSlots(stored, a.Identities)
		}
		return err
	})
	return &base{id, h}, err
}

// confirmBase reads the segments after b until they decide findUnconfirmed.
func (a *Archive) confirmBase(ctx context.Context, b *base) (isConfirmed bool, err error) {
	index := newChainIndex(b.header.Source)
	for number := b.firstSegment; ; number++ {
		h, err := a.readObject(ctx, formatSegmentName(number), nil)
		if err != nil {
			rest, listErr := a.listSegments(ctx, number)
			if listErr == nil && len(rest) == 0 {
				return false, nil
			}
			// A running writer may have stored it after the first attempt.
			h, err = a.readObject(ctx, formatSegmentName(number), nil)
		}
		index.addSegment(segment{h, number, number, err}, nil)
		if pending := findUnconfirmed(index.followBase(b, b.header.slots)); pending == nil {
			return true, nil
		} else if pending.hasEnded {
			return false, pending.err
		}
	}
}

// findUnconfirmed takes the lineages of one base, and returns nil if its chain has reached its time. Any other base is ignored, unless damage
// is the cause: its writer was killed right after storing it, or was the second one of the location.
func findUnconfirmed(lineages []lineage) *lineage {
	for index, l := range lineages {
		if hasMoved := len(l.spans) > 0 && l.spans[0].last != 0; l.completeTime < l.base.time && !hasMoved {
			return &lineages[index]
		}
	}
	return nil
}
