package changereader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// newReturningMoves lets the slots 0 to 4 move from a to b. Then 0 and 1 return, and 4 leaves for a feed that is unknown.
func newReturningMoves() *MoveIndex[string] {
	var moves MoveIndex[string]
	moves.AddEvent("b", 1, Event{Kind: SlotsIn, MoveID: 2, Slots: slot.Set{{Last: 4}}})
	moves.AddEvent("b", 7, Event{Kind: SlotsOut, MoveID: 3, Slots: slot.Set{{Last: 1}}})
	moves.AddEvent("b", 9, Event{Kind: SlotsOut, MoveID: 4, Slots: slot.Set{{First: 4, Last: 4}}})
	moves.AddEvent("a", 20, Event{Kind: SlotsOut, MoveID: 2, Slots: slot.Set{{Last: 4}}})
	moves.AddEvent("a", 30, Event{Kind: SlotsIn, MoveID: 3, Slots: slot.Set{{Last: 1}}})
	return &moves
}

func TestSlotsAreTracedThroughEachOfTheirMoves(t *testing.T) {
	first := Span[string]{"a", 10, 20, 0}
	require.Equal(t, []Lineage[string]{
		{slot.Set{{Last: 1}}, []Span[string]{first, {"b", 1, 7, 2}, {"a", 30, 0, 3}}},
		{slot.Set{{First: 4, Last: 4}}, []Span[string]{first, {"b", 1, 9, 2}}},
		{slot.Set{{First: 2, Last: 3}}, []Span[string]{first, {"b", 1, 0, 2}}},
		{slot.Set{{First: 5, Last: 9}}, []Span[string]{{"a", 10, 0, 0}}},
	}, newReturningMoves().TraceSlots("a", 10, slot.Set{{Last: 9}}))
}

func TestEachSlotsOutIsOrderedBeforeItsSlotsIn(t *testing.T) {
	actual := newReturningMoves().OrderSpans([]Span[string]{{Feed: "b", First: 1}, {Feed: "a", First: 10}})
	require.Equal(t, []Span[string]{{"a", 10, 29, 0}, {"b", 1, 0, 2}, {"a", 30, 0, 3}}, actual)
}
