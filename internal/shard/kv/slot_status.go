package kv

import (
	"encoding/binary"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MoveID identifies a move or a reassignment. It is positive, and grows with each one that a cluster plans.
type MoveID uint64

// SlotState is what a shard does with a slot. The values are part of the snapshot format.
type SlotState uint8

// The states of a slot.
const (
	// SlotAbsent has no records.
	SlotAbsent SlotState = iota
	// SlotServed is the only state in which commands execute.
	SlotServed
	// SlotImporting has an incomplete copy.
	SlotImporting
	// SlotReleased has a complete copy, which is stale once the target has activated the slot.
	SlotReleased
	// SlotDisabled has a complete copy that awaits StepAssign.
	SlotDisabled
	// SlotPurging has records that await StepPurge.
	SlotPurging
)

// SlotRun describes consecutive slots.
type SlotRun struct {
	slot.Range
	State SlotState
	// Version is the last ID under which this shard became or remained the owner, or 0.
	Version MoveID
}

// MovePhase is the part that a shard has in a Move. The values are part of the snapshot format.
type MovePhase uint8

// The phases of a source, a target and a reassignment.
const (
	PhaseIdle MovePhase = iota
	PhaseExporting
	PhaseReleased
	PhaseCopying
	PhaseFollowing
	PhaseFenced
)

// IsImport reports whether p is a phase of the target.
func (p MovePhase) IsImport() bool { return p == PhaseCopying || p == PhaseFollowing }

// MoveTarget lets the source of a move redirect its clients, and complete the move, without the configuration group.
type MoveTarget struct {
	Shard int
	Epoch raft.Epoch
}

func (t MoveTarget) appendTarget(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, t.Shard), t.Epoch)
}

func readTarget(reader *wire.Reader) MoveTarget {
	return MoveTarget{int(reader.ReadBounded(slot.Count - 1)), raft.Epoch(reader.ReadUint())}
}

// Move is the one move or reassignment in which a shard takes part. The zero value is none.
type Move struct {
	ID    MoveID
	Phase MovePhase
	Slots slot.Set
	// Target is set at the source.
	Target MoveTarget
	// Position is the first effect that the target lacks. At the source, it is that of StepRelease.
	Position EffectPosition

	// ExportID and ChunkCount describe the chunks that the target has.
	ExportID, ChunkCount uint64
	// TimeOffset converts the source's log time to the target's. It never decreases.
	TimeOffset raft.LogTime
	// ReservedSize is the memory, in bytes, that the target expects the remaining chunks to need.
	ReservedSize int64

	// Remainder holds the effects from Position to the release, whose log time is ReleaseTime.
	Remainder   []byte
	ReleaseTime raft.LogTime
}

// SlotStatus is the replicated state of a shard's slots. Its slices are never modified, so a copy stays valid.
type SlotStatus struct {
	Epoch raft.Epoch
	// HighestID is the last ID that the shard has begun or cancelled. It begins none up to that.
	HighestID MoveID
	// Runs partition all slots, in order. They are empty if the shard has no slot table.
	Runs []SlotRun
	// PurgeNumber changes whenever slots enter or leave SlotPurging.
	PurgeNumber uint64
	Move        Move
}

// GetRun returns the run that contains number, or the zero value if there is no slot table.
func (s *SlotStatus) GetRun(number int) SlotRun {
	if len(s.Runs) == 0 {
		return SlotRun{}
	}
	index, _ := slices.BinarySearchFunc(s.Runs, number, func(run SlotRun, number int) int { return run.Last - number })
	return s.Runs[index]
}

// ListSlots returns the slots that are in one of states.
func (s *SlotStatus) ListSlots(states ...SlotState) (slots slot.Set) {
	for _, run := range s.Runs {
		if slices.Contains(states, run.State) {
			slots = slots.AppendRange(run.Range)
		}
	}
	return slots
}

// BuildClaim returns the served slots of a status of shard. The shard can release them only under a higher ID than the claim's version.
func (s *SlotStatus) BuildClaim(shard int) slot.Claim {
	claim := slot.Claim{Shard: shard, Slots: s.ListSlots(SlotServed)}
	for _, run := range s.Runs {
		claim.Version = max(claim.Version, uint64(run.Version))
	}
	return claim
}

// GetPhase returns PhaseIdle unless the shard takes part in id.
func (s *SlotStatus) GetPhase(id MoveID) MovePhase {
	if s.Move.ID != id {
		return PhaseIdle
	}
	return s.Move.Phase
}

// CanBegin reports whether the shard is idle, and all of slots are in requiredState.
func (s *SlotStatus) CanBegin(slots slot.Set, requiredState SlotState) bool {
	return s.Move.Phase == PhaseIdle && s.ListSlots(requiredState).ContainsAll(slots)
}

// setSlots sets the state of slots, and raises their version to at least minVersion.
func (s *SlotStatus) setSlots(slots slot.Set, state SlotState, minVersion MoveID) {
	var runs []SlotRun
	for _, rest := range s.Runs {
		for rest.First <= rest.Last {
			part := rest
			if len(slots) > 0 && slots[0].First > rest.First {
				part.Last = min(rest.Last, slots[0].First-1)
			} else if len(slots) > 0 {
				if state == SlotPurging || rest.State == SlotPurging {
					s.PurgeNumber++
				}
				part.Last, part.State, part.Version = min(rest.Last, slots[0].Last), state, max(rest.Version, minVersion)
				if part.Last == slots[0].Last {
					slots = slots[1:]
				}
			}
			runs, rest.First = appendRun(runs, part), part.Last+1
		}
	}
	s.Runs = runs
}

func appendRun(runs []SlotRun, run SlotRun) []SlotRun {
	if last := len(runs) - 1; last >= 0 && runs[last].State == run.State && runs[last].Version == run.Version {
		runs[last].Last = run.Last
		return runs
	}
	return append(runs, run)
}

func (s *SlotStatus) appendStatus(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, s.Epoch), s.HighestID), s.PurgeNumber)
	for _, run := range s.Runs {
		buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, run.Last-run.First), run.State), run.Version)
	}
	move := &s.Move
	buffer = move.Position.appendPosition(slot.AppendSet(wire.AppendUint(wire.AppendUint(buffer, move.ID), move.Phase), move.Slots))
	buffer = binary.AppendVarint(wire.AppendUint(wire.AppendUint(buffer, move.ExportID), move.ChunkCount), int64(move.TimeOffset))
	return move.Target.appendTarget(wire.AppendUint(wire.AppendBytes(wire.AppendUint(buffer, move.ReservedSize), move.Remainder), move.ReleaseTime))
}

// decodeSlotStatus returns a value that does not alias data.
func decodeSlotStatus(data []byte) (SlotStatus, error) {
	reader := wire.NewReader(data)
	status := SlotStatus{Epoch: raft.Epoch(reader.ReadUint()), HighestID: MoveID(reader.ReadUint()), PurgeNumber: reader.ReadUint()}
	for first := 0; first < slot.Count && reader.Err() == nil; {
		last := first + int(reader.ReadBounded(uint64(slot.Count-1-first)))
		status.Runs = append(status.Runs, SlotRun{
			Range: slot.Range{First: first, Last: last}, State: SlotState(reader.ReadBounded(uint64(SlotPurging))), Version: MoveID(reader.ReadUint()),
		})
		first = last + 1
	}
	status.Move = Move{
		ID: MoveID(reader.ReadUint()), Phase: MovePhase(reader.ReadBounded(uint64(PhaseFenced))), Slots: slot.ReadSet(&reader), Position: readPosition(&reader),
		ExportID: reader.ReadUint(), ChunkCount: reader.ReadUint(), TimeOffset: raft.LogTime(reader.ReadInt()),
		ReservedSize: readAmount(&reader), Remainder: append([]byte(nil), reader.ReadBytes()...), ReleaseTime: raft.LogTime(readAmount(&reader)),
		Target: readTarget(&reader),
	}
	return status, reader.Finish()
}

// recordSlots is followed by the encoding of a SlotStatus, with its length. It is in the first chunk, and DecodeSnapshotChunk skips it.
const recordSlots RecordKind = 25

// FindSnapshotSlots returns the SlotStatus of a snapshot, given its first chunk.
func FindSnapshotSlots(firstChunk []byte) (status SlotStatus, err error) {
	err = decodeChunk(firstChunk, func(record *Record) (err error) {
		if record.Kind == recordSlots {
			status, err = decodeSlotStatus(record.Value)
		}
		return err
	})
	return status, err
}
