package kv

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The versions of the snapshot format. 2 is reserved.
const (
	// baseSnapshotVersion is a subset of snapshotVersion, which is no longer written.
	baseSnapshotVersion = 1
	snapshotVersion     = 3
	// extendedSnapshotVersion is that of a state with hasExtendedRecords. Release 0.4.0 does not read it.
	extendedSnapshotVersion = 4
	// cutsSnapshotVersion is that of a state with a commit timestamp. It needs raft.FeatureVersionCuts.
	cutsSnapshotVersion = 5
)

// RecordKind is the first byte of an element of a snapshot. A snapshot is a header, any feed, change log and scripts, the keys, the holds and
// the payments, each in any order, the requests in order of expiry, and a trailer. A chunk holds whole elements.
type RecordKind uint8

// The values are part of the snapshot format.
const (
	// RecordHeader is followed by the version, the log time, from extendedSnapshotVersion on State.lastGeneration,
	// and from cutsSnapshotVersion on the commitClock, as varints.
	RecordHeader RecordKind = iota + 1
	// RecordKey is followed by a keyRecord.
	RecordKey
	// RecordRequest is followed by an expiry time as a varint, a little-endian uint16 count, and
	// that many requests.
	RecordRequest
	// RecordTrailer is followed by the state hash, as a little-endian uint64.
	RecordTrailer
	// RecordHolds is followed by a keyRecord that is a node of a holdTable.
	RecordHolds
	// RecordPayment is followed by a keyRecord with a paymentKey and a payment.
	RecordPayment
)

// tableKinds corresponds to State.listTables.
var tableKinds = [tableCount]RecordKind{RecordKey, RecordHolds, RecordPayment, recordLongPayment}

// GetRank returns a number that does not decrease along the records of a snapshot.
func (k RecordKind) GetRank() int {
	return [...]int{RecordHeader: 1, RecordSealedID: 2, RecordKey: 3, RecordHolds: 4, RecordPayment: 5, RecordRequest: 6, RecordTrailer: 7}[k]
}

// Record is one item of a snapshot.
type Record struct {
	Kind RecordKind
	// Key and Value are set in a RecordKey, and alias the chunk. In a RecordHolds, Key owns the holds.
	Key, Value []byte
	// Time is the log time of the snapshot in a RecordHeader. Otherwise it is the expiry time on
	// the same clock, or 0 for none. The deadlines in a RecordHolds are relative to it.
	Time raft.LogTime
	// Timestamp is State.GetTimestamp in a RecordHeader.
	Timestamp Timestamp

	limitOffset    WallTime
	lastGeneration Generation
	request        request
	// stored is set for each of tableKinds. For a RecordRequest, only its encoded is. It aliases the chunk.
	stored     keyRecord
	holdCount  int
	hash       uint64
	changes    *changeLog
	feedHeader *feedHeader
	// sealed is set in a RecordSealedID. isLong marks a RecordPayment that was a recordLongPayment.
	sealed idfile.Record
	isLong bool
}

// GetSlot returns the hash slot of the key that a record other than the header and the trailer belongs to.
func (r *Record) GetSlot() int {
	switch r.Kind {
	case RecordRequest:
		return int(r.request.slot)
	case RecordSealedID:
		return getSealedSlot(r.sealed)
	case RecordPayment, recordLongPayment:
		return paymentKey(r.stored.key).getSlot()
	default:
		return slot.ComputeSlot(r.Key)
	}
}

// CountRequestIDs returns what the record contributes to State.CountRequestIDs.
func (r *Record) CountRequestIDs() int {
	if r.Kind == RecordRequest || r.Kind == RecordPayment || r.Kind == RecordSealedID {
		return 1
	}
	return r.holdCount
}

// GetBalance returns the balance of a RecordKey whose value is an integer, and otherwise false.
func (r *Record) GetBalance() (Balance, bool) {
	if r.Kind != RecordKey {
		return Balance{}, false
	}
	return r.stored.decodeBalance()
}

// readTableRecord reads the keyRecord of one of tableKinds. unread holds the remaining bytes of reader.
func (r *Record) readTableRecord(reader *wire.Reader, unread []byte) {
	stored := &r.stored
	isValid := stored.decodeRecord(unread)
	switch r.Time = stored.expiry; {
	case !isValid:
	case r.Kind == RecordKey || r.Kind == recordExpiredKey:
		r.Key, r.Value, isValid = stored.key, stored.value, stored.isWithinKeyLimits()
	case r.Kind == RecordPayment || r.Kind == recordLongPayment:
		isValid = len(stored.key) == len(paymentKey{}) && r.GetSlot() < slot.Count
	default:
		entries, err := appendHoldEntries(make([]holdEntry, 0, maxLeafSize), stored)
		r.Key, isValid = getOwner(stored.key)
		r.holdCount, isValid = len(entries), isValid && err == nil
	}
	if !isValid {
		reader.Fail("key record is truncated or has a field out of range")
	}
	reader.ReadFixed(len(stored.encoded))
}
