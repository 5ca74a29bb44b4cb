// Package eventloop runs all socket I/O of a node on one goroutine, with epoll and raw
// non-blocking system calls.
//
// One iteration handles, in this order: peer events, watched descriptors, posted tasks, client
// events, timers, the process function of Run, and one write for each connection with output. Large
// transfers of clients are spread over several iterations.
// Post, Call and Stop are safe on any goroutine. Everything else must be called on the loop's
// goroutine, or before Run.
package eventloop

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
	"github.com/bellhaven-pay/leasekv/internal/sys/prefetch"
)

// Priority orders the events of one iteration.
type Priority uint8

const (
	// PriorityPeer connections are read and written first.
	PriorityPeer Priority = iota
	priorityWatch
	// PriorityClient connections are read and written last.
	PriorityClient
	priorityCount
)

// Forever is the sleep that a process function returns when it has no deadline.
const Forever time.Duration = math.MaxInt64

const (
	// maxEventCount, peerReadSize and minClientReadSize bound the work of one iteration.
	maxEventCount     = 128
	peerReadSize      = 256 << 10
	minClientReadSize = 32 << 10
	// After an iteration of slowIterationDuration, the ready connections share peerReadSize
	// instead. A fixed size would let a lagging loop fall ever further behind a pipelining client.
	slowIterationDuration = 50 * time.Millisecond
	maxSleep              = time.Hour
)

// ErrStopped reports that the loop has stopped.
var ErrStopped = errors.New("event loop stopped")

// source is a descriptor in the epoll set.
type source struct {
	priority    Priority
	stage       Stage
	isPassive   bool
	handleEvent func(events uint32)
	// requestObjects is that of a Conn.
	requestObjects *prefetch.List
	// release frees the descriptor when the loop stops. It is nil if the loop does not own it.
	release func()
	// applyCut follows SetClientsCut for a Unix socket, which has no packets to drop.
	applyCut func()
}

// Loop is an event loop. The zero value is not usable; call New.
type Loop struct {
	poller  *poller
	sources []source // indexed by descriptor
	passive passiveSet
	stages  stageSets
	events  []unix.EpollEvent // of the loop's set and the passive one
	// eventLimit bounds the events of one wait.
	eventLimit int
	readBuffer []byte // shared by all connections
	// clientReadSize bounds one read of a client connection in this iteration.
	clientReadSize int
	isLagging      bool
	isMemoryScarce bool
	stallStartTime time.Duration
	// plaintextBuffer is shared by the TLS connections, and allocated for the first.
	plaintextBuffer []byte
	// handshakeSlots are semaphores of capacity 1.
	handshakeSlots [priorityCount]chan struct{}
	timers         timerHeap
	meter          lagMeter

	resolveName func(address string) (netip.AddrPort, error)
	// lateResolutions holds, by address, the results that arrived after the timeout of their Dial.
	lateResolutions map[string]netip.AddrPort

	budgets         budgets
	deferredReaders fifo.Queue[deferredReader]
	deferredWriters fifo.Queue[*Conn]
	// deferredCloses are descriptors that are no longer in the epoll set.
	deferredCloses fifo.Queue[int]
	// inputDelay is 0 except during a deferred read.
	inputDelay time.Duration

	peerConns     []*Conn
	latePeerInput latePeerInput
	dirtyConns    [priorityCount][]*Conn
	resumedConns  []*Conn
	closedConns   []*Conn
	// largeConns hold buffers above maxIdleBufferSize, which trimTimer frees once they are unused.
	largeConns []*Conn
	trimTimer  *Timer
	// drainedConns are the last connections that have sent all of their bulk output.
	drainedConns [4]*Conn
	// preparedBuffer is empty, and its pages are mapped. It is nil unless ReserveOutput has requested it.
	preparedBuffer    []byte
	isPreparingBuffer bool
	// spareSize is the sum of getSpareSize over the buffers of all client connections.
	spareSize int
	// hasPendingWork makes the next iteration start without a wait.
	hasPendingWork bool
	areClientsCut  bool
	// canSkipProcess is nil unless SkipProcessWhile has set it.
	canSkipProcess               func() bool
	coalescingPeriod, tickPeriod time.Duration

	hasTasks     atomic.Bool
	isStopping   atomic.Bool
	stopped      chan struct{}
	runningTasks []func()

	taskMutex sync.Mutex // guards tasks
	tasks     []func()
	wakeMutex sync.RWMutex // guards wakeFD, and precedes taskMutex
	wakeFD    int          // an eventfd, or -1 after Close
}

// New returns a loop that is not running yet.
func New() (*Loop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	wakeFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		poller.close()
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	l := &Loop{poller: poller, wakeFD: wakeFD, readBuffer: make([]byte, peerReadSize), stopped: make(chan struct{})}
	l.SetEventLimit(maxEventCount)
	l.resolveName, l.lateResolutions = resolveAddress, map[string]netip.AddrPort{}
	for priority := range l.handshakeSlots {
		l.handshakeSlots[priority] = make(chan struct{}, 1)
	}
	l.trimTimer = l.NewTimer(l.trimBuffers)
	// An edge-triggered eventfd or timerfd reports every write or expiry, so it never has to be read.
	for _, fd := range []int{wakeFD, poller.timerFD} {
		if err := l.registerDescriptor(fd, unix.EPOLLIN|unix.EPOLLET, source{priority: priorityWatch, handleEvent: func(uint32) {}}); err != nil {
			l.Close()
			return nil, err
		}
	}
	if l.passive.epollFD, err = l.openInnerSet(); err != nil {
		l.Close()
		return nil, fmt.Errorf("create the epoll set of passive connections: %w", err)
	}
	return l, nil
}

// Run executes iterations until Stop is called, and then closes the loop. It calls process after
// each batch of events and before the writes; process returns the longest permitted sleep.
func (l *Loop) Run(process func() time.Duration) error {
	defer l.Close()
	now := readMonotonic()
	var lag time.Duration
	for deadline := now; !l.isStopping.Load(); {
		eventCount, err := l.collectEvents(now, deadline)
		if err != nil {
			return err
		}
		startTime := readMonotonic()
		dueTime := max(now, min(startTime, deadline))
		l.stallStartTime = dueTime - lag
		l.budgets.refillBudgets(lag)
		l.clientReadSize = minClientReadSize
		if l.isLagging = lag >= slowIterationDuration; l.isLagging {
			l.clientReadSize = max(minClientReadSize, peerReadSize/max(l.countClientEvents(l.events[:eventCount]), 1))
		}
		isClientOnly := l.dispatchEvents(l.events[:eventCount]) && startTime < deadline
		l.dispatchOverdueStages()
		l.runTimers(startTime)
		isSkipped := isClientOnly && l.canSkipProcess != nil && l.canSkipProcess()
		var sleep time.Duration
		if !isSkipped {
			sleep = process()
		}
		l.flushConns()

		now = readMonotonic()
		lag = now - dueTime
		l.meter.recordLag(now, lag)
		if !isSkipped {
			deadline = now + min(max(sleep, 0), maxSleep)
		}
		deadline = min(deadline, l.timers.getNextDeadline())
		if l.hasPendingWork {
			l.hasPendingWork, deadline = false, now
		} else if sleep > 0 {
			now = l.waitForTick(eventCount, startTime, now)
		}
		now = l.coalesceEvents(l.events[:eventCount], startTime, now, deadline)
	}
	return nil
}

// SetEventLimit replaces the number of sockets that one iteration reads at most, which is at least 128.
func (l *Loop) SetEventLimit(limit int) {
	if l.eventLimit = max(limit, maxEventCount); len(l.events) < l.eventLimit+maxEventCount {
		l.events = make([]unix.EpollEvent, l.eventLimit+maxEventCount)
	}
}

// IsLagging reports whether the previous iteration took 50 ms or more. A handler that limits its work in
// one iteration must then raise the limit, or it falls ever further behind a pipelining client.
func (l *Loop) IsLagging() bool { return l.isLagging }

// GetStallDuration returns the lag of the previous iteration plus that of this one so far. Input that is
// read now may have waited for that long.
func (l *Loop) GetStallDuration() time.Duration { return readMonotonic() - l.stallStartTime }

// DisableRawWait makes the loop always park in the runtime's poller. While one loop of a process is in a
// raw wait, the runtime may notice the events of a parked one only every 20 ms. Call it before Run.
func (l *Loop) DisableRawWait() { l.poller.canBlock = false }

// DisableParking is the alternative to DisableRawWait for loops that can be busy: an idle loop keeps its thread
// blocked. Call it before Run.
func (l *Loop) DisableParking() error {
	l.poller.canPark = false
	return controlEpoll(l.poller.parkFD, unix.EPOLL_CTL_DEL, l.poller.epollFD, 0)
}

// SkipProcessWhile lets an iteration omit the process function if it has handled only client
// events, the last sleep has not ended, and isIdle reports that the handlers left no work.
func (l *Loop) SkipProcessWhile(isIdle func() bool) { l.canSkipProcess = isIdle }

func (l *Loop) countClientEvents(events []unix.EpollEvent) (count int) {
	for _, event := range events {
		if l.sources[event.Fd].priority == PriorityClient {
			count++
		}
	}
	return count
}

// dispatchEvents reports whether it has handled client events and nothing else.
func (l *Loop) dispatchEvents(events []unix.EpollEvent) (isClientOnly bool) {
	isClientOnly = len(events) > 0 && len(events) < l.eventLimit && l.countClientEvents(events) == len(events)
	if len(events) >= l.eventLimit {
		// The kernel may hold peer events behind a backlog of client events.
		for _, conn := range l.peerConns {
			conn.readInput()
		}
	}
	l.latePeerInput.wasRead = false
	l.dispatchPriority(events, PriorityPeer)
	l.dispatchPriority(events, priorityWatch)
	if l.hasTasks.Load() {
		isClientOnly = false
		l.runTasks()
	}
	l.dispatchPriority(events, PriorityClient)
	l.readDeferredInput()
	l.presentResumedInput()
	return isClientOnly && !l.latePeerInput.wasRead
}

func (l *Loop) dispatchPriority(events []unix.EpollEvent, priority Priority) {
	for index, event := range events {
		if source := &l.sources[event.Fd]; source.handleEvent != nil && source.priority == priority && source.stage == 0 {
			prefetchAfter(index, len(events), func(next int) *prefetch.List { return l.sources[events[next].Fd].requestObjects })
			source.handleEvent(event.Events)
		}
	}
}

// RunTasks runs the tasks that have been posted during this iteration. Only the process function may call it.
func (l *Loop) RunTasks() {
	if l.hasTasks.Load() {
		l.runTasks()
	}
}

func (l *Loop) runTasks() {
	l.taskMutex.Lock()
	l.tasks, l.runningTasks = l.runningTasks[:0], l.tasks
	l.hasTasks.Store(false)
	l.taskMutex.Unlock()
	for _, task := range l.runningTasks {
		task()
	}
	clear(l.runningTasks)
}

// Post schedules task on the loop. Tasks run in the order of the calls, and are discarded once
// the loop has stopped. Each caller bounds the number of tasks that it has outstanding.
func (l *Loop) Post(task func()) {
	l.wakeMutex.RLock()
	defer l.wakeMutex.RUnlock()
	if l.wakeFD < 0 {
		return
	}
	l.taskMutex.Lock()
	l.tasks = append(l.tasks, task)
	hadTasks := l.hasTasks.Swap(true)
	l.taskMutex.Unlock()
	// The signal takes microseconds, for which a loop that met taskMutex would be descheduled.
	if !hadTasks {
		signalEventFD(l.wakeFD)
	}
}

// Call runs task on the loop and waits for it. After an error, task may still run later.
// It must not be called on the loop's goroutine.
func (l *Loop) Call(ctx context.Context, task func()) error {
	done := make(chan struct{})
	l.Post(func() {
		task()
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-l.stopped:
		return ErrStopped
	case <-ctx.Done():
		return fmt.Errorf("wait for the event loop: %w", context.Cause(ctx))
	}
}

// Stop makes Run return after the current iteration.
func (l *Loop) Stop() {
	l.isStopping.Store(true)
	l.Post(func() {})
}

// Close closes all listeners and connections, without calling their handlers. Run calls it before
// it returns, so it is needed only for a loop that never ran. It is idempotent.
func (l *Loop) Close() {
	l.wakeMutex.Lock()
	defer l.wakeMutex.Unlock()
	if l.wakeFD < 0 {
		return
	}
	for _, source := range l.sources {
		if source.release != nil {
			source.release()
		}
	}
	for l.deferredCloses.GetLength() > 0 {
		closeDescriptor(l.deferredCloses.Pop())
	}
	closeDescriptor(l.wakeFD)
	l.wakeFD, l.tasks = -1, nil
	l.poller.close()
	close(l.stopped)
}

// WatchReadable calls onReadable in every iteration in which fd is readable. The caller keeps
// the ownership of fd.
func (l *Loop) WatchReadable(fd int, onReadable func()) error {
	return l.registerDescriptor(fd, unix.EPOLLIN, source{priority: priorityWatch, handleEvent: func(uint32) { onReadable() }})
}

func (l *Loop) registerDescriptor(fd int, events uint32, source source) error {
	if err := l.poller.controlDescriptor(unix.EPOLL_CTL_ADD, fd, events); err != nil {
		return err
	}
	if missing := fd + 1 - len(l.sources); missing > 0 {
		l.sources = slices.Grow(l.sources, missing)[:fd+1]
	}
	l.sources[fd] = source
	if l.areClientsCut && source.priority == PriorityClient {
		setPacketsDropped(fd, true)
	}
	return nil
}

// unregisterDescriptor removes fd from the epoll set explicitly, because closing it does not do so while
// a forked child holds a copy.
func (l *Loop) unregisterDescriptor(fd int) {
	_ = l.controlDescriptor(unix.EPOLL_CTL_DEL, fd, 0) // fails only if fd is not in the set
	l.sources[fd] = source{}
}
