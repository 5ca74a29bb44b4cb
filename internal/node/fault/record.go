package fault

import (
	"errors"
	"fmt"
	"os"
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

// servingRecord is a mapped record file.
type servingRecord struct {
	mapping []byte
	layout  *recordLayout
}

// openServingRecord opens the record for writing, and keeps the intervals of earlier processes.
func openServingRecord(path string) (*servingRecord, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A store to an unallocated page of a full disk would raise SIGBUS.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(recordSize)); err != nil {
		return nil, fmt.Errorf("allocate %d bytes for %s: %w", recordSize, path, err)
	}
	record, err := mapServingRecord(file, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	record.layout.format.Store(recordFormat)
	return record, nil
}

func mapServingRecord(file *os.File, protection int) (*servingRecord, error) {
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
	record := &servingRecord{mapping: mapping, layout: (*recordLayout)(unsafe.Pointer(&mapping[0]))}
	// The format of a new file is 0.
	if format := record.layout.format.Load(); format != recordFormat && format != 0 {
		return nil, errors.Join(fmt.Errorf("serving record %s has format %#x, expected %#x", file.Name(), format, uint64(recordFormat)), record.close())
	}
	return record, nil
}

func (r *servingRecord) close() error { return unix.Munmap(r.mapping) }

func (r *servingRecord) addCheck(term raft.Term, instant clock.Instant) {
	count := r.layout.intervalCount.Load()
	if count > maxIntervalCount {
		return
	}
	if count > 0 {
		if last := &r.layout.intervals[count-1]; last.term.Load() == uint64(term) {
			last.end.Store(int64(instant))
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
// data directory, whether it is running or dead. The error matches fs.ErrNotExist if the node
// never ran with faults enabled. An incomplete record is an error.
func ReadServingIntervals(dataDirectory string) ([]ServingInterval, error) {
	file, err := os.Open(getRecordPath(dataDirectory))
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
		return nil, errors.Join(fmt.Errorf("serving record %s is incomplete: the node served in more than %d terms", file.Name(), maxIntervalCount), record.close())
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
	return intervals, record.close()
}
