package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogTimeAdvancesWithLaggingFollowerInMajority(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade", "split 1,2,3 4,5")
	startTime, startLogTime := network.now, network.getLogTime()
	// Node 3 answers every third heartbeat.
	for range 50 {
		network.runScript("pause 3", "advance 500ms", "resume 3", "advance 250ms")
	}
	require.True(t, network.nodes[0].core.IsLeader())
	elapsed, actual := network.now-startTime, network.getLogTime()-startLogTime
	require.LessOrEqual(t, actual, elapsed)
	require.Greater(t, actual, elapsed/2)
}
