package raft

import (
	"testing"
	"time"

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

func TestClocksThatRunFastInTurnDoNotAdvanceLogTime(t *testing.T) {
	for nodeCount, minorities := range map[string][]string{"3": {"2", "1"}, "5": {"1,2", "1,3"}} {
		t.Run(nodeCount+" nodes", func(t *testing.T) {
			network := &testNetwork{t: t}
			network.runScript("create "+nodeCount, "upgrade")
			startTime, startLogTime := network.now, network.getLogTime()
			for range 20 {
				for _, minority := range minorities {
					network.setClockSkew(minority, 1)
					network.runScript("advance 750ms")
					network.setClockSkew(minority, 0)
					network.runScript("advance 750ms")
				}
			}
			require.Equal(t, Term(1), network.findLeader().GetTerm())
			elapsed, actual := network.now-startTime, network.getLogTime()-startLogTime
			require.LessOrEqual(t, actual, elapsed+network.timing.ComputeMaxLogTimeGain())
			require.Greater(t, actual, elapsed/2)
		})
	}
}

func TestSlowMinorityDoesNotDelayLogTime(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade")
	network.setClockSkew("2,3", -0.9)
	startTime, startLogTime := network.now, network.getLogTime()
	network.runScript("advance 60s")
	require.InEpsilon(t, network.now-startTime, network.getLogTime()-startLogTime, 2*network.timing.MaxClockDrift)
}

func TestEstimatedTimeOfAStoppedClockIsNoLogTime(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "upgrade")
	leader, now := network.findLeader(), network.readClock(network.nodes[0])
	expected := leader.GetLogTime(now)
	now.Raw, now.Boot = now.Raw.Add(time.Millisecond), now.Boot.Add(time.Millisecond)
	require.Greater(t, leader.GetLogTime(now), expected)
	for _, isStopped := range []bool{true, false} {
		leader.ReportClockState(isStopped)
		require.Equal(t, expected, leader.GetLogTime(now), "isStopped=%t", isStopped)
	}
}

func TestStoppedClockConfirmsNoLogTime(t *testing.T) {
	for _, command := range []string{"kill 3", "resume 3"} {
		network := &testNetwork{t: t}
		network.runScript("create 5", "upgrade")
		network.setClockSkew("3", -1)
		network.runScript("advance 2s", command)
		network.setClockSkew("1,2", 1)
		startTime, startLogTime := network.now, network.getLogTime()
		network.runScript("advance 5s")
		require.LessOrEqual(t, network.getLogTime()-startLogTime, network.now-startTime+network.timing.ComputeMaxLogTimeGain(), command)
	}
}

func TestStoppedClockOfASilentFollowerIsNotExempt(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade")
	network.setClockSkew("3", -1)
	network.runScript("advance 2s", "kill 3")
	network.setClockSkew("1,2", 1)
	startTime, startLogTime := network.now, network.getLogTime()
	// During each pause, only the two nodes with fast clocks respond.
	for range 10 {
		network.runScript("pause 4", "pause 5", "advance 1500ms", "resume 4", "resume 5", "advance 250ms")
	}
	require.Equal(t, Term(1), network.findLeader().GetTerm())
	require.LessOrEqual(t, network.getLogTime()-startLogTime, network.now-startTime+network.timing.ComputeMaxLogTimeGain())
}

func TestLogTimeAdvancesWithAStoppedClockInABareMajority(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade", "kill 4", "kill 5")
	network.setClockSkew("3", -1)
	network.runScript("advance 2s")
	startTime, startLogTime := network.now, network.getLogTime()
	network.runScript("advance 60s")
	require.InEpsilon(t, network.now-startTime, network.getLogTime()-startLogTime, 2*network.timing.MaxClockDrift)
}
