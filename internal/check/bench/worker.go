package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const (
	never time.Duration = math.MaxInt64
	// maxIssueCount bounds the requests that a driver generates at once, so that a late one still takes replies.
	maxIssueCount = 2048
	// maxSleep bounds the time for which a driver misses the end of the load.
	maxSleep = 10 * time.Millisecond
	// maxKeyDraws bounds the search for a key that admits a write. Half of the draws are uniform.
	maxKeyDraws = 16
)

type operation uint8

const (
	opRead operation = iota
	opWrite
	operationCount
)

// request is one read or write, across all its attempts. It holds no pointer.
type request struct {
	intendedTime time.Duration
	sequence     uint64 // with the load's nonce, the request ID of a debit
	key          keyID
	floor        version // the key's floor before the first attempt that can determine the reply
	version      version // that a SET stores, or that the first reply to a duplicate had
	location
	op          operation
	isUncertain bool // an attempt of this write may have been executed
	isDuplicate bool // repeats an acknowledged debit; checked, but not measured
	payment
}

// hashSequence returns 53 bits that depend on the request ID alone. Drawing them from the worker's generator
// would let the timing of replies change the arrivals.
func (r *request) hashSequence() uint64 { return r.sequence * 0x9e3779b97f4a7c15 >> 11 }

// assignment is the part of a load that one thread sends.
type assignment struct {
	shards  []int
	weights []float64 // the fraction of all requests that this thread sends to each of shards
	weight  float64   // the sum of weights
}

// assignShards balances the shards with a positive weight over at most threadCount threads. If there
// are more threads than shards, each thread gets an equal part of one shard.
func assignShards(shardWeights []float64, threadCount int) []assignment {
	var shards []int
	for shard, weight := range shardWeights {
		if weight > 0 {
			shards = append(shards, shard)
		}
	}
	slices.SortStableFunc(shards, func(a, b int) int { return cmp.Compare(shardWeights[b], shardWeights[a]) })
	partCount := max(threadCount/len(shards), 1)
	assignments := make([]assignment, min(threadCount, partCount*len(shards)))
	for _, shard := range shards {
		for range partCount {
			slices.SortStableFunc(assignments, func(a, b assignment) int { return cmp.Compare(a.weight, b.weight) })
			lightest, weight := &assignments[0], shardWeights[shard]/float64(partCount)
			lightest.shards, lightest.weights = append(lightest.shards, shard), append(lightest.weights, weight)
			lightest.weight += weight
		}
	}
	return assignments
}

// worker generates one thread's requests, and checks and records their outcomes. A driver moves
// the requests. Except where noted, it is not safe for concurrent use.
type worker struct {
	assignment
	*recorder
	load    *Load
	checker *checker
	random  *rand.Rand
	sampler *sampler

	meanIntervals  [operationCount]float64 // nanoseconds between arrivals
	arrivalTimes   [operationCount]time.Duration
	burstTime      time.Duration
	burstSize      int
	burstRemaining int
	sequence       uint64
	captures       captureQueue
}

func newWorker(load *Load, index int, assigned assignment, burstSize int, distribution *popularity) *worker {
	options := &load.options
	random := rand.New(rand.NewPCG(options.Seed, uint64(index)+1))
	w := &worker{
		assignment: assigned, recorder: newRecorder(load, assigned.shards), load: load, checker: load.checker, random: random,
		sampler:   distribution.newSampler(func(shard int) bool { return slices.Contains(assigned.shards, shard) }, random),
		burstTime: never, burstSize: burstSize, burstRemaining: burstSize,
		sequence: uint64(index),
	}
	for op, rate := range [operationCount]float64{options.ReadRate, options.WriteRate} {
		w.meanIntervals[op] = float64(time.Second) / (rate * assigned.weight)
		w.advanceArrival(operation(op))
	}
	if burstSize > 0 {
		w.burstTime = options.limitWriteTime(options.BurstInterval)
	}
	return w
}

func (w *worker) advanceArrival(op operation) {
	interval := w.random.ExpFloat64() * w.meanIntervals[op]
	if w.arrivalTimes[op] < w.options.WarmUp {
		interval /= w.options.WarmUpFactor
	}
	if interval < float64(never/2) {
		w.arrivalTimes[op] += time.Duration(interval + 0.5)
	} else {
		w.arrivalTimes[op] = never
	}
	if op == opWrite {
		w.arrivalTimes[op] = w.options.limitWriteTime(w.arrivalTimes[op])
	}
}

// getNextTime returns the intended time of the next request, or never once the load has ended.
func (w *worker) getNextTime() time.Duration {
	if next := min(w.arrivalTimes[opRead], w.arrivalTimes[opWrite], w.burstTime); next < w.load.getEndTime() {
		return next
	}
	return never
}

// generateRequest fills in the next request. If no key admits the write, it records a failure and returns false.
func (w *worker) generateRequest(req *request, now time.Duration) bool {
	op := opRead
	if w.arrivalTimes[opWrite] < w.arrivalTimes[opRead] {
		op = opWrite
	}
	*req = request{intendedTime: w.arrivalTimes[op], op: op}
	if w.burstTime < req.intendedTime {
		req.intendedTime, req.op = w.burstTime, opWrite
		if w.burstRemaining--; w.burstRemaining == 0 {
			w.burstTime, w.burstRemaining = w.options.limitWriteTime(w.burstTime+w.options.BurstInterval), w.burstSize
		}
	} else {
		w.advanceArrival(op)
	}
	req.key = w.sampler.drawKey(w.random)
	isAdmitted := req.op == opRead || w.beginWrite(req)
	req.location, _ = w.load.keys.locateKey(req.key)
	if !isAdmitted {
		w.recordFailure(req, now, FailureBacklog)
	}
	return isAdmitted
}

// beginWrite registers req with the checker, drawing another key while its key admits no write.
func (w *worker) beginWrite(req *request) (isAdmitted bool) {
	w.sequence += maxThreadCount
	req.sequence = w.sequence
	if w.options.hasHolds() {
		return w.beginPayment(req)
	}
	for drawCount := 1; ; drawCount++ {
		if req.version, isAdmitted = w.checker.beginWrite(req.key); isAdmitted || drawCount == maxKeyDraws {
			return isAdmitted
		}
		if drawCount < maxKeyDraws/2 {
			req.key = w.sampler.drawKey(w.random)
		} else {
			req.key = w.sampler.drawUniformKey(w.random)
		}
	}
}

// beginAttempt must precede each send of req. It is safe for concurrent use.
func (w *worker) beginAttempt(req *request) {
	if req.isUncertain || req.isDuplicate {
		return
	}
	req.floor = w.checker.getFloor(req.key)
	if req.op == opWrite && w.options.hasHolds() {
		w.loadOtherFloors(req)
	}
}

// appendArgument appends the value of a SET, or the ID of a debit, which no other load uses even with
// the same seed. It is safe for concurrent use.
func (w *worker) appendArgument(buffer []byte, req *request) []byte {
	if w.options.ValueSize > 0 {
		return w.load.keys.appendValue(buffer, req.key, req.version, w.options.ValueSize)
	}
	return strconv.AppendUint(append(buffer, w.load.nonce...), req.sequence, 32)
}

// completeReply ends req with a RESP reply that is no error. The result is that of completeDebit.
func (w *worker) completeReply(req *request, reply *resp.Reply, now time.Duration) (mustRepeat bool) {
	switch elements := *reply; {
	case req.op == opRead:
		w.completeRead(req, getValue(*reply), now)
		return false
	case w.options.hasHolds():
		return w.completePayment(req, reply, now)
	case w.options.ValueSize > 0:
		if string(reply.Bytes) == "OK" {
			w.completeSet(req, now)
			return false
		}
	case w.load.hasRequestIDs:
		if approval, balance := elements.PopElement(), elements.PopElement(); approval.Integer == 1 && balance.Kind == resp.KindInteger {
			return w.completeDebit(req, balance.Integer, now)
		}
	case reply.Kind == resp.KindInteger:
		return w.completeDebit(req, reply.Integer, now)
	}
	w.rejectAnswer(req, WrongValue, fmt.Sprintf("%s returned %.64q of type %q", w.load.getWriteCommand(), reply.Bytes, reply.Kind), now)
	return false
}

// completeRead ends a read that returned value, or nil for a missing key.
func (w *worker) completeRead(req *request, value []byte, now time.Duration) {
	if w.load.expiry.hasBegun(now) {
		w.load.expiry.checkExpiringValue(req, value, now)
	} else {
		w.checker.checkRead(req.key, req.floor, value)
	}
	w.recordSuccess(req, now)
}

func (w *worker) completeSet(req *request, now time.Duration) {
	w.checker.acknowledgeSet(req.key, req.version)
	w.recordSuccess(req, now)
}

// completeDebit ends a debit that left balance. If it returns true, it has turned req into a
// duplicate, which the driver sends.
func (w *worker) completeDebit(req *request, balance int64, now time.Duration) (mustRepeat bool) {
	w.recordSuccess(req, now)
	if req.isDuplicate {
		w.checker.checkDuplicate(req.key, req.version, balance)
		return false
	}
	req.version = w.checker.checkDebit(req.key, req.floor, balance)
	return w.selectDuplicate(req, now)
}

// selectDuplicate turns Options.DuplicateFraction of the acknowledged writes into duplicates.
func (w *worker) selectDuplicate(req *request, now time.Duration) (mustRepeat bool) {
	if !w.load.hasRequestIDs || float64(req.hashSequence()) >= w.options.DuplicateFraction*(1<<53) {
		return false
	}
	req.isDuplicate, req.intendedTime = true, now
	return true
}

// rejectAnswer ends a request whose answer is a violation whatever the key's version.
func (w *worker) rejectAnswer(req *request, kind ViolationKind, detail string, now time.Duration) {
	w.checker.reportViolation(kind, req.key, detail)
	w.recordSuccess(req, now)
}

// failRequest ends a request without an answer. A write that may have been executed stays possible forever.
func (w *worker) failRequest(req *request, cause FailureCause, now time.Duration) {
	switch {
	case req.op == opRead || req.isUncertain || req.isDuplicate:
	case w.options.hasHolds():
		w.cancelPayment(req)
	default:
		w.checker.cancelWrite(req.key)
	}
	w.recordFailure(req, now, cause)
}
