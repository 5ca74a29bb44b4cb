package configuration

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

func TestKnownIssueRecoverServesAMovedSlotIfTheMachinesThatKnowTheMoveAreGivenUp(t *testing.T) {
	c := startCluster(t)
	m := missedMove{c, c.getGatewayAddress("m2")}
	m.setKeys("1")
	m.stopUpToDateFirstMachine()
	m.setKeys("1") // It waits for the leaders.
	m.waitForOutput("moved slots", "shard", "move", "--slots", movedSlots, "--to=1")
	m.setKeys("2")
	m.stopMachines("m2", "m3")
	m.startMachines("m1")
	m.waitForRecoveryPlan()
	require.Contains(t, m.requireSuccess("recover", "--force", "--shard=0", "--remove-unreachable"), "shard 0 serves in epoch")
	m.gatewayAddress = m.getGatewayAddress("m1")
	m.requireValue(movedKey, "1") // Shard 1 has 2 on m2 and m3.
}

// The test also follows the advice of the refusal, which must keep working.
func TestKnownIssueRecoverNeedsTheMachinesOfALostShardAlthoughNoSlotHasMoved(t *testing.T) {
	m := startSixMachines(t)
	m.requireSuccess("backup", "--output", m.getPath("backup"))
	m.removePath("", slices.Concat(firstMachines[1:], secondMachines)...)
	m.waitForRecoveryPlan()
	command := []string{"recover", "--force", "--remove-unreachable"}
	m.waitForOutput(`\(m4, m5, m6\) may know of a slot move .*: start them, on empty directories`, command...)

	m.startMachines(secondMachines...)
	m.waitForOutput("reassigned the slots", command...)
	m.requireSuccess("restore", "--shard=1", "--input", m.getPath("backup"))
	m.gatewayAddress = m.getGatewayAddress("m1")
	m.requireValue(keptKey, "1")
	m.requireValue(otherKey, "1")
}
