package sim

import (
	"errors"
	"iter"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

var (
	errUnreachable = errors.New("the shard has not answered")
	errOperator    = errors.New("the operator has cancelled the move")
)

// driver is a coroutine outside all shards, which runs once in each tick.
type driver struct {
	*moveWorld
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

func (w *moveWorld) startDriver(run func(*driver)) {
	d := &driver{moveWorld: w}
	d.resume, d.stop = iter.Pull(func(yield func(struct{}) bool) {
		d.yield = yield
		run(d)
	})
	w.drivers = append(w.drivers, d)
}

// sleepFor lasts at least one tick. It returns false if the run has ended.
func (d *driver) sleepFor(duration time.Duration) (isRunning bool) {
	for endTime := d.now + duration; d.yield(struct{}{}); {
		if d.now >= endTime {
			return true
		}
	}
	return false
}

func (d *driver) awaitReply(hasReply *bool) {
	for deadline := d.now + d.timeout/2; !*hasReply && d.now < deadline; {
		if !d.sleepFor(0) {
			return
		}
	}
}

// sendStep may delay, repeat or lose the step or its reply.
func (w *moveWorld) sendStep(shard moveShard, step kv.MoveStep, done func(isApplied bool, err error)) {
	w.sentSteps[shard] = append(w.sentSteps[shard], step)
	propose := func(done func(bool, error)) {
		shard.proposeStep(step, func(isApplied bool, err error) {
			w.recordStep(&step, isApplied, err)
			done(isApplied, err)
		})
	}
	proposeUnanswered := func() { propose(func(bool, error) {}) }
	if w.drawFault(0.15) {
		w.scheduleTask(w.random.drawLogUniform(w.tick, w.timeout), proposeUnanswered)
	}
	if !w.drawFault(0.1) && (step.Kind != kv.StepActivate || !w.drawFault(0.3)) {
		if propose(done); step.Kind == kv.StepRelease && w.drawFault(0.5) {
			w.sendPipeline()
		}
		return
	}
	if w.random.drawBool(0.5) {
		w.scheduleTask(w.random.drawLogUniform(w.tick, w.timeout/8), proposeUnanswered)
	}
	done(false, errUnreachable)
}

func (w *moveWorld) recordStep(step *kv.MoveStep, isApplied bool, err error) {
	if w.writeTrace("step %d of plan %d: applied %t, error %v", step.Kind, step.ID, isApplied, err); isApplied {
		w.paths[getStepPath(step.Kind)]++
	}
}

// replaySteps proposes a run of earlier steps again, as a second mover would whose connection was delayed.
func (w *moveWorld) replaySteps(shard moveShard) {
	const maxReplayCount = 60
	steps := w.sentSteps[shard]
	steps = steps[max(0, len(steps)-w.random.IntN(maxReplayCount)):]
	for _, step := range steps[:drawElement(w.random, len(steps), w.random.IntN(len(steps)+1))] {
		shard.proposeStep(step, func(bool, error) {})
	}
}

// shardClient implements mover.Source and mover.Target.
type shardClient struct {
	*driver
	shard moveShard
}

func (c shardClient) ReadStatus() (mover.Status, error) {
	if state := c.shard.pickState(); state != nil {
		return mover.NewStatus(state), nil
	}
	return mover.Status{}, errUnreachable
}

func (c shardClient) ProposeStep(step kv.MoveStep) (bool, error) {
	return c.awaitResult(func(done func(bool, error)) { c.sendStep(c.shard, step, done) })
}

func (c shardClient) ProposeRun(steps []kv.MoveStep) (bool, error) {
	return c.awaitResult(func(done func(bool, error)) { c.shard.proposeRun(steps, done) })
}

func (c shardClient) awaitResult(send func(done func(isApplied bool, err error))) (bool, error) {
	isApplied, hasReply, err := false, false, errUnreachable
	send(func(wasApplied bool, cause error) { isApplied, hasReply, err = wasApplied, true, cause })
	c.awaitReply(&hasReply)
	return isApplied, err
}

func (c shardClient) LimitWrites(id kv.MoveID, rate int64) error {
	c.shard.limitWrites(id, rate)
	return nil
}

func (c shardClient) OpenExport(id kv.MoveID, stepSize int) (mover.Export, kv.MoveStep, error) {
	state := c.shard.pickState()
	if state == nil {
		return nil, kv.MoveStep{}, errUnreachable
	}
	export, openStep, err := state.BeginSlotExport(id, stepSize)
	if err != nil {
		return nil, openStep, err
	}
	return replicaExport{c, state, export, state.BeginSealedExport(stepSize)}, openStep, nil
}

// replicaExport implements mover.Export.
type replicaExport struct {
	shardClient
	state  *kv.State
	export *kv.SlotExport
	sealed *kv.SealedExport
}

func (e replicaExport) ReadBatch(maxSize int) (kv.ExportBatch, error) {
	if !e.shard.hasState(e.state) || e.drawFault(0.01) {
		return kv.ExportBatch{}, errUnreachable
	}
	batch, err := e.sealed.ReadBatch(drawElement(e.random, maxSize, maxSize, min(maxSize, e.stepSize)), func(size int) (kv.ExportBatch, error) {
		return e.state.ReadSlotExport(e.export, size)
	})
	return batch, errors.Join(err, e.state.CheckIntegrity())
}

func (e replicaExport) Close() {
	if e.sealed.Close(); e.shard.hasState(e.state) {
		e.state.EndSlotExport(e.export)
	}
}

// plannedMove is a mover.Plan, with the first outcome that a mover has found.
type plannedMove struct {
	mover.Plan
	source, target int
	outcome        mover.Outcome
}

// planMove moves a slot from its last owner, with some others of that shard.
func (w *moveWorld) planMove() *plannedMove {
	first := drawElement(w.random, w.slots...)
	move := &plannedMove{source: first.lastOwner.index}
	move.target = (move.source + 1 + w.random.IntN(len(w.shards)-1)) % len(w.shards)
	move.ID, move.SourceEpoch, move.TargetEpoch = w.drawID(), w.shards[move.source].getEpoch(), w.shards[move.target].getEpoch()
	for _, s := range w.slots {
		if s == first || s.lastOwner == first.lastOwner && w.random.drawBool(0.4) {
			move.Slots = move.Slots.AppendRange(slot.Range{First: s.number, Last: s.number})
		}
	}
	w.writeTrace("plan %+v", move)
	for range drawElement(w.random, 1, 2) {
		w.startDriver(func(d *driver) {
			for move.outcome == mover.OutcomePending && d.sleepFor(0) {
				d.runMover(move)
			}
		})
	}
	return move
}

// runMover returns once the move has ended, or the mover has crashed.
func (d *driver) runMover(move *plannedMove) {
	m, err := mover.New(mover.Options{
		Plan: move.Plan, Source: shardClient{d, d.shards[move.source]}, Target: shardClient{d, d.shards[move.target]},
		ExportID: d.random.Uint64(), StallTimeout: d.stallTimeout, IsCongested: func() bool { return d.random.drawBool(0.2) }, StepSize: d.stepSize,
	})
	d.requireSuccess(err)
	for delay := time.Duration(0); d.sleepFor(delay) && !d.drawFault(0.005); {
		// A paused mover leaves a released copy behind, while later moves continue.
		if d.hasPhase(kv.PhaseReleased) && d.drawFault(0.05) && !d.sleepFor(d.random.drawUniform(0, d.timeout/2)) {
			break
		}
		if d.drawFault(0.1) {
			d.sendLateEffects(move)
		}
		if d.drawFault(0.005) {
			m.Cancel(errOperator)
		}
		var outcome mover.Outcome
		if outcome, delay, err = m.AdvanceMove(clock.Instant(d.now)); err != nil {
			d.writeTrace("plan %d: %v", move.ID, err)
		}
		if outcome != mover.OutcomePending {
			d.recordOutcome(move, outcome, m.GetCause())
			break
		}
	}
	m.Close()
}

// sendLateEffects acts as a second mover with a smaller step size, whose effects compete with the release.
func (d *driver) sendLateEffects(move *plannedMove) {
	position := d.checkers[move.target].state.GetSlotStatus().Move.Position
	state := d.shards[move.source].pickState()
	if state == nil {
		return
	}
	if step, err := state.ReadMoveEffects(move.ID, position, 1); err == nil {
		step.Epoch = move.TargetEpoch
		d.scheduleTask(d.random.drawUniform(0, 3*d.tick), func() { d.sendStep(d.shards[move.target], step, func(bool, error) {}) })
	}
}

func (d *driver) recordOutcome(move *plannedMove, outcome mover.Outcome, cause error) {
	d.writeTrace("plan %d has outcome %d (%v)", move.ID, outcome, cause)
	d.paths[outcomePaths[outcome]]++
	move.outcome = outcome
	for _, s := range d.slots {
		if outcome == mover.OutcomeCancelled && s.released[move.ID] != nil && d.reassignmentCount == 0 {
			d.reportViolation(CheckDurability, "move %d is reported as cancelled, but has released slot %d", move.ID, s.number)
		}
	}
}

// planReassignment repeats the reassignment under a new ID, after up to maxDelay each, until one completes.
func (w *moveWorld) planReassignment(maxDelay time.Duration) {
	w.reassignmentCount++
	w.startDriver(func(d *driver) {
		for err := mover.ErrSuperseded; err != nil && d.sleepFor(d.random.drawLogUniform(d.tick, maxDelay)); {
			err = d.runReassignment()
		}
	})
}

// runReassignment returns nil or mover.ErrSuperseded. The first shard starts the slots without a copy.
func (d *driver) runReassignment() error {
	plan := mover.Reassignment{ID: d.drawID()}
	for _, shard := range d.shards {
		plan.Participants = append(plan.Participants, mover.Participant{Shard: shardClient{d, shard}, Epoch: shard.getEpoch()})
	}
	plan.Participants[0].EmptySlots = allSlots
	for d.sleepFor(0) {
		if isComplete, err := plan.AdvanceReassignment(); isComplete || errors.Is(err, mover.ErrSuperseded) {
			return err
		}
		for index, shard := range d.shards {
			if d.drawFault(0.1) {
				d.replaySteps(shard)
			}
			// A shard without a slot table reports no epoch.
			if shard.getEpoch() != plan.Participants[index].Epoch && d.random.drawBool(0.1) {
				return mover.ErrSuperseded
			}
		}
	}
	return nil
}

// runBackup copies the shards one after another. Unless it is refused, it must hold every change from before its start.
func (d *driver) runBackup() {
	var startIndexes []int
	for _, s := range d.slots {
		startIndexes = append(startIndexes, s.requiredIndex)
	}
	statuses, copies, reassignmentCount := make([]kv.SlotStatus, len(d.shards)), make([][movingSlotCount]*slotModel, len(d.shards)), d.reassignmentCount
	for _, checker := range drawPermutation(d.random, d.checkers) {
		// Many shards are copied in the middle of a handover.
		for deadline := d.now + d.random.drawLogUniform(d.tick, d.timeout/2); d.now < deadline && checker.state.GetSlotStatus().Move.Phase != kv.PhaseReleased; {
			if !d.sleepFor(0) {
				return
			}
		}
		status, err := kv.FindSnapshotSlots(listChunks(checker.state.OpenReader(1))[0])
		d.requireSuccess(err)
		statuses[checker.index], copies[checker.index] = status, checker.copies
	}
	selected, err := mover.SelectBackupSlots(statuses)
	if err != nil || reassignmentCount != d.reassignmentCount {
		d.paths[pathBackupRefused]++
		return
	}
	d.paths[pathBackupAccepted]++
	for _, s := range d.slots {
		actual := -1
		for shardIndex, slots := range selected {
			if slots.Contains(s.number) {
				actual = copies[shardIndex][s.index].index
			}
		}
		if actual < startIndexes[s.index] {
			d.reportViolation(CheckDurability, "a backup has version %d of slot %d, expected at least %d", actual, s.number, startIndexes[s.index])
		}
	}
}
