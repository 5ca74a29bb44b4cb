package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
)

// A Snapshot only names the sealed sets. One that leaves its node passes through a CompleteReader, which adds their files.

const (
	// recordLongPayment is a RecordPayment of State.longPayments.
	recordLongPayment RecordKind = iota + 26
	// recordSealedSets is the last element that accompanies the header. It has the length of the setDescriptors, and those.
	recordSealedSets
	// RecordSealedID is a request or a payment from a file. It may occur again, and the last occurrence counts. Its element is
	// a whole chunk, and follows recordSealedSets: the kind, the length of the rest, and the fields of filePart.
	RecordSealedID
)

func (t *sealedTable) appendElement(buffer []byte) []byte {
	if len(t.sets) == 0 {
		return buffer
	}
	var encoded []byte
	for _, set := range t.sets {
		encoded = set.appendDescriptor(encoded)
	}
	return wire.AppendBytes(append(buffer, byte(recordSealedSets)), encoded)
}

func decodeDescriptors(encoded []byte) (descriptors []setDescriptor, err error) {
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		descriptors = append(descriptors, readDescriptor(&reader))
	}
	return descriptors, reader.Err()
}

// filePart is some frames of a file, with all that is necessary to find their live records.
type filePart struct {
	setDescriptor
	snapshotTime raft.LogTime
	offset       int64
	frames       []byte
}

func (p *filePart) appendElement(buffer []byte) []byte {
	prefix := wire.AppendUint(wire.AppendUint(p.appendDescriptor(nil), p.snapshotTime), p.offset)
	return append(append(wire.AppendUint(append(buffer, byte(RecordSealedID)), len(prefix)+len(p.frames)), prefix...), p.frames...)
}

func decodeFilePart(encoded []byte) (filePart, error) {
	reader := wire.NewReader(encoded)
	part := filePart{setDescriptor: readDescriptor(&reader), snapshotTime: raft.LogTime(readAmount(&reader)), offset: readAmount(&reader)}
	part.frames = reader.ReadFixed(reader.Len())
	return part, reader.Err()
}

// IsFileChunk reports whether a CompleteReader has added chunk. RestoreChunks stores it, so a node's own snapshot omits it.
func IsFileChunk(chunk []byte) bool { return len(chunk) > 0 && RecordKind(chunk[0]) == RecordSealedID }

// classifyPartError tells a wrong input from a damaged file of this node.
func classifyPartError(err error) error {
	if errors.Is(err, idfile.ErrDamaged) {
		return fmt.Errorf("%w: %v", wire.ErrMalformed, err) //nolint:errorlint // The result must not match idfile.ErrDamaged.
	}
	return err
}

// visitFilePart visits the live records of the element of a RecordSealedID.
func visitFilePart(encoded []byte, visit func(Record) error) error {
	part, err := decodeFilePart(encoded)
	if err != nil {
		return err
	}
	return classifyPartError(part.id.VisitRecords(part.frames, part.offset, func(sealed idfile.Record) error {
		if !isValidSealedRecord(sealed) {
			return fmt.Errorf("%w: %s has a malformed record", wire.ErrMalformed, part.id.GetName())
		}
		if sealed.Expiry <= part.snapshotTime || !part.slots.Contains(getSealedSlot(sealed)) {
			return nil
		}
		return visit(Record{Kind: RecordSealedID, Time: sealed.Expiry, sealed: sealed})
	}))
}

// unsealRecord turns a RecordSealedID into a RecordPayment or a RecordRequest.
func (r *Record) unsealRecord() Record {
	if data := r.sealed.Data; r.sealed.IsPayment {
		return Record{Kind: RecordPayment, Time: r.Time, stored: keyRecord{key: data[:len(paymentKey{})], value: data[len(paymentKey{}):], encoded: data}}
	}
	record := Record{Kind: RecordRequest, Time: r.Time}
	record.stored.encoded = record.request.decodeRequest(r.sealed.Data)
	return record
}

// mergeRecord is AddRecord for a request or a payment of a snapshot with sealed sets. It seals them again.
func (s *State) mergeRecord(record *Record) error {
	if record.Kind == RecordSealedID {
		record = new(record.unsealRecord())
	}
	if s.overwriteID(record, record.Time); !s.IsSealDue(maxSealCost) {
		return nil
	}
	return s.SealMergedIDs()
}

// SealMergedIDs follows the last AddRecord. If that has seen sealed request IDs, it seals the rest, which may exceed the limit of their shard.
func (s *State) SealMergedIDs() error {
	if s.sealed.isMerging {
		s.executeSealIDs(nil)
	}
	return s.WriteSealedSets()
}

// overwriteID stores a request or a payment of another state, in place of an older one from the same source.
func (s *State) overwriteID(record *Record, expiry raft.LogTime) {
	if record.Kind == RecordRequest {
		s.requests.removeRequest(record.request.digest)
		s.addLiveRequest(&Record{Time: expiry, stored: record.stored})
	} else {
		s.putPaymentRecord(record.stored.key, record.stored.value, expiry, record.isLong || record.Kind == recordLongPayment)
	}
}

func (t *sealedTable) restoreSets(encoded []byte) error {
	descriptors, err := decodeDescriptors(encoded)
	for _, descriptor := range descriptors {
		t.addSet(descriptor)
	}
	t.summarizeSets()
	return err
}

// restoreFilePart blocks.
func (t *sealedTable) restoreFilePart(encoded []byte) (err error) {
	part, err := decodeFilePart(encoded)
	index := slices.IndexFunc(t.sets, func(set *SealedSet) bool { return set.id == part.id && set.file == nil })
	if err != nil || index < 0 || (t.received == nil) != (part.offset == 0) {
		return fmt.Errorf("%w: the snapshot has an unexpected part of %s at offset %d", wire.ErrMalformed, part.id.GetName(), part.offset)
	}
	if t.received == nil {
		if t.received, err = t.getDirectory().CreateFile(part.id); err != nil {
			return err
		}
	}
	isComplete, err := t.received.WriteFrames(part.frames)
	if err == nil && isComplete {
		t.sets[index].file, err = t.received.CommitFile()
		t.received = nil
	}
	return classifyPartError(err)
}

// openFiles ends a restore. It blocks, and returns idfile.ErrDamaged unless each set has its file.
func (t *sealedTable) openFiles(runner parallel.Runner) error {
	if len(t.sets) == 0 {
		return nil
	} else if t.received != nil {
		return fmt.Errorf("%w: the snapshot has an incomplete file of request IDs", wire.ErrMalformed)
	}
	directory, errs := t.getDirectory(), make([]error, len(t.sets))
	runner.RunTasks(len(t.sets), func(index int) {
		if set := t.sets[index]; set.file == nil {
			set.file, errs[index] = directory.OpenFile(set.id)
		}
	})
	t.summarizeSets()
	return cmp.Or(errs...)
}

// KnownFiles lists files by their hashes, each in 8 little-endian bytes.
type KnownFiles string

func (k KnownFiles) containsFile(id idfile.ID) bool {
	const hashSize = 8
	for hash := range slices.Chunk([]byte(k[:len(k)/hashSize*hashSize]), hashSize) {
		if binary.LittleEndian.Uint64(hash) == id.Hash {
			return true
		}
	}
	return false
}

// OpenKnownFiles follows the restore of the first chunk of a CompleteReader, which must then skip the result. It blocks.
func (s *State) OpenKnownFiles(runner parallel.Runner) KnownFiles {
	_ = s.sealed.openFiles(runner) // The sender supplies each file that cannot be opened.
	var known []byte
	for _, set := range s.sealed.sets {
		if set.file != nil {
			known = binary.LittleEndian.AppendUint64(known, set.id.Hash)
		}
	}
	return KnownFiles(known)
}

// ChunkSource returns the chunks of a snapshot, each in the memory of buffer if that suffices, and then io.EOF.
type ChunkSource func(buffer []byte) ([]byte, error)

// CompleteReader yields the chunks of a snapshot with the files that it names. Its methods block.
type CompleteReader struct {
	readChunk ChunkSource
	directory *idfile.Directory
	chunkSize int
	// parts and files describe what precedes rest, which is the first chunk after recordSealedSets.
	parts      []filePart
	files      []*idfile.FrameReader
	rest       []byte
	hasStarted bool
}

// NewCompleteReader returns a reader that adds chunks of about chunkSize bytes. The caller must close it.
func NewCompleteReader(readChunk ChunkSource, directory *idfile.Directory, chunkSize int) *CompleteReader {
	return &CompleteReader{readChunk: readChunk, directory: directory, chunkSize: chunkSize}
}

// ReadChunk is a ChunkSource. An error that matches fs.ErrNotExist may mean that a newer snapshot has replaced this one.
func (r *CompleteReader) ReadChunk(buffer []byte) ([]byte, error) {
	if !r.hasStarted {
		r.hasStarted = true
		chunk, err := r.readChunk(buffer)
		if err != nil {
			return nil, err
		}
		return r.splitFirstChunk(chunk)
	}
	for len(r.files) > 0 {
		part := r.parts[0]
		var err error
		if part.frames, part.offset, err = r.files[0].ReadFrames(r.chunkSize); err == nil {
			return part.appendElement(buffer[:0]), nil
		} else if !errors.Is(err, io.EOF) {
			return nil, err
		}
		r.files[0].Close()
		r.parts, r.files = r.parts[1:], r.files[1:]
	}
	if rest := r.rest; len(rest) > 0 {
		r.rest = nil
		return rest, nil
	}
	return r.readChunk(buffer)
}

// HasFiles reports, after the first chunk, whether files are yet to be read.
func (r *CompleteReader) HasFiles() bool { return len(r.files) > 0 }

// SkipFiles may be called between the first chunk and the second.
func (r *CompleteReader) SkipFiles(known KnownFiles) {
	for index, part := range slices.Backward(r.parts) {
		if known.containsFile(part.id) {
			r.files[index].Close()
			r.parts, r.files = slices.Delete(r.parts, index, index+1), slices.Delete(r.files, index, index+1)
		}
	}
}

// splitFirstChunk opens all files at once, which keeps them from being deleted.
func (r *CompleteReader) splitFirstChunk(chunk []byte) ([]byte, error) {
	var record Record
	var snapshotTime raft.LogTime
	reader := wire.NewReader(chunk)
	for record.Kind != recordSealedSets {
		if reader.Len() == 0 || RecordKind(chunk[len(chunk)-reader.Len()]) == RecordRequest {
			return chunk, reader.Err()
		}
		record.Kind = RecordKind(readByte(&reader))
		if readElement(&reader, chunk[len(chunk)-reader.Len():], &record); record.Kind == RecordHeader {
			snapshotTime = record.Time
		}
	}
	descriptors, err := decodeDescriptors(record.Value)
	for index := 0; index < len(descriptors) && err == nil; index++ {
		var file *idfile.FrameReader
		if file, err = r.directory.OpenFrames(descriptors[index].id); err == nil {
			r.files, r.parts = append(r.files, file), append(r.parts, filePart{setDescriptor: descriptors[index], snapshotTime: snapshotTime})
		}
	}
	size := len(chunk) - reader.Len()
	r.rest = slices.Clone(chunk[size:])
	return chunk[:size], errors.Join(err, reader.Err())
}

// Close closes the files, but not the source of the chunks.
func (r *CompleteReader) Close() {
	for _, file := range r.files {
		file.Close()
	}
	r.files = nil
}

// StateReader is a CompleteReader of a State outside a node.
type StateReader struct {
	*CompleteReader
	snapshot *Snapshot
}

// OpenReader begins a snapshot with chunks of at least chunkSize bytes. It blocks. The caller must close the result.
func (s *State) OpenReader(chunkSize int) StateReader {
	err := s.WriteSealedSets()
	snapshot, isLast := s.BeginSnapshot(), false
	readChunk := func(chunk []byte) ([]byte, error) {
		if err != nil {
			return nil, err
		} else if isLast {
			return nil, io.EOF
		}
		for chunk = chunk[:0]; !isLast && len(chunk) < chunkSize; {
			chunk, isLast = snapshot.AppendChunk(chunk)
		}
		return chunk, nil
	}
	return StateReader{NewCompleteReader(readChunk, s.sealed.getDirectory(), chunkSize), snapshot}
}

// Close ends the snapshot.
func (r StateReader) Close() {
	r.CompleteReader.Close()
	r.snapshot.Close()
}
