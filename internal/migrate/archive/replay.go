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

// readBase passes the two parts of the base of shard to consume.
func (s *Selection) readBase(ctx context.Context, shard *selectedShard, consume func(document []byte, shardFile io.Reader) error) error {
	_, err := s.archive.readObject(ctx, shard.formatName(), func(h *header, stored io.Reader) error {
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

// getStateTime returns the wall time that corresponds to the log time of a replayed shard.
func (s *Selection) getStateTime(shard int) Time { return min(s.target, s.shards[shard].completeTime) }

// replayShard loads the data of a shard at the end of the interval into state, which must be new.
func (s *Selection) replayShard(ctx context.Context, shardIndex int, state *kv.State) error {
	shard := s.shards[shardIndex]
	err := s.readBase(ctx, shard, func(_ []byte, shardFile io.Reader) error {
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
	boundary, lastTime, logTimeLimit := timeBoundary{time: s.target}, shard.time, raft.LogTime(math.MaxInt64)
	err = shard.visitRecords(ctx, func(record *kv.FeedRecord, part *spooledSection) error {
		if isIncluded, err := boundary.isInPrefix(record, part.ReceiveTime); !isIncluded {
			logTimeLimit = min(logTimeLimit, record.LogTime)
			return err
		}
		if op := record.Changes[0].Op; op == kv.OpSlotsOut || op == kv.OpSlotsIn || op == kv.OpSlotsReset {
			return fmt.Errorf("the shard's slots change at record %v, and this release cannot replay that", record.ID)
		}
		if lastTime = min(max(Time(record.WallTime), part.AbsenceTime), part.ReceiveTime); state.IsFeedActive() {
			return state.ReplayFeedRecord(record)
		}
		state.ApplyFeedRecord(record, nil)
		return nil
	})
	// Lifetimes also elapse while a shard is idle. The writer's clock bounds lastTime, so a leader's slow clock cannot expire the request IDs.
	idleDuration := time.Duration(max(0, s.getStateTime(shardIndex)-lastTime)) * time.Millisecond
	state.AdvanceTime(min(state.GetTime().AddDuration(idleDuration), logTimeLimit))
	return cmp.Or(err, state.CheckIntegrity())
}

// WriteBackup replays the shards in parallel, and writes their states as a temporary backup to the empty directory.
func (s *Selection) WriteBackup(ctx context.Context, directory string, concurrency int) (*backup.Backup, error) {
	manifest := &backup.Manifest{
		ClusterID: s.ClusterID, Origin: s.Origin, StartTime: time.UnixMilli(int64(s.CompleteTime)).UTC(), Shards: make([]backup.ShardSummary, len(s.shards)),
	}
	// The replay of that shard verifies the object's checksum.
	newest := slices.MaxFunc(s.shards, func(a, b *selectedShard) int { return cmp.Compare(a.time, b.time) })
	err := s.readBase(ctx, newest, func(document []byte, _ io.Reader) error {
		manifest.Configuration = append([]byte(nil), document...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return backup.AssembleBackup(ctx, directory, manifest, concurrency, s.replayShard)
}

// GetStateTime returns the wall time of the records of VisitShard.
func (s *Selection) GetStateTime(shard int) time.Time {
	return time.UnixMilli(int64(s.getStateTime(shard)))
}

// VisitShard visits a snapshot of shard at the end of the interval.
func (s *Selection) VisitShard(ctx context.Context, shard int, visit func(kv.Record) error) error {
	state := kv.NewState()
	defer state.Close()
	err := s.replayShard(ctx, shard, state)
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

// VisitChanges visits the records that the state at the end of the interval includes, and that at startTime does not, shard by shard.
func (s *Selection) VisitChanges(ctx context.Context, startTime Time, visit func(shard int, record *kv.FeedRecord) error) error {
	for _, shard := range s.shards {
		start, end := timeBoundary{time: startTime}, timeBoundary{time: s.target}
		err := shard.visitRecords(ctx, func(record *kv.FeedRecord, part *spooledSection) error {
			isEarlier, startErr := start.isInPrefix(record, part.ReceiveTime)
			isIncluded, endErr := end.isInPrefix(record, part.ReceiveTime)
			if err := cmp.Or(startErr, endErr); err != nil || isEarlier || !isIncluded {
				return err
			}
			return visit(shard.shard, record)
		})
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard.shard, err)
		}
	}
	return nil
}
