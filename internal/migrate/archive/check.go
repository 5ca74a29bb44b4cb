package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// Interval includes both of its times.
type Interval struct{ First, Last Time }

// String returns an input of ParseInterval.
func (i Interval) String() string { return i.First.String() + "/" + i.Last.String() }

// ParseInterval accepts two inputs of ParseTime with a slash between them.
func ParseInterval(text string) (Interval, error) {
	firstText, lastText, hasSlash := strings.Cut(text, "/")
	if !hasSlash {
		return Interval{}, fmt.Errorf("the interval %q must have the form FIRST_TIME/LAST_TIME", text)
	}
	first, firstErr := ParseTime(firstText)
	last, lastErr := ParseTime(lastText)
	return Interval{first, last}, errors.Join(firstErr, lastErr)
}

// Report is the result of CheckObjects.
type Report struct {
	Source
	BaseCount, SegmentCount int
	// Restorable is in order of time.
	Restorable []Interval
	// Gaps holds the times between those of Restorable. The last ends at Latest if no further segment can end it, but only a new base.
	Gaps []Interval
	// Problems describes the objects that are damaged or missing, or that need Identities.
	Problems []error
}

// CheckObjects verifies every byte of the archive. If it has Identities, it also decrypts each object.
func (a *Archive) CheckObjects(ctx context.Context) (*Report, error) {
	const maxAttemptCount = 5
	ids, err := a.listBasesNewestFirst(ctx)
	for attemptCount := 1; err == nil && len(ids) > 0; attemptCount++ {
		report, checkErr := a.checkListedObjects(ctx, ids)
		if checkErr != nil || len(report.Problems) == 0 || attemptCount == maxAttemptCount {
			return report, checkErr
		}
		// Retention may have deleted objects meanwhile. It begins with the bases.
		previous := ids
		if ids, err = a.listBasesNewestFirst(ctx); err == nil && !slices.ContainsFunc(previous, func(id baseID) bool { return !slices.Contains(ids, id) }) {
			return report, nil
		}
	}
	return nil, cmp.Or(err, errNoBase)
}

func (a *Archive) checkListedObjects(ctx context.Context, ids []baseID) (*Report, error) {
	report, bases, failures := &Report{BaseCount: len(ids)}, make([]base, len(ids)), make([]error, len(ids))
	_ = adminclient.RunLimited(ctx, len(ids), prefetchCount, func(ctx context.Context, index int) error { // Only ctx can fail it.
		b := &bases[index]
		b.baseID = ids[index]
		_, failures[index] = a.readObject(ctx, b.formatName(), func(h *header, stored io.Reader) error {
			b.header = h
			return a.verifyPayload(h, stored)
		})
		return nil
	})
	first := slices.MinFunc(ids, func(a, b baseID) int { return cmp.Compare(a.firstSegment, b.firstSegment) }).firstSegment
	numbers, err := a.listSegments(ctx, 1)
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(bases, func(b base) bool { return b.header != nil }); index >= 0 {
		report.Source = bases[index].header.Source
	}
	// No restore needs the segments before first, so they may be missing.
	unneededCount, _ := slices.BinarySearch(numbers, first)
	for s := range a.readSegments(ctx, math.MaxUint64, numbers[:unneededCount], a.verifyPayload) {
		if !errors.Is(s.err, fs.ErrNotExist) {
			report.addProblem(s.err)
		}
	}
	numbers = numbers[unneededCount:]
	chains, unmoved := newChainIndex(report.Source), findUnmovedChains(bases, failures)
	for s := range a.readSegments(ctx, first, numbers, a.verifyPayload) {
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		if s.err == nil {
			s.err = unmoved.checkSegment(s, a.Identities)
		}
		report.addProblem(s.err)
		chains.addSegment(s, nil)
	}
	groups := []slotGroup{{slots: slot.NewFullSet(), limit: Latest}}
	for index := range bases {
		b := &bases[index]
		// A restore stops at a base whose slots are unknown, so it counts as having all of them.
		lineages := []lineage{{base: b, slots: slot.NewFullSet(), err: failures[index]}}
		if b.header != nil {
			if lineages[0].err = unmoved.checkBase(b, a.Identities); lineages[0].err == nil {
				lineages[0].slots, lineages[0].err = b.header.slots, cmp.Or(failures[index], b.header.checkSource(report.Source))
			}
		}
		if lineages[0].err == nil {
			lineages = chains.followBase(b, b.header.slots)
		}
		if pending := findUnconfirmed(lineages); pending != nil && pending.err == nil {
			continue
		}
		for _, l := range lineages {
			report.addProblem(l.err)
			groups = addLineage(groups, l)
		}
	}
	report.SegmentCount, report.Restorable = len(numbers), []Interval{{0, math.MaxInt64}}
	for _, group := range groups {
		report.Restorable = intersectIntervals(report.Restorable, mergeIntervals(group.intervals))
	}
	for index, interval := range report.Restorable {
		if index+1 < len(report.Restorable) {
			report.Gaps = append(report.Gaps, Interval{interval.Last + 1, report.Restorable[index+1].First - 1})
		} else if slices.ContainsFunc(groups, func(group slotGroup) bool { return group.hasEnded }) {
			report.Gaps = append(report.Gaps, Interval{interval.Last + 1, Latest})
		}
	}
	return report, nil
}

// slotGroup holds slots that can be restored at the same times.
type slotGroup struct {
	slots     slot.Set
	intervals []Interval
	// A restore uses the newest confirmed base up to its time, so an older one matters only until limit.
	limit Time
	// hasEnded is that of the lineage of the newest base.
	hasEnded bool
}

// addLineage takes the lineages of the bases, newest first. It divides the groups that l covers in part.
func addLineage(groups []slotGroup, l lineage) []slotGroup {
	for index, group := range groups {
		if !group.slots.Intersects(l.slots) {
			continue
		}
		if rest := group.slots.ComputeDifference(l.slots); len(rest) > 0 {
			groups = append(groups, slotGroup{rest, slices.Clone(group.intervals), group.limit, group.hasEnded})
		}
		if group.limit == Latest {
			group.hasEnded = l.hasEnded
		}
		if last := min(l.completeTime, group.limit); last >= l.base.time {
			group.intervals = append(group.intervals, intersectIntervals([]Interval{{l.base.time, last}}, complementIntervals(l.unproven))...)
		}
		groups[index] = slotGroup{group.slots.ComputeIntersection(l.slots), group.intervals, min(group.limit, l.base.time-1), group.hasEnded}
	}
	return groups
}

func (r *Report) addProblem(err error) {
	if err != nil && !slices.Contains(r.Problems, err) {
		r.Problems = append(r.Problems, err)
	}
}

func (a *Archive) verifyPayload(h *header, payload io.Reader) (err error) {
	switch {
	case h.canCorrect(a.Identities) && strings.HasPrefix(h.name, segmentDirectory):
		return h.readSections(payload, a.Identities)
	case h.canCorrect(a.Identities):
		payload, err = h.correctSlots(payload, a.Identities)
	case len(a.Identities) > 0:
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

// complementIntervals takes disjoint intervals in order, and returns the times that they exclude.
func complementIntervals(intervals []Interval) (rest []Interval) {
	first := Time(0)
	for _, excluded := range intervals {
		rest, first = append(rest, Interval{first, excluded.First - 1}), excluded.Last+1
	}
	return append(rest, Interval{first, math.MaxInt64})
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
