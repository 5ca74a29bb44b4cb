package configuration

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

func TestKnownIssueRecoverServesAMovedSlotIfTheMachinesThatKnowTheMoveAreGivenUp(t *testing.T) {
	m := startSixMachines(t)
	m.moveWithoutFirstMachine()
	m.removePath("", "m2", "m3")
	m.startMachines(firstMachines...)
	m.waitForRecoveryPlan()
	require.Contains(t, m.requireSuccess("recover", "--force", "--shard=0", "--remove-unreachable"), "shard 0 serves in epoch")
	m.gatewayAddress = m.getGatewayAddress("m1")
	m.requireValue(movedKey, "1") // The intact shard 1 has 2.
}

func TestKnownIssueRecoveredLogOutranksALaterBackupThatPrecedesTheMove(t *testing.T) {
	m := startSixMachines(t)
	m.stopMachines("m1")
	m.waitForGroupLeader()
	m.setKeys("2")
	m.requireSuccess("backup", "--output", m.getPath("backup"))
	m.requireSuccess("shard", "move", "--slots", movedSlots, "--to=1")
	m.stopMachines(slices.Concat(firstMachines[1:], secondMachines)...)
	m.removeShardNodes("m2", "m3", "m4", "m5", "m6")
	m.startAllMachines()
	m.waitForRecoveryPlan()
	m.waitForGroupLeader()
	require.Contains(t, m.requireFailure("recover", "--force"), "shard 0 serves in epoch")
	m.requireSuccess("restore", "--shard=1", "--input", m.getPath("backup"))
	m.requireValue(otherKey, "2")
	m.requireValue(movedKey, "1") // The backup has 2.
}

func TestKnownIssueRecoverWithoutADocumentServesAMovedSlotDuringAPartition(t *testing.T) {
	m := startSixMachines(t)
	m.moveWithoutFirstMachine()
	m.removeShardNodes("m2", "m3", "m5", "m6")
	m.removePath("configuration", slices.Concat(firstMachines, secondMachines)...)
	m.startMachines(secondMachines...)
	m.requireSuccess("fault", "isolate", "--machine=m4,m5,m6") // Otherwise the gossip of m4 shows the move.
	m.startMachines(firstMachines...)
	m.waitForRecoveryPlan()
	require.Contains(t, m.requireSuccess("recover", "--force", "--shard=0"), "shard 0 serves in epoch")
	// A gateway could get the slot map from m4, whose log has 2.
	testcluster.WaitForValue(t, "1", func() string {
		leader, err := m.getClient().WaitForLeader(testcluster.NewContext(t), 0)
		require.NoError(t, err)
		return m.sendCommand(leader.GetClientAddress(), "", "GET", movedKey)
	})
}
