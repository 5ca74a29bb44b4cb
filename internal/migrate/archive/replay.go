package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// readBase passes the two parts of b to consume.
func (s *Selection) readBase(ctx context.Context, b *base, consume func(document []byte, shardFile io.Reader) error) error {
	_, err := s.archive.readObject(ctx, b.formatName(), func(h *header, stored io.Reader) error {
		payload, err := h.decryptPayload(stored, s.archive.Identities)
		if err != nil {
			return err
		}
		document := make([]byte, h.documentSize)
		if _, err := io.ReadFull(payload, document); err != nil {
			return err
		}
		return consume(document, payload)
	})
	return err
}

// getStateTime returns the wall time that corresponds to the log time of a replayed part.
func (s *Selection) getStateTime(partIndex int) Time {
	return min(s.target, s.parts[partIndex].completeTime)
}

// isWholeShard reports whether the replayed state of l has the even share of its shard, and nothing else.
func (l *lineage) isWholeShard() bool {
	return l.base.header.shardCount > 0 && slices.Equal(l.slots, l.base.header.slots) && l.spans[0].last == 0
}

// replayPart loads the data of a part at the end of the interval into state, which must be new. Its other slots are outdated.
func (s *Selection) replayPart(ctx context.Context, partIndex int, state *kv.State) error {
	part := &s.parts[partIndex]
	err := s.readBase(ctx, part.base, func(_ []byte, shardFile io.Reader) error {
		reader, err := shardfile.NewReader(shardFile)
		if err != nil {
			return err
		}
		if err := cmp.Or(reader.VisitChunks(state.RestoreChunk), state.CheckRestored()); err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, shardFile)
		return err
	})
	if err != nil {
		return err
	}
	part.claims = backup.ListClaims(state.GetSlotStatus(), part.base.shard, part.slots)
	part.source = backup.SlotSource{Shard: part.base.shard, Slots: part.slots, FeedEnd: state.GetFeedEnd()}
	return cmp.Or(s.replaySpans(ctx, part, state), state.CheckIntegrity())
}

func (s *Selection) replaySpans(ctx context.Context, part *lineage, state *kv.State) error {
	isWholeShard, isTargetPassed := part.isWholeShard(), false
	for index, current := range part.spans {
		boundary, timeOffset, expectedNumber := timeBoundary{time: s.target}, raft.LogTime(0), current.first
		lastTime, logTimeLimit := part.base.time, raft.LogTime(math.MaxInt64)
		err := s.spools[current.chain].visitRecords(ctx, current.first, current.last, func(record *kv.FeedRecord, spooled *spooledSection) error {
			if record.ID.Number != expectedNumber {
				return fmt.Errorf("feed record %v does not have the expected number %d", record.ID, expectedNumber)
			}
			// The target's log time continues that of the slots-out. Rounding up keeps expiry times whole milliseconds.
			if expectedNumber++; index > 0 && record.ID.Number == current.first {
				timeOffset = raft.LogTime(time.Duration(state.GetTime()-record.LogTime).Truncate(time.Millisecond) + time.Millisecond)
			}
			isIncluded, err := boundary.isInPrefix(record, spooled)
			if record.LogTime += timeOffset; !isIncluded || record.ID.Number == current.last {
				logTimeLimit = min(logTimeLimit, record.LogTime)
			} else {
				lastTime = spooled.computeRecordTime(record)
			}
			if isIncluded {
				part.source.Shard, part.source.FeedEnd = current.shard, record.ID
			}
			switch {
			case !isIncluded:
				return err
			case isTargetPassed:
				return fmt.Errorf("the time %v is ambiguous, because the slots %v moved between leaders whose clocks differ: choose an earlier or later time", s.target, part.slots)
			case isWholeShard:
				return state.ReplayFeedRecord(record)
			}
			if index > 0 && record.ID.Number == current.first {
				part.claims = []slot.Claim{{Shard: current.shard, Version: uint64(current.enteringID), Slots: part.slots}}
			}
			state.ApplySlotRecord(record, part.slots)
			return nil
		})
		if err != nil {
			return err
		}
		// Lifetimes also elapse while a shard is idle.
		if !isTargetPassed {
			estimate := s.uptimes[current.chain].estimateLogTime(state, Interval{lastTime, s.target})
			state.AdvanceTime(min(max(s.logTimes[current.chain]+timeOffset, estimate), logTimeLimit))
		}
		isTargetPassed = isTargetPassed || boundary.laterTime != 0
	}
	return nil
}

// WriteBackup replays the shards in parallel, and writes their states as a temporary backup to unlinked files in directory.
func (s *Selection) WriteBackup(ctx context.Context, directory string, concurrency int) (*backup.Backup, error) {
	manifest := &backup.Manifest{
		ClusterID: s.ClusterID, Origin: s.Origin, StartTime: time.UnixMilli(int64(s.CompleteTime)).UTC(), Shards: make([]backup.ShardSummary, len(s.parts)),
	}
	if slices.ContainsFunc(s.parts, func(part lineage) bool { return !part.isWholeShard() }) {
		for index, part := range s.parts {
			manifest.Shards[index].Slots = part.slots.String()
		}
	}
	// The replay of that shard verifies the object's checksum.
	newest := slices.MaxFunc(s.parts, func(a, b lineage) int { return cmp.Compare(a.base.time, b.base.time) }).base
	err := s.readBase(ctx, newest, func(document []byte, _ io.Reader) error {
		manifest.Configuration = append([]byte(nil), document...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	assembled, err := backup.AssembleBackup(ctx, directory, manifest, concurrency, s.replayPart)
	if err != nil {
		return nil, err
	}
	for _, part := range s.parts {
		assembled.Claims, assembled.Sources = append(assembled.Claims, part.claims...), append(assembled.Sources, part.source)
	}
	return assembled, nil
}

// GetStateTime returns the wall time of the records of VisitChunks.
func (s *Selection) GetStateTime(partIndex int) time.Time {
	return time.UnixMilli(int64(s.getStateTime(partIndex)))
}

// GetSlots returns the slots whose records in VisitChunks are current.
func (s *Selection) GetSlots(partIndex int) slot.Set { return s.parts[partIndex].slots }

// VisitChunks visits a snapshot of a part at the end of the interval.
func (s *Selection) VisitChunks(ctx context.Context, partIndex int, visit func(chunk []byte) error) error {
	state := backup.NewState("")
	defer state.Close()
	if err := s.replayPart(ctx, partIndex, state); err != nil {
		return err
	}
	return backup.VisitStateChunks(ctx, state, visit)
}
