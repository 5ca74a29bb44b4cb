// Package changereader merges the feeds of all shards, so that the records of each slot stay in order across moves, and
// computes the resolved timestamp (docs/internals/cuts.md). It has no clock, goroutine or I/O: a driver reads the pages.
package changereader

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// EventKind says how a record changes the slots of its shard.
type EventKind uint8

// The kinds correspond to the feed's slots-out, slots-in and slots-reset.
const (
	SlotsOut EventKind = iota + 1
	SlotsIn
	SlotsReset
)

// Event describes the record at Index. The MoveIDs in a shard's feed increase.
type Event struct {
	Index  int
	Kind   EventKind
	MoveID uint64
	Slots  slot.Set
}

// Page is the reply to one linearizable read of a shard's feed. Its records follow those of the previous page without a gap.
type Page[R any] struct {
	Shard   int
	Records []R
	// Events is in the order of Records.
	Events []Event
	// RequestTime precedes the read.
	RequestTime clock.Instant
	// IsAtEnd is true if no record followed. The shard then served ServedSlots, and each of its later entries exceeds Timestamp.
	IsAtEnd     bool
	Timestamp   Timestamp
	ServedSlots slot.Set
}

// Batch is a part of a page.
type Batch[R any] struct {
	Shard   int
	Records []R
	// The Index of each of Events refers to Records.
	Events []Event
	// EndsPage is true for the last part. The reader then needs the shard's next page.
	EndsPage bool
}

// Reader orders the pages of all shards. A slots-in follows the slots-out with the same ID. A slots-reset names no source, so it follows
// the earlier records of all other shards. That needs no state besides the cursors: those records are either behind a cursor, or are
// found by reading to the end. The zero value is ready for use.
type Reader[R any] struct {
	// shards is indexed by number. It had every shard at listTime.
	shards   []shardProgress[R]
	listTime clock.Instant
	hasList  bool
	// nextShard rotates, so that no shard starves another.
	nextShard int
	resolved  resolvedSlots
}

type shardProgress[R any] struct {
	// page holds what has yet to be delivered, if hasPage. The driver had it at receiveTime.
	page        Page[R]
	hasPage     bool
	receiveTime clock.Instant
	// Every record that was committed before completeTime has been delivered, if isComplete.
	completeTime clock.Instant
	isComplete   bool
	// moveID is that of the last delivered event, or of a slots-in or slots-reset that is the next record.
	moveID uint64
}

// SetShardCount takes the result of a linearizable read of the list of shards, which began after requestTime.
func (r *Reader[R]) SetShardCount(requestTime clock.Instant, shardCount int) {
	r.listTime, r.hasList = requestTime, true
	if missingCount := shardCount - len(r.shards); missingCount > 0 {
		r.shards = append(r.shards, make([]shardProgress[R], missingCount)...)
	}
}

// CountShards returns the highest argument of SetShardCount. The driver must keep reading each of these shards, and their list.
func (r *Reader[R]) CountShards() int { return len(r.shards) }

// NeedsPage reports whether all records of shard have been delivered.
func (r *Reader[R]) NeedsPage(shard int) bool { return !r.shards[shard].hasPage }

// AddPage takes a page that was received before now. It requires NeedsPage.
func (r *Reader[R]) AddPage(now clock.Instant, page Page[R]) {
	progress := &r.shards[page.Shard]
	if progress.hasPage {
		panic(fmt.Sprintf("changereader: shard %d has %d undelivered records, and gets another page", page.Shard, len(progress.page.Records)))
	}
	progress.page, progress.hasPage, progress.receiveTime = page, true, now
	progress.recordNextArrival()
}

// TakeBatch returns the next records that may be delivered, or false if that needs another page or list. A page without records yields a batch too.
func (r *Reader[R]) TakeBatch() (batch Batch[R], found bool) {
	for range r.shards {
		shard := r.nextShard % len(r.shards)
		r.nextShard = shard + 1
		if progress := &r.shards[shard]; progress.hasPage && r.isReleased(shard) {
			return r.splitPage(progress), true
		}
	}
	return batch, false
}

// GetResolved returns a timestamp up to which the records of every slot have been delivered, or 0. It never decreases.
func (r *Reader[R]) GetResolved() Timestamp { return r.resolved.getMinimum() }

// ListUnresolved returns the slots that keep GetResolved below timestamp.
func (r *Reader[R]) ListUnresolved(timestamp Timestamp) slot.Set {
	return r.resolved.listBelow(timestamp)
}

// findNextArrival returns the next record if that is a slots-in or slots-reset.
func (p *shardProgress[R]) findNextArrival() (event Event, found bool) {
	if events := p.page.Events; len(events) > 0 && events[0].Index == 0 && events[0].Kind != SlotsOut {
		return events[0], true
	}
	return event, false
}

// recordNextArrival lets shards that wait for each other's slots-reset proceed.
func (p *shardProgress[R]) recordNextArrival() {
	if arrival, found := p.findNextArrival(); found {
		p.moveID = arrival.MoveID
	}
}

// isReleased reports whether the records that must precede the next one of target have been delivered.
func (r *Reader[R]) isReleased(target int) bool {
	arrival, isArrival := r.shards[target].findNextArrival()
	if !isArrival {
		return true
	}
	receiveTime := r.shards[target].receiveTime
	areAllPast := r.hasList && r.listTime > receiveTime
	for shard := range r.shards {
		other := &r.shards[shard]
		if arrival.Kind == SlotsIn && shard != target && other.moveID == arrival.MoveID {
			return true
		}
		areAllPast = areAllPast && (shard == target || other.moveID >= arrival.MoveID || other.isComplete && other.completeTime > receiveTime)
	}
	return areAllPast
}

// splitPage removes the records before the next slots-in or slots-reset other than the first record.
func (r *Reader[R]) splitPage(progress *shardProgress[R]) Batch[R] {
	page := &progress.page
	batch := Batch[R]{Shard: page.Shard, Records: page.Records, Events: page.Events, EndsPage: true}
	if index := slices.IndexFunc(page.Events, func(event Event) bool { return event.Index > 0 && event.Kind != SlotsOut }); index >= 0 {
		recordCount := page.Events[index].Index
		batch = Batch[R]{Shard: page.Shard, Records: page.Records[:recordCount:recordCount], Events: page.Events[:index:index]}
		page.Records, page.Events = page.Records[recordCount:], slices.Clone(page.Events[index:])
		for index := range page.Events {
			page.Events[index].Index -= recordCount
		}
	}
	for _, event := range batch.Events {
		progress.moveID = max(progress.moveID, event.MoveID)
	}
	if !batch.EndsPage {
		progress.recordNextArrival()
		return batch
	}
	if page.IsAtEnd {
		progress.completeTime, progress.isComplete = page.RequestTime, true
		r.resolved.raiseSlots(page.ServedSlots, page.Timestamp)
	}
	*page, progress.hasPage = Page[R]{}, false
	return batch
}
