package replica

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A leader spaces the steps of an import and of a purge evenly, so that the clients' writes and reads pass between them
// (journal/fast-slot-moves.md).

const (
	// The steps in flight are at most minStepWindowSize, plus what their rate sends during a commit, up to maxWindowSize.
	minStepWindowSize = 128 << 10
	// A late step is made up for within stepBurst. No step delays the next for longer than maxStepDelay.
	stepBurst, maxStepDelay = 10 * time.Millisecond, 250 * time.Millisecond
	// stepRetryDelay follows the refusal of a step.
	stepRetryDelay = 5 * time.Millisecond
	// scanInterval separates the parts of a pass over all records, which then takes about a tenth of the event loop.
	// Late parts are made up for within scanBurst, so that slow wake-ups do not prolong it.
	scanInterval, scanBurst = 300 * time.Microsecond, 5 * time.Millisecond
	// purgeStepSize is the argument of kv.State.ContinuePurge.
	purgeStepSize = 8 << 10
	// defaultStepRate, in bytes a second, applies if no mover has stated a rate to this leader.
	defaultStepRate = 4 << 20
)

// stepPacer spaces one sequence of steps.
type stepPacer struct {
	rate         int64
	dueTime      clock.Instant
	inFlightSize int
}

func (p *stepPacer) getRate() int64 {
	if p.rate <= 0 {
		return defaultStepRate
	}
	return p.rate
}

// moveRun holds the steps of ProposeMoveRun that are not proposed yet.
type moveRun struct {
	steps       []kv.MoveStep
	maxDataSize int64
	done        func(isApplied bool, err error)
}

// ProposeMoveRun is ProposeMoveStep for chunks or effects, which it proposes in order, each at its kv.MoveStep.Rate. done
// receives the outcome of the last one, or the first refusal. A later run ends this one with ErrUncertain.
func (r *Replica) ProposeMoveRun(steps []kv.MoveStep, maxDataSize int64, done func(isApplied bool, err error)) {
	r.slots.run.failRun(ErrUncertain)
	r.slots.run = moveRun{steps, maxDataSize, done}
}

func (m *moveRun) failRun(err error) {
	if ended := *m; len(ended.steps) > 0 {
		*m = moveRun{}
		ended.done(false, err)
	}
}

// advanceMoves returns when it must run again.
func (r *Replica) advanceMoves(now clock.Instant) clock.Instant {
	if p := &r.slots; p.foundingEpoch != 0 && r.core.EndSeedPromise(now, p.foundingEpoch) {
		p.foundingEpoch = 0
	}
	return min(r.advanceWriteLimit(now), r.advanceRun(now), r.advancePurge(now), r.advanceSlotCounts(now))
}

func (r *Replica) advanceSlotCounts(now clock.Instant) clock.Instant {
	p := &r.slots
	// A backward step of the clock must not postpone the pass.
	if p.countTime = min(p.countTime, now.Add(scanInterval)); now < p.countTime {
		return p.countTime
	}
	if !r.core.IsLeader() || !r.state.ContinueSlotCounts() {
		return clock.Never
	}
	p.countTime = max(p.countTime, now.Add(-scanBurst)).Add(scanInterval)
	return p.countTime
}

// getStepTime returns clock.Never while the next step must wait for a commit.
func (r *Replica) getStepTime(pacer *stepPacer, now clock.Instant) clock.Instant {
	commitSize := int(float64(pacer.getRate()) * (commitRoundTripCount * r.writes.admission.roundTrip).Seconds())
	if pacer.inFlightSize >= min(minStepWindowSize+commitSize, maxWindowSize) {
		return clock.Never
	}
	// A backward step of the clock must not postpone the steps.
	if pacer.dueTime = min(pacer.dueTime, now.Add(maxStepDelay)); now >= pacer.dueTime && !r.isWindowOpen(now) {
		return now.Add(stepRetryDelay)
	}
	return pacer.dueTime
}

// proposePacedStep gives step an entry of its own.
func (r *Replica) proposePacedStep(pacer *stepPacer, now clock.Instant, step kv.MoveStep, maxDataSize int64, done func(isApplied bool, err error)) error {
	size := len(step.Data) + 1
	err := r.ProposeMoveStep(step, maxDataSize, func(isApplied bool, err error) {
		pacer.inFlightSize -= size
		done(isApplied, err)
	})
	if err != nil {
		pacer.dueTime = now.Add(stepRetryDelay)
		return err
	}
	if pacer.inFlightSize += size; r.writes.openCount > 0 {
		r.closeBatch(r.options.Clock.Now())
	}
	pacer.dueTime = max(pacer.dueTime, now.Add(-stepBurst)).Add(time.Duration(size) * time.Second / time.Duration(pacer.getRate()))
	return nil
}

// advanceRun proposes the steps that are due, and returns when the next is.
func (r *Replica) advanceRun(now clock.Instant) clock.Instant {
	run, pacer := &r.slots.run, &r.slots.runPacer
	for len(run.steps) > 0 {
		if !r.core.IsAcceptingWrites() {
			run.failRun(ErrNotLeader)
			break
		}
		pacer.rate = run.steps[0].Rate
		if stepTime := r.getStepTime(pacer, now); now < stepTime {
			return stepTime
		}
		done := run.done
		if len(run.steps) > 1 {
			done = func(bool, error) {} // The last step is not applied without this one.
		}
		switch err := r.proposePacedStep(pacer, now, run.steps[0], run.maxDataSize, done); {
		case errors.Is(err, ErrThrottled):
		case err != nil:
			run.failRun(err)
		case len(run.steps) == 1:
			*run = moveRun{}
		default:
			run.steps = run.steps[1:]
		}
	}
	return clock.Never
}

// advancePurge makes one step of the removal of the records that this shard no longer needs, and returns when the next is due.
func (r *Replica) advancePurge(now clock.Instant) clock.Instant {
	p, pacer := &r.slots, &r.slots.purgePacer
	if !r.state.NeedsPurge() || !r.core.IsAcceptingWrites() || p.isPurgeEnding {
		return clock.Never
	}
	if stepTime := r.getStepTime(pacer, now); now < stepTime {
		return stepTime
	}
	if p.purgeStep == nil {
		step, found := r.state.ContinuePurge(purgeStepSize, pacer.inFlightSize > 0)
		if !found || !r.isStateIntact() {
			pacer.dueTime = max(pacer.dueTime, now.Add(-scanBurst)).Add(scanInterval)
			return pacer.dueTime
		}
		p.purgeStep = &step
	}
	isEnd := p.purgeStep.Kind == kv.StepEndPurge
	if r.proposePacedStep(pacer, now, *p.purgeStep, 0, func(bool, error) { p.isPurgeEnding = p.isPurgeEnding && !isEnd }) == nil {
		p.purgeStep, p.isPurgeEnding = nil, isEnd
	}
	return pacer.dueTime
}
