package mover

import (
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MissingSlotsError lists the slots of which no shard has a usable copy.
type MissingSlotsError struct{ Slots slot.Set }

func (e *MissingSlotsError) Error() string {
	return fmt.Sprintf("no shard has a usable copy of the slots %v", e.Slots)
}

// Participant is one shard of a Reassignment.
type Participant struct {
	Shard Shard
	// Epoch is the one that the shard had when the ID was drawn.
	Epoch raft.Epoch
	// RestoredSlots are those of the shard's data if that has no slot table. Such copies have version 0.
	RestoredSlots slot.Set
	// RecordedSlots are those that the configuration gives the shard. A version has one owner, so if another shard has a copy with
	// the same version, that is the former owner's own, and this shard's comes from a backup of it. The former owner's is selected.
	RecordedSlots slot.Set
	// EmptySlots start empty on this shard if no shard has a copy. Only the operator may accept that loss.
	EmptySlots slot.Set
}

// Reassignment ends all moves, and gives each slot to its serving owner, or else to its newest complete copy. Each new
// epoch of a shard needs one, once the cluster has planned a move. It must be recorded before it runs.
type Reassignment struct {
	ID kv.MoveID
	// Participants holds every shard that may have a slot, in the same order for all drivers.
	Participants []Participant
}

// AdvanceReassignment makes one round. The caller repeats it until isComplete, unless the
// error is ErrSuperseded or a MissingSlotsError: both need a new Reassignment.
func (r *Reassignment) AdvanceReassignment() (isComplete bool, err error) {
	statuses, fencedCount := make([]kv.SlotStatus, len(r.Participants)), 0
	var highest kv.Timestamp
	for index, participant := range r.Participants {
		status, err := participant.Shard.ReadStatus()
		switch statuses[index], highest = status.SlotStatus, max(highest, status.Timestamp); {
		case err != nil:
		case status.Epoch > participant.Epoch || status.HighestID > r.ID:
			err = ErrSuperseded
		case status.HighestID == r.ID:
			fencedCount++
		default:
			_, err = participant.Shard.ProposeStep(kv.MoveStep{Kind: kv.StepFence, ID: r.ID, Epoch: participant.Epoch, Slots: participant.RestoredSlots})
			statuses[index] = kv.SlotStatus{}
		}
		if err != nil {
			return false, fmt.Errorf("fence participant %d: %w", index, err)
		}
	}
	if fencedCount < len(statuses) && defect.Move != defect.AssignWithoutAllFences {
		return false, nil
	}
	isFenced := func(status kv.SlotStatus) bool { return status.GetPhase(r.ID) == kv.PhaseFenced }
	if !slices.ContainsFunc(statuses, isFenced) {
		return fencedCount == len(statuses), nil
	}
	return false, r.assignSlots(statuses, highest)
}

// assignSlots selects the same shards whether or not statuses show some of its own steps: those only
// raise the rank of a selected copy, and remove other copies.
func (r *Reassignment) assignSlots(statuses []kv.SlotStatus, highest kv.Timestamp) error {
	selected, err := selectCopies(statuses, r.rankCopy)
	for index := 0; err == nil && index < len(statuses); index++ {
		if participant := &r.Participants[index]; statuses[index].GetPhase(r.ID) == kv.PhaseFenced {
			step := kv.MoveStep{Kind: kv.StepAssign, ID: r.ID, Epoch: participant.Epoch, Slots: selected[index], Timestamp: highest}
			_, err = participant.Shard.ProposeStep(step)
		}
	}
	return err
}

func (r *Reassignment) rankCopy(shardIndex, number int, run kv.SlotRun) uint64 {
	const emptyRank, restoredRank = 1, 2
	switch {
	case run.State == kv.SlotServed:
		return math.MaxUint64
	case run.State == kv.SlotDisabled && defect.Move == defect.AssignIgnoresVersion:
		return restoredRank
	case run.State == kv.SlotDisabled && r.Participants[shardIndex].RecordedSlots.Contains(number):
		return restoredRank + 2*uint64(run.Version)
	case run.State == kv.SlotDisabled:
		return restoredRank + 2*uint64(run.Version) + 1
	case r.Participants[shardIndex].EmptySlots.Contains(number):
		return emptyRank
	}
	return 0
}

// SelectBackupSlots takes kv.FindSnapshotSlots of one snapshot for each shard, and returns the slots to restore from each.
// After a MissingSlotsError, a move was between the snapshots, and the caller must take new ones.
func SelectBackupSlots(statuses []kv.SlotStatus) ([]slot.Set, error) {
	selected, err := selectCopies(statuses, func(_, _ int, run kv.SlotRun) uint64 {
		if run.State == kv.SlotServed || run.State == kv.SlotReleased && defect.Move == defect.BackupUsesReleasedCopy {
			return uint64(run.Version)
		}
		return 0
	})
	if defect.Move == defect.BackupSkipsCoverage {
		return selected, nil
	}
	return selected, err
}

// selectCopies gives each slot to the first status with the highest rank, which must be positive.
func selectCopies(statuses []kv.SlotStatus, computeRank func(shardIndex, number int, run kv.SlotRun) uint64) ([]slot.Set, error) {
	type candidate struct {
		rank       uint64
		shardIndex int
	}
	best := make([]candidate, slot.Count)
	for index := range statuses {
		for _, run := range statuses[index].Runs {
			for number := run.First; number <= run.Last; number++ {
				if rank := computeRank(index, number, run); rank > best[number].rank {
					best[number] = candidate{rank, index}
				}
			}
		}
	}
	selected := make([]slot.Set, len(statuses))
	var missing slot.Set
	for number, choice := range best {
		if current := (slot.Range{First: number, Last: number}); choice.rank == 0 {
			missing = missing.AppendRange(current)
		} else {
			selected[choice.shardIndex] = selected[choice.shardIndex].AppendRange(current)
		}
	}
	if len(missing) > 0 {
		return selected, &MissingSlotsError{missing}
	}
	return selected, nil
}
