package kv

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// OpMoveStep uses Expected, an encoded MoveStep, and no keys. It returns OK, or Nil if the condition of the step does not hold.
	OpMoveStep Op = iota + 76
	// OpSlotsOut occurs only in the feed, as do the next two. Amount is the MoveID, and the key is the text of a slot.Set.
	OpSlotsOut
	// OpSlotsIn continues the slots after the OpSlotsOut with the same MoveID.
	OpSlotsIn
	// OpSlotsReset continues the slots from a copy that may lack changes of any feed.
	OpSlotsReset
)

func init() {
	operations[OpMoveStep] = operation{version: raft.FeatureVersionMoves, isMultiKey: true, fields: []field{fieldExpected}, execute: (*State).executeMoveStep}
}

// MaxMoveRangeCount bounds the slot ranges of one move, so that their text fits the key of a feed record.
const MaxMoveRangeCount = 256

// StepKind is the kind of a MoveStep. The values are part of the log format.
type StepKind uint8

// Each kind lists the fields of MoveStep that it uses besides ID and Epoch. Any step may be delayed, repeated or lost.
const (
	// StepAdopt creates the slot table, which serves Slots.
	StepAdopt StepKind = iota
	// StepBegin makes an idle shard the source of Slots. It uses Target.
	StepBegin
	// StepOpen makes an idle shard the target of Slots. It uses ExportID, Position, SourceTime, ReservedSize and LastGeneration.
	StepOpen
	// StepChunk adds the records in Data, which is chunk Number of ExportID. It uses IsLast.
	StepChunk
	// StepEffects adds the effects in Data, from Position to NextPosition. It uses SourceTime.
	StepEffects
	// StepRelease decides the move: the source stops serving, if few effects follow Position.
	StepRelease
	// StepActivate adds Data, the Move.Remainder from Position, and makes the target serve. It uses SourceTime.
	StepActivate
	// StepFinish purges the source's copy.
	StepFinish
	// StepCancel ends the move at the source unless that has released, and prevents its StepBegin.
	StepCancel
	// StepDiscard purges the target's incomplete copy, and prevents the move's StepOpen.
	StepDiscard
	// StepFence ends any move, and begins a reassignment. On a shard without a slot table, it creates one with Slots disabled.
	StepFence
	// StepAssign serves Slots, once none of them is in SlotPurging, and purges the other disabled slots.
	StepAssign
	// StepPurge removes the records that Data names, if they are in SlotPurging. It has no ID.
	StepPurge
	// StepEndPurge makes the slots in SlotPurging absent, if Number is the SlotStatus.PurgeNumber. It has no ID.
	StepEndPurge
)

// MoveStep is a conditional change of the slot table.
type MoveStep struct {
	Kind StepKind
	ID   MoveID
	// Epoch is the one that the receiving shard had when ID was drawn.
	Epoch                  raft.Epoch
	Slots                  slot.Set
	ExportID, Number       uint64
	IsLast                 bool
	Position, NextPosition EffectPosition
	// SourceTime is a log time that the source had reached, after it had executed Data, before this step was proposed.
	SourceTime   raft.LogTime
	ReservedSize int64
	Data         []byte
	Target       MoveTarget
	// LastGeneration is that of the source's snapshot. It decides the feature version that the step needs.
	LastGeneration Generation `json:",omitempty"`
	// HasPinnedIDs is not part of the command. It makes a leader of release 0.5.0, which cannot tell that from LastGeneration, refuse the request body.
	HasPinnedIDs bool `json:",omitempty"`
	// Timestamp is at least that of the entry of another shard that has caused the step, or 0. It is not part of the command:
	// the leader makes it the ClockSettings.Floor of the entry. Release 0.5.0 refuses a request body that has the field.
	Timestamp Timestamp `json:",omitempty"`
	// Rate is not part of the command either. It is the pace, in bytes a second, of the purge after a StepFinish, or of a run of steps.
	Rate int64 `json:",omitempty"`
}

// IsPaced reports whether m may be part of a run.
func (m *MoveStep) IsPaced() bool { return m.Kind == StepChunk || m.Kind == StepEffects }

// MaxStepDataSize bounds the Data of a paced step, so that its command fits MaxCommandSize.
const MaxStepDataSize = MaxCommandSize - stepHeaderSize

// stepHeaderSize exceeds the encoding of most steps, apart from their Data.
const stepHeaderSize = 128

// AppendCommand appends the OpMoveStep of m.
func (m *MoveStep) AppendCommand(buffer []byte) []byte {
	return AppendCommand(buffer, &Command{Op: OpMoveStep, Expected: m.appendStep(make([]byte, 0, stepHeaderSize+len(m.Data)))})
}

func (m *MoveStep) appendStep(buffer []byte) []byte {
	encoded := slot.AppendSet(wire.AppendUint(wire.AppendUint(append(buffer, byte(m.Kind)), m.ID), m.Epoch), m.Slots)
	encoded = wire.AppendBool(wire.AppendUint(wire.AppendUint(encoded, m.ExportID), m.Number), m.IsLast)
	encoded = binary.AppendVarint(m.NextPosition.appendPosition(m.Position.appendPosition(encoded)), int64(m.SourceTime))
	encoded = m.Target.appendTarget(wire.AppendBytes(wire.AppendUint(encoded, m.ReservedSize), m.Data))
	if m.LastGeneration != noGeneration {
		encoded = wire.AppendUint(encoded, m.LastGeneration)
	}
	return encoded
}

// EncodeMoveSteps encodes steps for a leader, with the Timestamp and the Rate of each.
func EncodeMoveSteps(steps []MoveStep) []byte {
	size := len(steps) * stepHeaderSize
	for index := range steps {
		size += len(steps[index].Data)
	}
	var encoded []byte
	buffer := make([]byte, 0, size)
	for index := range steps {
		step := &steps[index]
		encoded = step.appendStep(encoded[:0])
		buffer = wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, step.Timestamp), step.Rate), encoded)
	}
	return buffer
}

// DecodeMoveSteps returns steps that alias data.
func DecodeMoveSteps(data []byte) (steps []MoveStep, err error) {
	reader := wire.NewReader(data)
	for reader.Len() > 0 {
		timestamp, rate := readTimestamp(&reader), readAmount(&reader)
		step, err := decodeMoveStep(reader.ReadBytes())
		if err = cmp.Or(reader.Err(), err); err != nil {
			return nil, fmt.Errorf("step %d: %w", len(steps), err)
		}
		step.Timestamp, step.Rate = timestamp, rate
		steps = append(steps, *step)
	}
	return steps, nil
}

// getMoveStepVersion is GetRequiredVersion for an OpMoveStep.
func getMoveStepVersion(encoded []byte) raft.FeatureVersion {
	var command Command
	if DecodeCommand(encoded, &command) == nil {
		step, _ := decodeMoveStep(command.Expected)
		return step.LastGeneration.getRequiredVersion()
	}
	return raft.FeatureVersionMoves
}

func decodeMoveStep(data []byte) (*MoveStep, error) {
	reader := wire.NewReader(data)
	step := &MoveStep{
		Kind: StepKind(reader.ReadBounded(uint64(StepEndPurge))), ID: MoveID(reader.ReadUint()), Epoch: raft.Epoch(reader.ReadUint()), Slots: slot.ReadSet(&reader),
		ExportID: reader.ReadUint(), Number: reader.ReadUint(), IsLast: reader.ReadBool(),
		Position: readPosition(&reader), NextPosition: readPosition(&reader), SourceTime: raft.LogTime(reader.ReadInt()),
		ReservedSize: readAmount(&reader), Data: reader.ReadBytes(), Target: readTarget(&reader),
	}
	if reader.Len() > 0 {
		step.LastGeneration = Generation(reader.ReadUint())
	}
	if step.Kind < StepPurge && step.ID == 0 {
		reader.Fail("a step of kind %d has no ID", step.Kind)
	}
	if err := reader.Finish(); err != nil || step.Kind != StepBegin && step.Kind != StepOpen {
		return step, err
	}
	return step, ValidateMoveSlots(step.Slots)
}

// ValidateMoveSlots returns an error unless one move can transfer slots.
func ValidateMoveSlots(slots slot.Set) error {
	if len(slots) == 0 || len(slots) > MaxMoveRangeCount {
		return fmt.Errorf("%w: a move has %d slot ranges, expected 1 to %d", ErrInvalidCommand, len(slots), MaxMoveRangeCount)
	}
	return nil
}

// mayEndOwnership reports whether State.ServesSlot may become false. Two of these steps can create the slot table.
func (c *Command) mayEndOwnership() bool {
	return c.Op == OpMoveStep && len(c.Expected) > 0 && slices.Contains([]StepKind{StepRelease, StepAdopt, StepFence}, StepKind(c.Expected[0])) &&
		defect.Move != defect.PendingIgnoresRelease
}

func (s *State) executeMoveStep(command *Command) Result {
	step, err := decodeMoveStep(command.Expected)
	if err != nil {
		return Result{Kind: ResultInvalid}
	}
	epoch := s.changes.start.Term.GetEpoch()
	if !s.feed.isActive() || step.Epoch != epoch && defect.Move != defect.OtherEpochAccepted {
		return Result{Kind: ResultNil}
	}
	switch {
	case s.slots != nil:
		s.slots.verifyTable()
	case step.Kind == StepAdopt:
		s.slots = newSlotTable(epoch)
		s.slots.HighestID = step.ID
		s.slots.setSlots(step.Slots, SlotServed, step.ID)
	case step.Kind == StepFence:
		s.slots = newSlotTable(epoch)
		s.slots.setSlots(step.Slots, SlotDisabled, 0)
	default:
		return Result{Kind: ResultNil}
	}
	s.keys.lockReaders()
	defer s.sealSlotTable()
	if !s.applyMoveStep(step) {
		return Result{Kind: ResultNil}
	}
	return Result{Kind: ResultOK}
}

func (s *State) applyMoveStep(step *MoveStep) (isApplied bool) {
	switch t, phase := s.slots, s.slots.GetPhase(step.ID); step.Kind {
	case StepAdopt:
		return t.HighestID == step.ID
	case StepBegin:
		isApplied = t.beginMove(step, SlotServed, PhaseExporting)
		if t.needsDeadlinePass = t.needsDeadlinePass || isApplied; isApplied && s.version >= raft.FeatureVersionMoveTail {
			t.tail = &moveTail{start: EffectPosition{RecordCount: s.feed.ring.end.recordCount}}
		}
		return isApplied
	case StepOpen:
		return s.openImport(step)
	case StepChunk:
		return phase == PhaseCopying && s.importChunk(step)
	case StepEffects:
		return phase == PhaseFollowing && s.followEffects(step)
	case StepRelease:
		return phase == PhaseExporting && s.releaseSlots(step.Position)
	case StepActivate:
		return phase == PhaseFollowing && s.activateSlots(step)
	case StepFinish:
		return phase == PhaseReleased && t.closeMove(step.ID, SlotPurging)
	case StepCancel:
		return (phase <= PhaseExporting || phase == PhaseReleased && defect.Move == defect.CancelAfterRelease) && t.closeMove(step.ID, SlotServed)
	case StepDiscard:
		return (phase == PhaseIdle || phase.IsImport()) && t.closeMove(step.ID, SlotPurging)
	case StepFence:
		return t.fenceSlots(step.ID)
	case StepAssign:
		return phase == PhaseFenced && s.assignSlots(step)
	case StepPurge:
		return s.purgeRecords(step.Data)
	default:
		if isApplied = t.endPurge(step.Number); isApplied {
			s.sealed.dropSlots(t.ListSlots(SlotAbsent))
		}
		return isApplied
	}
}

func (t *slotTable) beginMove(step *MoveStep, requiredState SlotState, phase MovePhase) (isApplied bool) {
	if step.ID <= t.HighestID && defect.Move != defect.LowerMoveIDAccepted || !t.CanBegin(step.Slots, requiredState) {
		return false
	}
	t.HighestID, t.Move = step.ID, Move{ID: step.ID, Phase: phase, Slots: step.Slots, Target: step.Target}
	return true
}

// closeMove ensures that id is not in progress and never begins. Its slots, if it has begun, are left in state.
func (t *slotTable) closeMove(id MoveID, state SlotState) (isApplied bool) {
	if t.HighestID = max(t.HighestID, id); t.Move.ID == id {
		t.endMove(state)
	}
	return true
}

func (t *slotTable) fenceSlots(id MoveID) (isApplied bool) {
	if id <= t.HighestID {
		return false
	}
	if t.HighestID = id; defect.Move != defect.FenceKeepsImport || !t.Move.Phase.IsImport() {
		t.abortMove()
		t.Move = Move{ID: id, Phase: PhaseFenced}
	}
	return true
}

func (s *State) assignSlots(step *MoveStep) (isApplied bool) {
	t := s.slots
	if t.ListSlots(SlotPurging).Intersects(step.Slots) {
		return false
	}
	s.addSlotsEvent(OpSlotsReset, step.ID, t.ListSlots(SlotDisabled, SlotAbsent).ComputeIntersection(step.Slots))
	t.setSlots(step.Slots, SlotServed, step.ID)
	t.setSlots(t.ListSlots(SlotDisabled), SlotPurging, 0)
	t.Move = Move{}
	return true
}

func (s *State) addSlotsEvent(op Op, id MoveID, slots slot.Set) {
	for part := range slices.Chunk(slots, MaxMoveRangeCount) {
		s.feed.beginEvent(op, int64(id), []byte(part.String()))
		s.feed.endEvent()
	}
}
