package reshard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func TestMovesThatRunInSequenceShareTheCopyDuration(t *testing.T) {
	var plan configuration.Plan
	for source, move := range []struct{ target, slotCount int }{{8, 10}, {8, 30}, {9, 20}} {
		plan.Moves = appendMoves(plan.Moves, source, move.target, slot.Set{{Last: move.slotCount - 1}})
	}
	for parallelism, expected := range map[int][]int{16: {15, 45, 60}, 1: {10, 30, 20}} {
		plan.Parallelism = parallelism
		for index, seconds := range expected {
			require.Equal(t, time.Duration(seconds)*time.Second, computeCopyDuration(&plan, &plan.Moves[index]))
		}
	}
}
