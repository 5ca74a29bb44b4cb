package kv

import (
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// maxSortedRequestSize bounds the requests that a SealedExport holds in order to sort them.
const maxSortedRequestSize = 32 << 20

// SealedExport reads the sealed request IDs of moving slots as they were at BeginSlotExport, from the oldest set on, because a later
// record replaces an earlier one. Its steps precede those of the SlotExport. One goroutine of any kind may own it, and its methods block.
type SealedExport struct {
	sets []exportedSet
	time raft.LogTime
	// pages reads the first range of the first set's unread slots.
	pages *idfile.PageReader
	// requests holds encodings by expiry time. The target needs a queue for each decrease of that.
	requests    map[raft.LogTime][]byte
	requestSize int
	// output only forms the chunks.
	output SlotExport
	record []byte
}

// exportedSet holds a reference to set, and to tables unless file is set.
type exportedSet struct {
	set    *SealedSet
	file   *idfile.File
	tables *idTables
	hash   uint64
	unread slot.Set
}

// BeginSealedExport must directly follow BeginSlotExport. The caller must close the result.
func (s *State) BeginSealedExport(stepSize int) *SealedExport {
	e := &SealedExport{time: s.GetTime(), requests: map[raft.LogTime][]byte{}, output: SlotExport{stepSize: min(stepSize, MaxValueSize)}}
	for _, set := range s.sealed.sets {
		s.sealed.verifySet(set)
		slots := set.slots.ComputeIntersection(s.slots.Move.Slots)
		if len(slots) == 0 || defect.Sealed == defect.ExportOmitsSealedIDs {
			continue
		}
		exported := exportedSet{set: set.retainSet(), file: set.file, hash: set.id.Hash, unread: slots}
		if set.file == nil {
			exported.tables = set.tables.retainTables()
		}
		e.sets = append(e.sets, exported)
	}
	return e
}

func (e *SealedExport) isComplete() bool { return len(e.sets) == 0 && e.output.chunks.GetLength() == 0 }

// ReadBatch returns the next steps of the whole export. readMemory calls ReadSlotExport on the goroutine of the State.
func (e *SealedExport) ReadBatch(maxSize int, readMemory func(maxSize int) (ExportBatch, error)) (ExportBatch, error) {
	if e.isComplete() {
		return readMemory(maxSize)
	}
	batch, err := readMemory(0)
	if err == nil {
		batch.Steps, err = e.readSteps(maxSize)
	}
	return batch, err
}

func (e *SealedExport) readSteps(maxSize int) (steps []MoveStep, err error) {
	chunks := &e.output.chunks
	for size := 0; size < maxSize && !e.isComplete() && err == nil; {
		if chunks.GetLength() == 0 {
			err = e.readMore()
			continue
		}
		steps = append(steps, chunks.Pop())
		size += len(steps[len(steps)-1].Data)
	}
	return steps, err
}

func (e *SealedExport) readMore() (err error) {
	current := &e.sets[0]
	switch {
	case current.file == nil:
		_, hash := current.tables.visitRecords(func(_ recordHandle, _ int, record idfile.Record) { err = errors.Join(err, e.addRecord(record)) })
		if current.unread = nil; hash != current.hash {
			return errChecksumMismatch
		}
	case e.pages == nil:
		e.pages = current.file.OpenSlots(current.unread[0])
	default:
		if err = e.pages.VisitNextPages(e.addRecord); errors.Is(err, io.EOF) {
			e.pages, current.unread, err = nil, current.unread[1:], nil
		}
	}
	if len(current.unread) == 0 || e.requestSize >= maxSortedRequestSize {
		e.flushRequests()
	}
	if len(current.unread) == 0 {
		current.releaseSet()
		if e.sets = e.sets[1:]; len(e.sets) == 0 && len(e.output.openChunk) > 0 {
			e.output.chunks.Push(MoveStep{Kind: StepChunk, Data: e.output.openChunk})
		}
	}
	return err
}

func (e *SealedExport) addRecord(record idfile.Record) error {
	if !isValidSealedRecord(record) {
		return errChecksumMismatch
	}
	// A page can span two ranges, and must yield each record once.
	slots := e.sets[0].unread
	if e.pages != nil {
		slots = slots[:1]
	}
	switch {
	case record.Expiry <= e.time || !slots.Contains(getSealedSlot(record)):
	case record.IsPayment:
		const keySize = len(paymentKey{})
		e.record = appendKeyRecord(e.record[:0], record.Data[:keySize], &keyContents{value: record.Data[keySize:], expiry: record.Expiry})
		e.output.addElement(RecordPayment, e.record)
	default:
		e.requests[record.Expiry], e.requestSize = append(e.requests[record.Expiry], record.Data...), e.requestSize+len(record.Data)
	}
	return nil
}

func (e *SealedExport) flushRequests() {
	var decoded request
	for _, expiry := range slices.Sorted(maps.Keys(e.requests)) {
		for data := e.requests[expiry]; len(data) > 0; {
			encoded := decoded.decodeRequest(data)
			e.output.addRequest(encoded, expiry)
			data = data[len(encoded):]
		}
		delete(e.requests, expiry)
	}
	e.requestSize = 0
}

func (s *exportedSet) releaseSet() {
	if s.tables != nil {
		s.tables.Release()
	}
	s.set.Release()
}

// Close is idempotent.
func (e *SealedExport) Close() {
	for index := range e.sets {
		e.sets[index].releaseSet()
	}
	*e = SealedExport{}
}
