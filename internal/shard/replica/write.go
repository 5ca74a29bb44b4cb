package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// fullBatchSize is the size at which a batch becomes an entry without waiting. It also
	// bounds the time for which applying one entry delays reads.
	fullBatchSize = 16 << 10
	// pipelineDelay is the longest time for which a batch waits for the previous one's commit.
	pipelineDelay = 20 * time.Millisecond
	// The time between entries is at least these multiples of the commit latency and of the
	// duration of this node's log writes. The second is the larger only on a busy disk.
	commitLatencyFactor = 3
	syncLatencyFactor   = 6
	// latencyWeightDivisor gives the weight of the newest sample in an average latency.
	latencyWeightDivisor = 8
)

// WriteWaiter receives the outcome of a write.
type WriteWaiter interface {
	// PrepareApply runs right before the command is applied. GetState then holds all commands before it.
	PrepareApply()
	// CompleteWrite runs right after the command is applied and before the next one is. result
	// is valid only during the call, and nil if err is ErrNotLeader or ErrUncertain.
	CompleteWrite(result *kv.Result, err error)
}

// writeQueue holds the writes that await their outcome, in the order of their proposal. The
// newest form the open batch, which is not in the log yet.
type writeQueue struct {
	progress  writeProgress
	waiters   fifo.Queue[WriteWaiter]
	batches   fifo.Queue[batch]
	admission admissionControl
	pacer     writepolicy.Pacer
	copies    kv.CopyEstimator
	effects   effectsProposer
	// completedCount batches have been removed. lastExpired is the last that timed out in the log.
	completedCount uint64
	lastExpired    raft.Position
	// copyWeight is the sum of kv.ComputeCopyCost over the batches, and openCopyWeight over the open one.
	copyWeight, openCopyWeight int
	// applyingCount is the number of waiters that remain of the entry being applied.
	applyingCount int

	open      []byte
	openCount int
	openTerm  raft.Term
	openTime  clock.Instant
	// openPaymentCount of the open batch's commands are payments.
	openPaymentCount int
	// isAnnotated is true if the open batch describes its commands for the feed. openUser has sent the last of them.
	isAnnotated bool
	openUser    string

	// lastTime is when the last entry was proposed, and lastSize is its size.
	lastTime clock.Instant
	lastSize int
	// commitLatency is a moving average of the time from proposing an entry to applying it.
	commitLatency time.Duration
	// syncLatency is a moving average of the duration of a log write. The last began at syncStart.
	syncLatency time.Duration
	syncStart   clock.Instant
	// isConcurrent is true if the last batch showed several writes in progress at once.
	isConcurrent bool
}

// batch is a run of writes that share an entry. A zero position marks one that missed its term.
type batch struct {
	position               raft.Position
	count                  int
	size, copyWeight       int
	proposalTime, deadline clock.Instant
	paymentCount           int
}

// ProposeCommand is ProposeWrite for an ordinary command without a sender.
func (r *Replica) ProposeCommand(command []byte, waiter WriteWaiter) error {
	return r.ProposeWrite(&writepolicy.Write{Command: command}, waiter)
}

// ProposeWrite copies write, which writepolicy.CheckWrite has accepted. It returns ErrNotLeader, ErrFeatureVersion, ErrThrottled,
// ErrPaced or ErrOverloaded, or later calls waiter, in the order of the proposals.
func (r *Replica) ProposeWrite(write *writepolicy.Write, waiter WriteWaiter) error {
	if !r.core.IsAcceptingWrites() || r.hasFailed {
		return ErrNotLeader
	}
	if r.core.GetEntryTimeLimit() != raft.NoEntryTimeLimit {
		r.closeOverdueBatch(r.options.Clock.Now())
	}
	return r.admitCommand(write, waiter)
}

func (r *Replica) admitCommand(write *writepolicy.Write, waiter WriteWaiter) error {
	queue, command := &r.writes, write.Command
	if err := r.checkCommandVersion(command); err != nil {
		return err
	}
	if write.Class == writepolicy.Bulk && !queue.pacer.IsOpen() {
		return ErrPaced
	}
	r.openBatch()
	copyWeight := kv.ComputeCopyCost(r.EstimateCopySize(command))
	now, limitTime := max(r.now, queue.openTime), r.findWriteLimit(write)
	if limitTime != nil && now < *limitTime {
		return ErrPaced
	}
	if err := r.admitWrite(now, len(command)+copyWeight, write.PrecedingSize); err != nil {
		return err
	}
	if limitTime != nil {
		r.slots.writeLimit.chargeWrite(limitTime, now, len(command)+copyWeight)
	}
	if write.Class == writepolicy.Bulk {
		queue.pacer.AlignPauses(now, time.Duration(r.readWallTime())*time.Millisecond)
		queue.pacer.RecordBulkWork(now, len(command)+copyWeight)
	}
	if write.Class == writepolicy.Payment {
		queue.openPaymentCount++
	}
	r.keyExpirer.addCredit(len(command))
	r.addCommand(command, write.User, copyWeight, waiter)
	return nil
}

// openBatch begins a batch, unless one has commands.
func (r *Replica) openBatch() {
	if queue := &r.writes; queue.openCount == 0 {
		queue.openTerm, queue.openTime = r.core.GetTerm(), r.options.Clock.Now().Raw
		queue.isAnnotated, queue.openUser = r.canAnnotate(), ""
	}
}

// addCommand adds an admitted command to the open batch.
func (r *Replica) addCommand(command []byte, user string, copyWeight int, waiter WriteWaiter) {
	queue := &r.writes
	r.extendTimeoutForSize(queue.openTime, len(command))
	queue.annotateCommand(user)
	queue.open = wire.AppendBytes(queue.open, command)
	queue.openCount++
	queue.openCopyWeight += copyWeight
	queue.copies.AddCommand(command, queue.waiters.GetLength())
	queue.effects.addCommand(command)
	queue.waiters.Push(waiter)
	if len(queue.open)+queue.openCopyWeight >= fullBatchSize {
		r.closeBatch(r.options.Clock.Now())
	}
}

// EstimateCopySize returns the size of the stored value that command would copy if it were proposed now.
func (r *Replica) EstimateCopySize(command []byte) int {
	return r.writes.copies.EstimateCopySize(command, r.state, r.writes.waiters.GetLength())
}

// proposeBatch closes the open batch if it is due, and otherwise returns when it will be. Each
// entry costs a sync on a majority, so concurrent writes share one: they wait for the commit of
// the previous entry and for an interval that grows with the commit latency, which keeps a shared
// disk below saturation (journal/write-batching.md). A lone writer never waits.
func (r *Replica) proposeBatch(now clock.Reading) clock.Instant {
	queue := &r.writes
	if queue.openCount == 0 {
		return clock.Never
	}
	dueTime := now.Raw
	interval := r.getBatchInterval()
	if queue.batches.GetLength() > 0 {
		queue.isConcurrent = true
		dueTime = max(queue.openTime.Add(pipelineDelay), queue.lastTime.Add(interval))
	} else if queue.isConcurrent {
		dueTime = queue.lastTime.Add(interval)
	}
	if now.Raw < dueTime && r.core.IsAcceptingWrites() && !r.isBatchDelegated() {
		return dueTime
	}
	r.closeBatch(now)
	return clock.Never
}

func (r *Replica) getBatchInterval() time.Duration {
	return min(max(commitLatencyFactor*r.writes.commitLatency, syncLatencyFactor*r.writes.syncLatency), r.options.MaxBatchInterval)
}

// GetBatchDelay returns the time, from the last Process, for which further writes would only join the open
// batch, so that the caller need not wake up for them. It is 0 if they are likely to fill that batch.
func (r *Replica) GetBatchDelay() time.Duration {
	queue := &r.writes
	switch {
	case max(queue.lastSize, len(queue.open)+queue.openCopyWeight) >= fullBatchSize/2 || r.isBatchDelegated():
		return 0
	case r.core.IsCommitDelegated():
		// The next confirmation usually ends this delay.
		return max(queue.lastTime.Add(pipelineDelay).Sub(max(r.now, queue.lastTime)), 0)
	case queue.openCount == 0:
		return 0
	}
	return max(queue.lastTime.Add(r.getBatchInterval()).Sub(max(r.now, queue.lastTime)), 0)
}

// updateAverage adds sample to a moving average. The limit keeps one stall from outweighing many samples.
func (r *Replica) updateAverage(average *time.Duration, sample time.Duration) {
	*average += (min(sample, r.options.MaxBatchInterval) - *average) / latencyWeightDivisor
}

func (r *Replica) closeBatch(now clock.Reading) {
	queue := &r.writes
	closed := batch{count: queue.openCount, size: len(queue.open), proposalTime: now.Raw, deadline: queue.openTime.Add(r.options.RequestTimeout)}
	if r.core.GetTerm() == queue.openTerm {
		// The only error is ErrNotLeader, which the zero position records.
		closed.position, _ = r.core.ProposeEntry(now, r.buildEntryData())
	}
	r.core.SetEntryTimeLimit(raft.NoEntryTimeLimit)
	if closed.position == (raft.Position{}) {
		closed.deadline = min(closed.deadline, now.Raw)
	}
	closed.copyWeight, queue.openCopyWeight = queue.openCopyWeight, 0
	closed.paymentCount, queue.openPaymentCount = queue.openPaymentCount, 0
	queue.copyWeight += closed.copyWeight
	queue.batches.Push(closed)
	queue.isConcurrent, queue.lastSize = queue.openCount > 1, closed.size+closed.copyWeight
	queue.open, queue.openCount, queue.lastTime = queue.open[:0], 0, now.Raw
	if cap(queue.open) > 4*fullBatchSize {
		queue.open = nil
	}
}

func (q *writeQueue) popBatch() batch {
	oldest := q.batches.Pop()
	q.copyWeight -= oldest.copyWeight
	q.completedCount++
	return oldest
}

// CountCompletedBatches returns a number that changes whenever a write gets its outcome.
func (r *Replica) CountCompletedBatches() uint64 { return r.writes.completedCount }

// popCommittedBatch removes the oldest batch, whose waiters the caller must then complete.
func (r *Replica) popCommittedBatch() {
	committed := r.writes.popBatch()
	r.writes.applyingCount = committed.count
	latency := r.now.Sub(committed.proposalTime)
	r.updateAverage(&r.writes.commitLatency, latency)
	r.recordCommit(committed.size+committed.copyWeight, latency)
	if committed.paymentCount > 0 {
		r.writes.pacer.RecordLatency(r.now, latency)
		r.writes.pacer.CountPayments(committed.paymentCount)
	}
}

// failBatch completes the oldest batch with err.
func (q *writeQueue) failBatch(err error) {
	for range q.popBatch().count {
		q.waiters.Pop().CompleteWrite(nil, err)
	}
}

// expireWrites completes the batches that never entered the log or whose timeout has passed. A
// deposed leader keeps waiting until then, because its successor's log decides the outcome.
func (r *Replica) expireWrites() {
	queue := &r.writes
	r.recordCommitProgress()
	// A backward step of the clock must not extend the timeout of later writes.
	queue.progress.lastTime = min(queue.progress.lastTime, r.now)
	for oldest := queue.batches.Peek(); oldest != nil && r.now >= r.getBatchDeadline(oldest); oldest = queue.batches.Peek() {
		queue.expireBatch()
	}
}

// expireBatch completes the oldest batch without its commit.
func (q *writeQueue) expireBatch() {
	if q.batches.Peek().position == (raft.Position{}) {
		q.failBatch(ErrNotLeader)
		return
	}
	q.admission.isStalled, q.lastExpired = true, q.batches.Peek().position
	q.failBatch(ErrUncertain)
}
