package kv

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// OpCreateSlotTable uses Expected, an encoded slot.Set, and no keys. It gives a State without a slot table one that serves
// those slots under version 0, and returns OK. Otherwise it returns Nil.
const OpCreateSlotTable Op = 75

// SlotTableVersion is the feature version from which every shard has a slot table.
const SlotTableVersion = raft.FeatureVersionCuts

func init() {
	operations[OpCreateSlotTable] = operation{
		version: SlotTableVersion, isMultiKey: true, fields: []field{fieldExpected}, execute: (*State).executeCreateSlotTable,
	}
}

// AppendCreateSlotTable appends the OpCreateSlotTable of slots.
func AppendCreateSlotTable(buffer []byte, slots slot.Set) []byte {
	return AppendCommand(buffer, &Command{Op: OpCreateSlotTable, Expected: slot.AppendSet(nil, slots)})
}

// CanStoreData reports whether batch has a command other than OpCreateSlotTable, which even an unused shard commits.
func CanStoreData(batch []byte) bool {
	for reader := wire.NewReader(batch); reader.Len() > 0; {
		if element := reader.ReadBytes(); len(element) == 0 || !IsAnnotation(element) && Op(element[0]) != OpCreateSlotTable {
			return true
		}
	}
	return false
}

func (s *State) executeCreateSlotTable(command *Command) Result {
	reader := wire.NewReader(command.Expected)
	slots := slot.ReadSet(&reader)
	if reader.Finish() != nil || len(slots) == 0 {
		return Result{Kind: ResultInvalid}
	}
	if s.slots != nil {
		return Result{Kind: ResultNil}
	}
	s.keys.lockReaders()
	s.slots = newSlotTable(s.changes.start.Term.GetEpoch())
	s.slots.setSlots(slots, SlotServed, 0)
	s.sealSlotTable()
	return Result{Kind: ResultOK}
}

// IsInitial reports whether the shard serves the slots with which it was created, and has taken part in no move and no reassignment.
// That includes a log from before SlotTableVersion, which has no slot table.
func (s *SlotStatus) IsInitial() bool {
	return len(s.Runs) == 0 || s.HighestID == 0 && slices.ContainsFunc(s.Runs, func(run SlotRun) bool { return run.State == SlotServed })
}

// HasInitialSlots is SlotStatus.IsInitial.
func (s *State) HasInitialSlots() bool { return s.slots == nil || s.slots.IsInitial() }

// enterSlotEpoch keeps an initial table, which only a restore can bring into a new epoch: Replica.StartEpoch disables it.
func (s *State) enterSlotEpoch(epoch raft.Epoch) {
	if !s.slots.IsInitial() {
		s.beginSlotEpoch(epoch)
		return
	}
	s.slots.verifyTable()
	s.slots.Epoch = epoch
	s.sealSlotTable()
}
