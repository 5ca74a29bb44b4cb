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
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// timeBoundary divides the records of one shard into a prefix up to time, and the rest.
type timeBoundary struct {
	time Time
	// laterTime is the highest time of a record after the prefix, or 0.
	laterTime Time
}

// isInPrefix takes each record in order. receiveTime limits the effect of a leader's clock that is ahead.
func (b *timeBoundary) isInPrefix(record *kv.FeedRecord, receiveTime Time) (bool, error) {
	recordTime := min(Time(record.WallTime), receiveTime)
	if recordTime > b.time {
		b.laterTime = max(b.laterTime, recordTime)
		return false, nil
	}
	if b.laterTime != 0 {
		return false, fmt.Errorf("the time %v is ambiguous, because the leader's clock went back from %v to %v at record %v: choose a time outside that interval",
			b.time, b.laterTime, recordTime, record.ID)
	}
	return true, nil
}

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
	isWholeShard, lastTime, logTimeLimit := part.isWholeShard(), part.base.time, raft.LogTime(math.MaxInt64)
	for index := 0; index < len(part.spans) && err == nil && logTimeLimit == math.MaxInt64; index++ {
		current, boundary, timeOffset := part.spans[index], timeBoundary{time: s.target}, raft.LogTime(0)
		expectedNumber := current.first
		err = s.spools[current.chain].visitRecords(ctx, current.first, current.last, func(record *kv.FeedRecord, spooled *spooledSection) error {
			if record.ID.Number != expectedNumber {
				return fmt.Errorf("feed record %v does not have the expected number %d", record.ID, expectedNumber)
			}
			// The target's log time continues that of the slots-out. Rounding up keeps expiry times whole milliseconds.
			if expectedNumber++; index > 0 && record.ID.Number == current.first {
				timeOffset = raft.LogTime(time.Duration(state.GetTime()-record.LogTime).Truncate(time.Millisecond) + time.Millisecond)
			}
			record.LogTime += timeOffset
			if isIncluded, err := boundary.isInPrefix(record, spooled.receiveTime); !isIncluded {
				logTimeLimit = min(logTimeLimit, record.LogTime)
				return err
			}
			switch lastTime = min(max(Time(record.WallTime), spooled.absenceTime), spooled.receiveTime); {
			case !isWholeShard:
				state.ApplySlotRecord(record, part.slots)
			case state.IsFeedActive():
				return state.ReplayFeedRecord(record)
			default:
				state.ApplyFeedRecord(record, nil)
			}
			return nil
		})
	}
	// Lifetimes also elapse while a shard is idle. The writer's clock bounds lastTime, so a leader's slow clock cannot expire the request IDs.
	idleDuration := time.Duration(max(0, s.getStateTime(partIndex)-lastTime)) * time.Millisecond
	state.AdvanceTime(min(state.GetTime().AddDuration(idleDuration), logTimeLimit))
	return cmp.Or(err, state.CheckIntegrity())
}

// WriteBackup replays the shards in parallel, and writes their states as a temporary backup to the empty directory.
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
	return backup.AssembleBackup(ctx, directory, manifest, concurrency, s.replayPart)
}

// GetStateTime returns the wall time of the records of VisitPart.
func (s *Selection) GetStateTime(partIndex int) time.Time {
	return time.UnixMilli(int64(s.getStateTime(partIndex)))
}

// VisitPart visits a snapshot of a part at the end of the interval.
func (s *Selection) VisitPart(ctx context.Context, partIndex int, visit func(kv.Record) error) error {
	state := kv.NewState()
	defer state.Close()
	visit = backup.FilterSlots(s.parts[partIndex].slots, visit)
	err := s.replayPart(ctx, partIndex, state)
	if err != nil {
		return err
	}
	snapshot := state.BeginSnapshot()
	defer snapshot.Close()
	var chunk []byte
	for isLast := false; !isLast && err == nil; {
		chunk, isLast = snapshot.AppendChunk(chunk[:0])
		err = cmp.Or(context.Cause(ctx), kv.DecodeSnapshotChunk(chunk, visit))
	}
	return err
}
