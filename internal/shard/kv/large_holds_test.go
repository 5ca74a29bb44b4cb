package kv

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMaintenanceFreesTheCellsOfLargeHolds(t *testing.T) {
	state := newTestState(t, 1)
	for number := range 100 {
		hold := newSampleHold(strconv.Itoa(number))
		hold.Keys[0] = make([]byte, minLargeSize)
		hold.Mode = ModeForce
		applyCommand(t, state, hold)
	}
	advanceBy(state, sampleHoldDuration)
	applyReleases(t, state, listDueHolds(state, state.keys.now, time.Hour))
	for state.RunMaintenance() {
	}
	require.Zero(t, state.holds.cells.memoryUsage)
}
