package client

import (
	"bytes"
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// feedMerger drives a changereader.Reader. The goroutine of visitBatches owns it, and the others pass it tasks.
type feedMerger struct {
	reader    changereader.Reader[FeedEntry]
	startTime time.Time
	tasks     chan func()
	// pages holds the undelivered page of each shard.
	pages map[int]pendingPage
	// ready holds batches that need no order.
	ready []FeedBatch
}

type pendingPage struct {
	FeedBatch
	filter feedFilter
	// isTaken is closed with the page's last batch.
	isTaken chan struct{}
}

func newFeedMerger() *feedMerger {
	return &feedMerger{startTime: time.Now(), tasks: make(chan func()), pages: map[int]pendingPage{}}
}

func (m *feedMerger) convertTime(localTime time.Time) clock.Instant {
	return clock.Instant(localTime.Sub(m.startTime))
}

// The methods that take a context report whether they were done before its end.

func (m *feedMerger) submitTask(ctx context.Context, task func()) bool {
	select {
	case m.tasks <- task:
		return true
	case <-ctx.Done():
		return false
	}
}

func (m *feedMerger) sendUnordered(ctx context.Context, batch FeedBatch) bool {
	return m.submitTask(ctx, func() { m.ready = append(m.ready, batch) })
}

func (m *feedMerger) setShardCount(ctx context.Context, requestTime time.Time, shardCount int) bool {
	return m.submitTask(ctx, func() { m.reader.SetShardCount(m.convertTime(requestTime), shardCount) })
}

// sendPage returns once the reader needs the shard's next page.
func (m *feedMerger) sendPage(ctx context.Context, batch FeedBatch, filter feedFilter) bool {
	pending := pendingPage{batch, filter, make(chan struct{})}
	page := changereader.Page[FeedEntry]{
		Shard: batch.Shard, Records: batch.Entries, Events: listSlotEvents(batch.Entries), RequestTime: m.convertTime(batch.CompleteTime),
		IsAtEnd: !batch.CompleteTime.IsZero(), Timestamp: batch.status.timestamp, ServedSlots: batch.status.servedSlots,
	}
	m.submitTask(ctx, func() {
		m.pages[batch.Shard] = pending
		m.reader.AddPage(m.convertTime(time.Now()), page)
	})
	select {
	case <-pending.isTaken:
		return true
	case <-ctx.Done():
		return false
	}
}

// visitBatches returns true if visit has ended the iteration, and false if ctx has.
func (m *feedMerger) visitBatches(ctx context.Context, visit func(FeedBatch) bool) bool {
	for ctx.Err() == nil {
		if batch, found := m.takeBatch(); found {
			if !visit(batch) {
				return true
			}
			continue
		}
		select {
		case task := <-m.tasks:
			task()
		case <-ctx.Done():
		}
	}
	return false
}

func (m *feedMerger) takeBatch() (batch FeedBatch, found bool) {
	if len(m.ready) > 0 {
		batch, m.ready = m.ready[0], m.ready[1:]
	} else if part, found := m.reader.TakeBatch(); found {
		batch = m.convertBatch(part)
	} else {
		return batch, false
	}
	batch.ResolvedTimestamp = int64(m.reader.GetResolved().RoundDown())
	return batch, true
}

func (m *feedMerger) convertBatch(part changereader.Batch[FeedEntry]) FeedBatch {
	page := m.pages[part.Shard]
	if page.Entries = part.Records; part.EndsPage {
		delete(m.pages, part.Shard)
		close(page.isTaken)
	} else {
		page.Cursor, page.CompleteTime = part.Records[len(part.Records)-1].ID, time.Time{}
	}
	return page.filter.filterBatch(page.FeedBatch)
}

// isSlotEvent matches no key or value, because quotes inside strings are escaped.
func isSlotEvent(entry FeedEntry) bool {
	return bytes.Contains(entry.Data, []byte(`"command":"slots-`))
}

var eventKinds = map[string]changereader.EventKind{"slots-out": changereader.SlotsOut, "slots-in": changereader.SlotsIn, "slots-reset": changereader.SlotsReset}

// listSlotEvents omits the slots, which the order does not depend on.
func listSlotEvents(entries []FeedEntry) (events []changereader.Event) {
	for index, entry := range entries {
		if !isSlotEvent(entry) {
			continue
		}
		if record, err := entry.DecodeRecord(); err == nil && eventKinds[record.Command] != 0 {
			events = append(events, changereader.Event{Index: index, Kind: eventKinds[record.Command], MoveID: uint64(record.Amount)})
		}
	}
	return events
}
