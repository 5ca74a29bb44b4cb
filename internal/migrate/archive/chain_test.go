package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestMovesWithOneIDLeadToTheirOwnTargets(t *testing.T) {
	const moveID = 2
	getSlots := func(shard int) slot.Set { return slot.Set{{First: shard / 2, Last: shard / 2}} }
	// Shard 0 moves a slot to shard 1, and shard 2 another to shard 3.
	stored := &header{Source: testSource}
	for shard, op := range []kv.Op{kv.OpSlotsOut, kv.OpSlotsIn, kv.OpSlotsOut, kv.OpSlotsIn} {
		stored.sections = append(stored.sections, section{shard: shard, events: []slotEvent{{1, op, moveID, getSlots(shard)}}})
	}
	index := newChainIndex(testSource)
	index.addSegment(segment{header: stored, number: 1, lastNumber: 1}, nil)
	for _, source := range []int{0, 2} {
		lineages := index.followMoves(lineage{base: &base{header: stored}, slots: getSlots(source)}, index.chains[source][0], 1)
		require.Len(t, lineages, 1)
		require.Equal(t, source+1, lineages[0].spans[1].shard)
	}
}
