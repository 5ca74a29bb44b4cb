package sim

import (
	"fmt"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// slotConsumer follows one slot through the feeds of all shards (P9).
type slotConsumer struct {
	// source is the shard whose feed continues the slot. It is nil between the two records of the move awaitedID.
	source    *shardChecker
	awaitedID int64
	// timestamp is that of the slot's last record.
	timestamp kv.Timestamp
	// values is built from the records alone, except after a reset. It omits movingSlot.expiringKey.
	values  map[string]string
	audited auditedState
}

// auditedState describes the last call of checkBalances.
type auditedState struct {
	model    *slotModel
	dataHash uint64
}

func (c *shardChecker) consumeFeed() {
	var records []kv.FeedRecord
	c.world.requireSuccess(c.state.ReadFeed(c.cursor, func(id kv.FeedID, encoded []byte) bool {
		records, c.cursor = append(records, kv.FeedRecord{}), id
		c.world.requireSuccess(records[len(records)-1].DecodeRecord(id, append([]byte(nil), encoded...)))
		return true
	}))
	for _, record := range records {
		for index := range record.Changes {
			c.consumeChange(&record.Changes[index], record.Timestamp)
		}
	}
}

func (c *shardChecker) consumeChange(change *kv.FeedChange, timestamp kv.Timestamp) {
	for _, s := range c.world.slots {
		if change.Op >= kv.OpSlotsOut && change.Op <= kv.OpSlotsReset && isSlotListed(string(change.Keys[0]), s.number) {
			c.checkTimestamp(s, change.Op, timestamp)
			c.consumeSlotsEvent(s, change)
		}
	}
	for _, effect := range change.Effects {
		switch s := c.world.findSlot(effect.Key); {
		case s == nil:
		case s.consumer.source != c:
			c.world.reportViolation(CheckFeed, "the feed of %v changes %s, but continues no earlier record of its slot", c, effect.Key)
		case effect.Kind.IsKeyEffect():
			c.checkTimestamp(s, change.Op, timestamp)
			s.consumer.values[string(effect.Key)] = string(effect.Value)
		}
	}
}

func isSlotListed(ranges string, number int) bool {
	for text := range strings.FieldsSeq(ranges) {
		var first, last int
		if _, err := fmt.Sscanf(text, "%d-%d", &first, &last); err == nil && first <= number && number <= last {
			return true
		}
	}
	return false
}

func (c *shardChecker) consumeSlotsEvent(s *movingSlot, event *kv.FeedChange) {
	switch consumer := &s.consumer; {
	case event.Op == kv.OpSlotsOut && consumer.source == c:
		consumer.source, consumer.awaitedID = nil, event.Amount
	case event.Op == kv.OpSlotsIn && consumer.source == nil && consumer.awaitedID == event.Amount:
		consumer.source = c
	case event.Op == kv.OpSlotsReset:
		consumer.source = c
		for _, key := range s.generator.NewFullRead().Keys {
			value, _ := c.state.GetValue([]byte(key.Name))
			consumer.values[key.Name] = string(value)
		}
	default:
		c.world.reportViolation(CheckFeed, "the record %s %d of %v for slot %d follows neither that shard's records nor the matching release",
			event.Op.GetName(), event.Amount, c, s.number)
	}
}

func (c *shardChecker) checkConsumer(s *movingSlot) {
	for _, key := range s.generator.NewFullRead().Keys {
		if expected, _ := c.state.GetValue([]byte(key.Name)); s.consumer.source != c || s.consumer.values[key.Name] != string(expected) {
			c.world.reportViolation(CheckFeed, "the feeds yield %s = %q from %v, expected %q from %v", key.Name, s.consumer.values[key.Name], s.consumer.source, expected, c)
		}
	}
}
