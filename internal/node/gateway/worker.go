package gateway

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// The events of read links follow those of the clients and the nodes.
const (
	incomingLinkStage eventloop.Stage = iota + 1
	outgoingLinkStage
)

// worker is one event loop, with its own clients and its own connections to the nodes. No request passes between workers.
type worker struct {
	loop    *eventloop.Loop
	backend *backend
	server  *server.Server
	pacer   pacer
	balancer
	// loopLag is an injected fault.
	loopLag time.Duration

	// Any goroutine may use these. connectionCount is an estimate, which includes the connections on their way.
	published       atomic.Pointer[statistics]
	connectionCount atomic.Int64
}

func (g *gateway) addWorker(bootID string) error {
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	w := &worker{loop: loop, backend: newBackend(g.options, loop, bootID)}
	w.backend.links.Stage = outgoingLinkStage
	w.backend.sumStatistics = func() statistics { return g.sumStatistics(w) }
	settings := g.options.Settings
	settings.Share = server.Share{Index: len(g.workers), Count: g.options.ThreadCount, SumCounters: func() server.Counters { return g.sumStatistics(w).connections }}
	w.server, g.workers = server.NewServer(w.backend, settings), append(g.workers, w)
	w.repeatTask(routing.MonitorInterval, func() {
		w.backend.checkTimeouts()
		w.updateTickPeriod()
		w.updateLoad(w.pacer.rate)
		w.connectionCount.Store(int64(w.publishStatistics().connections.ConnectedClients))
		g.beginMove(w)
	})
	loop.ObserveIterations(func(_, lag time.Duration) {
		w.recordIteration(lag)
		w.backend.local.recordLatencies(lag)
	})
	return loop.DisableParking()
}

func (w *worker) processIteration() time.Duration {
	time.Sleep(w.loopLag)
	w.continueMove()
	w.backend.links.FlushLinks()
	w.loop.DispatchStage(incomingLinkStage)
	w.backend.writes.flushWrites()
	w.backend.local.runQueue()
	w.loop.DispatchStage(outgoingLinkStage)
	w.backend.runSessions()
	sleep := w.server.Process()
	if w.backend.writes.flushWrites(); w.backend.scheduled.GetLength() == 0 {
		if w.move != nil {
			sleep = min(sleep, moveInterval)
		}
		return min(sleep, w.backend.local.getMaxSleep())
	}
	return 0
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
