package client

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// feedFilter selects the records of one shard that precede a gap of their slot in another shard's feed. They would arrive after
// newer records of their keys. The rules ascend by lastRecord, and the first that reaches a record applies to it.
type feedFilter []filterRule

type filterRule struct {
	// histories holds those of the scanned records. A recovered, restored or new shard repeats their numbers in another history.
	histories    []string
	lastRecord   uint64
	skippedSlots slot.Set
}

// formatCursor appends the rules after cursor to it, as in "7-12;7,9-500:0-99 200-299", so that a checkpoint retains them.
func (f feedFilter) formatCursor(cursor string) string {
	history, recordCount := parseHistory(cursor), parseRecordCount(cursor)
	for _, rule := range f {
		if rule.lastRecord > recordCount && (recordCount == 0 || slices.Contains(rule.histories, history)) {
			cursor += fmt.Sprintf(";%s-%d:%s", strings.Join(rule.histories, ","), rule.lastRecord, rule.skippedSlots)
		}
	}
	return cursor
}

// parseFilteredCursor is the inverse of formatCursor.
func parseFilteredCursor(text string) (cursor string, filter feedFilter, err error) {
	parts := strings.Split(text, ";")
	for _, part := range parts[1:] {
		id, slots, _ := strings.Cut(part, ":")
		histories, number, _ := strings.Cut(id, "-")
		rule := filterRule{histories: strings.Split(histories, ",")}
		if rule.lastRecord, err = strconv.ParseUint(number, 10, 64); err == nil {
			rule.skippedSlots, err = slot.ParseSet(slots)
		}
		if err != nil {
			return "", nil, newArgumentError("the cursor %.100q is invalid: %v", text, err)
		}
		filter = append(filter, rule)
	}
	return parts[0], filter, nil
}

func (f feedFilter) getSkippedSlots(id string) slot.Set {
	recordCount := parseRecordCount(id)
	for _, rule := range f {
		if rule.lastRecord >= recordCount && slices.Contains(rule.histories, parseHistory(id)) {
			return rule.skippedSlots
		}
	}
	return nil
}

func (f feedFilter) isSkipped(entry FeedEntry) bool {
	skippedSlots := f.getSkippedSlots(entry.ID)
	if len(skippedSlots) == 0 || isSlotEvent(entry) {
		return false
	}
	record, err := entry.DecodeRecord()
	// The keys of a record have one slot.
	key := record.Key
	if len(record.Effects) > 0 {
		key = record.Effects[0].Key
	} else if len(record.Steps) > 0 {
		key = record.Steps[0].Key
	}
	return err == nil && record.Command != "start" && skippedSlots.Contains(slot.ComputeSlot([]byte(key)))
}

func (f feedFilter) filterBatch(batch FeedBatch) FeedBatch {
	if len(f) > 0 {
		entries := slices.DeleteFunc(slices.Clone(batch.Entries), f.isSkipped)
		batch.Entries, batch.SkippedCount, batch.Cursor = entries, len(batch.Entries)-len(entries), f.formatCursor(batch.Cursor)
	}
	return batch
}

// shardEvent is a slot event after the cursor of start.
type shardEvent struct {
	slotEvent
	start *feedStart
}

// listEventsBackwards puts the newest event first, so each slots-in precedes its slots-out.
func (starts feedStarts) listEventsBackwards() (events []shardEvent) {
	for _, start := range starts {
		for _, event := range slices.Backward(start.events) {
			if !start.isSkipped(event) {
				events = append(events, shardEvent{event, start})
			}
		}
	}
	slices.SortStableFunc(events, func(a, b shardEvent) int {
		return cmp.Or(cmp.Compare(b.moveID, a.moveID), strings.Compare(a.command, b.command))
	})
	return events
}

// slotTrace follows a set of slots in each shard backwards through the moves.
type slotTrace struct {
	slots []slot.Set
	// movedSlots holds the traced slots of each slots-in, by its move ID.
	movedSlots map[int64]slot.Set
}

func (starts feedStarts) newSlotTrace() slotTrace {
	return slotTrace{make([]slot.Set, len(starts)), map[int64]slot.Set{}}
}

func (t slotTrace) revertEvent(event shardEvent) {
	slots := &t.slots[event.start.shard]
	if event.command == "slots-in" {
		t.movedSlots[event.moveID] = slots.ComputeIntersection(event.slots)
	}
	if *slots = slots.ComputeDifference(event.slots); event.command == "slots-out" {
		*slots = slots.ComputeUnion(t.movedSlots[event.moveID])
	}
}

// findTrimmedSlots returns, by shard, the served slots whose records lead back to that shard's cursor, if records precede that.
func (starts feedStarts) findTrimmedSlots(events []shardEvent) []slot.Set {
	trace := starts.newSlotTrace()
	for shard, start := range starts {
		trace.slots[shard] = start.servedSlots
	}
	for _, event := range events {
		trace.revertEvent(event)
	}
	for shard, start := range starts {
		if start.cursor == FeedBeginning {
			trace.slots[shard] = nil
		}
	}
	return trace.slots
}

// computeFilters sets the filter of each start that is not fixed. It fails if a fixed one would have to skip a further slot.
func (starts feedStarts) computeFilters() error {
	events, trace := starts.listEventsBackwards(), starts.newSlotTrace()
	addRule := func(start *feedStart, id string) {
		rule := filterRule{start.histories, parseRecordCount(id), trace.slots[start.shard]}
		if !start.isFixed() && (len(rule.skippedSlots) > 0 || len(start.filter) > 0) {
			start.filter = slices.Insert(start.filter, 0, rule)
		}
	}
	// After a repair, a shard can lose slots without a slots-out, and their new owner can trim its slots-reset.
	trimmedSlots := starts.findTrimmedSlots(events)
	for shard, start := range starts {
		start.addHistory(start.cursor)
		for other, slots := range trimmedSlots {
			if other != shard && !start.isFixed() {
				trace.slots[shard] = trace.slots[shard].ComputeUnion(slots.ComputeDifference(start.servedSlots))
			}
		}
		addRule(start, start.scanCursor)
	}
	for _, event := range events {
		if event.command == "slots-reset" { // The shard's earlier records of these slots precede the same gap.
			continue
		}
		source := event.start
		if _, hasArrival := trace.movedSlots[event.moveID]; event.command == "slots-out" && !hasArrival && starts.maySkipArrival(source, event.moveID) {
			trace.movedSlots[event.moveID] = event.slots
		}
		if event.command == "slots-out" && source.isFixed() && !source.filter.getSkippedSlots(event.id).ContainsAll(trace.movedSlots[event.moveID]) {
			return fmt.Errorf("%w: the cursor %s of shard %d precedes the slots-out %s, and the cursor %q of another shard may follow its slots-in: "+
				"use %[5]q for both", ErrFeedTrimmed, source.cursor, source.shard, event.id, FeedOldest)
		}
		trace.revertEvent(event)
		addRule(source, event.id)
	}
	return nil
}

// maySkipArrival reports whether a slots-in that follows no cursor can precede one. It can also be absent, during the move or after a restore.
func (starts feedStarts) maySkipArrival(source *feedStart, moveID int64) bool {
	return slices.ContainsFunc(starts, func(target *feedStart) bool {
		if target == source || target.cursor == FeedBeginning || source.isFixed() && target.isFixed() {
			return false
		}
		// The IDs in a shard's feed increase.
		return !slices.ContainsFunc(target.events, func(e slotEvent) bool { return e.moveID < moveID && !target.isSkipped(e) })
	})
}
