package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The Data of a sealed request is its encoding. That of a payment is its paymentKey and its encoding.

func isValidSealedRecord(record idfile.Record) bool {
	if record.IsPayment {
		return len(record.Data) > len(paymentKey{}) && getSealedSlot(record) < slot.Count
	}
	return len(record.Data) > 0 && len(new(request).decodeRequest(record.Data)) == len(record.Data)
}

func getSealedSlot(record idfile.Record) int {
	field := int(binary.LittleEndian.Uint16(record.Data[idfile.DigestSize:]))
	if record.IsPayment {
		return field
	}
	return field / int(outcomeCount)
}

// setRecord is a record with the set that holds it.
type setRecord struct {
	idfile.Record
	set *SealedSet
}

// idLookup holds the records of one request ID in the files of a State, once readCount is 0. It stays complete while it is pinned.
type idLookup struct {
	key                 paymentKey
	records             []setRecord
	pinCount, readCount int
}

// lookupTable holds the lookups that a Prefetch has pinned.
type lookupTable struct {
	pinned map[paymentKey]*idLookup
	free   []*idLookup
	// reads awaits TakePageReads.
	reads             []*PageRead
	blockingReadCount int
	// isGuessing makes a lookup that needs a page set needsPage instead.
	isGuessing, needsPage bool
}

// listCandidates returns the sets whose files may have key.
func (t *sealedTable) listCandidates(key *paymentKey) (candidates []*SealedSet) {
	matches, isIntact := idfile.ProbeFilters(nil, t.files, (*[idfile.DigestSize]byte)(key[:]))
	if !isIntact {
		t.recordError(idfile.ErrCorruptSummary)
	}
	for _, index := range matches {
		if t.hasSlot(t.sets[index], key) {
			candidates = append(candidates, t.sets[index])
		}
	}
	return candidates
}

func (t *sealedTable) hasSlot(set *SealedSet, key *paymentKey) bool {
	t.verifySet(set)
	return !set.isDropped && set.slots.Contains(key.getSlot())
}

// readFileRecords is for a State whose goroutine may block. The event loop of a node pins its lookups first.
func (t *sealedTable) readFileRecords(key *paymentKey) (records []setRecord) {
	for _, set := range t.listCandidates(key) {
		if t.lookups.isGuessing {
			t.lookups.needsPage = true
			break
		}
		t.lookups.blockingReadCount++
		found, err := set.file.FindRecords(key.getSlot(), (*[idfile.DigestSize]byte)(key[:]))
		records = t.appendRecords(records, set, found, err)
	}
	return records
}

func (t *sealedTable) appendRecords(records []setRecord, set *SealedSet, found []idfile.Record, err error) []setRecord {
	if err != nil && defect.Sealed != defect.DamagedIDPageIsEmpty {
		t.recordError(err)
	}
	for _, record := range found {
		if !isValidSealedRecord(record) {
			t.recordError(errChecksumMismatch)
			break
		}
		records = append(records, setRecord{record, set})
	}
	return records
}

func (t *sealedTable) appendTableRecords(records []setRecord, set *SealedSet, key *paymentKey) []setRecord {
	found, isIntact := set.tables.findRecords(make([]idfile.Record, 0, 2), key)
	if !isIntact {
		t.recordError(errChecksumMismatch)
	}
	return t.appendRecords(records, set, found, nil)
}

// copyPinnedRecords keeps the pinned lookups complete when set gets its file.
func (t *sealedTable) copyPinnedRecords(set *SealedSet) {
	for _, lookup := range t.lookups.pinned {
		for _, record := range t.appendTableRecords(nil, set, &lookup.key) {
			if record.Data = bytes.Clone(record.Data); defect.Sealed != defect.PinnedLookupMissesNewFile {
				lookup.records = append(lookup.records, record)
			}
		}
	}
}

// sealedID is the newest live payment and request that the sets have for one ID. A missing one has no set.
type sealedID struct{ payment, request setRecord }

func (t *sealedTable) selectNewest(id *sealedID, records []setRecord, key *paymentKey, now raft.LogTime) {
	for _, record := range records {
		selected := &id.request
		if record.IsPayment {
			selected = &id.payment
		}
		isNewer := selected.set == nil || record.set.number > selected.set.number && defect.Sealed != defect.OldestSealedRecordWins
		if isNewer && record.Expiry > now && t.hasSlot(record.set, key) {
			*selected = record
		}
	}
}

// findID returns data that is valid until the State changes.
func (t *sealedTable) findID(key paymentKey, now raft.LogTime) (id sealedID) {
	var records []setRecord
	for _, set := range slices.Backward(t.unwritten) {
		// The files are older than all of these.
		if records = t.appendTableRecords(records[:0], set, &key); len(records) > 0 {
			if t.selectNewest(&id, records, &key, now); id.payment.set != nil {
				return id
			}
		}
	}
	if lookup := t.lookups.pinned[key]; lookup != nil && lookup.readCount == 0 {
		records = lookup.records
	} else {
		records = t.readFileRecords(&key)
	}
	t.selectNewest(&id, records, &key, now)
	return id
}

// mayRemember is for a decision on the event loop that may err on the side of true. It returns true if find needs a page.
func (s *State) mayRemember(find func() bool) bool {
	lookups := &s.sealed.lookups
	lookups.isGuessing, lookups.needsPage = true, false
	defer func() { lookups.isGuessing = false }()
	return find() || lookups.needsPage
}

// FindRequestID reports whether a request ID is remembered, unless only a page could tell. It never blocks.
func (s *State) FindRequestID(key, requestID []byte) (found, isKnown bool) {
	s.mayRemember(func() bool {
		found = s.loadRequestID(newRequestName(key, requestID), new(storedPayment))
		return found
	})
	return found, found || !s.sealed.lookups.needsPage
}

// ListFilterMemory is ListLookupMemory for the filters.
func (s *State) ListFilterMemory(key, requestID []byte) (variables [][]byte) {
	digest := [idfile.DigestSize]byte(computeRequestDigest(key, requestID))
	for _, set := range s.sealed.sets {
		if set.file != nil {
			variables = append(variables, set.file.ListFilterMemory(&digest)...)
		}
	}
	return variables
}
