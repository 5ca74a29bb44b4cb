package gateway

import (
	"cmp"
	"math"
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
	// An overloaded worker shares its connections with as many workers as give each spreadLoad.
	spreadLoad = 0.7
	// A worker gives its connections to an earlier one, if their sums stay within these limits.
	maxPackedRate, maxPackedLoad = 0.5 * fullRequestRate, 0.9
	maxPackedConnectionCount     = 256
	// maxTargetFraction keeps workers with many connections and similar loads from exchanging them.
	maxTargetFraction = 0.75
)

const (
	// A move waits for the replies to the requests that its connection has queued. A client of a saturated worker has thousands.
	moveTimeout, saturatedMoveTimeout = routing.MonitorInterval, 10 * routing.MonitorInterval
	// Each move stops its client, so moveBackOff follows one that times out, or whose target has little to spare.
	// spreadDelay follows the other moves of an overloaded worker, until the loads show them.
	moveBackOff, spreadDelay = time.Second, loadSmoothing * routing.MonitorInterval
	maxMoveCount             = 32
)

// pendingMove takes a connection to target.
type pendingMove struct {
	*server.Move
	target   *worker
	deadline time.Duration
}

// workerLoad describes a worker to the others.
type workerLoad struct {
	// load and requestRate are smoothed, and lastSample is the newest sample of load.
	load, lastSample, requestRate float64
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
	b.load, b.lastSample = b.load+(sample-b.load)/loadSmoothing, sample
	b.requestRate += (requestRate - b.requestRate) / loadSmoothing
	b.iterationCount, b.queuedCount, b.busyDuration = 0, 0, 0
}

// planSpread returns the index of the next worker for each connection of the overloaded worker at index.
// activities must be in descending order of their request counts.
func planSpread(workers []workerLoad, index int, activities []server.Activity) (targets []int) {
	loads, totalLoad, requestCount := make([]float64, len(workers)), 0.0, 0
	for other, w := range workers {
		loads[other] = max(w.load, w.lastSample)
		totalLoad += loads[other]
	}
	for _, activity := range activities {
		requestCount += activity.RequestCount
	}
	requestLoad, candidates := loads[index]/float64(requestCount), loads[:min(int(math.Ceil(totalLoad/spreadLoad)), len(loads))]
	for _, activity := range activities {
		load, target := requestLoad*float64(activity.RequestCount), slices.Index(candidates, slices.Min(candidates))
		// A move must clearly narrow the difference between the two loads.
		if loads[target] > min(loads[index]-1.5*load, maxTargetFraction*loads[index]) {
			target = index
		}
		loads[index] -= load
		loads[target] += load
		targets = append(targets, target)
	}
	return targets
}

// selectPackTarget returns the index of the earlier worker that should get the connections of the worker at index, or -1.
func selectPackTarget(workers []workerLoad, index, packedConnectionLimit int) int {
	own := workers[index]
	return slices.IndexFunc(workers[:index], func(other workerLoad) bool {
		return own.connectionCount > 0 && own.requestRate+other.requestRate <= maxPackedRate && own.load+other.load <= maxPackedLoad &&
			own.connectionCount+other.connectionCount <= packedConnectionLimit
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

// beginMoves runs on the loop of w in every routing.MonitorInterval.
func (g *gateway) beginMoves(w *worker) {
	var activities []server.Activity
	if w.lastSample > 1 {
		activities = w.server.SampleActivity()
	}
	now := w.backend.coarseTime
	if now < w.nextMoveTime || len(w.moves) > 0 || w.isDraining || w.assignedCount.Load() == 0 {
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
	addMove := func(move *server.Move, index int) {
		if move == nil {
			return
		}
		timeout := moveTimeout
		if w.lastSample > 1 && !move.IsLink() {
			timeout = saturatedMoveTimeout
		}
		w.moves = append(w.moves, pendingMove{move, g.workers[index], now + timeout})
		loads[index].connectionCount++
	}
	ownIndex, limit := slices.Index(g.workers, w), g.getPackedConnectionLimit()
	if index, links := selectLinkTarget(loads, ownIndex, limit), w.backend.local.activeLinks; hasSpace(index) {
		addMove(w.server.BeginMove(links[rand.N(len(links))].client), index)
	} else if w.load > 1 {
		slices.SortFunc(activities, func(left, right server.Activity) int { return cmp.Compare(right.RequestCount, left.RequestCount) })
		for rank, index := range planSpread(loads, ownIndex, activities) {
			if index != ownIndex && hasSpace(index) && len(w.moves) < maxMoveCount {
				addMove(w.server.BeginMove(activities[rank].Client), index)
				if w.nextMoveTime = max(w.nextMoveTime, now+spreadDelay); loads[index].load > 1 {
					w.nextMoveTime = now + moveBackOff
				}
			}
		}
	} else if index = selectPackTarget(loads, ownIndex, limit); hasSpace(index) {
		for _, move := range w.server.BeginAnyMoves(maxMoveCount) {
			addMove(move, index)
		}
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

// assignConnection returns the first worker that has few connections and little load, or else that with the least of them.
func (g *gateway) assignConnection() *worker {
	floor := int64(g.getPackedConnectionLimit() - 1)
	getLoad := func(w *worker) float64 { return max(w.published.Load().load.load, spreadLoad) }
	w := slices.MinFunc(g.workers, func(left, right *worker) int {
		return cmp.Or(cmp.Compare(max(left.assignedCount.Load(), floor), max(right.assignedCount.Load(), floor)), cmp.Compare(getLoad(left), getLoad(right)))
	})
	w.assignedCount.Add(1)
	return w
}
