package client

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// feedOrder keeps each key's records in order across a move: it delivers a slots-in only after the slots-out with the same ID.
// A slots-reset names no source, so it follows the earlier records of all other shards.
// That needs no state in the checkpoint, because those records are either behind a cursor, or are found by reading to the end.
type feedOrder struct {
	mutex sync.Mutex
	// shards is indexed by number. It had every shard at listTime.
	shards   []feedProgress
	listTime time.Time
}

type feedProgress struct {
	completeTime time.Time
	// moveID is that of the last delivered slots-out, or of a later slots-in or slots-reset. The IDs in a shard's feed increase.
	moveID int64
}

func (o *feedOrder) runLocked(task func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	task()
}

// isReleased reports whether the records that precede the arrival of slots, which was committed before receiveTime, have been delivered.
func (o *feedOrder) isReleased(target int, moveID int64, isReset bool, receiveTime time.Time) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	areAllPast := o.listTime.After(receiveTime)
	for shard, progress := range o.shards {
		if !isReset && shard != target && progress.moveID == moveID {
			return true
		}
		areAllPast = areAllPast && (shard == target || progress.moveID >= moveID || progress.completeTime.After(receiveTime))
	}
	return areAllPast
}

// isSlotEvent matches no key or value, because quotes inside strings are escaped.
func isSlotEvent(entry FeedEntry) bool {
	return bytes.Contains(entry.Data, []byte(`"command":"slots-`))
}

// sendInOrder passes batch to send, in several parts if it has a slots-in or slots-reset. It reports whether all were delivered.
func (o *feedOrder) sendInOrder(ctx context.Context, batch FeedBatch, send func(FeedBatch) bool) bool {
	var moveID int64
	for index := 0; index < len(batch.Entries); index++ {
		if !isSlotEvent(batch.Entries[index]) {
			continue
		}
		record, err := batch.Entries[index].DecodeRecord()
		isReset := record.Command == "slots-reset"
		if moveID = record.Amount; err != nil || record.Command != "slots-in" && !isReset {
			continue
		}
		if index > 0 && !send(FeedBatch{Shard: batch.Shard, Entries: batch.Entries[:index:index], Cursor: batch.Entries[index-1].ID}) {
			return false
		}
		batch.Entries, index = batch.Entries[index:], 0
		o.runLocked(func() { o.shards[batch.Shard].moveID = moveID })
		receiveTime := time.Now()
		if !clock.PollUntil(ctx, minFeedInterval, minFeedInterval, func() bool { return o.isReleased(batch.Shard, moveID, isReset, receiveTime) }) {
			return false
		}
	}
	if !send(batch) {
		return false
	}
	o.runLocked(func() {
		progress := &o.shards[batch.Shard]
		if progress.moveID = max(progress.moveID, moveID); !batch.CompleteTime.IsZero() {
			progress.completeTime = batch.CompleteTime
		}
	})
	return true
}
