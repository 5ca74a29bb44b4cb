package configuration

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// AdoptionID is the ID of kv.StepAdopt in every shard.
const AdoptionID kv.MoveID = 1

// Move is the part of a plan that takes slots from one shard to another. Its ID is 0 while no attempt is in progress.
type Move struct {
	mover.Plan
	SourceShard  int
	FailureCount int
}

// InvolvesShard reports whether shard is the source or the target.
func (m *Move) InvolvesShard(shard int) bool { return m.SourceShard == shard || m.TargetShard == shard }

func (m *Move) String() string {
	const maxListedRangeCount = 4
	subject := "slots " + m.Slots.String()
	if len(m.Slots) > maxListedRangeCount {
		subject = fmt.Sprint(m.Slots.CountSlots(), " slots")
	}
	return fmt.Sprintf("%s from shard %d to %d", subject, m.SourceShard, m.TargetShard)
}

// FindSlotPlan returns the running plan of KindSlots, or nil.
func (d *Document) FindSlotPlan() *Plan {
	return findElement(d.Plans, func(plan *Plan) bool { return plan.Kind == KindSlots && !plan.HasEnded })
}

// FindMove returns a pointer into Moves for the attempt id, or nil. p may be nil.
func (p *Plan) FindMove(id kv.MoveID) *Move {
	if p == nil || id == 0 {
		return nil
	}
	return findElement(p.Moves, func(move *Move) bool { return move.ID == id })
}

// FindSameMove returns a pointer into Moves for the slots of other, which identify a move across its attempts, or nil.
func (p *Plan) FindSameMove(other *Move) *Move {
	return findElement(p.Moves, func(move *Move) bool { return move.Slots[0] == other.Slots[0] })
}

// RemoveMove invalidates all pointers into Moves.
func (p *Plan) RemoveMove(removed Move) {
	p.Moves = slices.DeleteFunc(p.Moves, func(move Move) bool { return move.Slots[0] == removed.Slots[0] })
}

// DropWaitingMoves keeps only the moves with an attempt in progress, which the shards must end.
func (p *Plan) DropWaitingMoves() {
	p.Moves = slices.DeleteFunc(p.Moves, func(move Move) bool { return move.ID == 0 })
}

// CanStartMove reports whether no attempt is in progress on either shard of next.
func (p *Plan) CanStartMove(next *Move) bool {
	return !slices.ContainsFunc(p.Moves, func(move Move) bool {
		return move.ID != 0 && (move.InvolvesShard(next.SourceShard) || move.InvolvesShard(next.TargetShard))
	})
}

// DrawMoveID returns the ID of a new attempt of a move, or of a reassignment.
func (d *Document) DrawMoveID() kv.MoveID {
	d.LastMoveID = max(d.LastMoveID, AdoptionID) + 1
	return d.LastMoveID
}

// RecordClaims merges claims of shards with slot tables into the recorded slots.
func (d *Document) RecordClaims(claims ...slot.Claim) {
	var recorded []slot.Claim
	for index, shard := range d.Shards {
		recorded = append(recorded, slot.Claim{Shard: index, Version: shard.SlotVersion, Slots: shard.Slots})
	}
	merged, lowestVersions := slot.NewClaimedMap(len(d.Shards), append(recorded, claims...)), map[int]uint64{}
	for _, run := range merged.ListRuns() {
		// A slot that the shard's newest claim lacks must not get its version, which may exceed that of the slot's new owner.
		if lowest, found := lowestVersions[run.Shard]; !found || run.Version < lowest {
			lowestVersions[run.Shard], d.Shards[run.Shard].SlotVersion = run.Version, run.Version
		}
	}
	for index := range d.Shards {
		shard := &d.Shards[index]
		if shard.Slots = merged.GetSlots(index); slices.ContainsFunc(claims, func(claim slot.Claim) bool { return claim.Shard == index }) {
			shard.SlotVersion = max(shard.SlotVersion, uint64(AdoptionID))
		}
	}
}

// RecordMove takes a move whose target has activated the slots.
func (d *Document) RecordMove(move *Move) {
	claim := slot.Claim{Shard: move.TargetShard, Version: uint64(move.ID), Slots: move.Slots}
	d.RecordClaims(claim, slot.Claim{Shard: claim.Shard, Version: claim.Version, Slots: d.Shards[claim.Shard].Slots})
	if len(d.Shards[move.SourceShard].Slots) == 0 {
		d.LastRetiredEpoch = max(d.LastRetiredEpoch, move.SourceEpoch)
	}
}

// CheckMoveStep returns an error unless the running plan needs step in shard.
func (d *Document) CheckMoveStep(shard int, step *kv.MoveStep) error {
	plan, recorded, isPlanned := d.FindSlotPlan(), d.FindShard(shard), false
	switch move := plan.FindMove(step.ID); {
	case plan == nil || recorded == nil:
	case step.Kind == kv.StepAdopt:
		isPlanned = step.ID == AdoptionID && recorded.SlotVersion == 0 && slices.Equal(step.Slots, recorded.Slots)
	case move == nil:
	case step.Kind == kv.StepBegin || step.Kind == kv.StepCancel:
		isPlanned = shard == move.SourceShard && (step.Kind == kv.StepCancel || slices.Equal(step.Slots, move.Slots))
	case step.Kind == kv.StepOpen || step.Kind == kv.StepDiscard:
		isPlanned = shard == move.TargetShard && (step.Kind == kv.StepDiscard || slices.Equal(step.Slots, move.Slots))
	}
	if !isPlanned {
		return fmt.Errorf("revision %v of the configuration plans no step of kind %d for move %d in shard %d", d.Revision, step.Kind, step.ID, shard)
	}
	return nil
}

func (d *Document) validateMoves() error {
	for _, plan := range d.Plans {
		for _, move := range plan.Moves {
			if d.FindShard(move.SourceShard) == nil || d.FindShard(move.TargetShard) == nil || kv.ValidateMoveSlots(move.Slots) != nil {
				return fmt.Errorf("plan %d has an invalid move of %v", plan.ID, &move)
			}
		}
	}
	return nil
}
