package kv

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A command changes the replicated state only through the methods of this file, which record each effect in the feed.
// Restores and the sweeps of expired records use the tables directly: they change nothing visible.

// putKey creates or overwrites a key. lookup is the result of findKey for key. contents may alias the old record.
// A key that keeps its expiry time keeps its Unix time too.
func (s *State) putKey(lookup *keyLookup, key []byte, contents *keyContents) {
	var unixExpiry int64
	if contents.expiry == lookup.record.expiry && !defect.UpdateDropsUnixExpiry {
		unixExpiry = lookup.getUnixExpiry()
	}
	s.putKeyWithUnixExpiry(lookup, key, contents, unixExpiry)
}

// putKeyWithUnixExpiry is putKey for a command that sets the expiry time.
func (s *State) putKeyWithUnixExpiry(lookup *keyLookup, key []byte, contents *keyContents, unixExpiry int64) {
	if unixExpiry != 0 || len(contents.attributes) > 0 && lookup.getUnixExpiry() != 0 {
		replaced := contents.replaceUnixExpiry(s.attributeBuffer[:0], unixExpiry)
		contents = &replaced
	}
	s.putExactContents(lookup, key, contents)
}

// putExactContents is putKey for contents whose attributes include any Unix time.
func (s *State) putExactContents(lookup *keyLookup, key []byte, contents *keyContents) {
	if f := &s.feed; f.isActive() && lookup.isLive {
		f.recorder.recordKey(&f.context, EffectPutKey, key, &lookup.record, contents)
	} else if f.isActive() {
		if !defect.FeedOmitsOverwrittenExpiry {
			s.reportExpiry(lookup)
		}
		f.recorder.recordKey(&f.context, EffectPutKey, key, nil, contents)
	}
	s.changes.recordChange(key)
	s.keys.putRecord(lookup, key, contents)
}

// deleteKey deletes a live key.
func (s *State) deleteKey(lookup *keyLookup) {
	if f := &s.feed; f.isActive() {
		f.recorder.recordKey(&f.context, EffectDeleteKey, lookup.record.key, &lookup.record, nil)
	}
	s.changes.recordChange(lookup.record.key)
	s.keys.removeRecord(lookup)
}

// reportExpiry adds the record of an expired key that the feed has yet to report. The caller must then remove or overwrite it.
func (s *State) reportExpiry(lookup *keyLookup) (isReported bool) {
	if !lookup.isStored || lookup.isLive || lookup.record.isExpired(s.keys.getSweepTime()) {
		return false
	}
	f := &s.feed
	f.beginEvent(OpExpireKeys, 0, lookup.record.key)
	f.eventRecorder.recordKey(&f.context, EffectExpireKey, lookup.record.key, &lookup.record, nil)
	f.endEvent()
	return true
}

// putRequest remembers a debit or a credit until expiry.
func (s *State) putRequest(name *requestName, r *request, expiry raft.LogTime) {
	if f := &s.feed; f.isActive() && (r.outcome == outcomeApproved || !defect.FeedOmitsDeclines) {
		f.recorder.recordRequest(&f.context, name, r, expiry)
	}
	s.changedIDCount++
	s.requests.addRequest(r, expiry)
}

// GetChangedIDCount returns the number of request IDs that commands have stored or updated since the last BeginSnapshot.
func (s *State) GetChangedIDCount() int64 { return s.changedIDCount }

// putHold creates or overwrites an open hold.
func (s *State) putHold(hold *storedPayment) { s.changePayment(EffectPutHold, hold) }

// putPayment remembers a request that is no open hold for at least retention. If it was an open hold, that ends.
func (s *State) putPayment(stored *storedPayment, retention time.Duration) {
	kind := EffectPutPayment
	if stored.isOpenHold {
		deadline := stored.expiry
		if kind, stored.isOpenHold, stored.expiry = EffectEndHold, false, noExpiry; len(stored.payload) > 0 {
			stored.expiry = decodeChangeList(stored.payload).computeIDExpiry(deadline, retention)
		}
	}
	stored.expiry = max(stored.expiry, s.computeRequestExpiry(retention))
	s.changePayment(kind, stored)
}

func (s *State) changePayment(kind EffectKind, stored *storedPayment) {
	s.encoding = appendPayment(s.encoding[:0], &stored.payment, stored.owner)
	if f := &s.feed; f.isActive() {
		f.recorder.recordPayment(&f.context, kind, stored, s.encoding)
	}
	s.changedIDCount++
	s.storePayment(kind, &stored.requestName, stored.expiry, s.isLongExpiry(stored.expiry), s.encoding)
}

// storePayment changes the tables for an effect whose payment is encoded.
func (s *State) storePayment(kind EffectKind, name *requestName, expiry raft.LogTime, isLong bool, encoded []byte) {
	if kind == EffectPutHold {
		s.holds.putEntry(name.owner, name.digest.getPosition(), name.id, holdEntry{deadline: expiry, payment: encoded})
		return
	}
	if kind == EffectEndHold {
		s.holds.removeEntry(name.owner, name.digest.getPosition(), name.id)
	}
	key := name.computeRecordKey()
	s.putPaymentRecord(key[:], encoded, expiry, isLong)
}
