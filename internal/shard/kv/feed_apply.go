package kv

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ApplyFeedRecord repeats the effects of record on a copy of its source, and advances the log time to record.LogTime. It adds
// nothing to the feed of s. Unless includesKey is nil, it selects the keys, with the holds and request IDs that they own.
// The caller must apply each record once, in order. Adding to record.LogTime shifts every time in the record.
func (s *State) ApplyFeedRecord(record *FeedRecord, includesKey func(key []byte) bool) {
	s.AdvanceTime(record.LogTime)
	s.ObserveTimestamp(record.Timestamp)
	for changeIndex := range record.Changes {
		effects := record.Changes[changeIndex].Effects
		s.sweepExpired(sweepBudgetPerKey * len(effects))
		for index := range effects {
			if effect := &effects[index]; includesKey == nil || includesKey(effect.Key) {
				if effect.Kind.IsKeyEffect() {
					s.changes.recordChange(effect.Key)
				}
				s.storeEffect(effect, effect.computeExpiry(record.LogTime))
			}
		}
	}
}

// ApplySlotRecord is ApplyFeedRecord for slots, whose records may come from several shards in turn. Lifetimes
// differ slightly between those, so only a record removes a key, and a request ID may be used again before it expires here.
func (s *State) ApplySlotRecord(record *FeedRecord, slots slot.Set) {
	if !s.feed.isActive() {
		s.configureFeed(Stamp{FeedCapacity: MinFeedCapacity}, 0) // An active feed retains expired keys.
	}
	s.AdvanceTime(record.LogTime)
	s.ObserveTimestamp(record.Timestamp)
	for changeIndex := range record.Changes {
		for index := range record.Changes[changeIndex].Effects {
			effect := &record.Changes[changeIndex].Effects[index]
			if !slots.Contains(slot.ComputeSlot(effect.Key)) {
				continue
			}
			if s.sweepExpired(sweepBudgetPerKey); !effect.Kind.IsKeyEffect() {
				s.removeEarlierUse(effect)
			}
			s.storeEffect(effect, effect.computeExpiry(record.LogTime))
		}
	}
}

// ReplayFeedRecord is ApplyFeedRecord for a State that was restored from a whole snapshot. It also continues the feed
// of s, or begins it with record 1 and DefaultFeedCapacity, and refuses a record that is not the next of the same history.
func (s *State) ReplayFeedRecord(record *FeedRecord) error {
	f := &s.feed
	if !f.isActive() && record.ID.Number == 1 {
		s.keys.retainExpiredKeys(s.GetTime())
		f.feedSettings = feedSettings{capacity: DefaultFeedCapacity, historyStarts: []FeedID{{History: record.ID.History}}}
		f.settingsHash = f.computeHash()
	}
	if !f.isActive() || record.ID != (FeedID{History: f.historyStarts[len(f.historyStarts)-1].History, Number: f.ring.end.recordCount + 1}) {
		return fmt.Errorf("feed record %v does not follow %v", record.ID, s.GetFeedEnd())
	}
	s.ApplyFeedRecord(record, nil)
	f.addRecord(record.Encoded)
	return nil
}

func (s *State) storeEffect(effect *FeedEffect, expiry raft.LogTime) {
	if effect.Kind.IsKeyEffect() {
		if !s.hasExtendedRecords() && decodeUnixExpiry(effect.attributes) != 0 {
			s.observeGeneration(firstSerialGeneration) // The replay began before the source enabled extended records.
		}
		switch lookup := s.keys.findKey(effect.Key); {
		case effect.Kind == EffectPutKey && !effect.KeepsValue:
			contents := effect.getContents(expiry)
			balance, _ := contents.decodeBalance()
			s.observeGeneration(balance.Generation)
			s.keys.putRecord(&lookup, effect.Key, contents)
		case !lookup.isStored:
		case effect.KeepsValue:
			contents := lookup.record.replaceExpiry(expiry)
			contents.attributes = effect.attributes
			s.keys.putRecord(&lookup, effect.Key, contents)
		default:
			s.keys.removeRecord(&lookup)
		}
		return
	}
	name := newRequestName(effect.Key, effect.RequestID)
	if effect.Kind != EffectPutRequest {
		s.storePayment(effect.Kind, &name, expiry, false, effect.payment)
	} else if stored := effect.request; expiry > s.GetTime() {
		stored.digest, stored.slot = name.digest, uint16(slot.ComputeSlot(name.owner))
		s.requests.addRequest(&stored, expiry)
	}
}
