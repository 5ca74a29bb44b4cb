package kv

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// recordMoveTail is followed by the encoding of a moveTail, with its length. It follows recordSlots, and DecodeSnapshotChunk skips it.
const recordMoveTail RecordKind = 29

// moveTail holds the newest effects on the moving slots, up to MaxRemainderSize. Every replica of a source has it if the StepBegin
// had raft.FeatureVersionMoveTail. The release then depends neither on the feed's capacity nor on the writes to other slots.
type moveTail struct {
	// start precedes the first of effects, and follows every earlier effect on the slots.
	start   EffectPosition
	effects fifo.Queue[tailEffect]
	size    int
}

type tailEffect struct {
	// encoded is a result of appendMovedEffect, which ends at end.
	encoded []byte
	end     EffectPosition
	hash    uint64
}

func (e *tailEffect) computeHash() uint64 {
	return xxhash.Sum64(e.encoded) ^ e.end.RecordCount ^ e.end.EffectCount<<32
}

func (t *moveTail) addEffect(encoded []byte, end EffectPosition) {
	for t.effects.GetLength() > 0 && t.size+len(encoded) > MaxRemainderSize {
		dropped := t.effects.Pop()
		t.start, t.size = dropped.end, t.size-len(dropped.encoded)
	}
	if len(encoded) > MaxRemainderSize {
		t.start = end
		return
	}
	effect := tailEffect{encoded: bytes.Clone(encoded), end: end}
	effect.hash = effect.computeHash()
	t.effects.Push(effect)
	t.size += len(encoded)
}

// visitTailEffects visits the effects that follow position.
func (t *slotTable) visitTailEffects(position EffectPosition, visit func(*tailEffect)) {
	for index := range t.tail.effects.GetLength() {
		if effect := t.tail.effects.PeekAt(index); position.IsBefore(effect.end) {
			t.isCorrupt = t.isCorrupt || effect.hash != effect.computeHash()
			visit(effect)
		}
	}
}

// readRemainder returns all effects on the moving slots from position on, unless they exceed what a release can store.
func (s *State) readRemainder(position EffectPosition) (remainder []byte, found bool) {
	t := s.slots
	if t.tail == nil {
		step, err := s.ReadMoveEffects(t.Move.ID, position, MaxRemainderSize)
		return step.Data, err == nil && step.IsLast && len(step.Data) <= MaxRemainderSize
	}
	if position.IsBefore(t.tail.start) || position.RecordCount > s.feed.ring.end.recordCount {
		return nil, false
	}
	t.visitTailEffects(position, func(effect *tailEffect) { remainder = append(remainder, effect.encoded...) })
	return remainder, true
}

// observeFeedRecord passes the effects of the last record on the moving slots to the tail and the exports.
func (s *State) observeFeedRecord(encoded []byte) {
	t := s.slots
	if t.tail == nil && len(t.exports) == 0 {
		return
	}
	record, end := &t.observedRecord, EffectPosition{RecordCount: s.feed.ring.end.recordCount - 1}
	if record.DecodeRecord(FeedID{}, encoded) != nil {
		t.isCorrupt = true
		return
	}
	for changeIndex := range record.Changes {
		for index := range record.Changes[changeIndex].Effects {
			effect := &record.Changes[changeIndex].Effects[index]
			if end.EffectCount++; !t.moving.containsSlot(slot.ComputeSlot(effect.Key)) {
				continue
			}
			t.encodedEffect = appendMovedEffect(t.encodedEffect[:0], effect, effect.computeExpiry(record.LogTime))
			if t.tail != nil {
				t.tail.addEffect(t.encodedEffect, end)
			}
			for _, export := range t.exports {
				export.addEffect(t.encodedEffect, end)
			}
		}
	}
}

// updateExportState follows each change of the slot table.
func (s *State) updateExportState() {
	t := s.slots
	if t.Move.Phase == PhaseExporting {
		t.moving, s.feed.observeRecord = newSlotBitmap(t.Move.Slots), s.observeFeedRecord
		return
	}
	for _, export := range slices.Clone(t.exports) {
		s.EndSlotExport(export)
	}
	t.exportState, s.feed.observeRecord = exportState{}, nil
}

// exportState is the part of a slotTable that exists during PhaseExporting.
type exportState struct {
	moving slotBitmap
	tail   *moveTail
	// exports differ between replicas.
	exports        []*SlotExport
	observedRecord FeedRecord
	encodedEffect  []byte
}

func (t *slotTable) appendTailElement(buffer []byte) []byte {
	if t.tail == nil {
		return buffer
	}
	encoded := t.tail.start.appendPosition(nil)
	if defect.Move != defect.SnapshotOmitsTail {
		t.visitTailEffects(EffectPosition{}, func(effect *tailEffect) {
			encoded = wire.AppendBytes(effect.end.appendPosition(encoded), effect.encoded)
		})
	}
	return wire.AppendBytes(append(buffer, byte(recordMoveTail)), encoded)
}

func (s *State) restoreMoveTail(encoded []byte) error {
	reader := wire.NewReader(encoded)
	if s.slots == nil || s.slots.Move.Phase != PhaseExporting {
		reader.Fail("a snapshot has the effects of a move, but exports no slots")
		return reader.Err()
	}
	s.slots.tail = &moveTail{start: readPosition(&reader)}
	for reader.Len() > 0 {
		end := readPosition(&reader)
		s.slots.tail.addEffect(reader.ReadBytes(), end)
	}
	return reader.Err()
}
