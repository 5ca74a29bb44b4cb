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
	start, end uint32
	hash       uint64
	// entry is the index entry of a keyRecord without its reference, or else the reference that the second pass has given a request.
	entry indexEntry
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
	// firstCell is that of the first keyRecord. The others follow it.
	firstCell reference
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
	runner.RunTasks(len(chunks), func(index int) { chunks[index].scanElements(data[index], s) })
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

// scanElements reads only the hash seeds of s.
func (c *scannedChunk) scanElements(data []byte, s *State) {
	c.data, c.records, c.runs = data, c.records[:0], c.runs[:0]
	reader := wire.NewReader(data)
	var record Record
	for reader.Len() > 0 {
		start := len(data) - reader.Len()
		if end := c.scanKeys(start, s.keys.seed); end > start {
			reader.ReadFixed(end - start)
			continue
		}
		record.Kind, record.holdCount = RecordKind(reader.ReadFixed(1)[0]), 0
		count := readElement(&reader, data[start+1:], &record)
		switch {
		case reader.Err() != nil:
		case record.Kind == RecordRequest:
			for ; count > 0 && record.readRequest(&reader, data); count-- {
				c.addRequest(&record, len(data)-reader.Len())
			}
		case record.Kind.isTableKind():
			c.addTableRecord(record.Kind, &record.stored, start+1, s.getTable(record.Kind).seed).holdCount += record.holdCount
		default:
			c.runs = append(c.runs, recordRun{recordShape: recordShape{kind: record.Kind}, start: len(c.records), end: len(c.records) + 1})
			c.records = append(c.records, scannedRecord{start: uint32(start), end: uint32(len(data) - reader.Len())})
		}
	}
	c.err = reader.Err()
}

// scanKeys adds the valid elements of kind RecordKey from offset on, which are most of a snapshot, and returns their end.
func (c *scannedChunk) scanKeys(offset int, seed hashSeed) int {
	var stored keyRecord
	for offset < len(c.data) && RecordKind(c.data[offset]) == RecordKey && stored.decodeRecord(c.data[offset+1:]) && stored.isWithinKeyLimits() {
		c.addTableRecord(RecordKey, &stored, offset+1, seed)
		offset += 1 + len(stored.encoded)
	}
	return offset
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

func (c *scannedChunk) addTableRecord(kind RecordKind, stored *keyRecord, start int, seed hashSeed) *recordRun {
	summary, class := summarizeRecord(stored), stored.findCellClass()
	run := c.addRecord(recordShape{kind, class, stored.expiry}, scannedRecord{
		start: uint32(start), end: uint32(start + len(stored.encoded)), hash: summary.hash, entry: indexEntry(seed.computeHash(stored.key)) << hashShift,
	})
	run.addTotals(summary)
	run.checksumUsage += stored.computeChecksumUsage(newCellReference(class, 0))
	run.hasExtendedAttributes = run.hasExtendedAttributes || stored.descriptor != 0 && hasExtendedAttributes(stored.getAttributes())
	return run
}

func (c *scannedChunk) addRequest(record *Record, end int) {
	encoded := record.stored.encoded
	hash := xxhash.Sum64(encoded)
	run := c.addRecord(recordShape{kind: RecordRequest, expiry: record.Time}, scannedRecord{start: uint32(end - len(encoded)), end: uint32(end), hash: hash})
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
			s.selectTable(run.kind, run.expiry).reserveRun(run, chunk)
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
	run.firstCell, run.firstEntry, run.isStored = first, t.index.reserveDeferredEntries(len(records)), true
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
		records[index].entry = indexEntry(t.reserveRequest(queue, int(records[index].end-records[index].start)))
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
			s.selectTable(run.kind, run.expiry).copyRun(run, chunk)
		}
	}
}

func (t *keyTable) copyRun(run *recordRun, chunk *scannedChunk) {
	records, entries := chunk.records[run.start:run.end], viewEntries(&t.index.deferred)[run.firstEntry:]
	size := cellSizes[run.class]
	cells := t.cells.arrays[run.class].memory.data[run.firstCell.getPosition()*size:]
	for index := range records {
		scanned := &records[index]
		// Only a large record can have a large value, whose cell needs more than the encoding.
		record := keyRecord{encoded: chunk.getEncoding(scanned)}
		if len(record.encoded) > maxSmallValueSize {
			record.decodeRecord(record.encoded)
		}
		record.writeCell(cells[index*size:][:size], scanned.hash)
		entries[index] = newIndexEntry(scanned.entry.getHash(), run.firstCell+reference(index))
	}
}

func (t *requestTable) copyRun(run *recordRun, chunk *scannedChunk) {
	records, entries := chunk.records[run.start:run.end], viewEntries(&t.index.deferred)[run.firstEntry:]
	for index := range records {
		record := &records[index]
		entries[index] = t.writeRequest(record.entry.getReference(), chunk.getEncoding(record), record.hash)
	}
}
