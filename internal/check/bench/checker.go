package bench

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ViolationKind classifies a wrong answer.
type ViolationKind string

const (
	// StaleRead is a read that lacks a write which was acknowledged or read before the read was sent.
	StaleRead ViolationKind = "stale read"
	// FutureRead is a read that reflects more writes than were sent.
	FutureRead ViolationKind = "future read"
	// LostWrite is a missing key, or a debit or the final read-back that lacks a write which was
	// acknowledged or read before.
	LostWrite ViolationKind = "lost write"
	// AppliedTwice is a debit or the final read-back that reflects more writes than were sent, or a
	// repeated request ID with another reply.
	AppliedTwice ViolationKind = "applied twice"
	// WrongValue is a reply that no sequence of the load's writes to that key produces.
	WrongValue ViolationKind = "wrong value"
)

// Violation is one wrong answer.
type Violation struct {
	Kind   ViolationKind `json:"kind"`
	Time   time.Duration `json:"time_ns"` // from Result.StartTime
	Shard  int           `json:"shard"`
	Key    string        `json:"key"`
	Detail string        `json:"detail"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %.3f s, shard %d, key %q: %s", v.Kind, v.Time.Seconds(), v.Shard, v.Key, v.Detail)
}

const maxViolationsPerKind = 20

// keyState bounds the version of one key. Both bounds hold at all times, so the checker needs no clock.
type keyState struct {
	// floor is the highest version that replies have proved. It is loaded before a request is sent.
	floor atomic.Uint32
	// ceiling counts the writes that were begun and not certainly refused. It is loaded after a reply arrives.
	ceiling atomic.Uint32
	// acknowledged counts the distinct writes that were acknowledged.
	acknowledged atomic.Uint32
	isWritten    atomic.Bool
}

func (s *keyState) raiseFloor(proved version) {
	for floor := s.floor.Load(); floor < proved && !s.floor.CompareAndSwap(floor, proved); {
		floor = s.floor.Load()
	}
}

// checker decides whether an answer is possible in a linearizable store. It is safe for concurrent use.
type checker struct {
	keys      *keyspace
	valueSize int
	memory    []byte
	states    []keyState // by keyID, in memory
	getTime   func() time.Duration

	mutex           sync.Mutex
	violations      []Violation
	violationCounts map[ViolationKind]int64
}

// newChecker maps the states outside the Go heap: 1.6 GB for 100 million keys would otherwise
// allow as much garbage again.
func newChecker(keys *keyspace, valueSize int, getTime func() time.Duration) (*checker, error) {
	stateCount := len(keys.columns) * int(keys.rowCount)
	size := stateCount * int(unsafe.Sizeof(keyState{}))
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes to check %d keys: %w", size, keys.keyCount, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // advice only: it saves TLB misses
	return &checker{
		keys: keys, valueSize: valueSize, memory: memory, getTime: getTime,
		states:          unsafe.Slice((*keyState)(unsafe.Pointer(&memory[0])), stateCount),
		violationCounts: map[ViolationKind]int64{},
	}, nil
}

func (c *checker) releaseMemory() error { return unix.Munmap(c.memory) }

// setInitialVersion records the version that the preload found or wrote.
func (c *checker) setInitialVersion(key keyID, initial version) {
	state := &c.states[key]
	state.floor.Store(initial)
	state.ceiling.Store(initial)
	state.acknowledged.Store(initial)
}

func (c *checker) getFloor(key keyID) version { return c.states[key].floor.Load() }

func (c *checker) isWritten(key keyID) bool { return c.states[key].isWritten.Load() }

// beginWrite admits a write to key and returns the version that a SET must store. Concurrent SETs
// could be applied in either order, so a SET is admitted only once the previous one is proved.
func (c *checker) beginWrite(key keyID) (next version, isAdmitted bool) {
	state := &c.states[key]
	for {
		ceiling := state.ceiling.Load()
		if ceiling == math.MaxUint32 || c.valueSize > 0 && ceiling > state.floor.Load() {
			return 0, false
		}
		if state.ceiling.CompareAndSwap(ceiling, ceiling+1) {
			state.isWritten.Store(true)
			return ceiling + 1, true
		}
	}
}

// cancelWrite withdraws a write that was never sent, or refused on every attempt.
func (c *checker) cancelWrite(keys ...keyID) {
	for _, key := range keys {
		c.states[key].ceiling.Add(math.MaxUint32)
	}
}

func (c *checker) acknowledgeSet(key keyID, written version) { c.states[key].raiseFloor(written) }

// checkRead checks the value, nil for a missing key, of a read that was sent at floor.
func (c *checker) checkRead(key keyID, floor version, value []byte) {
	c.checkValue(key, floor, value, StaleRead, FutureRead)
}

// checkFinalValue checks a value that was read after every request had ended.
func (c *checker) checkFinalValue(key keyID, value []byte) {
	c.checkValue(key, c.getFloor(key), value, LostWrite, AppliedTwice)
}

func (c *checker) checkValue(key keyID, floor version, value []byte, tooOld, tooNew ViolationKind) {
	actual, isValid := c.keys.decodeValue(key, value)
	switch {
	case value == nil:
		c.reportViolation(LostWrite, key, "the key is missing")
	case !isValid || len(value) != max(c.valueSize, balanceSize):
		c.reportViolation(WrongValue, key, fmt.Sprintf("value %.32q of %d bytes was never written", value, len(value)))
	default:
		c.checkVersion(key, actual, floor, tooOld, tooNew)
	}
}

// checkDebit checks the balance that a debit left, given the floor before its first attempt that
// may have been executed. It returns the version that the debit created.
func (c *checker) checkDebit(key keyID, floor version, balance int64) version {
	actual, isValid := c.keys.decodeBalance(key, balance)
	if isValid {
		c.checkVersion(key, actual, floor+1, LostWrite, AppliedTwice)
	} else {
		c.reportViolation(WrongValue, key, fmt.Sprintf("a debit left the impossible balance %d", balance))
	}
	c.acknowledgeCharge(key)
	return actual
}

// acknowledgeCharge counts a write that subtracted 1. If two concurrent ones created the same version, the count exposes the lost one.
func (c *checker) acknowledgeCharge(key keyID) {
	state := &c.states[key]
	state.raiseFloor(state.acknowledged.Add(1))
}

// checkDuplicate checks the reply to a repeated request ID whose first reply had the version expected.
func (c *checker) checkDuplicate(key keyID, expected version, balance int64) {
	if expectedBalance := c.keys.getInitialBalance(key) - int64(expected); balance != expectedBalance {
		c.reportViolation(AppliedTwice, key, fmt.Sprintf("one request ID returned balance %d and then %d", expectedBalance, balance))
	}
}

func (c *checker) checkVersion(key keyID, actual, minimum version, tooOld, tooNew ViolationKind) {
	state := &c.states[key]
	switch ceiling := state.ceiling.Load(); {
	case actual < minimum:
		c.reportViolation(tooOld, key, fmt.Sprintf("the reply reflects %d writes, expected at least %d", actual, minimum))
	case actual > ceiling:
		c.reportViolation(tooNew, key, fmt.Sprintf("the reply reflects %d writes, expected at most %d", actual, ceiling))
	default:
		state.raiseFloor(actual)
	}
}

func (c *checker) reportViolation(kind ViolationKind, key keyID, detail string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violationCounts[kind]++
	if c.violationCounts[kind] <= maxViolationsPerKind {
		var name keyName
		c.keys.formatName(&name, key)
		c.violations = append(c.violations, Violation{kind, c.getTime(), c.keys.getShard(key), string(name[:]), detail})
	}
}

func (c *checker) countViolations() (count int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, kindCount := range c.violationCounts {
		count += kindCount
	}
	return count
}
