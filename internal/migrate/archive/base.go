package archive

import (
	"cmp"
	"context"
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
	ids := slices.Concat(slices.Collect(maps.Values(bases))...)
	slices.SortFunc(ids, func(a, b baseID) int {
		return cmp.Or(cmp.Compare(b.time, a.time), a.shard-b.shard, cmp.Compare(b.firstSegment, a.firstSegment), cmp.Compare(b.chainID, a.chainID))
	})
	return ids, err
}

func (a *Archive) readBaseHeader(ctx context.Context, id baseID) (*base, error) {
	h, err := a.readObject(ctx, id.formatName(), nil)
	return &base{id, h}, err
}
