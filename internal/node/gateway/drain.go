package gateway

import (
	"context"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// drainSchedule ends the connections that no successor takes. A close can cross a request, which is then not executed
// but fails in its client, so a connection first gets the chance to be idle.
type drainSchedule struct {
	// A connection is closed after idleTimeout to twice that without a request, or at busyTimeout after its replies.
	idleTimeout, busyTimeout time.Duration
	// exitTimeout abandons the requests that still wait for a leader, and the clients that do not read.
	exitTimeout time.Duration
}

var stopSchedule = drainSchedule{idleTimeout: 50 * time.Millisecond, busyTimeout: 500 * time.Millisecond, exitTimeout: 4 * time.Second}

// newReplacementSchedule outlasts a request that starts just before busyTimeout, and is held for retryTimeout.
// A short retryTimeout does not shorten it, because each reply restarts that timeout for the rest of a pipeline.
func newReplacementSchedule(retryTimeout time.Duration) drainSchedule {
	const busyTimeout = 5 * time.Second
	retryTimeout = max(retryTimeout, routing.DefaultRetryTimeout)
	return drainSchedule{idleTimeout: 500 * time.Millisecond, busyTimeout: busyTimeout, exitTimeout: busyTimeout + retryTimeout + stopSchedule.exitTimeout}
}

const drainCheckInterval, maxUnmapDelay = 10 * time.Millisecond, time.Second

// beginDrain stops the workers once the connections have ended. If it is called twice, the shorter times apply.
func (g *gateway) beginDrain(ctx context.Context, schedule drainSchedule) {
	g.cancelHandover()
	g.cancelService()
	g.options.paths.stopRelaying()
	g.listener.Close()
	g.postToWorkers(func(w *worker) {
		w.isDraining = true
		w.cancelMoves()
		w.loop.NewTimer(w.server.EndConnections).Reset(schedule.busyTimeout)
		w.repeatTask(schedule.idleTimeout, w.server.CloseIdleConnections)
	})
	g.goroutines.Go(func() {
		defer g.stopWorkers()
		ctx, cancel := context.WithTimeout(ctx, schedule.exitTimeout)
		defer cancel()
		hasConnections := func(w *worker) bool {
			isDrained := false
			return w.loop.Call(ctx, func() { isDrained = w.server.IsDrained() }) != nil || !isDrained
		}
		for ctx.Err() == nil && (g.hasPredecessor.Load() || slices.ContainsFunc(g.workers, hasConnections)) {
			clock.SleepUntilDone(ctx, drainCheckInterval)
		}
		// Only the workers unmap the tables of the nodes, and the process may stay for its TLS connections.
		for deadline := time.Now().Add(maxUnmapDelay); ctx.Err() == nil && mappedTableCount.Load() > 0 && time.Now().Before(deadline); {
			clock.SleepUntilDone(ctx, drainCheckInterval)
		}
	})
}

// waitForRelays keeps a replaced gateway running for its TLS sessions. After ctx is done, a stopping successor may still answer them.
func (g *gateway) waitForRelays(ctx context.Context) {
	relayContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	go func() {
		eventloop.WaitForRelays()
		cancel()
	}()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopSchedule.exitTimeout, cancel) })()
	debug.FreeOSMemory()
	for clock.SleepUntilDone(relayContext, adminapi.GatewayHeartbeatInterval) {
		if g.options.Supervisor != nil { // Otherwise it would kill this process.
			_, _ = io.WriteString(g.options.Supervisor, "\n") // It fails after a reload, which ends the checks too.
		}
	}
}
