package raft

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderAndFollowersReportLag(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected []NodeID
	}{
		"idle":                          {"advance 5s", nil},
		"write after an idle period":    {"advance 5s; propose 1", nil},
		"short stall":                   {"stall-disk 3,4,5; propose 1; advance 1400ms", nil},
		"stalled majority":              {"stall-disk 3,4,5; propose 1; advance 2s", []NodeID{3, 4, 5}},
		"end of a stall":                {"stall-disk 3,4,5; propose 1; advance 2s; resume 3,4,5; advance 300ms", nil},
		"lost responses while idle":     {"cut 5 1; advance 2s", []NodeID{5}},
		"lost heartbeats":               {"cut 1 5; advance 3s", []NodeID{5}},
		"end of a cut":                  {"cut 1 5; advance 3s; heal 1 5; advance 2s", nil},
		"late first response":           {"cut 5 1,2,3,4; transfer 1 2; advance 2s; heal 5 1,2,3,4; advance 1s", nil},
		"no response to a later leader": {"cut 5 1,2,3,4; transfer 1 2; advance 3s", []NodeID{5}},
	} {
		t.Run(name, func(t *testing.T) {
			network := &testNetwork{t: t}
			for command := range strings.SplitSeq("create 5; advance 1s; "+test.script, ";") {
				fields := strings.Fields(command)
				network.runCommand(fields[0], fields[1:])
				network.runUntilIdle()
			}
			var reportedByLeader, reportedByFollowers []NodeID
			for _, node := range network.parseNodes("all") {
				for _, peer := range node.core.GetPeers() {
					if !peer.IsCaughtUp() {
						reportedByLeader = append(reportedByLeader, peer.ID)
					}
				}
				if node.core.GetStatus().IsLagging {
					reportedByFollowers = append(reportedByFollowers, node.id)
				}
			}
			require.Equal(t, test.expected, reportedByLeader)
			require.Equal(t, test.expected, reportedByFollowers)
		})
	}
}

func TestLeaderDoesNotReportItsOwnLagAsThatOfItsFollowers(t *testing.T) {
	network := &testNetwork{t: t}
	isCaughtUpAfter := func(script string) bool {
		for command := range strings.SplitSeq(script, ";") {
			fields := strings.Fields(command)
			network.runCommand(fields[0], fields[1:])
			network.runUntilIdle()
		}
		return network.parseNodes("1")[0].core.GetPeers()[0].IsCaughtUp()
	}
	require.True(t, isCaughtUpAfter("create 3; advance 1s; hold 2 1; pause 1; advance 900ms; resume 1; pause 1; advance 1s; resume 1"))
	require.False(t, isCaughtUpAfter("advance 2s"))
}

func TestIdleFollowerReportsItsStalledDiskToTheLeader(t *testing.T) {
	network := &testNetwork{t: t}
	network.runCommand("create", []string{"3"})
	network.runUntilIdle()
	leader, follower := network.parseNodes("1")[0].core, network.parseNodes("2")[0].core
	for _, isStalled := range []bool{false, true, false} {
		follower.SetDiskStalled(isStalled)
		network.runCommand("advance", []string{"1s"})
		network.runUntilIdle()
		require.Equal(t, isStalled, leader.GetPeers()[0].IsLagging)
		require.Equal(t, isStalled, follower.GetStatus().IsLagging)
		require.True(t, leader.GetPeers()[1].IsCaughtUp())
	}
}

func TestFollowerLagsAfterLosingTheConnectionToItsLeader(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("cut 1 3")
	follower := network.parseNodes("3")[0].core
	follower.ReportDisconnected(1)
	network.runScript("advance 1s")
	require.False(t, follower.GetStatus().IsLagging)
	network.runScript("advance 2s")
	require.True(t, follower.GetStatus().IsLagging)
}

func TestFollowersOfADeadLeaderDoNotLag(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("kill 1", "advance 5s")
	for _, node := range network.parseNodes("2,3") {
		require.False(t, node.core.GetStatus().IsLagging, "node %d", node.id)
	}
}
