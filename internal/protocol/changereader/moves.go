package changereader

import (
	"cmp"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// MoveIndex follows slots through stored feeds, which need not be in the order of a Reader. An F identifies consecutive
// records of one shard, whose numbers are positive. The zero value is ready for use.
type MoveIndex[F comparable] struct {
	releases map[F][]release
	// activations holds the span that begins with each slots-in.
	activations map[moveKey]Span[F]
}

// release is a slots-out.
type release struct {
	Event
	number uint64
}

// moveKey identifies a move. Its ID only exceeds those that its two shards know, so after a recover of the configuration group others may have used it.
type moveKey struct {
	id    uint64
	slots string
}

func (e Event) getMoveKey() moveKey { return moveKey{e.MoveID, e.Slots.String()} }

// Span is the records of Feed from the number First to Last, or to its end if Last is 0.
type Span[F comparable] struct {
	Feed        F
	First, Last uint64
	// EnteringID is the MoveID of the slots-in at First, or 0.
	EnteringID uint64
}

// Lineage is the history of slots that share all moves. Each span ends with a slots-out, and the next begins with its slots-in.
// If the last span ends with a slots-out too, the index lacks its slots-in.
type Lineage[F comparable] struct {
	Slots slot.Set
	Spans []Span[F]
}

// AddEvent takes the slots-out or slots-in at number in feed. The events of each feed must be in order.
func (x *MoveIndex[F]) AddEvent(feed F, number uint64, event Event) {
	if x.releases == nil {
		x.releases, x.activations = map[F][]release{}, map[moveKey]Span[F]{}
	}
	if event.Kind == SlotsOut {
		x.releases[feed] = append(x.releases[feed], release{event, number})
	} else if _, isRepeated := x.activations[event.getMoveKey()]; !isRepeated {
		x.activations[event.getMoveKey()] = Span[F]{Feed: feed, First: number, EnteringID: event.MoveID}
	}
}

// TraceSlots divides slots, which the shard of feed serves before the record first, by their later moves.
func (x *MoveIndex[F]) TraceSlots(feed F, first uint64, slots slot.Set) []Lineage[F] {
	return x.extendLineage(Lineage[F]{Slots: slots}, Span[F]{Feed: feed, First: first})
}

func (x *MoveIndex[F]) extendLineage(l Lineage[F], current Span[F]) (lineages []Lineage[F]) {
	for _, out := range x.releases[current.Feed] {
		if out.number < current.First || out.MoveID <= current.EnteringID || !l.Slots.Intersects(out.Slots) {
			continue
		}
		ended := current
		ended.Last = out.number
		moved := Lineage[F]{l.Slots.ComputeIntersection(out.Slots), append(slices.Clip(l.Spans), ended)}
		l.Slots = l.Slots.ComputeDifference(out.Slots)
		if next, isActivated := x.activations[out.getMoveKey()]; isActivated {
			lineages = append(lineages, x.extendLineage(moved, next)...)
		} else {
			lineages = append(lineages, moved)
		}
	}
	if len(l.Slots) == 0 {
		return lineages
	}
	return append(lineages, Lineage[F]{l.Slots, append(slices.Clip(l.Spans), current)})
}

// OrderSpans takes a span without an end for each of some feeds, and returns their records in an order that a Reader could have.
// It divides them before each slots-in, and orders those parts by the ID of that move. The IDs in a feed increase, so each slots-out precedes its slots-in.
func (x *MoveIndex[F]) OrderSpans(spans []Span[F]) []Span[F] {
	lastIndexes, emptyIndexes := map[F]int{}, []int{}
	for index, current := range spans {
		lastIndexes[current.Feed] = index
	}
	for _, move := range slices.SortedFunc(maps.Keys(x.activations), func(a, b moveKey) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.slots, b.slots)) }) {
		next := x.activations[move]
		if index, isUsed := lastIndexes[next.Feed]; isUsed && next.First >= spans[index].First {
			if spans[index].Last = next.First - 1; next.First == spans[index].First {
				emptyIndexes = append(emptyIndexes, index)
			}
			lastIndexes[next.Feed], spans = len(spans), append(spans, next)
		}
	}
	for _, index := range slices.Backward(slices.Sorted(slices.Values(emptyIndexes))) {
		spans = slices.Delete(spans, index, index+1)
	}
	return spans
}
