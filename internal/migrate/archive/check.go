package archive

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// Interval includes both of its times.
type Interval struct{ First, Last Time }

// Report is the result of CheckObjects.
type Report struct {
	Source
	BaseCount, SegmentCount int
	// Restorable is in order of time.
	Restorable []Interval
	// Problems describes the objects that are damaged or missing.
	Problems []error
}

// CheckObjects verifies every byte of the archive. If it has Identities, it also decrypts each object.
func (a *Archive) CheckObjects(ctx context.Context) (*Report, error) {
	bases, err := a.listBases(ctx)
	if err != nil || len(bases) == 0 {
		return nil, cmp.Or(err, errNoBase)
	}
	ids := slices.Concat(slices.Collect(maps.Values(bases))...)
	slices.SortFunc(ids, func(a, b baseID) int { return cmp.Compare(a.firstSegment, b.firstSegment) })
	report, chains, shardCount := &Report{BaseCount: len(ids)}, make([]*chainReader, len(ids)), 1
	_ = adminclient.RunLimited(ctx, len(ids), prefetchCount, func(ctx context.Context, index int) error { // Only ctx can fail it.
		base, err := a.readObject(ctx, ids[index].formatName(), a.verifyPayload)
		if chains[index] = (&chainReader{baseID: ids[index], hasEnded: true, err: err}); base != nil {
			chains[index] = newChainReader(ids[index], base)
		}
		return nil
	})
	numbers, err := a.listSegments(ctx, ids[0].firstSegment)
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	// A restore uses the newest base up to its time, so each base matters only until the next.
	limits := map[baseID]Time{}
	for _, shardBases := range bases {
		limit := Latest
		for _, id := range slices.Backward(shardBases) {
			limits[id], limit = limit, id.time-1
		}
	}
	var active []*chainReader
	waiting := chains
	for s := range a.readSegments(ctx, ids[0].firstSegment, numbers, a.verifyPayload) {
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		report.addProblem(s.err)
		for ; len(waiting) > 0 && waiting[0].firstSegment <= s.lastNumber; waiting = waiting[1:] {
			active = append(active, waiting[0])
		}
		for _, chain := range active {
			chain.acceptSegment(s)
		}
		active = slices.DeleteFunc(active, func(c *chainReader) bool { return c.hasEnded || c.completeTime >= limits[c.baseID] })
	}
	intervals := map[int][]Interval{}
	for _, chain := range chains {
		if report.addProblem(chain.err); chain.base != nil {
			report.Source, shardCount = chain.base.Source, max(shardCount, chain.base.shardCount)
		}
		if chain.completeTime >= chain.time {
			intervals[chain.shard] = append(intervals[chain.shard], Interval{chain.time, min(chain.completeTime, limits[chain.baseID])})
		}
	}
	report.SegmentCount, report.Restorable = len(numbers), []Interval{{0, math.MaxInt64}}
	for shard := range shardCount {
		report.Restorable = intersectIntervals(report.Restorable, mergeIntervals(intervals[shard]))
	}
	return report, nil
}

func (r *Report) addProblem(err error) {
	if err != nil && !slices.Contains(r.Problems, err) {
		r.Problems = append(r.Problems, err)
	}
}

func (a *Archive) verifyPayload(h *header, payload io.Reader) (err error) {
	if len(a.Identities) > 0 {
		payload, err = h.decryptPayload(payload, a.Identities)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, payload)
	}
	return err
}

// mergeIntervals sorts disjoint intervals, and joins the adjacent ones.
func mergeIntervals(intervals []Interval) (merged []Interval) {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.First, b.First) })
	for _, next := range intervals {
		if len(merged) > 0 && merged[len(merged)-1].Last+1 == next.First {
			merged[len(merged)-1].Last = next.Last
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func intersectIntervals(a, b []Interval) (common []Interval) {
	for len(a) > 0 && len(b) > 0 {
		if a[0].Last > b[0].Last {
			a, b = b, a
		}
		if first := max(a[0].First, b[0].First); first <= a[0].Last {
			common = append(common, Interval{first, a[0].Last})
		}
		a = a[1:]
	}
	return common
}
