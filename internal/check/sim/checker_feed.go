package sim

import (
	"bytes"
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CheckFeed fails if the change feed lacks a committed change, holds another, or accepts a cursor with a gap (P9).
const CheckFeed Check = "feed"

const (
	pathFeedKeyExpired      Path = "feed/key-expired"
	pathFeedDecline         Path = "feed/decline"
	pathFeedCursorTrimmed   Path = "feed/cursor-trimmed"
	pathFeedCursorResumed   Path = "feed/cursor-resumed"
	pathFeedCursorDiscarded Path = "feed/cursor-discarded"
)

var feedPaths = []Path{pathFeedKeyExpired, pathFeedDecline, pathFeedCursorTrimmed, pathFeedCursorResumed, pathFeedCursorDiscarded}

// feedChecker is a consumer that reads from whichever node first applies an entry.
type feedChecker struct {
	// index is the last entry whose records were read, and version its version.
	index     raft.Index
	version   version
	cursor    kv.FeedID
	wasActive bool
	// keys is built from the records alone, except after a start record or an entry that overflows the feed.
	keys map[string]feedKey
	// records lists what was read of the present history, and discardedIDs what a new epoch has dropped.
	records      []kv.FeedRecord
	discardedIDs []kv.FeedID
	decisions    map[ledger.Request]outcome
}

type feedKey struct {
	value   string
	balance kv.Balance
	// expiry is 0 for none.
	expiry raft.LogTime
}

func (k feedKey) isExpired(now raft.LogTime) bool { return k.expiry != 0 && k.expiry <= now }

// checkFeed verifies the records of n, which has applied the log up to applied, against the model.
func (c *cluster) checkFeed(n *node, applied *committedEntry) {
	f, state := &c.feed, n.process.replica.GetState()
	if applied.Index <= f.index {
		c.checkEarlierCursors(n, state, applied.Index)
		return
	}
	var records []kv.FeedRecord
	err := state.ReadFeed(f.cursor, func(id kv.FeedID, encoded []byte) bool {
		records = append(records, kv.FeedRecord{})
		if err := records[len(records)-1].DecodeRecord(id, bytes.Clone(encoded)); err != nil {
			c.reportViolation(CheckFeed, "%v has the malformed record %v: %v", n, id, err)
		}
		return true
	})
	isSameEpoch := c.findCommitted(f.index) != nil
	switch hasStarted := len(records) > 0 && records[0].Changes[0].Op == kv.OpFeedStart; {
	case err != nil && isSameEpoch && !errors.Is(err, kv.ErrFeedTrimmed):
		c.reportViolation(CheckFeed, "%v refuses a cursor of its epoch: %v", n, err)
	case err != nil || !isSameEpoch || hasStarted || !state.IsFeedActive():
		f.reloadKeys(state)
	default:
		if !f.wasActive {
			clear(f.keys) // Without a start record, the feed claims to begin on an empty shard.
		}
		for index := range records {
			c.consumeRecord(&records[index])
		}
		c.checkDecisions(applied)
		c.checkFeedKeys(n, state, applied)
	}
	f.index, f.version, f.cursor, f.wasActive = applied.Index, applied.version, state.GetFeedEnd(), state.IsFeedActive()
}

func (f *feedChecker) reloadKeys(state *kv.State) {
	if last := len(f.records) - 1; last >= 0 && f.records[last].ID.Number > state.GetFeedEnd().Number {
		f.discardedIDs = append(f.discardedIDs, f.records[slices.IndexFunc(f.records, func(record kv.FeedRecord) bool {
			return record.ID.Number > state.GetFeedEnd().Number
		})].ID)
	}
	f.keys, f.decisions, f.records = map[string]feedKey{}, map[ledger.Request]outcome{}, nil
	addKey := func(name []byte) {
		value, _ := state.GetTypedValue(name)
		key := feedKey{value: string(value)}
		key.balance, _ = state.GetBalance(name)
		if ttl, _ := state.GetTTL(name); ttl != kv.NoTTL {
			key.expiry = state.GetTime().AddDuration(ttl)
		}
		f.keys[string(name)] = key
	}
	const pageSize = 1000
	for cursor := state.ScanKeys(0, pageSize, addKey); cursor != 0; {
		cursor = state.ScanKeys(cursor, pageSize, addKey)
	}
}

func (c *cluster) consumeRecord(record *kv.FeedRecord) {
	f := &c.feed
	f.records = append(f.records, *record)
	for _, change := range record.Changes {
		if len(change.RequestID) > 0 {
			id := ledger.Request{Key: string(change.Keys[0]), ID: string(change.RequestID)}
			if _, isRepeat := f.decisions[id]; isRepeat {
				c.reportViolation(CheckFeed, "record %v repeats the request ID %q", record.ID, id)
			}
			f.decisions[id] = outcome{kind: change.Kind, integer: change.Integer, isApproved: change.IsApproved}
		}
		c.checkChangeOfHold(record, &change)
		for index := range change.Effects {
			if effect := &change.Effects[index]; effect.Kind.IsKeyEffect() {
				c.consumeEffect(record, effect)
			}
		}
	}
}

// checkChangeOfHold verifies that a raise, capture or void is not forgotten before the hold that it has changed (P7).
// No run lasts for the retention, so it compares their lifetimes. Records have a timestamp from raft.FeatureVersionPinnedIDs.
func (c *cluster) checkChangeOfHold(record *kv.FeedRecord, change *kv.FeedChange) {
	holdIndex := slices.IndexFunc(change.Effects, func(effect kv.FeedEffect) bool { return effect.Kind == kv.EffectPutHold && !effect.IsRaiseCursor() })
	if holdIndex < 0 || record.Timestamp == 0 {
		return
	}
	for _, effect := range change.Effects {
		if effect.Kind == kv.EffectPutPayment && effect.HasTTL {
			c.reportViolation(CheckFeed, "record %v remembers the request ID %q for %v, although its hold %q is open, and may be postponed",
				record.ID, effect.RequestID, effect.TTL, change.Effects[holdIndex].RequestID)
		}
	}
}

func (c *cluster) consumeEffect(record *kv.FeedRecord, effect *kv.FeedEffect) {
	name := string(effect.Key)
	previous, isKnown := c.feed.keys[name]
	previous.balance.HoldCount, previous.balance.Generation = 0, 0
	if isExpiry := effect.Kind == kv.EffectExpireKey; isExpiry && !isKnown {
		return // reloadKeys cannot see an expired key.
	} else if isExpiry != previous.isExpired(record.LogTime) || effect.Previous != previous.balance {
		c.reportViolation(CheckFeed, "record %v at log time %d has an effect of kind %d on %q with the previous balance %+v, which does not follow %.100v",
			record.ID, record.LogTime, effect.Kind, name, effect.Previous, previous)
	}
	switch key := (feedKey{value: string(effect.Value), balance: effect.Balance}); effect.Kind {
	case kv.EffectPutKey:
		if effect.KeepsValue {
			key.value = previous.value
		}
		if effect.HasTTL {
			key.expiry = record.LogTime.AddDuration(effect.TTL)
		}
		c.feed.keys[name] = key
	case kv.EffectExpireKey:
		c.countPath(pathFeedKeyExpired)
		fallthrough
	default:
		delete(c.feed.keys, name)
	}
}

// checkDecisions verifies that the feed has the outcome of each debit and credit that was first executed since the last read.
func (c *cluster) checkDecisions(applied *committedEntry) {
	for index := c.feed.index + 1; index <= applied.Index; index++ {
		entry := c.findCommitted(index)
		for reader := wire.NewReader(entry.Data); entry.Type == raft.EntryCommands && reader.Len() > 0; {
			request := c.writes[string(reader.ReadBytes())]
			if request == nil || request.payment != nil || request.command.RequestID == nil || request.firstVersion <= c.feed.version {
				continue
			}
			id := ledger.Request{Key: string(request.command.Keys[0]), ID: string(request.command.RequestID)}
			if actual, found := c.feed.decisions[id]; !found || actual != request.expected {
				c.reportViolation(CheckFeed, "the feed has the outcome %+v (found: %t) for %v, expected %+v", actual, found, request, request.expected)
			} else if !actual.isApproved {
				c.countPath(pathFeedDecline)
			}
		}
	}
}

// checkFeedKeys compares the consumer's keys with the model, and with state, whose balances checkBalances verifies.
func (c *cluster) checkFeedKeys(n *node, state *kv.State, applied *committedEntry) {
	var values modelState
	liveCount, equalCount := 0, 0
	for name, key := range c.feed.keys {
		if key.isExpired(state.GetTime()) {
			continue
		}
		*values.findValue([]byte(name)) = key.value
		value, _ := state.GetTypedValue([]byte(name))
		balance, _ := state.GetBalance([]byte(name))
		if liveCount++; string(value) == key.value && balance == key.balance {
			equalCount++
		}
	}
	expected, expectedCount := c.states[applied.version], state.CountKeys()
	if c.hasDisabledSlots && !state.HasInitialSlots() { // No consumer may see the keys of disabled slots.
		expected, expectedCount = modelState{}, 0
	}
	if values != expected || liveCount != equalCount || liveCount != expectedCount {
		c.reportViolation(CheckFeed, "at index %d the feed yields %q and %d keys, of which %d equal the %d of %v, expected %q",
			applied.Index, values, liveCount, equalCount, state.CountKeys(), n, expected)
	}
}

// checkEarlierCursors acts as a consumer that restarts from an earlier checkpoint, on a node that has applied index.
func (c *cluster) checkEarlierCursors(n *node, state *kv.State, index raft.Index) {
	f := &c.feed
	var next kv.FeedRecord
	readNext := func(id kv.FeedID, encoded []byte) bool {
		next.ID, next.Encoded = id, encoded
		return false
	}
	for _, id := range f.discardedIDs {
		if c.countPath(pathFeedCursorDiscarded); state.ReadFeed(id, readNext) == nil {
			c.reportViolation(CheckFeed, "%v accepts the cursor of the discarded record %v", n, id)
		}
	}
	if len(f.records) < 2 {
		return
	}
	pair := f.records[int(index)*int(n.id)%(len(f.records)-1):]
	switch err := state.ReadFeed(pair[0].ID, readNext); {
	case pair[1].ID.Number > state.GetFeedStatus().RecordCount:
	case errors.Is(err, kv.ErrFeedTrimmed):
		c.countPath(pathFeedCursorTrimmed)
	case next.ID != pair[1].ID || !bytes.Equal(next.Encoded, pair[1].Encoded):
		c.reportViolation(CheckFeed, "%v continues the cursor %v with record %v and the error %v, expected the known record %v", n, pair[0].ID, next.ID, err, pair[1].ID)
	default:
		c.countPath(pathFeedCursorResumed)
	}
}

// checkExpiriesAreReported verifies that a converged shard removes its expired keys without further requests.
func (c *cluster) checkExpiriesAreReported() {
	isReported := func() bool {
		leader := c.findLeader()
		return leader == nil || leader.process.replica.GetState().CountUnreportedExpiries() == 0
	}
	if !isReported() && !c.pollUntil(c.scaleTimeout(2), func() bool { return isReported() && c.hasConverged() }) {
		c.reportViolation(CheckLiveness, "the feed has not reported all expired keys:%s", c.describeNodes())
	}
}
