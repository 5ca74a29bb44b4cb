package eventloop

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// A transfer of BulkSize or more on an accepted client connection is bulk work. These connections share one budget
// for bulk reads and one for bulk writes in each iteration, and wait for it in FIFO order. So however many of them
// transfer megabytes, a small request waits for one budget of each kind (journal/bulk-work.md).

const (
	// BulkSize is the size from which a read, a write or the work of a handler is charged to a budget.
	BulkSize = minClientReadSize
	// BudgetSize is added to each budget in an iteration.
	BudgetSize = 256 << 10
	// A slow iteration adds one BudgetSize for each budgetPeriod of its lag, up to maxBudgetFactor. With a fixed
	// budget, a lagging loop would fall ever further behind its clients.
	budgetPeriod    = 4 * time.Millisecond
	maxBudgetFactor = 128
	// handlerLagDivisor gives, from the lag, the duration of one round of bulk work of handlers.
	handlerLagDivisor = 4
	// stallTimeout exceeds the usual pauses of a client that is reading.
	stallTimeout = 50 * time.Millisecond
	// maxDeferredCloseCount bounds the descriptors that no handler counts toward its connection limit.
	maxDeferredCloseCount = 64
)

// budgets holds the bytes that remain in this iteration. A negative value is a deficit, which later iterations repay.
type budgets struct {
	input, output, handler int
	refillSize             int
	// peerInput is for the repeated reads of peers in a lagging loop, without which the lag would bound the rate of a snapshot.
	peerInput int
	// Bytes only estimate the work of handlers, so it also ends at handlerDeadline, which is handlerDuration after
	// its start, or 0 before. Otherwise slow work would raise the lag, and with it the next budget.
	handlerDuration, handlerDeadline time.Duration
}

func (b *budgets) refillBudgets(lag time.Duration) {
	size := BudgetSize * int(min(max(lag/budgetPeriod, 1), maxBudgetFactor))
	b.input, b.output, b.handler = min(b.input, 0)+size, min(b.output, 0)+size, min(b.handler, 0)+size
	b.peerInput = size
	b.refillSize, b.handlerDuration, b.handlerDeadline = size, max(lag/handlerLagDivisor, budgetPeriod), 0
}

// HasHandlerBudget reports whether a handler may start bulk work in this iteration. The budget refills at the rate
// of the output budget, so handlers that respect it produce replies no faster than the loop writes them.
func (l *Loop) HasHandlerBudget() bool {
	return l.budgets.handler > 0 && (l.budgets.handlerDeadline == 0 || readMonotonic() < l.budgets.handlerDeadline)
}

// HasSpareHandlerBudget is HasHandlerBudget for work that must leave half of the budget to handlers that have waited.
func (l *Loop) HasSpareHandlerBudget() bool {
	return l.budgets.handler > l.budgets.refillSize/2 && l.HasHandlerBudget()
}

// RestartHandlerDeadline begins the second round of bulk work of this iteration, for handlers that have waited.
func (l *Loop) RestartHandlerDeadline() { l.budgets.handlerDeadline = 0 }

// SpendHandlerBudget records bulk work, in bytes of output.
func (l *Loop) SpendHandlerBudget(size int) {
	l.budgets.handler -= size
	if l.budgets.handlerDeadline == 0 {
		l.budgets.handlerDeadline = readMonotonic() + l.budgets.handlerDuration
	}
}

// GetInputDelay returns, inside HandleInput, how long the input has waited for the budget.
func (c *Conn) GetInputDelay() time.Duration { return c.loop.inputDelay }

// readOrDeferInput handles a readable connection whose last read was bulk work. A deferred connection leaves
// the epoll set, where thousands of them would precede the events of other clients.
func (c *Conn) readOrDeferInput() {
	if c.loop.budgets.input > 0 && c.loop.deferredReaders.GetLength() == 0 {
		c.readBulkInput()
		return
	}
	c.isInputDeferred = true
	c.updateInterest()
	c.loop.deferredReaders.Push(deferredReader{c, readMonotonic()})
}

type deferredReader struct {
	conn      *Conn
	deferTime time.Duration
}

// readBulkInput also charges for the growth of the input buffer, which costs more than the read.
func (c *Conn) readBulkInput() {
	capacity := cap(c.keptInput)
	c.readInput()
	c.loop.budgets.input -= max(BulkSize, cap(c.keptInput)-capacity)
}

func (l *Loop) readDeferredInput() {
	for l.deferredReaders.GetLength() > 0 && l.budgets.input > 0 {
		reader := l.deferredReaders.Pop()
		reader.conn.isInputDeferred, l.inputDelay = false, readMonotonic()-reader.deferTime
		reader.conn.readBulkInput()
		reader.conn.updateInterest()
	}
	l.inputDelay = 0
}

// writeOrDeferOutput writes Output unless it is bulk work. A deferred connection stays dirty.
func (c *Conn) writeOrDeferOutput() {
	if c.CountUnsent() < BulkSize || !c.usesBudgets {
		c.writeOutput(math.MaxInt)
		return
	}
	if c.interest&unix.EPOLLOUT != 0 {
		c.updateInterest()
	}
	c.hasBulkOutput = true
	c.loop.deferredWriters.Push(c)
}

// IsOutputDraining reports whether bulk output waits for the budget, or for a remote side that has read within
// stallTimeout. More output would then only make the buffer grow. It is false in a lagging loop, where a wait
// for the drain would cost the connection several slow iterations.
func (c *Conn) IsOutputDraining() bool {
	return c.hasBulkOutput && !c.loop.isLagging && !c.isOutputStalled()
}

func (c *Conn) isOutputStalled() bool {
	return c.isWriteBlocked && readMonotonic()-c.bulkWriteTime >= stallTimeout
}

func (l *Loop) writeDeferredOutput() {
	for l.deferredWriters.GetLength() > 0 && l.budgets.output > 0 {
		c := l.deferredWriters.Pop()
		unsentSize := c.CountUnsent()
		if c.writeOutput(max(l.budgets.output, BulkSize)) == sendLimited {
			c.isDirty = true
			l.deferredWriters.Push(c)
		}
		if sentSize := unsentSize - c.CountUnsent(); sentSize > 0 {
			l.budgets.output -= sentSize
			c.bulkWriteTime = readMonotonic()
		}
	}
}

// closeOrDeferDescriptor spreads the closes of sockets with long send queues, which the kernel frees inside the call.
func (c *Conn) closeOrDeferDescriptor() {
	if c.usesBudgets && c.sendQueueSize >= BudgetSize && c.loop.deferredCloses.GetLength() < maxDeferredCloseCount {
		c.loop.deferredCloses.Push(c.fd)
	} else {
		closeDescriptor(c.fd)
	}
}

func (l *Loop) closeDeferredDescriptor() {
	if l.deferredCloses.GetLength() > 0 {
		closeDescriptor(l.deferredCloses.Pop())
	}
}

func (l *Loop) hasDeferredWork() bool {
	return l.deferredReaders.GetLength()+l.deferredWriters.GetLength()+l.deferredCloses.GetLength() > 0
}
