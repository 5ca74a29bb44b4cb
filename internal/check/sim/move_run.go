package sim

import (
	"container/heap"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	pathMoveWriteAnswered Path = "move/write-answered"
	pathMoveReadAnswered  Path = "move/read-answered"
	pathMoveWriteRefused  Path = "move/write-refused-at-execution"
	pathMoveHoldExpired   Path = "move/hold-expired"
	pathMoveKeyExpired    Path = "move/key-expired"
	pathMoveWritesLimited Path = "move/writes-limited"
	pathBackupAccepted    Path = "move/backup-accepted"
	pathBackupRefused     Path = "move/backup-refused"

	ticksPerTimeout = 400
)

var outcomePaths = map[mover.Outcome]Path{mover.OutcomeMoved: "move/moved", mover.OutcomeCancelled: "move/cancelled", mover.OutcomeInterrupted: "move/interrupted"}

func getStepPath(kind kv.StepKind) Path { return Path(fmt.Sprint("move/step-", kind)) }

// MoveOptions modifies RunMoves.
type MoveOptions struct {
	Options
	// IsAtomic replaces each shard's nodes by a log that commits at once. Only such shards start new epochs.
	IsAtomic bool
}

// moveShard is one shard of a moveWorld. Any call may remain without an effect or an answer.
type moveShard interface {
	// runTick runs the shard up to the world's time.
	runTick()
	// isFaulty is true for some time after startFaults.
	startFaults()
	isFaulty() bool
	// pollConvergence returns true once it has verified that all replicas are equal.
	pollConvergence() bool
	closeShard()

	getEpoch() raft.Epoch
	// pickState returns the state of any replica, or nil.
	pickState() *kv.State
	// hasState reports whether a result of pickState is still that of a running replica.
	hasState(state *kv.State) bool
	proposeStep(step kv.MoveStep, done func(isApplied bool, err error))
	proposeRun(steps []kv.MoveStep, done func(isApplied bool, err error))
	limitWrites(id kv.MoveID, rate int64)
	sendRequests(requests []*slotRequest)
}

// moveWorld is several shards, the slots that move between them, and their clients and movers. Each shard runs
// for one tick in turn. Everything else happens between ticks, when all have the same true time.
type moveWorld struct {
	seed    uint64
	options MoveOptions
	random  generator
	// timeout is the election timeout.
	now, tick, timeout, stallTimeout time.Duration
	// maxTimeGain is by how much an expiry may be early.
	maxTimeGain  time.Duration
	stepSize     int
	feedCapacity int64
	// epochProbability applies to each tick of an atomicShard.
	epochProbability float64
	// atomicVersion is the feature version of each atomicShard.
	atomicVersion raft.FeatureVersion
	sealsIDs      bool
	hasFaults     bool

	shards     []moveShard
	checkers   []*shardChecker
	drivers    []*driver
	events     eventQueue
	eventCount uint64
	sentSteps  map[moveShard][]kv.MoveStep

	// slots is sorted by number.
	slots []*movingSlot
	// writes is indexed by the encoded command. payments lists some of them in order.
	writes            map[string]*write
	payments          []*write
	lastID            kv.MoveID
	reassignmentCount int
	paths             map[Path]int
}

// RunMoves simulates seed with several shards, which move slots while each has its own faults. Once
// those end, every plan must end, another move must succeed, and no record may remain outside its owner.
func RunMoves(seed uint64, options MoveOptions) Result {
	w := newMoveWorld(seed, options)
	defer w.closeWorld()
	violation := catchViolation(seed, &w.now, func() {
		w.adoptSlots()
		w.runFaults()
		w.checkMovesEnd()
		w.checkRecordsEnd()
	})
	result := Result{Violation: violation, SimulatedTime: w.now, Paths: w.paths}
	for _, checker := range w.checkers {
		result.Fingerprint += checker.state.GetHash()
	}
	for _, shard := range w.shards {
		if nodes, hasNodes := shard.(*raftShard); hasNodes {
			for path, count := range nodes.paths {
				result.Paths[path] += count
			}
		}
	}
	return result
}

func newMoveWorld(seed uint64, options MoveOptions) *moveWorld {
	const stream = 50
	shared, random := drawSettings(seed).drawSealCost(seed, options.Options), newGenerator(seed, stream)
	timeout := shared.Timing.ElectionTimeout
	w := &moveWorld{
		sealsIDs: shared.SealCost > 0, seed: seed, options: options, random: random, timeout: timeout, tick: timeout / ticksPerTimeout, stallTimeout: timeout / 8,
		stepSize: drawElement(random, 40, 100, 400, 4000), feedCapacity: shared.FeedCapacity, epochProbability: drawElement(random, 0, 0.001, 0.004),
		writes: map[string]*write{}, paths: map[Path]int{}, sentSteps: map[moveShard][]kv.MoveStep{},
	}
	if w.atomicVersion = drawElement(random, raft.FeatureVersionMoves, raft.FeatureVersionMoveTail, raft.FeatureVersionMoveTail); !options.IsAtomic {
		w.maxTimeGain, w.stallTimeout = maxFastLeaderGain, drawElement(random, timeout/2, 2*timeout)
	}
	for index := range movingSlotCount {
		prefix := fmt.Sprintf("{moving-%d}", index)
		w.slots = append(w.slots, &movingSlot{
			number: slot.ComputeSlot([]byte(prefix)), generator: ledger.NewGenerator(random.Uint64(), prefix, w.drawShortDuration),
			expiringKey: []byte(prefix + "expiring"), released: map[kv.MoveID]*slotModel{}, consumer: slotConsumer{values: map[string]string{}},
		})
	}
	slices.SortFunc(w.slots, func(a, b *movingSlot) int { return a.number - b.number })
	for index := range drawElement(random, 2, 3) {
		checker := &shardChecker{world: w, index: index, state: kv.NewSeededState(random.Uint64()), cursor: kv.FeedBeginning}
		if w.checkers = append(w.checkers, checker); options.IsAtomic {
			w.shards = append(w.shards, newAtomicShard(checker))
		} else {
			w.shards = append(w.shards, newRaftShard(w, checker, shared))
		}
	}
	for index, s := range w.slots {
		s.index, s.consumer.source = index, drawElement(random, w.checkers...)
	}
	return w
}

func (w *moveWorld) closeWorld() {
	for _, d := range w.drivers {
		d.stop()
	}
	for index, shard := range w.shards {
		shard.closeShard()
		w.checkers[index].state.Close()
	}
}

func (w *moveWorld) runTick() {
	w.now += w.tick
	for _, shard := range w.shards {
		shard.runTick()
	}
	for len(w.events) > 0 && w.events[0].time <= w.now {
		heap.Pop(&w.events).(*event).run()
	}
	running := w.drivers
	w.drivers = slices.Clone(running)
	for _, d := range running {
		if _, isRunning := d.resume(); !isRunning {
			w.drivers = slices.DeleteFunc(w.drivers, func(other *driver) bool { return other == d })
		}
	}
}

// waitUntil reports a violation of liveness unless isDone becomes true.
func (w *moveWorld) waitUntil(description string, isDone func() bool) {
	const timeoutCount = 15
	// Each move may extend a TTL by the gain of log time, and an idle shard's log time advances in steps.
	for deadline := w.now + timeoutCount*max(w.timeout, 3*w.maxTimeGain); !isDone(); w.runTick() {
		if w.now >= deadline {
			var moves []kv.Move
			for _, checker := range w.checkers {
				moves = append(moves, checker.state.GetSlotStatus().Move)
			}
			w.reportViolation(CheckLiveness, "timeout while waiting until %s: the shards have the moves %+v", description, moves)
		}
	}
}

func (w *moveWorld) adoptSlots() {
	id := w.drawID()
	for index, shard := range w.shards {
		step, first := kv.MoveStep{Kind: kv.StepAdopt, ID: id}, 0
		addFixedSlots := func(end int) {
			if first < end && (index == 0 || !w.options.IsAtomic) {
				step.Slots = step.Slots.AppendRange(slot.Range{First: first, Last: end - 1})
			}
			first = end + 1
		}
		for _, s := range w.slots {
			if addFixedSlots(s.number); s.consumer.source.index == index {
				step.Slots = step.Slots.AppendRange(slot.Range{First: s.number, Last: s.number})
			}
		}
		addFixedSlots(slot.Count)
		w.startDriver(func(d *driver) {
			for isApplied := false; !isApplied && d.sleepFor(0); {
				isApplied, _ = shardClient{d, shard}.ProposeStep(step)
			}
		})
	}
	w.waitUntil("all shards have slot tables", w.hasNoDrivers)
}

func (w *moveWorld) hasNoDrivers() bool { return len(w.drivers)+len(w.events) == 0 }

func (w *moveWorld) runFaults() {
	for _, shard := range w.shards {
		shard.startFaults()
	}
	trafficProbability, maxMoveCount := drawElement(w.random, 0.03, 0.1, 0.3), drawElement(w.random, 1, 2, 3)
	var moves []*plannedMove
	for w.hasFaults = true; w.hasFaults; w.hasFaults = slices.ContainsFunc(w.shards, moveShard.isFaulty) {
		w.runTick()
		moves = slices.DeleteFunc(moves, func(move *plannedMove) bool { return move.outcome != mover.OutcomePending })
		if len(moves) < maxMoveCount && w.random.drawBool(0.1) {
			moves = append(moves, w.planMove())
		}
		isHandover := w.hasPhase(kv.PhaseFollowing)
		if w.random.drawBool(trafficProbability) && (isHandover || w.random.drawBool(0.4)) {
			w.sendPipeline()
		}
		if w.options.IsAtomic && w.hasPhase(kv.PhaseReleased) && w.random.drawBool(10*w.epochProbability) {
			w.planReassignment(w.tick)
		}
		if w.random.drawBool(0.003) {
			w.replaySteps(drawElement(w.random, w.shards...))
		}
		if w.random.drawBool(0.02) {
			w.startDriver((*driver).runBackup)
		}
	}
}

func (w *moveWorld) hasPhase(phase kv.MovePhase) bool {
	return slices.ContainsFunc(w.checkers, func(c *shardChecker) bool { return c.state.GetSlotStatus().Move.Phase == phase })
}

func (w *moveWorld) isPurged() bool {
	return !slices.ContainsFunc(w.checkers, func(c *shardChecker) bool { return c.state.HasUnservedRecords() })
}

func (w *moveWorld) checkMovesEnd() {
	w.waitUntil("all plans have ended", w.hasNoDrivers)
	w.waitUntil("all copies are purged or served", w.isPurged)
	w.stallTimeout = never
	move := w.planMove()
	if w.waitUntil("the last move has ended", w.hasNoDrivers); move.outcome != mover.OutcomeMoved {
		w.reportViolation(CheckLiveness, "move %d has the outcome %d, although no fault remains", move.ID, move.outcome)
	}
}

func (w *moveWorld) checkRecordsEnd() {
	w.waitUntil("each slot is served, and its short holds and keys have expired", func() bool {
		return w.isPurged() && !slices.ContainsFunc(w.slots, func(s *movingSlot) bool {
			model := s.getLastModel()
			return !s.lastOwner.isServing[s.index] || model.expiringValue != "" || model.ledger.CountDueHolds(ledger.LongHold/2) > 0
		})
	})
	for index, checker := range w.checkers {
		w.waitUntil("the replicas have converged", w.shards[index].pollConvergence)
		for _, chunk := range listChunks(checker.state.OpenReader(1)) {
			w.requireSuccess(kv.DecodeSnapshotChunk(chunk, func(record kv.Record) error {
				if record.Kind != kv.RecordHeader && record.Kind != kv.RecordTrailer && !checker.state.ServesSlot(record.GetSlot(), w.shards[index].getEpoch()) {
					w.reportViolation(CheckSingleOwner, "%v keeps a record of kind %d in slot %d after its purge", checker, record.Kind, record.GetSlot())
				}
				return nil
			}))
		}
	}
}

func (w *moveWorld) drawID() kv.MoveID {
	w.lastID++
	return w.lastID
}

func (w *moveWorld) drawShortDuration() time.Duration {
	return w.random.drawLogUniform(w.tick, w.timeout)
}

func (w *moveWorld) drawFault(probability float64) bool {
	return w.hasFaults && w.random.drawBool(probability)
}

func (w *moveWorld) scheduleTask(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, &event{input: input{run: run}, time: w.now + delay, sequence: w.eventCount})
}

func (w *moveWorld) reportViolation(check Check, format string, arguments ...any) {
	panic(&Violation{Seed: w.seed, Check: check, Time: w.now, Detail: fmt.Sprintf(format, arguments...)})
}

func (w *moveWorld) requireSuccess(err error) {
	if err != nil {
		w.reportViolation(CheckProcessFailure, "%v", err)
	}
}

func (w *moveWorld) writeTrace(format string, arguments ...any) {
	if w.options.Trace != nil {
		fmt.Fprintf(w.options.Trace, "%11.6f MOVE %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}
