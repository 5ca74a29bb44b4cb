package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// supersedeNode3 recovers node 3 on an empty directory, and commits an entry that node 2 lacks.
// It returns the earlier process and directory.
func supersedeNode3(t *testing.T) (network *testNetwork, original testNode) {
	network = &testNetwork{t: t}
	network.runScript("create 3", "advance 1s")
	original = *network.nodes[2]
	network.runScript("wipe 3", "restart 3", "advance 1s", "split 2 1,3", "propose 1")
	require.EqualValues(t, 3, network.nodes[0].core.log.commit)
	return network, original
}

func TestSupersededDirectoryElectsNoLeader(t *testing.T) {
	for _, command := range []string{"resume 3", "restart 3"} {
		t.Run(command, func(t *testing.T) {
			network, original := supersedeNode3(t)
			*network.nodes[2] = original
			network.runScript("kill 1", command, "heal all all", "advance 60s")
			require.Nil(t, network.findLeader())

			network.runScript("restart 1", "advance 20s")
			require.Equal(t, EntryCommands, network.findLeader().log.getEntry(3).Type)
		})
	}
}

func TestUpgradeSupersedesDirectoryThatWasReplacedWithoutARecord(t *testing.T) {
	network, original := supersedeNode3(t)
	network.nodes[0].core.leader.appendRegistry(Registry{})
	network.nodes[2].state.Generation = Generation{}
	network.runScript("restart 3", "heal all all", "advance 1s")
	require.Zero(t, network.nodes[1].core.GetGeneration(3))
	network.restartWithVersion("1,2,3", FeatureVersionRegistry)
	require.NotNil(t, network.findLeader())
	original.featureVersion = FeatureVersionRegistry
	network.runScript("kill 1,3", "advance 20s")
	*network.nodes[2] = original
	network.runScript("restart 3", "advance 60s")
	require.Nil(t, network.findLeader())
}

func TestTwoRecoveringProcessesDoNotRestartEachOther(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "kill 3")
	leader := network.nodes[0].core
	sendRequest := func(nonce uint64) {
		network.runScript("advance 250ms")
		network.deliverMessage(&Message{
			Type: MessageAppendResponse, From: 3, To: 1, Term: 1, Generation: PendingGeneration,
			AppendResponse: &AppendResponse{Round: leader.leader.round, IsRecovering: true, Nonce: nonce},
		})
	}
	for range 5 {
		sendRequest(1)
		sendRequest(3)
	}
	require.EqualValues(t, 3, leader.log.getLastIndex())
	network.runScript("advance 6s")
	sendRequest(1)
	require.EqualValues(t, 4, leader.log.getLastIndex(), "the later process is silent")
}

func TestReplacedProcessIsRefusedUntilItsRestart(t *testing.T) {
	network, original := supersedeNode3(t)
	*network.nodes[2] = original
	leader := network.nodes[0].core
	network.runScript("propose 1", "advance 1s")
	require.EqualValues(t, 3, leader.log.commit)
	require.ErrorIs(t, original.core.CheckGeneration(), ErrSuperseded)
	network.runScript("heal all all", "advance 60s")
	require.ErrorIs(t, original.core.CheckGeneration(), ErrSuperseded)
	require.EqualValues(t, 1, leader.GetTerm())

	network.runScript("restart 3", "advance 1s", "split 2 1,3", "propose 1")
	require.NoError(t, network.nodes[2].core.CheckGeneration())
	require.Equal(t, leader.log.getLastIndex(), leader.log.commit)
}

func TestNodeThatHoldsItsOwnSupersessionDoesNotCampaign(t *testing.T) {
	network, original := supersedeNode3(t)
	network.nodes[2].state = original.state
	network.runScript("kill 1", "restart 3", "heal all all", "advance 60s")
	require.Nil(t, network.findLeader())
}

func TestTruncatedRecoveryEntrySupersedesNoDirectory(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s", "split 1 2")
	original := *network.nodes[2]
	network.runScript("wipe 3", "restart 3", "advance 1s", "split 1 3")
	require.NotZero(t, network.nodes[0].core.GetGeneration(3))
	*network.nodes[2] = original
	network.runScript("advance 20s", "heal all all", "advance 1s")
	require.NotNil(t, network.findLeader())
	require.Zero(t, network.nodes[0].core.GetGeneration(3))
	require.NoError(t, original.core.CheckGeneration())
}

func TestLeaderRecordsGenerationThatItsLogLacks(t *testing.T) {
	network, _ := supersedeNode3(t)
	leader := network.nodes[0].core
	leader.leader.appendRegistry(Registry{})
	network.runScript("heal all all", "advance 1s")
	require.Equal(t, Generation{Index: 2, Term: 1}, network.nodes[1].core.GetGeneration(3))
}

func TestGenerationOfNonMemberAppendsNoEntry(t *testing.T) {
	network, _ := supersedeNode3(t)
	leader := network.nodes[0].core
	leader.leader.recordGeneration(4, Generation{Index: 2, Term: 1})
	require.EqualValues(t, 3, leader.log.getLastIndex())
}

func TestEpochSupersedesOtherDirectoriesOfFencedNodes(t *testing.T) {
	network, _ := supersedeNode3(t)
	seed := network.nodes[0].core
	require.NoError(t, seed.FenceEpoch(1, History{}, 0))
	snapshot, err := seed.DescribeEpochStart(1, network.members, []NodeID{1, 2})
	require.NoError(t, err)
	fenced := seed.state.Generation
	require.Equal(t, []DirectoryRecord{{1, fenced}, {2, fenced}, {3, Generation{Index: 2, Term: 1}}}, snapshot.Registry.Directories)
	require.True(t, seed.GetGeneration(3).IsBefore(fenced))
}

func TestReleaseCountsDespiteUncommittedSupersession(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s")
	follower := network.nodes[1].core
	registry := Registry{Directories: []DirectoryRecord{{ID: 1, Generation: Generation{Index: 2, Term: 1}}}}
	follower.log.appendEntries(Entry{Index: 2, Term: 1, Data: EncodeRegistry(registry)})
	network.deliverMessage(&Message{Type: MessageRelease, From: 1, To: 2, Term: 1, Release: Release{Leader: 1, Term: 1}})
	require.False(t, follower.isPromised())
}

func TestDelayedAppendDoesNotKeepRestartedDirectoryFromRecovering(t *testing.T) {
	network, original := supersedeNode3(t)
	*network.nodes[2] = original
	network.runScript("split 1,2 3", "restart 3")
	network.deliverMessage(&Message{
		Type: MessageAppend, From: 1, To: 3, Term: 1,
		Append: &Append{Round: 1, MaxPromise: time.Second, Previous: Position{Index: 1, Term: 1}, Commit: 1},
	})
	network.runScript("heal all all", "advance 1s")
	require.NoError(t, network.nodes[2].core.CheckGeneration())
}

func TestRestartedNodeCopiesEntriesFromSupersededDirectoryWithoutCountingIt(t *testing.T) {
	network, _ := supersedeNode3(t)
	network.runScript("restart 2")
	restarted, entry := network.nodes[1].core, *network.nodes[0].core.log.getEntry(3)
	network.deliverMessage(&Message{
		Type: MessageProbeResponse, From: 3, To: 2, Term: 1, Entries: []Entry{entry},
		ProbeResponse: &ProbeResponse{Nonce: restarted.nonce, Last: Position{Index: 3, Term: 1}, Previous: Position{Index: 2, Term: 1}},
	})
	require.EqualValues(t, 3, restarted.log.getLastIndex())
	require.Empty(t, restarted.restart.check.answered)
}
