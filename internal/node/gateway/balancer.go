package gateway

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// Each busy worker has wake-ups and read links of its own, so a gateway keeps its connections on as few workers as
// their load allows (journal/read-links.md).

const (
	// A worker's load is 1 at fullRequestRate requests a second, if its iterations delay input by fullDelay, or if
	// fullQueuedFraction of them leave reads waiting for admission.
	fullRequestRate    = 400_000
	fullDelay          = time.Millisecond
	fullQueuedFraction = 0.5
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

const (
	// A move waits for the replies to the requests that its connection has queued, which are thousands at a saturated worker.
	moveTimeout, saturatedMoveTimeout = routing.MonitorInterval, 10 * routing.MonitorInterval
	// Each move stops its client, so moveBackOff follows one that times out, or whose target has little to spare.
	moveBackOff  = time.Second
	maxMoveCount = 4
)

// pendingMove takes a connection to target.
type pendingMove struct {
	*server.Move
	target   *worker
	deadline time.Duration
}

// workerLoad describes a worker to the others.
type workerLoad struct {
	load float64
	// busyFraction is the part of its time for which the worker has recently run.
	busyFraction float64
	// linkCount of the connections are incoming links that have had a request in the last interval.
	connectionCount, linkCount int
}

// balancer is the part of a worker that moves its connections to other workers.
type balancer struct {
	workerLoad
	// iterationCount iterations since the last sample have taken busyDuration, and queuedCount of them have left reads waiting.
	iterationCount, queuedCount int
	busyDuration                time.Duration
	moves                       []pendingMove
	nextMoveTime                time.Duration
	isDraining                  bool
}

func (b *balancer) recordIteration(lag time.Duration, hasWaitingReads bool) {
	if hasWaitingReads {
		b.queuedCount++
	}
	b.iterationCount++
	b.busyDuration += lag
}

func (b *balancer) updateLoad(requestRate float64) {
	busyFraction := b.busyDuration.Seconds() / routing.MonitorInterval.Seconds()
	b.busyFraction += (min(busyFraction, 1) - b.busyFraction) / loadSmoothing
	delay := busyFraction * b.busyDuration.Seconds() / float64(max(b.iterationCount, 1))
	queuedFraction := float64(b.queuedCount) / float64(max(b.iterationCount, 1))
	sample := min(max(requestRate/fullRequestRate, delay/fullDelay.Seconds(), queuedFraction/fullQueuedFraction), maxLoadSample)
	b.load, b.iterationCount, b.queuedCount, b.busyDuration = b.load+(sample-b.load)/loadSmoothing, 0, 0, 0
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

// selectLinkTarget returns the index of the worker that should get one link of the worker at index, or -1. A busy link costs
// two system calls in every iteration, and so counts for hundreds of clients without pipelining.
func selectLinkTarget(workers []workerLoad, index, packedConnectionLimit int) int {
	own := workers[index]
	return slices.IndexFunc(workers, func(other workerLoad) bool {
		return own.connectionCount+other.connectionCount > packedConnectionLimit && other.busyFraction >= minBusyFraction &&
			other.load < own.load && other.linkCount+2 <= own.linkCount
	})
}

func (g *gateway) getPackedConnectionLimit() int {
	return min(maxPackedConnectionCount, g.workers[0].server.GetConnectionLimit())
}

// beginMove runs on the loop of w in every routing.MonitorInterval.
func (g *gateway) beginMove(w *worker) {
	now := w.backend.coarseTime
	if now < w.nextMoveTime || len(w.moves) == maxMoveCount || w.isDraining || w.assignedCount.Load() == 0 {
		return
	}
	loads := make([]workerLoad, len(g.workers))
	for index, other := range g.workers {
		loads[index] = other.published.Load().load
		loads[index].connectionCount = int(other.assignedCount.Load())
	}
	hasSpace := func(index int) bool {
		return index >= 0 && loads[index].connectionCount < w.server.GetConnectionLimit()
	}
	ownIndex, limit, move := slices.Index(g.workers, w), g.getPackedConnectionLimit(), pendingMove{deadline: now + moveTimeout}
	if index, links := selectLinkTarget(loads, ownIndex, limit), w.backend.local.activeLinks; hasSpace(index) {
		move.Move, move.target = w.server.BeginClientMove(links[rand.N(len(links))].client), g.workers[index]
	} else if index = selectMoveTarget(loads, ownIndex, limit, w.server.CountActiveConnections); hasSpace(index) {
		move.Move, move.target = w.server.BeginMove(w.load > 1), g.workers[index]
		if w.load > 1 && loads[index].load > maxPackedLoad {
			w.nextMoveTime = now + moveBackOff
		}
	}
	if w.backend.admission.hasWaitingSessions() {
		move.deadline = now + saturatedMoveTimeout
	}
	if move.Move != nil && !slices.ContainsFunc(w.moves, func(other pendingMove) bool { return *other.Move == *move.Move }) {
		w.moves = append(w.moves, move)
	}
}

func (w *worker) continueMoves() {
	w.moves = slices.DeleteFunc(w.moves, func(move pendingMove) bool {
		switch now := w.backend.coarseTime; {
		case move.FinishMove(move.target.server, move.target.loop):
			w.backend.counters.movedConnections++
		case now >= move.deadline:
			move.CancelMove()
			w.nextMoveTime = now + moveBackOff
		default:
			return false
		}
		return true
	})
}

func (b *balancer) cancelMoves() {
	for _, move := range b.moves {
		move.CancelMove()
	}
	b.moves = nil
}

// assignConnection returns the first worker that has few connections, or else that with the fewest.
func (g *gateway) assignConnection() *worker {
	floor := int64(g.getPackedConnectionLimit() - 1)
	w := slices.MinFunc(g.workers, func(left, right *worker) int {
		return cmp.Compare(max(left.assignedCount.Load(), floor), max(right.assignedCount.Load(), floor))
	})
	w.assignedCount.Add(1)
	return w
}
