package fault

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// recordFormat is "lkserv" followed by the format version.
	recordFormat     = 0x6c6b73657276_0001
	maxIntervalCount = 1 << 14
	recordSize       = int(unsafe.Sizeof(recordLayout{}))
)

// ServingInterval spans the lease reads that a node served in one term. Start and End are the
// instants at which the first and the last passed lease check read the clock, on the host's
// undistorted clock.System Raw source. A pause in serving does not split an interval, because
// no other node may serve between two lease reads of one term.
type ServingInterval struct {
	Term  raft.Term     `json:"term"`
	Start clock.Instant `json:"start_ns"`
	End   clock.Instant `json:"end_ns"`
	// CheckCount is the number of passed lease checks. One check can cover many reads.
	CheckCount uint64 `json:"check_count"`
}

// recordLayout is the record file, in the host's byte order. The file is a shared mapping, so
// each store is in the page cache at once and survives SIGKILL.
type recordLayout struct {
	format atomic.Uint64
	// intervalCount is raised after the new interval is complete. It exceeds maxIntervalCount
	// if an interval was lost.
	intervalCount atomic.Uint64
	intervals     [maxIntervalCount]struct {
		term, checkCount atomic.Uint64
		start, end       atomic.Int64
	}
}

// ServingRecord is a mapped record file.
type ServingRecord struct {
	mapping []byte
	layout  *recordLayout
}

// openRecordFile opens a record for writing, and keeps the intervals of earlier processes.
func openRecordFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	// A store to an unallocated page of a full disk would raise SIGBUS.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(recordSize)); err != nil {
		return nil, errors.Join(fmt.Errorf("allocate %d bytes for %s: %w", recordSize, path, err), file.Close())
	}
	return file, nil
}

func openServingRecord(path string) (*ServingRecord, error) {
	file, err := openRecordFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return MapServingRecord(file)
}

// MapServingRecord maps the result of Interceptor.GetSharedRecordFile for writing.
func MapServingRecord(file *os.File) (*ServingRecord, error) {
	record, err := mapServingRecord(file, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	record.layout.format.Store(recordFormat)
	return record, nil
}

func mapServingRecord(file *os.File, protection int) (*ServingRecord, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != int64(recordSize) {
		return nil, fmt.Errorf("serving record %s has %d bytes, expected %d", file.Name(), info.Size(), recordSize)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, recordSize, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	record := &ServingRecord{mapping: mapping, layout: (*recordLayout)(unsafe.Pointer(&mapping[0]))}
	// The format of a new file is 0.
	if format := record.layout.format.Load(); format != recordFormat && format != 0 {
		return nil, errors.Join(fmt.Errorf("serving record %s has format %#x, expected %#x", file.Name(), format, uint64(recordFormat)), record.Close())
	}
	return record, nil
}

// Close unmaps the record.
func (r *ServingRecord) Close() error { return unix.Munmap(r.mapping) }

// AddCheck records a passed lease check. It is not safe for concurrent use.
func (r *ServingRecord) AddCheck(term raft.Term, instant clock.Instant) {
	count := r.layout.intervalCount.Load()
	if count > maxIntervalCount {
		return
	}
	if count > 0 {
		if last := &r.layout.intervals[count-1]; last.term.Load() == uint64(term) {
			last.start.Store(min(last.start.Load(), int64(instant)))
			last.end.Store(max(last.end.Load(), int64(instant)))
			last.checkCount.Add(1)
			return
		}
	}
	if count < maxIntervalCount {
		next := &r.layout.intervals[count]
		next.term.Store(uint64(term))
		next.start.Store(int64(instant))
		next.end.Store(int64(instant))
		next.checkCount.Store(1)
	}
	r.layout.intervalCount.Store(count + 1)
}

// ReadServingIntervals returns, oldest first, the serving intervals of the node with the given
// data directory, whether it is running or dead. They include the reads that its machine's gateway answered for it.
// The error matches fs.ErrNotExist if the node
// never ran with faults enabled. An incomplete record is an error.
func ReadServingIntervals(dataDirectory string) ([]ServingInterval, error) {
	intervals, err := readIntervals(getRecordPath(dataDirectory))
	if err != nil {
		return nil, err
	}
	sharedIntervals, err := readIntervals(getSharedRecordPath(dataDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A node of 0.3.0 has none.
		return nil, err
	}
	for _, shared := range sharedIntervals {
		if index := slices.IndexFunc(intervals, func(own ServingInterval) bool { return own.Term == shared.Term }); index < 0 {
			intervals = append(intervals, shared)
		} else {
			own := &intervals[index]
			own.Start, own.End, own.CheckCount = min(own.Start, shared.Start), max(own.End, shared.End), own.CheckCount+shared.CheckCount
		}
	}
	slices.SortStableFunc(intervals, func(left, right ServingInterval) int { return cmp.Compare(left.Start, right.Start) })
	return intervals, nil
}

func readIntervals(path string) ([]ServingInterval, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record, err := mapServingRecord(file, unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	count := record.layout.intervalCount.Load()
	if count > maxIntervalCount {
		return nil, errors.Join(fmt.Errorf("serving record %s is incomplete: the node served in more than %d terms", file.Name(), maxIntervalCount), record.Close())
	}
	intervals := make([]ServingInterval, count)
	for index := range intervals {
		stored := &record.layout.intervals[index]
		intervals[index] = ServingInterval{
			Term:       raft.Term(stored.term.Load()),
			Start:      clock.Instant(stored.start.Load()),
			End:        clock.Instant(stored.end.Load()),
			CheckCount: stored.checkCount.Load(),
		}
	}
	return intervals, record.Close()
}
