package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// slotBitmap has one bit for each slot.
type slotBitmap [slot.Count / 64]uint64

func (b *slotBitmap) containsSlot(number int) bool { return b[number/64]>>(number%64)&1 != 0 }

// computeChecksum never returns 0.
func (b *slotBitmap) computeChecksum() uint64 { return xxhash.Sum64(viewBytes(b)) | 1 }

func newSlotBitmap(slots slot.Set) (bitmap slotBitmap) {
	for _, current := range slots {
		for first := current.First; first <= current.Last; first = first/64*64 + 64 {
			bitmap[first/64] |= (1<<(current.Last-first+1) - 1) << (first % 64)
		}
	}
	return bitmap
}

// slotTable decides which slots a State serves (journal/slot-moves.md). The records of all slots share the State's
// tables. A State has none before StepAdopt, and then executes the commands of any slot.
type slotTable struct {
	SlotStatus
	// sealSlotTable derives these from SlotStatus.
	hash, servedChecksum  uint64
	served, servedMirror  slotBitmap
	needsPurge, isCorrupt bool
	exportState

	// These differ between replicas.
	purge purgeScan
	// needsDeadlinePass is set until RunMaintenance has raised the deadlineBounds of the keys, so that a release reads few records.
	needsDeadlinePass bool
}

func newSlotTable(epoch raft.Epoch) *slotTable {
	return &slotTable{SlotStatus: SlotStatus{Epoch: epoch, Runs: []SlotRun{{Range: slot.Range{Last: slot.Count - 1}}}}}
}

// verifyTable must precede each change of SlotStatus, and sealSlotTable must follow it.
func (t *slotTable) verifyTable() {
	t.isCorrupt = t.isCorrupt || t.hash != xxhash.Sum64(t.appendStatus(nil))
}

func (s *State) sealSlotTable() {
	t := s.slots
	t.hash, t.served = xxhash.Sum64(t.appendStatus(nil)), newSlotBitmap(t.ListSlots(SlotServed))
	t.needsPurge = slices.ContainsFunc(t.Runs, func(run SlotRun) bool { return run.State == SlotPurging })
	t.servedMirror, t.servedChecksum = t.served, t.served.computeChecksum()
	s.updateSlotCounters()
	s.updateExportState()
}

func (t *slotTable) servesSlot(number int) bool {
	t.isCorrupt = t.isCorrupt || t.served[number/64] != t.servedMirror[number/64]
	return t.served.containsSlot(number)
}

// endMove leaves the slots of the move in state.
func (t *slotTable) endMove(state SlotState) {
	t.setSlots(t.Move.Slots, state, 0)
	t.Move = Move{}
}

// abortMove ends any move without the other shard's knowledge.
func (t *slotTable) abortMove() {
	switch t.Move.Phase {
	case PhaseExporting:
		t.endMove(SlotServed)
	case PhaseReleased:
		t.endMove(SlotDisabled)
	default:
		t.endMove(SlotPurging)
	}
}

// In the following methods, t may be nil.

func (t *slotTable) getHash() uint64 {
	if t == nil {
		return 0
	}
	return t.hash
}

func (t *slotTable) getReservedSize() int64 {
	if t == nil {
		return 0
	}
	return t.Move.ReservedSize
}

func (t *slotTable) appendElement(buffer []byte) []byte {
	if t == nil {
		return buffer
	}
	return t.appendTailElement(wire.AppendBytes(append(buffer, byte(recordSlots)), t.appendStatus(nil)))
}

func (s *State) restoreSlots(encoded []byte) error {
	status, err := decodeSlotStatus(encoded)
	if err == nil {
		s.slots = &slotTable{SlotStatus: status, needsDeadlinePass: status.Move.Phase == PhaseExporting}
		s.sealSlotTable()
	}
	return err
}

// beginSlotEpoch disables every slot, because the seed of epoch may lack a release.
func (s *State) beginSlotEpoch(epoch raft.Epoch) {
	t := s.slots
	s.keys.lockReaders()
	t.verifyTable()
	t.Epoch = epoch
	if t.abortMove(); defect.Move != defect.EpochKeepsOwnership {
		t.setSlots(t.ListSlots(SlotServed), SlotDisabled, 0)
	}
	s.sealSlotTable()
}

// DisableRestoredSlots gives a State that has no slot table one in which slots await StepAssign.
// Each has the version of its claim in claims, or else 0.
func (s *State) DisableRestoredSlots(slots slot.Set, claims []slot.Claim) {
	s.slots = newSlotTable(0)
	s.slots.setSlots(slots, SlotDisabled, 0)
	for _, claim := range claims {
		s.slots.setSlots(claim.Slots.ComputeIntersection(slots), SlotDisabled, MoveID(claim.Version))
		s.slots.HighestID = max(s.slots.HighestID, MoveID(claim.Version))
	}
	s.sealSlotTable()
}

// HasSlotTable reports whether s decides itself which slots it serves.
func (s *State) HasSlotTable() bool { return s.slots != nil }

// GetSlotTableHash changes with GetSlotStatus. It is 0 without a slot table.
func (s *State) GetSlotTableHash() uint64 { return s.slots.getHash() }

// GetSlotStatus returns the zero value unless HasSlotTable. As after any read, the caller must call CheckIntegrity.
func (s *State) GetSlotStatus() SlotStatus {
	if s.slots == nil {
		return SlotStatus{}
	}
	s.slots.verifyTable()
	return s.slots.SlotStatus
}

// ServesSlot reports whether the records of a slot may be read by a replica whose term belongs to epoch. Lookups do not check that.
func (s *State) ServesSlot(number int, epoch raft.Epoch) bool {
	return s.slots == nil || s.slots.Epoch == epoch && s.slots.servesSlot(number)
}

// GetSlotPhase returns PhaseIdle unless a slot takes part in a move.
func (s *State) GetSlotPhase(number int) MovePhase {
	if s.slots == nil || !s.slots.Move.Slots.Contains(number) {
		return PhaseIdle
	}
	return s.slots.Move.Phase
}

func (s *State) servesKey(key []byte) bool {
	return s.slots == nil || s.slots.servesSlot(slot.ComputeSlot(key))
}

// servesCommand requires a slot table.
func (s *State) servesCommand(command *Command) bool {
	switch {
	case command.Op == OpExpireKeys: // It checks each key.
		return true
	case defect.Move == defect.WriteIgnoresOwnership, defect.Move == defect.HoldExpiryIgnoresOwnership && command.Op == OpExpireHold:
		return true
	case command.Transaction != nil && slices.ContainsFunc(command.Transaction.Watches, func(watch Watch) bool { return !s.servesKey(watch.Key) }):
		return false
	}
	return !slices.ContainsFunc(command.Keys, func(key []byte) bool { return !s.servesKey(key) })
}

// HasUnservedRecords reports whether CountKeys and the other counts may include slots that s does not serve.
func (s *State) HasUnservedRecords() bool {
	return s.slots != nil && len(s.slots.listUnservedSlots()) > 0
}

// computeRevisionDigest adds the version of the slot to keyTable.computeDigest, so that no revision outlasts a change of the owner.
func (s *State) computeRevisionDigest(key []byte) uint64 {
	const versionShift = 33
	digest := s.keys.computeDigest(key)
	if s.slots != nil {
		digest += uint64(s.slots.GetRun(slot.ComputeSlot(key)).Version) << versionShift
	}
	return digest
}
