package idfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// ErrCorruptSummary means that a bit of a File's memory has changed. The file itself is intact.
var ErrCorruptSummary = errors.New("the filter or the page index of a file of request IDs is corrupt")

// File is an open file with its summary in memory. It never changes, so any goroutine may use it until Close.
type File struct {
	filter    filter
	index     []byte
	pagesSize int64
	directory *Directory
	id        ID
	source    Source
	// memory holds the filter and the index. It is a part of mapping, unless that is nil.
	memory, mapping []byte
}

// OpenFile verifies the summary of a file, but not its pages. It blocks.
func (d *Directory) OpenFile(id ID) (*File, error) {
	source, err := d.openSource(id)
	if err != nil {
		return nil, err
	}
	return d.loadFile(id, source)
}

func (d *Directory) openSource(id ID) (Source, error) {
	source, err := d.backend.OpenIDFile(id.GetName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, id.formatDamage("is missing")
	}
	return source, err
}

func (d *Directory) loadFile(id ID, source Source) (*File, error) {
	f := &File{directory: d, id: id, source: source}
	if err := f.loadSummary(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *File) newReader(offset, end int64) *FrameReader {
	return &FrameReader{directory: f.directory, id: f.id, source: f.source, offset: offset, end: end}
}

func (d *Directory) readTrailer(id ID, source Source) (t trailer, err error) {
	size := source.GetSize()
	if size == 0 || size%vfs.BlockSize != 0 {
		return t, id.formatDamage("has %d bytes, expected a positive multiple of %d", size, vfs.BlockSize)
	}
	reader := FrameReader{directory: d, id: id, source: source, offset: size - vfs.BlockSize, end: size}
	_, err = reader.readFrames(vfs.BlockSize, func(kind frameKind, payload []byte) (err error) {
		if t, err = decodeTrailer(payload, size); err != nil || kind != frameTrailer {
			return id.formatDamage("has no valid trailer")
		}
		return nil
	})
	return t, err
}

func (f *File) loadSummary() error {
	t, err := f.directory.readTrailer(f.id, f.source)
	if err != nil {
		return err
	}
	if err = f.allocateSummary(t.measureSummary()); err != nil {
		return err
	}
	summary, loadedSize := f.memory[:t.measureSummary()], 0
	for reader := f.newReader(t.pagesSize, f.GetSize()-vfs.BlockSize); err == nil; {
		_, err = reader.readFrames(transferSize, func(_ frameKind, payload []byte) error {
			copy(summary[min(loadedSize, len(summary)):], payload)
			loadedSize += len(payload)
			return nil
		})
	}
	if !errors.Is(err, io.EOF) {
		return err
	} else if loadedSize != len(summary) {
		return f.id.formatDamage("has a summary of %d bytes, expected %d", loadedSize, len(summary))
	}
	f.filter = filter{t.filterShape, t.computeChecksum(), summary[:t.measureFilter()]}
	f.index, f.pagesSize = summary[t.measureFilter():], t.pagesSize
	return nil
}

const (
	// A larger summary is outside the Go heap, whose size would multiply it.
	maxHeapSummarySize = 64 << 10
	hugePageSize       = 2 << 20
)

// allocateSummary uses huge pages unless the last would be mostly empty, because each probe would otherwise also miss the TLB.
func (f *File) allocateSummary(size int) (err error) {
	if size <= maxHeapSummarySize {
		f.memory = make([]byte, size)
		return nil
	}
	if f.mapping, err = unix.Mmap(-1, 0, size+2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return fmt.Errorf("map %d bytes for a filter of request IDs: %w", size, err)
	}
	start, hugeSize := -int(uintptr(unsafe.Pointer(&f.mapping[0])))&(hugePageSize-1), (size+hugePageSize/4)/hugePageSize*hugePageSize
	f.memory = f.mapping[start:][:max(size, hugeSize)]
	// These fail only on a kernel without huge pages.
	_, _ = unix.Madvise(f.mapping, unix.MADV_NOHUGEPAGE), unix.Madvise(f.memory[:hugeSize], unix.MADV_HUGEPAGE)
	return nil
}

// Close frees the memory and the descriptor. It blocks.
func (f *File) Close() {
	if f.mapping != nil {
		_ = unix.Munmap(f.mapping) // It fails only for an invalid range.
	}
	f.source.CloseSource()
	f.mapping, f.memory, f.index, f.filter = nil, nil, nil, filter{}
}

// GetMemoryUsage returns the size of the summary.
func (f *File) GetMemoryUsage() int64 { return int64(len(f.memory)) }

// GetSize returns the size on disk.
func (f *File) GetSize() int64 { return f.source.GetSize() }

// probeGroupSize is the number of filters whose cache misses ProbeFilters overlaps.
const probeGroupSize = 32

// ProbeFilters appends the indexes of the files that may have a record whose data begins with digest. It does not block.
func ProbeFilters(matches []int, files []*File, digest *[DigestSize]byte) (extended []int, isIntact bool) {
	var probes [probeGroupSize]probe
	key, isIntact := computeFilterKey(digest[:]), true
	for start := 0; start < len(files); start += probeGroupSize {
		group := files[start:min(start+probeGroupSize, len(files))]
		for index, file := range group {
			if !file.filter.beginProbe(&probes[index], key) {
				return matches, false
			}
		}
		loadCells(probes[:len(group)])
		for index := range group {
			mayContain, hasParity := probes[index].getResult()
			if isIntact = isIntact && hasParity; mayContain {
				matches = append(matches, start+index)
			}
		}
	}
	return matches, isIntact
}

// ListFilterMemory returns the memory that ProbeFilters reads for digest. It is for fault injection.
func (f *File) ListFilterMemory(digest *[DigestSize]byte) [][]byte {
	first, second, third, _ := f.filter.locateCells(computeFilterKey(digest[:]))
	return [][]byte{f.filter.cells[first:][:cellSize], f.filter.cells[second:][:cellSize], f.filter.cells[third:][:cellSize]}
}

// openPages returns a reader of the pages that have the records from start to before end.
func (f *File) openPages(start, end SortKey) *PageReader {
	pageCount := len(f.index) / indexEntrySize
	findOffset := func(page int) int64 {
		if page == pageCount {
			return f.pagesSize
		}
		return int64(binary.LittleEndian.Uint32(f.index[page*indexEntrySize+8:])) * vfs.BlockSize
	}
	countPagesUpTo := func(key SortKey) int {
		return sort.Search(pageCount, func(page int) bool { return SortKey(binary.LittleEndian.Uint64(f.index[page*indexEntrySize:])) > key })
	}
	return &PageReader{frames: f.newReader(findOffset(max(countPagesUpTo(start)-1, 0)), findOffset(countPagesUpTo(end-1))), next: start, end: end}
}

// OpenSlots returns a reader of only the pages that have records of slots. Its first and last page also have others.
func (f *File) OpenSlots(slots slot.Range) *PageReader {
	return f.openPages(computeSlotStart(slots.First), computeSlotStart(slots.Last+1))
}

// PageReader reads consecutive pages of a File.
type PageReader struct {
	frames *FrameReader
	// The records from next to before end are yet to be read.
	next, end SortKey
}

// VisitNextPages visits the records of some pages, or returns io.EOF. Their Data is valid until the next call. It blocks.
// Each page states its own bounds, so a corrupt index cannot hide a record.
func (r *PageReader) VisitNextPages(visit func(Record) error) error {
	if r.next >= r.end {
		return io.EOF
	}
	_, err := r.frames.readFrames(transferSize, func(kind frameKind, payload []byte) error {
		if kind != framePage || len(payload) < pageBoundsSize || SortKey(binary.LittleEndian.Uint64(payload)) > r.next {
			return ErrCorruptSummary
		}
		r.next = max(r.next, SortKey(binary.LittleEndian.Uint64(payload[pageBoundsSize/2:])))
		return r.frames.id.visitPage(payload, visit)
	})
	if errors.Is(err, io.EOF) {
		return ErrCorruptSummary
	}
	return r.frames.directory.recordDamage(err)
}

// FindRecords reads the page of a digest, and returns copies of its records. It blocks.
func (f *File) FindRecords(slotNumber int, digest *[DigestSize]byte) (records []Record, err error) {
	key := ComputeSortKey(slotNumber, digest[:])
	for reader := f.openPages(key, key+1); err == nil; {
		err = reader.VisitNextPages(func(record Record) error {
			if [DigestSize]byte(record.Data) == *digest {
				record.Data = bytes.Clone(record.Data)
				records = append(records, record)
			}
			return nil
		})
	}
	if errors.Is(err, io.EOF) {
		return records, nil
	}
	return nil, err
}
