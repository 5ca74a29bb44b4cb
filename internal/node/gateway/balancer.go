package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// Each busy worker has wake-ups and read links of its own, so a gateway keeps its connections on as few workers as
// their load allows (journal/read-links.md).

const (
	// A worker's load is 1 at fullRequestRate requests a second, or if its iterations delay input by fullDelay.
	fullRequestRate = 400_000
	fullDelay       = time.Millisecond
	// A sample of at most maxLoadSample replaces one part in loadSmoothing of the load, so that a stall moves nothing.
	maxLoadSample, loadSmoothing = 2, 4
	// idleLoad exceeds the load of a worker without requests.
	idleLoad = 0.01
	// A worker gives its connections to an earlier one, if their sums stay within these limits.
	maxPackedLoad            = 0.6
	maxPackedConnectionCount = 256
	// maxTargetFraction keeps workers with many connections and similar loads from exchanging them.
	maxTargetFraction = 0.75
)

// A move that times out has stopped its client in vain, so moveBackOff follows it.
const moveBackOff = time.Second

// workerLoad describes a worker to the others.
type workerLoad struct {
	load            float64
	connectionCount int
}

// balancer is the part of a worker that moves its connections to other workers.
type balancer struct {
	load float64
	// iterationCount iterations since the last sample have taken busyDuration.
	iterationCount int
	busyDuration   time.Duration
	// move, unless nil, takes a connection to moveTarget. It is cancelled after one routing.MonitorInterval.
	move         *server.Move
	moveTarget   *worker
	nextMoveTime time.Duration
	isDraining   bool
}

func (b *balancer) recordIteration(lag time.Duration) {
	b.iterationCount++
	b.busyDuration += lag
}

func (b *balancer) updateLoad(requestRate float64) {
	busyFraction := b.busyDuration.Seconds() / routing.MonitorInterval.Seconds()
	delay := busyFraction * b.busyDuration.Seconds() / float64(max(b.iterationCount, 1))
	sample := min(max(requestRate/fullRequestRate, delay/fullDelay.Seconds()), maxLoadSample)
	b.load, b.iterationCount, b.busyDuration = b.load+(sample-b.load)/loadSmoothing, 0, 0
}

// selectMoveTarget returns the index of the worker that should get one connection of the worker at index, or -1.
// countActive returns the number of that worker's active connections.
func selectMoveTarget(workers []workerLoad, index, packedConnectionLimit int, countActive func() int) int {
	own := workers[index]
	if own.load > 1 {
		// The target must not end up busier than this worker then is.
		maxLoad := own.load * min(1-2/float64(max(countActive(), 1)), maxTargetFraction)
		return slices.IndexFunc(workers, func(other workerLoad) bool { return other.load <= maxLoad+idleLoad })
	}
	return slices.IndexFunc(workers[:index], func(other workerLoad) bool {
		return own.connectionCount > 0 && own.load+other.load <= maxPackedLoad && own.connectionCount+other.connectionCount <= packedConnectionLimit
	})
}

func (g *gateway) getPackedConnectionLimit() int {
	return min(maxPackedConnectionCount, g.workers[0].server.GetConnectionLimit())
}

// beginMove runs on the loop of w in every routing.MonitorInterval.
func (g *gateway) beginMove(w *worker) {
	if w.move != nil {
		w.cancelMove()
		w.nextMoveTime = w.backend.coarseTime + moveBackOff
	}
	if w.backend.coarseTime < w.nextMoveTime || w.isDraining || w.connectionCount.Load() == 0 {
		return
	}
	loads := make([]workerLoad, len(g.workers))
	for index, other := range g.workers {
		loads[index] = workerLoad{other.published.Load().load, int(other.connectionCount.Load())}
	}
	index := selectMoveTarget(loads, slices.Index(g.workers, w), g.getPackedConnectionLimit(), w.server.CountActiveConnections)
	if index >= 0 && loads[index].connectionCount < w.server.GetConnectionLimit() {
		w.move, w.moveTarget = w.server.BeginMove(w.load > 1), g.workers[index]
	}
}

func (w *worker) continueMove() {
	if w.move != nil && w.move.FinishMove(w.moveTarget.server, w.moveTarget.loop) {
		w.move = nil
		w.backend.counters.movedConnections++
	}
}

func (b *balancer) cancelMove() {
	if b.move != nil {
		b.move.CancelMove()
		b.move = nil
	}
}

// assignConnection returns the first worker that has few connections, or else that with the fewest.
func (g *gateway) assignConnection() *worker {
	floor := int64(g.getPackedConnectionLimit() - 1)
	w := slices.MinFunc(g.workers, func(left, right *worker) int {
		return cmp.Compare(max(left.connectionCount.Load(), floor), max(right.connectionCount.Load(), floor))
	})
	w.connectionCount.Add(1)
	return w
}
