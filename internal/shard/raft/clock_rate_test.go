package raft

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (n *testNetwork) setClockSkew(nodes string, skew float64) {
	for _, node := range n.parseNodes(nodes) {
		node.skewOffset, node.skewStart, node.skew = n.computeSkewOffset(node), n.now, skew
	}
}

func (n *testNetwork) getLeaseRemaining(id NodeID) time.Duration {
	return n.nodes[id-1].core.GetLeaseRemaining(n.readClock(n.nodes[id-1]))
}

func (n *testNetwork) getLogTime() time.Duration {
	leader := n.findLeader()
	return time.Duration(leader.GetLogTime(n.readClock(n.nodes[leader.config.ID-1])))
}

func TestLeaderWithSlowClockHoldsNoLease(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade")
	network.setClockSkew("1", -0.8)
	network.runScript("advance 4s")
	require.True(t, network.nodes[0].core.IsLeader())
	require.Zero(t, network.getLeaseRemaining(1))
	// The network fails the test if two leases overlap.
	network.runScript("split 1 2,3,4,5", "advance 20s")
}

func TestLeaderWithSlowClockHandsOver(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade")
	network.setClockSkew("1", -0.05)
	network.runScript("advance 10s")
	require.NotEqual(t, NodeID(1), network.findLeader().config.ID)
}

func TestLeaseSurvivesToleratedClockFaults(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade")
	network.setClockSkew("4,5", 1)
	network.setClockSkew("2,3", network.timing.MaxClockDrift)
	for range 10 {
		network.setClockSkew("1", -1)
		network.runScript("pause 1", "advance 2s", "resume 1")
		network.setClockSkew("1", -network.timing.MaxClockDrift)
		for range 20 {
			network.runScript("advance 100ms")
			require.Positive(t, network.getLeaseRemaining(1))
		}
	}
}

func TestFastMinorityDoesNotAdvanceLogTime(t *testing.T) {
	for name, script := range map[string][]string{
		"one term":       {"advance 1s"},
		"repeated terms": {"transfer 1 3", "advance 500ms", "transfer 3 1", "advance 500ms"},
	} {
		t.Run(name, func(t *testing.T) {
			network := &testNetwork{t: t}
			network.runScript("create 5", "upgrade")
			if network.setClockSkew("1", 10); len(script) == 1 {
				network.setClockSkew("2", 10)
			}
			startTime, startLogTime := network.now, network.getLogTime()
			for range 30 {
				network.runScript(script...)
			}
			elapsed, actual := network.now-startTime, network.getLogTime()-startLogTime
			require.LessOrEqual(t, actual, elapsed+network.timing.ComputeMaxLogTimeGain())
			require.Greater(t, actual, elapsed/2)
		})
	}
}

// runWithLatency delivers messages only once in each interval.
func (n *testNetwork) runWithLatency(interval string, intervalCount int) {
	n.runScript("hold all all")
	for range intervalCount {
		n.runScript("advance "+interval, "deliver")
	}
}

func TestLastingDriftIsReportedDespiteLatency(t *testing.T) {
	for skew, expected := range map[float64]bool{0.03: true, 0.009: false} {
		network := &testNetwork{t: t}
		network.runScript("create 3", "upgrade")
		network.runWithLatency("300ms", 40)
		network.setClockSkew("2", skew)
		network.runWithLatency("300ms", 300)
		require.Equal(t, expected, strings.Contains(network.output.String(), string(EventDriftExceeded)), "skew %v", skew)
	}
}

func TestLeaderServesWithoutLease(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "upgrade")
	leader := network.nodes[0]
	network.setClockSkew("2,3", 0.5)
	network.runScript("advance 2500ms")
	require.Zero(t, network.getLeaseRemaining(1))
	require.Positive(t, leader.core.GetServingRemaining(network.readClock(leader)))
	network.runScript("split 1 2,3", "advance 1s")
	require.Zero(t, leader.core.GetServingRemaining(network.readClock(leader)))
}

func TestLeaderWithSlowClockSkipsAnotherSlowClock(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade")
	network.setClockSkew("1,2", -0.05)
	network.runScript("advance 60s")
	require.Equal(t, Term(2), network.findLeader().GetTerm())
}
