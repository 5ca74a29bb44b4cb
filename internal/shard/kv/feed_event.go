package kv

import (
	"bytes"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

var eventKinds = map[Op]changereader.EventKind{OpSlotsOut: changereader.SlotsOut, OpSlotsIn: changereader.SlotsIn, OpSlotsReset: changereader.SlotsReset}

// DecodeEvent returns false unless r changes the slots of its shard. The caller sets the Index of event.
func (r *FeedRecord) DecodeEvent() (event changereader.Event, isEvent bool, err error) {
	change := &r.Changes[0]
	if change.Op < OpSlotsOut || change.Op > OpSlotsReset {
		return event, false, nil
	}
	event = changereader.Event{Kind: eventKinds[change.Op], MoveID: uint64(change.Amount)}
	if event.Slots, err = slot.ParseSet(string(bytes.Join(change.Keys, nil))); err != nil {
		return event, false, fmt.Errorf("the slots of feed record %v: %w", r.ID, err)
	}
	return event, true, nil
}
