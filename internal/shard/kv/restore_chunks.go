package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
)

// RestoreChunks takes three passes, of which only the second changes the state's metadata (journal/restart-time.md):
//
//  1. Each chunk is decoded and hashed, and its records are grouped into runs.
//  2. One run after the other gets its memory, and is added to the totals. Other elements take effect.
//  3. Each chunk copies its records to that memory, and writes their index entries.
//
// The first and the last run in parallel. The resulting state does not depend on their order.

// scannedChunk is a chunk during RestoreChunks.
type scannedChunk struct {
	data    []byte
	records []scannedRecord
	runs    []recordRun
	// err follows runs.
	err error
}

// scannedRecord is a keyRecord, a request, or any other whole element.
type scannedRecord struct {
	start, end int
	hash       uint64
	// target is the memory that the second pass has assigned.
	target reference
}

// recordRun is the records from start to end of a scannedChunk, whose recordShape is equal.
type recordRun struct {
	recordShape
	start, end int
	totals
	checksumUsage         int64
	holdCount             int
	hasExtendedAttributes bool
	// firstEntry is the position of the first record among the deferred entries of its index. isStored is false if it has none.
	firstEntry int
	isStored   bool
}

// recordShape holds all that the totals of a table distinguish in a record.
type recordShape struct {
	kind   RecordKind
	class  int
	expiry raft.LogTime
}

func (k RecordKind) isTableKind() bool {
	return k == recordExpiredKey || slices.Contains(tableKinds[:], k)
}

// RestoreChunk is RestoreChunks for one chunk.
func (s *State) RestoreChunk(chunk []byte) error { return s.RestoreChunks([][]byte{chunk}, nil) }

// RestoreChunks adds the next chunks of a snapshot to a new State. With the last chunk it builds the
// indexes and verifies the state hash. Until then, and after an error, s answers no lookup.
func (s *State) RestoreChunks(data [][]byte, runner parallel.Runner) error {
	for len(s.scannedChunks) < len(data) {
		s.scannedChunks = append(s.scannedChunks, scannedChunk{})
	}
	chunks, wasComplete := s.scannedChunks[:len(data)], s.lastRestored == RecordTrailer
	runner.RunTasks(len(chunks), func(index int) { chunks[index].scanElements(data[index]) })
	for index := range chunks {
		if err := s.reserveRuns(&chunks[index]); err != nil {
			return err
		}
	}
	runner.RunTasks(len(chunks), func(index int) { s.copyRuns(&chunks[index]) })
	if s.lastRestored != RecordTrailer {
		return nil
	}
	if s.scannedChunks = nil; wasComplete {
		return nil
	}
	return s.buildIndexes(runner)
}

func (c *scannedChunk) scanElements(data []byte) {
	c.data, c.records, c.runs = data, c.records[:0], c.runs[:0]
	reader := wire.NewReader(data)
	var record Record
	for reader.Len() > 0 {
		start := len(data) - reader.Len()
		record.Kind, record.holdCount = RecordKind(reader.ReadFixed(1)[0]), 0
		count := readElement(&reader, data[start+1:], &record)
		switch {
		case reader.Err() != nil:
		case record.Kind == RecordRequest:
			for ; count > 0 && record.readRequest(&reader, data); count-- {
				c.addRequest(&record, len(data)-reader.Len())
			}
		case record.Kind.isTableKind():
			c.addTableRecord(&record, start+1)
		default:
			c.runs = append(c.runs, recordRun{recordShape: recordShape{kind: record.Kind}, start: len(c.records), end: len(c.records) + 1})
			c.records = append(c.records, scannedRecord{start: start, end: len(data) - reader.Len()})
		}
	}
	c.err = reader.Err()
}

// addRecord appends a record to the last run, or to a new one if that has another shape.
func (c *scannedChunk) addRecord(shape recordShape, record scannedRecord) *recordRun {
	if len(c.runs) == 0 || c.runs[len(c.runs)-1].recordShape != shape {
		c.runs = append(c.runs, recordRun{recordShape: shape, start: len(c.records)})
	}
	c.records = append(c.records, record)
	run := &c.runs[len(c.runs)-1]
	run.end = len(c.records)
	return run
}

func (c *scannedChunk) addTableRecord(record *Record, start int) {
	stored := &record.stored
	summary, class := summarizeRecord(stored), stored.findCellClass()
	run := c.addRecord(recordShape{record.Kind, class, stored.expiry}, scannedRecord{start: start, end: start + len(stored.encoded), hash: summary.hash})
	run.addTotals(summary)
	run.checksumUsage += stored.computeChecksumUsage(newCellReference(class, 0))
	run.holdCount += record.holdCount
	run.hasExtendedAttributes = run.hasExtendedAttributes || stored.descriptor != 0 && hasExtendedAttributes(stored.getAttributes())
}

func (c *scannedChunk) addRequest(record *Record, end int) {
	encoded := record.stored.encoded
	hash := xxhash.Sum64(encoded)
	run := c.addRecord(recordShape{kind: RecordRequest, expiry: record.Time}, scannedRecord{start: end - len(encoded), end: end, hash: hash})
	run.addTotals(summarizeRequest(hash, record.Time))
}

func (c *scannedChunk) getEncoding(record *scannedRecord) []byte {
	return c.data[record.start:record.end]
}

func (s *State) reserveRuns(chunk *scannedChunk) error {
	for index := range chunk.runs {
		run := &chunk.runs[index]
		if err := s.checkRecordOrder(run.kind); err != nil {
			return err
		}
		switch {
		case run.kind == RecordRequest:
			if run.isStored = run.expiry > s.keys.now.value; run.isStored {
				s.requests.reserveRun(run, chunk.records[run.start:run.end])
			}
		case run.kind.isTableKind():
			s.getTable(run.kind).reserveRun(run, chunk)
			s.holds.holdCount += run.holdCount
			s.keys.hasUndeclaredAttributes = s.keys.hasUndeclaredAttributes || run.hasExtendedAttributes && !s.hasExtendedRecords()
		default:
			if err := decodeChunk(chunk.getEncoding(&chunk.records[run.start]), s.restoreRecord); err != nil {
				return err
			}
		}
	}
	return chunk.err
}

func (t *keyTable) reserveRun(run *recordRun, chunk *scannedChunk) {
	t.lockReaders()
	records := chunk.records[run.start:run.end]
	first := t.cells.allocateCells(run.class, len(records))
	records[0].target, run.firstEntry, run.isStored = first, t.index.reserveDeferredEntries(len(records)), true
	t.checksumUsage += run.checksumUsage
	var record keyRecord
	if len(t.slotCounters) == 0 && (t.deadlines == nil || run.expiry == noExpiry) {
		record.decodeRecord(chunk.getEncoding(&records[0]))
		t.updateTotals(first, &record, run.totals)
		return
	}
	// Slot counters depend on each key, and deadline bounds on each cell.
	for index := range records {
		record.decodeRecord(chunk.getEncoding(&records[index]))
		t.updateTotals(first+reference(index), &record, totals{count: 1, size: int64(len(record.encoded)), hash: records[index].hash})
	}
}

func (t *requestTable) reserveRun(run *recordRun, records []scannedRecord) {
	queue := t.selectQueue(run.expiry)
	for index := range records {
		records[index].target = t.reserveRequest(queue, records[index].end-records[index].start)
	}
	t.extendLiveRange(queue, run.expiry, run.totals)
	run.firstEntry = t.index.reserveDeferredEntries(len(records))
}

func (s *State) copyRuns(chunk *scannedChunk) {
	for index := range chunk.runs {
		switch run := &chunk.runs[index]; {
		case !run.isStored:
		case run.kind == RecordRequest:
			s.requests.copyRun(run, chunk)
		default:
			s.getTable(run.kind).copyRun(run, chunk)
		}
	}
}

func (t *keyTable) copyRun(run *recordRun, chunk *scannedChunk) {
	records, entries := chunk.records[run.start:run.end], viewEntries(&t.index.deferred)[run.firstEntry:]
	first := records[0].target
	var record keyRecord
	for index := range records {
		cell := first + reference(index)
		record.decodeRecord(chunk.getEncoding(&records[index]))
		record.writeCell(t.cells.getCell(cell), records[index].hash)
		entries[index] = newIndexEntry(t.seed.computeHash(record.key), cell)
	}
}

func (t *requestTable) copyRun(run *recordRun, chunk *scannedChunk) {
	records, entries := chunk.records[run.start:run.end], viewEntries(&t.index.deferred)[run.firstEntry:]
	for index := range records {
		record := &records[index]
		entries[index] = t.writeRequest(record.target, chunk.getEncoding(record), record.hash)
	}
}
