package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// Selection holds a base for each slot, and local copies of the records that follow it. Call Close to free those.
type Selection struct {
	Source
	// CompleteTime is the target, or for Latest the time before which every acknowledged write is included.
	CompleteTime Time

	archive *Archive
	target  Time
	// parts divide the slots. They are the shards, in order, unless slots have moved.
	parts  []lineage
	spools map[*chain]*spool
	index  *chainIndex
	// logTimes holds a log time that the shard of each chain had reached at target.
	logTimes map[*chain]raft.LogTime
	// uptimes replaces logTimes for the sections that have none.
	uptimes map[*chain]uptime
}

// SelectInterval verifies that the archive has no gap in interval, and copies the records that
// lead up to its end to temporary files in workDirectory.
func (a *Archive) SelectInterval(ctx context.Context, interval Interval, workDirectory string) (*Selection, error) {
	s := &Selection{archive: a, target: interval.Last, CompleteTime: interval.Last, spools: map[*chain]*spool{}, logTimes: map[*chain]raft.LogTime{}, uptimes: map[*chain]uptime{}}
	roots, err := s.selectBases(ctx, interval.First)
	if err == nil {
		err = s.spoolSegments(ctx, roots, interval, workDirectory)
	}
	for _, part := range s.parts {
		err = cmp.Or(err, part.checkCompleteness(s.target), part.checkInterruptions(interval))
		s.CompleteTime = min(s.CompleteTime, part.completeTime)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// CountParts returns the number of disjoint sets of slots that are replayed separately.
func (s *Selection) CountParts() int { return len(s.parts) }

// Close deletes the temporary files.
func (s *Selection) Close() {
	for _, spool := range s.spools {
		spool.file.Close()
	}
}

// selectBases returns lineages that have only a base and its slots.
func (s *Selection) selectBases(ctx context.Context, limit Time) (roots []lineage, err error) {
	ids, err := s.archive.listBasesNewestFirst(ctx)
	if err != nil || len(ids) == 0 {
		return nil, cmp.Or(err, errNoBase)
	}
	missing := slot.NewFullSet()
	for _, id := range slices.DeleteFunc(ids, func(id baseID) bool { return id.time > limit }) {
		b, err := s.archive.readBaseHeader(ctx, id)
		if err != nil {
			return nil, err
		}
		s.Source = cmp.Or(s.Source, b.header.Source)
		slots := missing.ComputeIntersection(b.header.slots)
		isUsable := len(slots) > 0
		if err = b.header.checkSource(s.Source); err == nil && isUsable {
			isUsable, err = s.archive.confirmBase(ctx, b)
		}
		if err != nil {
			return nil, err
		}
		if isUsable {
			roots, missing = append(roots, lineage{base: b, slots: slots}), missing.ComputeDifference(slots)
		}
		if len(missing) == 0 {
			return roots, nil
		}
	}
	return nil, fmt.Errorf("the slots %v have no base backup up to the time %v that an archived feed follows", missing, limit)
}

func (s *Selection) spoolSegments(ctx context.Context, roots []lineage, interval Interval, workDirectory string) error {
	firstSegments, first := map[uint64]uint64{}, roots[0].base.firstSegment // The map is by chain ID.
	for _, root := range roots {
		id, number := root.base.chainID, root.base.firstSegment
		firstSegments[id], first = min(number, cmp.Or(firstSegments[id], number)), min(first, number)
	}
	numbers, err := s.archive.listSegments(ctx, first)
	if err != nil {
		return err
	}
	s.index = newChainIndex(s.Source)
	readSections := func(h *header, stored io.Reader) error { return h.readSections(stored, s.archive.Identities) }
	for next := range s.archive.readSegments(ctx, first, numbers, readSections) {
		s.index.addSegment(next, func(c *chain, part *section) {
			// Log time can stop, but never runs faster than wall time.
			if excess := max(part.replyTime-s.target, 0); excess <= Time(time.Duration(part.logTime).Milliseconds()) {
				s.logTimes[c] = max(s.logTimes[c], part.logTime.AddDuration(-time.Duration(excess)*time.Millisecond))
			}
			if part.logTime == 0 {
				s.uptimes[c] = s.uptimes[c].addInterval(Interval{c.completeTime, part.completeTime})
			}
			firstNeeded, hasBase := firstSegments[c.id]
			if err != nil || part.start == part.end {
				return
			}
			if s.spools[c] == nil && (hasBase && next.number >= firstNeeded || len(part.events) > 0) {
				s.spools[c] = &spool{}
				s.spools[c].file, err = vfs.CreateUnlinkedFile(workDirectory)
			}
			if s.spools[c] != nil && err == nil {
				err = s.spools[c].addSection(part, c.completeTime, next.time)
			}
		})
		if err != nil {
			return fmt.Errorf("--work-dir: %w", err)
		}
		if next.err == nil && next.time < s.target {
			continue
		}
		needsNext := func(l lineage) bool {
			return !l.hasEnded && (l.completeTime < s.target || l.checkInterruptions(interval) != nil)
		}
		if s.followRoots(roots); !slices.ContainsFunc(s.parts, needsNext) {
			break
		}
	}
	s.followRoots(roots)
	return context.Cause(ctx)
}

func (s *Selection) followRoots(roots []lineage) {
	s.parts = nil
	for _, root := range roots {
		s.parts = append(s.parts, s.index.followBase(root.base, root.slots)...)
	}
	slices.SortFunc(s.parts, func(a, b lineage) int { return a.slots[0].First - b.slots[0].First })
}

func (l *lineage) checkCompleteness(target Time) error {
	switch {
	case l.completeTime >= target || target == Latest && l.err == nil && len(l.spans) > 0:
		return nil
	case l.err != nil:
		return l.err
	case len(l.spans) == 0:
		return fmt.Errorf("no archived feed of shard %d follows its base backup of %v", l.base.shard, l.base.time)
	}
	return fmt.Errorf("the archived feed of shard %d ends or has a gap at %v, before %v, for the slots %v", l.spans[len(l.spans)-1].shard, l.completeTime, target, l.slots)
}
