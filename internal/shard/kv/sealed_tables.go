package kv

import (
	"slices"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// idTables is the unit in which State.requests and State.payments are sealed and freed. A reader that outlasts a command must
// retain it. After a seal no record changes, and any goroutine may call visitRecords.
type idTables struct {
	requests       requestTable
	payments       keyTable
	referenceCount atomic.Int32

	// freezeIDTables sets these. queues is a copy, because a Snapshot still changes those of requests.
	time        raft.LogTime
	queues      []requestQueue
	memoryUsage int64
}

func (s *State) createIDTables() {
	tables := &idTables{requests: requestTable{seed: s.keys.seed}}
	tables.payments.initializeTable(s.keys.seed)
	tables.payments.now = s.keys.now
	s.idTables, s.requests, s.payments = tables.retainTables(), &tables.requests, &tables.payments
}

// freezeIDTables replaces the tables, and returns the State's reference to the old ones.
func (s *State) freezeIDTables() *idTables {
	t := s.idTables
	t.time, t.memoryUsage = s.GetTime(), t.requests.getMemoryUsage()+t.payments.getMemoryUsage()
	for _, queue := range t.requests.queues {
		t.queues = append(t.queues, requestQueue{blockNumbers: slices.Clone(queue.blockNumbers), blockStart: queue.blockStart, live: queue.live})
	}
	s.createIDTables()
	s.payments.cells.changeCount = t.payments.cells.changeCount
	return t
}

func (t *idTables) retainTables() *idTables {
	t.referenceCount.Add(1)
	return t
}

// Release implements Resource.
func (t *idTables) Release() {
	if t.referenceCount.Add(-1) == 0 {
		t.requests.freeMemory()
		t.payments.freeMemory()
	}
}

// releaseTables gives up a result of retainTables without blocking.
func (s *State) releaseTables(tables *idTables) {
	if tables == s.idTables {
		tables.Release()
	} else {
		s.sealed.unused = append(s.sealed.unused, tables)
	}
}

// recordHandle locates a record of idTables: a reference, and above it 0 for a payment, or else 1 plus an index of a list of expiry times.
type recordHandle uint64

// visitRecords visits the records that were live at the seal. It returns the expiry times that readRecord needs, and the hash of the records.
func (t *idTables) visitRecords(visit func(handle recordHandle, slotNumber int, record idfile.Record)) (expiries []raft.LogTime, hash uint64) {
	var stored keyRecord
	for class := range t.payments.cells.arrays {
		for position := range t.payments.cells.arrays[class].cellCount {
			cell := newCellReference(class, position)
			if stored.decodeRecord(t.payments.cells.getCell(cell)) && len(stored.key) == len(paymentKey{}) && !stored.isExpired(t.time) {
				hash += summarizeRecord(&stored).hash
				visit(recordHandle(cell), paymentKey(stored.key).getSlot(), stored.convertToSealed())
			}
		}
	}
	for index := range t.queues {
		queue := &t.queues[index]
		offset := queue.live.start.value
		for _, group := range queue.live.cohorts {
			for expiries = append(expiries, group.expiry); offset < group.end; {
				target := queue.getReference(offset)
				first, encoded := t.requests.readAt(target)
				if offset = offset.advanceOffset(len(encoded)); encoded != nil && !t.requests.blocks[target/requestBlockSize].removed.containsRequest(target) {
					hash += computeRequestHash(encoded, group.expiry)
					visit(recordHandle(len(expiries))<<referenceBits|recordHandle(target), int(first.slot), idfile.Record{Expiry: group.expiry, Data: encoded})
				}
			}
		}
	}
	return expiries, hash
}

// readRecord returns a record of visitRecords, and its part of the state hash.
func (t *idTables) readRecord(handle recordHandle, expiries []raft.LogTime) (record idfile.Record, hash uint64) {
	target := reference(handle & referenceMask)
	if number := handle >> referenceBits; number > 0 {
		_, encoded := t.requests.readAt(target)
		return idfile.Record{Expiry: expiries[number-1], Data: encoded}, computeRequestHash(encoded, expiries[number-1])
	}
	var stored keyRecord
	if !stored.decodeRecord(t.payments.cells.getCell(target)) {
		return record, 0
	}
	return stored.convertToSealed(), summarizeRecord(&stored).hash
}

// convertToSealed takes a record of a payment. Its key and value are adjacent.
func (r *keyRecord) convertToSealed() idfile.Record {
	return idfile.Record{Expiry: r.expiry, IsPayment: true, Data: r.encoded[len(r.encoded)-len(r.value)-len(r.key):]}
}

// findRecords appends the records with key, which alias the tables. Only the State's goroutine may call it.
func (t *idTables) findRecords(records []idfile.Record, key *paymentKey) (extended []idfile.Record, isIntact bool) {
	if lookup := t.payments.findKey(key[:]); lookup.isLive {
		t.payments.readValue(&lookup)
		records = append(records, lookup.record.convertToSealed())
	}
	if encoded, expiry := t.requests.findEncodedRequest(requestDigest(key[:])); encoded != nil {
		records = append(records, idfile.Record{Expiry: expiry, Data: encoded})
	}
	return records, t.payments.isIntact() && t.requests.isIntact()
}
