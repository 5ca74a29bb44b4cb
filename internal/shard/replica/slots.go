package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// purgeStepSize is the argument of kv.State.ExtendPurgeStep.
	purgeStepSize = 8 << 10
	// While commits are slow, a further step is proposed after each purgeOverlapDelay, up to maxPurgeStepCount in flight.
	purgeOverlapDelay, maxPurgeStepCount = 20 * time.Millisecond, 8
	// purgeRetryDelay follows the refusal of a step.
	purgeRetryDelay = 50 * time.Millisecond
	// throttleLatencyFactor gives, from the target latency, the time in which a mover can commit a few steps and another release.
	throttleLatencyFactor = 2
)

// ErrImportTooLarge is the refusal of a step of an import for lack of memory. It was not executed.
var ErrImportTooLarge = errors.New("the target lacks the memory for the slots")

// slotProposer is a leader's part in the changes of the slot table (journal/slot-moves.md).
type slotProposer struct {
	// While this node leads term, no entry after releaseIndex releases slots.
	term         raft.Term
	releaseIndex raft.Index
	// changeCount is Route.SlotChangeCount.
	changeCount uint64
	// The window is closed for a release of throttledID until throttleEndTime at most, and not again before nextThrottleTime.
	throttledID                       kv.MoveID
	throttleEndTime, nextThrottleTime clock.Instant

	purgeStep kv.MoveStep
	purgeTime clock.Instant
	// purgeStepCount steps are in flight, of which the last was proposed at purgeProposalTime.
	purgeStepCount    int
	purgeProposalTime clock.Instant
}

// writeFunction adapts a function to WriteWaiter.
type writeFunction func(*kv.Result, error)

func (writeFunction) PrepareApply()                                {}
func (f writeFunction) CompleteWrite(result *kv.Result, err error) { f(result, err) }

// ServesSlot reports whether GetState may answer a read of a slot. That read also needs its usual confirmation.
func (r *Replica) ServesSlot(number int) bool {
	return r.state.ServesSlot(number, r.core.GetTerm().GetEpoch())
}

// IsSlotChanging reports whether a slot is about to be activated, or whether the log of this leader may hold an unapplied
// release of it. A write behind that release would be refused, although later writes of its connection might execute.
func (r *Replica) IsSlotChanging(number int) bool {
	phase := r.state.GetSlotPhase(number)
	if phase != kv.PhaseExporting || !r.core.IsLeader() {
		return phase == kv.PhaseFollowing
	}
	if r.slots.term != r.core.GetTerm() {
		r.markRelease()
	}
	applied, _ := r.core.GetUnappliedRange()
	return applied < r.slots.releaseIndex
}

func (r *Replica) markRelease() {
	r.slots.term, r.slots.releaseIndex = r.core.GetTerm(), r.core.GetLastPosition().Index
}

// ProposeMoveStep is ProposeCommand for step, and can also return ErrImportTooLarge. maxDataSize bounds kv.State.GetDataSize.
// done receives whether the condition of step has held.
func (r *Replica) ProposeMoveStep(step kv.MoveStep, maxDataSize int64, done func(isApplied bool, err error)) error {
	if err := r.checkImportMemory(&step, maxDataSize); err != nil && r.core.IsAcceptingWrites() {
		return fmt.Errorf("%w: %w", ErrImportTooLarge, err)
	}
	// A record may have that much more true time left than the source's log time suggests.
	step.SourceTime -= raft.LogTime(r.options.Timing.ComputeMaxLogTimeGain())
	if defect.Cut != defect.StepOmitsTimestamp {
		r.timestamps.floor = max(r.timestamps.floor, step.Timestamp)
	}
	isHandover := step.Kind == kv.StepRelease || step.Kind == kv.StepActivate
	waiter := writeFunction(func(result *kv.Result, err error) {
		if isHandover {
			r.slots.changeCount++
		}
		if err == nil && result.Kind != kv.ResultOK && step.Kind == kv.StepRelease {
			r.beginReleaseThrottle(&step)
		}
		done(err == nil && result.Kind == kv.ResultOK, err)
	})
	if !isHandover {
		return r.ProposeCommand(step.AppendCommand(nil), waiter)
	}
	return r.proposeHandover(step.AppendCommand(nil), waiter)
}

// beginReleaseThrottle closes the window if the refused release follows more writes than it can store. A bulk load would
// otherwise defeat every release. Small senders keep their reserve, and the window is open for at least half of the time.
func (r *Replica) beginReleaseThrottle(release *kv.MoveStep) {
	p := &r.slots
	if release.ID == p.throttledID && r.now < p.nextThrottleTime {
		return
	}
	remainder, err := r.state.ReadMoveEffects(release.ID, release.Position, kv.MaxRemainderSize)
	if err != nil || remainder.FitsRemainder() {
		return
	}
	duration := min(throttleLatencyFactor*r.getTargetLatency(), r.getMaxLatency())
	p.throttledID, p.throttleEndTime, p.nextThrottleTime = release.ID, r.now.Add(duration), r.now.Add(2*duration)
	r.writes.admission.baseWindowSize = 0
}

// endReleaseThrottle opens the window once the export has ended or throttleEndTime has passed, and otherwise returns that time.
func (r *Replica) endReleaseThrottle(now clock.Instant) clock.Instant {
	p, admission := &r.slots, &r.writes.admission
	if admission.baseWindowSize > 0 {
		return clock.Never
	}
	// A backward step of the clock must not prolong the throttling.
	p.throttleEndTime = min(p.throttleEndTime, now.Add(r.getMaxLatency()))
	if status := r.state.GetSlotStatus(); now < p.throttleEndTime && status.GetPhase(p.throttledID) == kv.PhaseExporting {
		return p.throttleEndTime
	}
	admission.baseWindowSize = minWindowSize
	return clock.Never
}

// proposeHandover bypasses admission and batching, because requests wait for its commit.
func (r *Replica) proposeHandover(command []byte, waiter WriteWaiter) error {
	if !r.core.IsAcceptingWrites() || r.hasFailed {
		return ErrNotLeader
	}
	if err := r.checkCommandVersion(command); err != nil {
		return err
	}
	now := r.options.Clock.Now()
	r.closeOverdueBatch(now)
	r.openBatch()
	if r.addCommand(command, "", 0, waiter); r.writes.openCount > 0 {
		r.closeBatch(r.options.Clock.Now())
	}
	r.markRelease()
	return nil
}

func (r *Replica) checkImportMemory(step *kv.MoveStep, maxDataSize int64) error {
	if step.Kind != kv.StepOpen && step.Kind != kv.StepChunk && step.Kind != kv.StepEffects {
		return nil
	}
	var reservedSize int64
	if step.Kind == kv.StepOpen && r.state.GetSlotStatus().Move.Phase == kv.PhaseIdle {
		reservedSize = step.ReservedSize
	}
	if dataSize := r.state.GetDataSize(); reservedSize > maxDataSize-dataSize {
		return fmt.Errorf("shard %d holds or has reserved %d bytes, needs %d more, and has a limit of %d", r.options.Shard, dataSize, reservedSize, maxDataSize)
	}
	if guard := &r.memoryGuard; reservedSize > 0 && guard.limit.TotalSize > 0 && reservedSize > guard.limit.AvailableSize-guard.requiredSize {
		return fmt.Errorf("node %d needs %d more bytes, but %d (%s) are available, and %d must remain",
			r.options.ID, reservedSize, guard.limit.AvailableSize, guard.limit.Name, guard.requiredSize)
	}
	return r.CheckMachineMemory()
}

// purgeSlots makes one step of the removal of the records that this shard no longer needs, and returns when the next is due.
func (r *Replica) purgeSlots(now clock.Reading) clock.Instant {
	p := &r.slots
	if !r.state.HasSlotTable() || p.purgeStepCount == maxPurgeStepCount || !r.core.IsAcceptingWrites() || !r.state.NeedsPurge() {
		return clock.Never
	}
	// A backward step of the clock must not postpone the purge.
	if p.purgeTime = min(p.purgeTime, now.Raw.Add(purgeRetryDelay)); now.Raw < p.purgeTime {
		return p.purgeTime
	}
	if overlapTime := min(p.purgeProposalTime, now.Raw).Add(purgeOverlapDelay); p.purgeStepCount > 0 && now.Raw < overlapTime {
		return overlapTime
	}
	p.purgeTime = now.Raw.Add(backgroundStepInterval)
	if r.state.ExtendPurgeStep(&p.purgeStep, purgeStepSize) && r.isStateIntact() {
		err := r.ProposeCommand(p.purgeStep.AppendCommand(nil), writeFunction(func(*kv.Result, error) { p.purgeStepCount-- }))
		if p.purgeStep = (kv.MoveStep{}); err == nil {
			p.purgeStepCount, p.purgeProposalTime = p.purgeStepCount+1, now.Raw
		} else {
			p.purgeTime = now.Raw.Add(purgeRetryDelay)
		}
	}
	return p.purgeTime
}
