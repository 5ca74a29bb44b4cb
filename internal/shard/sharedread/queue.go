package sharedread

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// A read waits up to MaxHoldTime for the node to unlock its table or to apply an entry. At the node it would
	// wait as long, and add to an overload. It waits only StallTimeout for a round, or for a node that publishes nothing,
	// unless recent reads have waited for half as long. Both waits include a round trip between the machines.
	MaxHoldTime, StallTimeout = 80 * time.Millisecond, 15 * time.Millisecond
	// MaxRecordSize bounds the records of one read together.
	MaxRecordSize = 16 << 10
	// After runBudgetSize bytes of records in one RunQueue, scarceRecordSize replaces MaxRecordSize.
	runBudgetSize, scarceRecordSize = 2 << 20, 256
	// maxQueuedCount bounds the requests of a Queue and their keys, and maxQueuedSize the bytes of those keys.
	maxQueuedCount, maxQueuedSize = 1 << 16, 4 << 20
	minPrefetchCount              = 4
)

// Options connect a Queue to its machine. W identifies a request to the caller.
type Options[W any] struct {
	Clock clock.Clock
	// IsClockRunning is that of replica.Options.
	IsClockRunning func() bool
	// FinishRequest ends a request. Its arguments are valid only during the call, which must not call the Queue.
	FinishRequest func(waiter *W, result *Result)
}

// Result is the outcome of a request. The other fields are valid if Status is readlink.StatusAnswered.
type Result struct {
	Status readlink.Status
	Keys   [][]byte
	// Values has an element for each of Keys. Together they are one linearizable read, if the reader's own lease stands.
	Values []kv.SharedValue
	// Lease was published after the request was added. It stood at CheckTime, unless a round has confirmed the read instead.
	Lease        raft.SharedLease
	CheckTime    clock.Instant
	IsQuorumRead bool
	// HoldTime is the time from the first attempt to CheckTime.
	HoldTime time.Duration
}

// Queue answers reads from the tables of any number of leaders. A read waits while its table is locked, or for the
// pending entries of its keys, without waking the node. One that the lease does not cover also waits for a
// grant.ReaderRound. The answered reads of one slot execute in the order in which
// they were added. A Queue is not safe for concurrent use.
type Queue[W any] struct {
	options  Options[W]
	requests []request[W]
	// keys holds those of requests. RunQueue copies those of the held ones to spareKeys, and exchanges both.
	keys, spareKeys keyBuffer
	waiting         waitLists[W]
	// lastStopTime is the last raw time at which the clocks may have lost time. A lease must start after it.
	lastStopTime clock.Instant

	// The remaining fields are valid during RunQueue.
	// roundTable, unless nil, has a requested round that its service does not know of.
	roundTable *grant.CommitTable
	// heldSlots have had a request that must wait, and keptSlots one that stays in requests.
	heldSlots, keptSlots slotBits
	budgetSize           int
	prefetcher           kv.ViewPrefetcher
	values               kv.SharedValues
	attempts             [kv.ViewPrefetchCount]attempt
}

type request[W any] struct {
	waiter W
	reader *Reader
	keys   [][]byte
	slot   int
	window time.Duration
	// requiredIndex, unless 0, covers every entry that was committed when the request was added.
	requiredIndex raft.Index
	round         awaitedRound
	// holdStartTime is 0 until the request is held.
	holdStartTime clock.Instant
	// holdStartIndex is the last applied index that the reader had seen by then.
	holdStartIndex raft.Index
}

// attempt is a lookup that awaits its clock reading.
type attempt struct {
	Result
	viewStatus      kv.ViewStatus
	isAwaitingRound bool
}

type slotBits [slot.Count / 64]uint64

func (b *slotBits) addSlot(number int)           { b[number/64] |= 1 << (number % 64) }
func (b *slotBits) containsSlot(number int) bool { return b[number/64]>>(number%64)&1 != 0 }

type keyBuffer struct {
	keys [][]byte
	data []byte
}

func (b *keyBuffer) clearKeys() { b.keys, b.data = b.keys[:0], b.data[:0] }

// copyKeys returns a copy of keys that stays valid when the buffer grows.
func (b *keyBuffer) copyKeys(keys [][]byte) [][]byte {
	for _, key := range keys {
		b.data = append(b.data, key...)
		b.keys = append(b.keys, b.data[len(b.data)-len(key):])
	}
	return b.keys[len(b.keys)-len(keys):]
}

// NewQueue returns a Queue that knows nothing of earlier stops of the clocks, and so serves from the next renewal of each lease.
func NewQueue[W any](options Options[W]) *Queue[W] {
	return &Queue[W]{options: options, waiting: waitLists[W]{bySlot: map[int]*waitList[W]{}}, lastStopTime: options.Clock.Now().Raw}
}

// IsEmpty reports whether RunQueue has nothing to do.
func (q *Queue[W]) IsEmpty() bool { return len(q.requests)+len(q.waiting.active) == 0 }

// IsFull reports whether AddRequest refuses every request.
func (q *Queue[W]) IsFull() bool {
	return max(len(q.requests), len(q.keys.keys))+q.waiting.keyCount >= maxQueuedCount || len(q.keys.data)+q.waiting.keySize >= maxQueuedSize
}

// AddRequest reports whether it has queued a read of keys, which it copies. window is that of
// clientlease.Timer, or Untimed. A request without keys is the probe of a client-timed lease.
func (q *Queue[W]) AddRequest(reader *Reader, keys [][]byte, window time.Duration, waiter W) bool {
	if q.IsFull() {
		return false
	}
	sharedSlot := 0
	for index, key := range keys {
		keySlot := slot.ComputeSlot(key)
		if len(key) > kv.MaxKeySize || !reader.offer.ownsSlot(keySlot) && !reader.OwnsSlot(keySlot) || index > 0 && keySlot != sharedSlot {
			return false
		}
		sharedSlot = keySlot
	}
	q.requests = append(q.requests, request[W]{waiter: waiter, reader: reader, keys: q.keys.copyKeys(keys), slot: sharedSlot, window: window})
	return true
}

// RemoveReader ends the requests of reader, whose memory may then be unmapped.
func (q *Queue[W]) RemoveReader(reader *Reader) {
	var waiting []request[W]
	q.waiting.finishRequests(func(requests []request[W]) int {
		for _, r := range requests {
			r.keys = q.keys.copyKeys(r.keys)
			waiting = append(waiting, r)
		}
		return len(requests)
	})
	q.requests = slices.DeleteFunc(append(waiting, q.requests...), func(r request[W]) bool {
		if r.reader == reader {
			q.options.FinishRequest(&r.waiter, &Result{Status: readlink.StatusUnavailable})
		}
		return r.reader == reader
	})
}

// ProbeClock reports whether the clocks run. If they do not, every lease that has started is void.
// A service also calls it periodically, as a node does in each iteration.
func (q *Queue[W]) ProbeClock() bool {
	isRunning := q.options.IsClockRunning()
	if !isRunning {
		q.lastStopTime = q.options.Clock.Now().Raw
	}
	return isRunning
}

// RunQueue tries each request once. Nothing signals the end of a wait, so the caller repeats it until IsEmpty.
func (q *Queue[W]) RunQueue() {
	q.budgetSize = runBudgetSize
	q.waiting.finishRequests(q.finishPrefix)
	keptCount := 0
	for batch := range slices.Chunk(q.requests, len(q.attempts)) {
		q.prefetchKeys(batch)
		now, isClockRunning := q.readBatch(batch)
		for index := range batch {
			switch r, current := &batch[index], &q.attempts[index]; {
			case q.decideAttempt(r, current, now, isClockRunning):
				q.options.FinishRequest(&r.waiter, &current.Result)
			case r.requiredIndex != 0 && len(r.keys) > 0 && !current.isAwaitingRound && !q.keptSlots.containsSlot(r.slot):
				q.waiting.addRequest(r)
			default:
				q.keptSlots.addSlot(r.slot)
				r.keys = q.spareKeys.copyKeys(r.keys)
				q.requests[keptCount] = *r
				keptCount++
			}
		}
	}
	if q.roundTable != nil {
		q.roundTable.WakeService()
		q.roundTable = nil
	}
	clear(q.requests[keptCount:])
	q.keys.clearKeys()
	q.requests, q.keys, q.spareKeys, q.heldSlots, q.keptSlots = q.requests[:keptCount], q.spareKeys, q.keys, slotBits{}, slotBits{}
}

// finishPrefix ends requests up to the first that must wait, and returns their number.
func (q *Queue[W]) finishPrefix(requests []request[W]) (finishedCount int) {
	for batchSize := 1; finishedCount < len(requests); batchSize = len(q.attempts) {
		batch := requests[finishedCount:min(finishedCount+batchSize, len(requests))]
		now, isClockRunning := q.readBatch(batch)
		for index := range batch {
			if !q.decideAttempt(&batch[index], &q.attempts[index], now, isClockRunning) {
				return finishedCount
			}
			q.options.FinishRequest(&batch[index].waiter, &q.attempts[index].Result)
			finishedCount++
		}
	}
	return finishedCount
}

// readBatch sets q.attempts. One clock reading covers them, because it follows all of their lookups.
func (q *Queue[W]) readBatch(batch []request[W]) (now clock.Reading, isClockRunning bool) {
	q.values.ClearValues()
	for index := range batch {
		q.readValues(&batch[index], &q.attempts[index], min(max(q.budgetSize, scarceRecordSize), MaxRecordSize))
	}
	q.budgetSize -= q.values.GetSize()
	return q.options.Clock.Now(), q.ProbeClock()
}

func (q *Queue[W]) prefetchKeys(batch []request[W]) {
	if len(batch) < minPrefetchCount {
		return
	}
	for index := range batch {
		if r := &batch[index]; len(r.keys) > 0 && r.holdStartTime == 0 {
			q.prefetcher.AddKey(r.reader.view, r.keys[0])
		}
	}
	q.prefetcher.LoadRecords()
}

func (q *Queue[W]) readValues(r *request[W], current *attempt, maxSize int) {
	view, start := r.reader.view, len(q.values.Values)
	if current.isAwaitingRound = r.round.isUnconfirmed(); current.isAwaitingRound {
		current.viewStatus = kv.ViewPending
		q.heldSlots.addSlot(r.slot)
		return
	}
	current.viewStatus = view.ReadValues(r.keys, maxSize, &q.values)
	published := view.GetPublished()
	if current.viewStatus <= kv.ViewPending {
		isFirstLookup := r.requiredIndex == 0
		current.viewStatus = r.reader.resolvePending(current.viewStatus, r.slot, q.values.Values[start:], &r.requiredIndex)
		if isFirstLookup && r.requiredIndex != 0 && len(r.keys) > 0 && !r.reader.coversWindow(&published.Lease, r.window) {
			round, needsSignal := r.reader.requestRound()
			if r.round, current.isAwaitingRound = round, round.rounds != nil; needsSignal {
				q.roundTable = r.reader.commits
			}
		}
	}
	if current.viewStatus == kv.ViewCurrent && (len(r.keys) > 0 && q.heldSlots.containsSlot(r.slot) || current.isAwaitingRound) {
		current.viewStatus = kv.ViewPending
	}
	switch current.viewStatus {
	case kv.ViewCurrent:
		current.Keys, current.Values, current.Lease = r.keys, q.values.Values[start:], published.Lease
	case kv.ViewPending, kv.ViewLocked:
		if len(r.keys) > 0 {
			q.heldSlots.addSlot(r.slot)
		}
	case kv.ViewUnsupported:
	}
}

// decideAttempt sets current.Status, or returns false if r must wait.
func (q *Queue[W]) decideAttempt(r *request[W], current *attempt, now clock.Reading, isClockRunning bool) (isDecided bool) {
	current.Status, current.CheckTime, current.IsQuorumRead = readlink.StatusUnavailable, now.Raw, r.round.rounds != nil
	if current.HoldTime = 0; r.holdStartTime != 0 {
		current.HoldTime = now.Raw.Sub(r.holdStartTime)
	}
	switch lease := &current.Lease; {
	case !r.reader.isOpen():
	case current.viewStatus == kv.ViewUnsupported:
		current.Status = readlink.StatusDeclined
	case current.viewStatus != kv.ViewCurrent:
		if r.holdStartTime == 0 {
			r.holdStartTime, r.holdStartIndex = now.Raw, r.reader.appliedIndex
		}
		if current.isAwaitingRound && isClockRunning {
			isOverdue := current.HoldTime >= r.reader.getStallTimeout(now.Raw)
			if isOverdue {
				r.reader.overdueRound = r.round
			}
			return isOverdue
		}
		isStalled := r.reader.detectStall(now.Raw) || !isClockRunning
		if !isStalled && r.reader.appliedIndex > r.holdStartIndex { // The node works off a backlog.
			current.Status = readlink.StatusBusy
		} else if !isStalled || current.viewStatus == kv.ViewPending && len(r.keys) > 0 {
			current.Status = readlink.StatusDeclined
		}
		return isStalled || current.HoldTime >= MaxHoldTime
	case lease.Term != r.reader.offer.Term:
	case current.IsQuorumRead || (len(r.keys) == 0 || r.reader.coversWindow(lease, r.window)) &&
		(lease.IsValidAt(now) || defect.SharedReadIgnoresExpiry) &&
		(isClockRunning && lease.Start.Raw > q.lastStopTime || defect.SharedReadIgnoresStop):
		current.Status = readlink.StatusAnswered
		r.reader.recordHold(now.Raw, current.HoldTime)
	}
	return true
}
