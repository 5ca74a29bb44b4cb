package archive

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// commitMargin is how far the feed is read beyond the target, for the writes that were proposed before it and committed later.
const commitMargin = 2 * time.Second

// Selection holds a base of each shard, and local copies of the records that follow it. Call Close to free those.
type Selection struct {
	Source
	// CompleteTime is the target, or for Latest the time before which every acknowledged write is included.
	CompleteTime Time

	archive *Archive
	target  Time
	shards  []*selectedShard
}

type selectedShard struct {
	*chainReader
	// spool is an unlinked file of spooledSection values. It bounds the memory to that of the shards being replayed.
	spool   *os.File
	encoder *gob.Encoder
}

type spooledSection struct {
	Start, End kv.FeedID
	// The writer had none of the records at AbsenceTime, and all of them at ReceiveTime.
	AbsenceTime, ReceiveTime Time
	Records                  []byte
}

// SelectInterval verifies that the archive has no gap in interval, and copies the records that
// lead up to its end to temporary files in workDirectory.
func (a *Archive) SelectInterval(ctx context.Context, interval Interval, workDirectory string) (*Selection, error) {
	s := &Selection{archive: a, target: interval.Last, CompleteTime: interval.Last}
	err := s.selectBases(ctx, interval.First, workDirectory)
	if err == nil {
		err = s.spoolSegments(ctx)
	}
	for _, shard := range s.shards {
		err = cmp.Or(err, shard.checkCompleteness(s.target))
		s.CompleteTime = min(s.CompleteTime, shard.completeTime)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// CountShards returns the number of shards that the cluster had.
func (s *Selection) CountShards() int { return len(s.shards) }

// Close deletes the temporary files.
func (s *Selection) Close() {
	for _, shard := range s.shards {
		shard.spool.Close()
	}
}

func (s *Selection) selectBases(ctx context.Context, limit Time, workDirectory string) error {
	bases, err := s.archive.listBases(ctx)
	if err != nil || len(bases) == 0 {
		return cmp.Or(err, errNoBase)
	}
	for shard, shardCount := 0, 1; shard < shardCount; shard++ {
		candidates := slices.DeleteFunc(bases[shard], func(id baseID) bool { return id.time > limit })
		if len(candidates) == 0 {
			return fmt.Errorf("shard %d has no base backup up to the time %v", shard, limit)
		}
		chain, err := s.openChain(ctx, candidates, limit)
		if err != nil {
			return err
		}
		base := chain.base
		if shard == 0 {
			s.Source, shardCount = base.Source, max(base.shardCount, 1)
		}
		if err := base.checkSource(s.Source); err != nil {
			return err
		}
		if expected := slot.NewEvenMap(shardCount).GetSlots(shard); !slices.Equal(base.slots, expected) {
			return fmt.Errorf("%s has the slots %v, but shard %d of %d has %v", base.name, base.slots, shard, shardCount, expected)
		}
		spool, err := createUnlinkedFile(workDirectory)
		if err != nil {
			return err
		}
		s.shards = append(s.shards, &selectedShard{chain, spool, gob.NewEncoder(spool)})
	}
	return nil
}

// openChain begins at the last of candidates. For Latest, it skips a base if its chain ended before a
// segment confirmed it, as when the writer is killed right after storing it.
func (s *Selection) openChain(ctx context.Context, candidates []baseID, limit Time) (*chainReader, error) {
	id := candidates[len(candidates)-1]
	base, err := s.archive.readObject(ctx, id.formatName(), nil)
	if err != nil {
		return nil, err
	}
	probe := newChainReader(id, base)
	for number := id.firstSegment; limit == Latest && len(candidates) > 1 && probe.completeTime < id.time; number++ {
		h, err := s.archive.readObject(ctx, formatSegmentName(number), nil)
		if errors.Is(err, os.ErrNotExist) {
			if later, listErr := s.archive.listSegments(ctx, number+1); listErr == nil && len(later) == 0 {
				probe.hasEnded = true
			}
		}
		if probe.acceptSegment(segment{h, number, number, err}); probe.err != nil {
			return nil, probe.err
		} else if probe.hasEnded {
			return s.openChain(ctx, candidates[:len(candidates)-1], limit)
		}
	}
	return newChainReader(id, base), nil
}

func (s *Selection) spoolSegments(ctx context.Context) error {
	first := uint64(math.MaxUint64)
	for _, shard := range s.shards {
		first = min(first, shard.firstSegment)
	}
	numbers, err := s.archive.listSegments(ctx, first)
	if err != nil {
		return err
	}
	readSections := func(h *header, stored io.Reader) error { return h.readSections(stored, s.archive.Identities) }
	for next := range s.archive.readSegments(ctx, first, numbers, readSections) {
		hasEnded := true
		for _, shard := range s.shards {
			absenceTime := shard.completeTime
			if part := shard.acceptSegment(next); part != nil && part.start != part.end {
				if err := shard.encoder.Encode(spooledSection{part.start, part.end, absenceTime, next.time, part.records}); err != nil {
					return err
				}
			}
			shard.hasEnded = shard.hasEnded || shard.completeTime >= s.target.addDuration(commitMargin)
			hasEnded = hasEnded && shard.hasEnded
		}
		if hasEnded {
			break
		}
	}
	return context.Cause(ctx)
}

func (s *selectedShard) checkCompleteness(target Time) error {
	switch {
	case s.completeTime >= target || target == Latest && s.err == nil && s.completeTime >= s.time:
		return nil
	case s.err != nil:
		return s.err
	case s.completeTime < s.time:
		return fmt.Errorf("no archived feed of shard %d follows its base backup of %v", s.shard, s.time)
	}
	return fmt.Errorf("the archived feed of shard %d ends or has a gap at %v, before %v", s.shard, s.completeTime, target)
}

// visitRecords visits the spooled records that follow the base, with their sections.
func (s *selectedShard) visitRecords(ctx context.Context, visit func(*kv.FeedRecord, *spooledSection) error) error {
	decoder := gob.NewDecoder(io.NewSectionReader(s.spool, 0, math.MaxInt64))
	for recordCount := countRecords(s.base.cursor); ctx.Err() == nil; {
		var spooled spooledSection
		if err := decoder.Decode(&spooled); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		part := section{start: spooled.Start, end: spooled.End, records: spooled.Records}
		err := part.visitRecords(func(record *kv.FeedRecord) error {
			if record.ID.Number <= recordCount {
				return nil
			}
			recordCount++
			return visit(record, &spooled)
		})
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
