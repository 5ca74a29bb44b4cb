package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// readSlots passes a shard file with the data of slots to consume.
func (b *Backup) readSlots(ctx context.Context, slots slot.Set, consume func(io.Reader) error) error {
	if shards := b.findShards(slots); len(shards) == 1 && slices.Equal(b.slotMap.GetSlots(shards[0]), slots) && !b.Manifest.statesSlots() {
		file, err := b.openShardFile(shards[0])
		if err != nil {
			return err
		}
		defer file.Close()
		return b.streamRaisedFile(file, consume)
	}
	return b.mergeSlots(ctx, slots, func(state *kv.State, logTime raft.LogTime) error {
		return streamState(state, shardfile.Header{LogTime: logTime}, consume)
	})
}

// readDisabledSlots is readSlots with a slot table, in which slots await a reassignment. Another shard may serve them.
func (b *Backup) readDisabledSlots(ctx context.Context, slots slot.Set, claims []slot.Claim, consume func(io.Reader) error) error {
	return b.mergeSlots(ctx, slots, func(state *kv.State, logTime raft.LogTime) error {
		state.DisableRestoredSlots(slots, claims)
		return streamState(state, shardfile.Header{LogTime: logTime}, consume)
	})
}

// findShards returns the backup's shards that hold slots.
func (b *Backup) findShards(slots slot.Set) []int {
	return slices.DeleteFunc(slot.ListShards(b.slotMap.CountShards()), func(shard int) bool { return !b.slotMap.GetSlots(shard).Intersects(slots) })
}

// checkMemoryLimit returns an error if one of shards combines several shards of the backup, and would then refuse
// writes. A shard that was already full at the backup remains restorable.
func (b *Backup) checkMemoryLimit(ctx context.Context, cluster *topology.Cluster, concurrency int, shards []int) error {
	slotMap := cluster.BuildSlotMap()
	return runForShards(ctx, shards, concurrency, func(ctx context.Context, shard int) error {
		slots := slotMap.GetSlots(shard)
		if len(b.findShards(slots)) <= 1 {
			return nil
		}
		return b.mergeSlots(ctx, slots, func(state *kv.State, _ raft.LogTime) error {
			if usage := state.GetDataSize(); usage >= cluster.MemoryLimit {
				return fmt.Errorf("the data needs %d bytes of memory, and the limit is %d; nothing was modified: use more shards, or raise memory_limit_mib "+
					"(if the backup has that setting: run leasekv init, then leasekv setting set, then restore)", usage, cluster.MemoryLimit)
			}
			return nil
		})
	})
}

// mergeSlots passes a state with the data of slots to consume.
func (b *Backup) mergeSlots(ctx context.Context, slots slot.Set, consume func(*kv.State, raft.LogTime) error) error {
	// Each shard has its own log clock. The merged shard continues the one that is furthest ahead.
	shards, logTime := b.findShards(slots), raft.LogTime(0)
	for _, shard := range shards {
		logTime = max(logTime, b.Manifest.Shards[shard].LogTime)
	}
	var cursors []*recordCursor
	for _, shard := range shards {
		file, err := b.openShardFile(shard)
		if err != nil {
			return err
		}
		defer file.Close()
		reader, err := shardfile.NewReader(file)
		if err != nil {
			return err
		}
		// A file also holds the records of slots that its shard was importing or purging.
		selected := slots.ComputeIntersection(b.slotMap.GetSlots(shard))
		cursors = append(cursors, &recordCursor{reader: reader, slots: selected, timeShift: computeTimeShift(reader.Header.LogTime, logTime)})
	}
	state := NewState(b.scratchDirectory)
	defer state.Close()
	state.AdvanceTime(logTime)
	state.ObserveTimestamp(b.Manifest.CutTimestamp)
	if err := mergeRecords(ctx, state, cursors); err != nil {
		return err
	}
	if err := state.SealMergedIDs(); err != nil {
		return err
	}
	return consume(state, logTime)
}

// computeTimeShift rounds up, so that expiry times remain whole milliseconds and none is early.
func computeTimeShift(from, to raft.LogTime) raft.LogTime {
	const unit = raft.LogTime(time.Millisecond)
	return (min(to-from, math.MaxInt64-unit) + unit - 1) / unit * unit
}

// recordCursor yields the records of one shard file that belong to slots, on the merged log clock.
type recordCursor struct {
	reader    *shardfile.Reader
	slots     slot.Set
	timeShift raft.LogTime
	// records are those of the current chunk. The last of the file is its trailer.
	records []kv.Record
	next    int
}

// peekRecord returns the next record, which is valid until the following one is returned.
func (c *recordCursor) peekRecord(ctx context.Context) (*kv.Record, error) {
	for c.next == len(c.records) {
		c.records, c.next = c.records[:0], 0
		chunk, err := c.reader.ReadChunk()
		if err = cmp.Or(err, context.Cause(ctx)); err == nil {
			err = kv.DecodeSnapshotChunk(chunk, c.collectRecord)
		}
		if err != nil {
			return nil, err
		}
	}
	return &c.records[c.next], nil
}

func (c *recordCursor) collectRecord(record kv.Record) error {
	if record.Kind != kv.RecordHeader && record.Kind != kv.RecordTrailer && !c.slots.Contains(record.GetSlot()) {
		return nil
	}
	if record.Time != 0 {
		record.Time += min(c.timeShift, math.MaxInt64-record.Time)
	}
	c.records = append(c.records, record)
	return nil
}

// getMergeOrder puts the header, sealed request IDs, keys, holds and payments first, then the debits and credits by expiry time, and the trailer last.
func getMergeOrder(record *kv.Record) uint64 {
	switch record.Kind {
	case kv.RecordHeader, kv.RecordSealedID, kv.RecordKey, kv.RecordHolds, kv.RecordPayment:
		return 0
	case kv.RecordRequest:
		return uint64(record.Time)
	}
	return math.MaxUint64
}

// mergeRecords adds the request IDs in order of expiry, because a State keeps each one for at
// least as long as those before it.
func mergeRecords(ctx context.Context, state *kv.State, cursors []*recordCursor) error {
	for order := uint64(0); order < math.MaxUint64; {
		nextOrder := uint64(math.MaxUint64)
		for _, cursor := range cursors {
			cursorOrder, err := addRecordsUpTo(ctx, state, cursor, order)
			if err != nil {
				return err
			}
			nextOrder = min(nextOrder, cursorOrder)
		}
		order = nextOrder
	}
	return nil
}

// addRecordsUpTo returns the merge order of the first record that it has left in cursor.
func addRecordsUpTo(ctx context.Context, state *kv.State, cursor *recordCursor, maxOrder uint64) (uint64, error) {
	for ; ; cursor.next++ {
		record, err := cursor.peekRecord(ctx)
		if err != nil {
			return 0, err
		}
		if order := getMergeOrder(record); order > maxOrder {
			return order, nil
		}
		if err := state.AddRecord(record); err != nil {
			return 0, err
		}
		if state.GetDataSize() > kv.MaxMemoryUsage {
			return 0, fmt.Errorf("the data needs more than %d bytes of memory, the limit of one shard: use more shards", kv.MaxMemoryUsage)
		}
	}
}
