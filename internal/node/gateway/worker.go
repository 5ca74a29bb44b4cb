package gateway

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// queuedHandshakeInterval separates the TLS handshakes of a worker while reads wait for admission.
const queuedHandshakeInterval = 10 * time.Millisecond

// pollInterval bounds the sleep of a worker that has timeout checks or a move to continue.
const pollInterval = 100 * time.Microsecond

// worker is one event loop, with its own clients and its own connections to the nodes. No request passes between workers.
type worker struct {
	loop    *eventloop.Loop
	backend *backend
	server  *server.Server
	pacer   pacer
	balancer
	timeoutChecks
	// loopLag is an injected fault.
	loopLag time.Duration

	// Any goroutine may use these. assignedCount is an estimate, which includes the connections on their way.
	published     atomic.Pointer[statistics]
	assignedCount atomic.Int64
	// thread is nil unless the worker has a CPU of affinity.Share.
	thread atomic.Pointer[affinity.Thread]
}

func (g *gateway) addWorker(bootID string) error {
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	w := &worker{loop: loop, backend: newBackend(g.options, loop, bootID)}
	w.backend.sumStatistics = func() statistics { return g.sumStatistics(w) }
	settings := g.options.Settings
	settings.Share = server.Share{Index: len(g.workers), Count: g.options.ThreadCount, SumCounters: func() server.Counters { return g.sumStatistics(w).connections }}
	isPinned := len(g.workers) < len(g.options.CPUShare.ListLoopCPUs())
	w.server, g.workers = server.NewServer(w.backend, settings), append(g.workers, w)
	w.repeatTask(routing.MonitorInterval, func() {
		w.beginTimeoutChecks()
		w.updateTickPeriod(g.cpuLoad.GetScarcity(), isPinned && g.threads.areCPUsReserved.Load())
		w.updateLoad(w.pacer.rate)
		w.linkCount = len(w.backend.local.activeLinks)
		w.assignedCount.Store(int64(w.publishStatistics().connections.ConnectedClients))
		g.beginMoves(w)
		w.backend.local.clearActiveLinks()
	})
	loop.ObserveIterations(func(endTime, lag time.Duration) {
		w.recordIteration(lag, w.backend.admission.hasWaitingSessions())
		w.backend.local.recordLatencies(lag)
		w.backend.admission.finishIteration(lag)
		loop.SetEventLimit(min(int(lag/lagPerEvent), maxEventLimit))
		if thread := w.thread.Load(); thread != nil {
			thread.RenewTimeSlice(endTime)
		}
	})
	if w.backend.local.linkStage, err = loop.AddStage(); err != nil {
		return err
	}
	if w.backend.links.Stage, err = loop.AddStage(); err != nil {
		return err
	}
	return loop.DisableParking()
}

// processIteration follows the reads of the clients' sockets, and precedes the writes to them.
func (w *worker) processIteration() time.Duration {
	b := w.backend
	time.Sleep(w.loopLag)
	w.continueMoves()
	w.continueTimeoutChecks()
	b.admission.admitWaiting()
	b.links.FlushLinks()
	w.loop.DispatchStage(b.local.linkStage)
	b.writes.flushWrites()
	b.local.runQueue()
	w.loop.DispatchStage(b.links.Stage)
	w.loop.RunTasks()  // These include the service's results.
	b.local.runQueue() // A read that has met the lock of a table would otherwise wait for the next iteration.
	b.runSessions()
	sleep := min(w.server.Process(), b.local.getMaxSleep())
	b.writes.flushWrites()
	var handshakeInterval time.Duration
	if b.admission.hasWaitingSessions() {
		handshakeInterval, sleep = queuedHandshakeInterval, 0
	}
	w.server.SetHandshakeInterval(handshakeInterval)
	switch {
	case b.scheduled.GetLength() > 0:
		return 0
	case w.isChecking || len(w.moves) > 0:
		return min(sleep, pollInterval)
	}
	return sleep
}

// repeatTask runs task now and after each interval.
func (w *worker) repeatTask(interval time.Duration, task func()) {
	var timer *eventloop.Timer
	timer = w.loop.NewTimer(func() {
		timer.Reset(interval)
		task()
	})
	timer.Reset(interval)
	task()
}

// postToWorkers is safe on any goroutine.
func (g *gateway) postToWorkers(task func(w *worker)) {
	for _, w := range g.workers {
		w.loop.Post(func() { task(w) })
	}
}

// acceptConnection is the accept function of the listener.
func (g *gateway) acceptConnection(socket *eventloop.Conn) eventloop.Handler {
	if w := g.assignConnection(); w != g.workers[0] {
		if fd, _, err := socket.DetachSocket(); err == nil {
			// It fails only if the client has gone.
			w.loop.Post(func() { _ = w.loop.AdoptConn(fd, nil, g.newAcceptFunction(w)) })
			return nil
		}
	}
	return g.newAcceptFunction(g.workers[0])(socket)
}
