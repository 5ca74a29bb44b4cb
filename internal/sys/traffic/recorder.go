// Package traffic measures the latency of client requests and finds the keys that they use most.
// Recording takes no lock, allocates nothing and needs no timer.
package traffic

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Kind distinguishes reads from writes.
type Kind uint8

// The values of Kind.
const (
	Read Kind = iota
	Write
)

const (
	// meanSampleInterval is the mean number of key accesses for each sample. The intervals are random,
	// so that a periodic workload cannot hide a key.
	meanSampleInterval = 64
	sampleCapacity     = 1024
	// MaxNameSize is the size of the prefix that is kept of a longer key. A sample then fills two cache lines.
	MaxNameSize = 113
)

// Recorder holds the measurements of one thread. The zero value is empty. It contains no pointer, so an assignment copies it.
type Recorder struct {
	sampler     Sampler
	sampleCount uint64
	Latencies   Latencies
	samples     [sampleCapacity]keySample
}

// RecordLatency counts requestCount requests that each took latency.
func (r *Recorder) RecordLatency(kind Kind, latency time.Duration, requestCount int) {
	if kind == Write {
		r.Latencies.Writes.AddSamples(latency, requestCount)
	} else {
		r.Latencies.Reads.AddSamples(latency, requestCount)
	}
}

// RecordKey counts one access to key. Most calls only decrement a counter.
func (r *Recorder) RecordKey(kind Kind, key []byte) {
	if r.sampler.CountAccess() {
		r.SampleKey(kind, key)
	}
}

// SampleKey records an access that a Sampler has selected.
func (r *Recorder) SampleKey(kind Kind, key []byte) { r.addSample(kind, key, readWallClock()) }

// Sampler selects the key accesses that are recorded. The zero value selects the first.
type Sampler struct{ skipCount int64 }

// CountAccess reports whether this access is selected.
func (s *Sampler) CountAccess() bool {
	if s.skipCount--; s.skipCount >= 0 {
		return false
	}
	s.skipCount = rand.Int64N(2*meanSampleInterval - 1)
	return true
}

// SharedReads describes, in shared memory, the reads that a machine's gateway has answered for one node.
type SharedReads struct {
	// ReadCount counts the reads under a lease.
	ReadCount, QuorumReadCount atomic.Uint64
	// Recorder is written while the node copies it, which can garble one sample.
	Recorder Recorder
}

// SharedReadsSize is the size of the memory of a SharedReads.
const SharedReadsSize = int(unsafe.Sizeof(SharedReads{}))

// MapSharedReads requires aligned memory of SharedReadsSize bytes.
func MapSharedReads(memory []byte) *SharedReads {
	return (*SharedReads)(unsafe.Pointer((*[SharedReadsSize]byte)(memory)))
}

// readWallClock returns a time that all processes share and that needs no system call. A step of it
// distorts the rates for MaxSampleAge.
func readWallClock() clock.Instant { return clock.Instant(time.Now().UnixNano()) }
