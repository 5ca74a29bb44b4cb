package replica

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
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
	writeLimit  writeLimit
	// foundingEpoch is the argument of MarkFounding until that epoch has started, and otherwise 0.
	foundingEpoch raft.Epoch

	run                  moveRun
	runPacer, purgePacer stepPacer
	// purgeStep, unless nil, awaits its admission. isPurgeEnding is true while a kv.StepEndPurge is in flight.
	purgeStep     *kv.MoveStep
	isPurgeEnding bool
	// countTime is the earliest call of kv.State.ContinueSlotCounts.
	countTime clock.Instant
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
		done(err == nil && result.Kind == kv.ResultOK, err)
	})
	if step.Kind == kv.StepFinish {
		r.slots.purgePacer.rate = step.Rate
	}
	if !isHandover {
		return r.ProposeWrite(&writepolicy.Write{Command: step.AppendCommand(nil), Slot: -1}, waiter)
	}
	return r.proposeHandover(step.AppendCommand(nil), waiter)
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

// MarkFounding precedes the StartEpoch of a new shard, all of whose members are fenced and have no data.
// This node then campaigns without waiting for the leases of earlier epochs.
func (r *Replica) MarkFounding(epoch raft.Epoch) { r.slots.foundingEpoch = epoch }
