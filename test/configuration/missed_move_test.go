package configuration

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

// Shard 0 runs on firstMachines, and shard 1 on secondMachines.
var secondMachines = []string{"m4", "m5", "m6"}

const (
	// movedKey has slot 3300, keptKey is also of shard 0, and otherKey is of shard 1.
	movedKey, keptKey, otherKey = "b", "c", "a"
	movedSlots                  = "0-4000"
)

// missedMove is a stopped cluster in which m1 has missed a move of movedSlots to shard 1. Each key was 1 before that, and is 2 in the backup.
type missedMove struct {
	*cluster
	gatewayAddress string
}

func startSixMachines(t *testing.T) missedMove {
	c := startMachines(t, "--shards=2", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 24)), "127.0.0.1", "127.0.0.1", "127.0.0.1")
	c.startMachines(secondMachines...)
	c.requireSuccess("init")
	m := missedMove{c, c.getGatewayAddress("m4")}
	m.setKeys("1")
	client := c.getClient()
	testcluster.WaitForValue(t, "2", func() string {
		status, _ := client.GetStatus(t.Context(), client.GetCluster().GetMachineNodes("m1")[0])
		return fmt.Sprint(status.Replica.KeyCount)
	})
	return m
}

func (m missedMove) setKeys(value string) {
	for _, key := range []string{movedKey, keptKey, otherKey} {
		m.waitForReply("OK", m.gatewayAddress, "", "SET", key, value)
	}
}

func (m missedMove) moveWithoutFirstMachine() {
	m.stopMachines("m1")
	m.waitForGroupLeader()
	m.setKeys("1") // It waits for the leaders.
	m.requireSuccess("shard", "move", "--slots", movedSlots, "--to=1")
	m.setKeys("2")
	m.requireSuccess("backup", "--output", m.getPath("backup"))
	m.stopMachines(slices.Concat(firstMachines[1:], secondMachines)...)
}

func (m missedMove) startAllMachines() {
	m.startMachines(slices.Concat(firstMachines, secondMachines)...)
}

// removeShardNodes deletes the directories of the shards' nodes, whose IDs are the numbers of their machines.
func (m missedMove) removeShardNodes(names ...string) {
	for _, name := range names {
		m.removePath("node-"+name[1:], name)
	}
}

func (m missedMove) waitForRecoveryPlan() {
	m.waitForOutput("The new epoch continues the log of node 1 ", "recover", "--shard=0")
}

func (m missedMove) requireValue(key, expected string) {
	m.t.Helper()
	testcluster.WaitForValue(m.t, expected, func() string { return m.sendCommand(m.gatewayAddress, "", "GET", key) })
}

// TestEveryRecoveryServesTheNewestCopyOfAMovedSlot continues shard 0 from the log of m1.
func TestEveryRecoveryServesTheNewestCopyOfAMovedSlot(t *testing.T) {
	t.Parallel()
	recoverBesideSilentMachines := func(m missedMove) {
		m.removePath("", "m2", "m3")
		m.startMachines(firstMachines...)
		m.waitForRecoveryPlan()
		for _, command := range [][]string{{"recover", "--force"}, {"recover", "--force", "--shard=0"}} {
			require.Contains(m.t, m.requireFailure(command...), "(m4, m5, m6) may know of a slot move")
		}
		m.startMachines(secondMachines...)
		m.waitForOutput("reassigned the slots", "recover", "--force")
	}
	loseAllOtherLogs := func(m missedMove) {
		m.removeShardNodes("m2", "m3", "m4", "m5", "m6")
		m.startAllMachines()
		m.waitForRecoveryPlan()
		m.waitForGroupLeader()
	}
	recoverAndRestore := func(m missedMove) {
		loseAllOtherLogs(m)
		require.Contains(m.t, m.requireFailure("recover", "--force"), "shard 0 serves in epoch")
		m.requireSuccess("restore", "--shard=1", "--input", m.getPath("backup"))
	}
	for name, procedure := range map[string]struct {
		hasEarlierMove bool
		runRecovery    func(missedMove)
	}{
		"recover beside silent machines":          {runRecovery: recoverBesideSilentMachines},
		"recover and restore":                     {runRecovery: recoverAndRestore},
		"recover and restore after a second move": {hasEarlierMove: true, runRecovery: recoverAndRestore},
		"restore and recover": {runRecovery: func(m missedMove) {
			loseAllOtherLogs(m)
			require.Contains(m.t, m.requireFailure("restore", "--shard=1", "--input", m.getPath("backup")), "until the slots are reassigned")
			m.requireSuccess("recover", "--force")
		}},
		"recover and adopt": {runRecovery: func(m missedMove) {
			m.removeShardNodes("m2", "m3")
			m.removePath("configuration", slices.Concat(firstMachines, secondMachines)...)
			m.startAllMachines()
			m.waitForRecoveryPlan()
			m.requireValue(otherKey, "2")
			require.Contains(m.t, m.requireSuccess("recover", "--force"), "reassigned the slots")
			m.requireValue(movedKey, "2")
			m.requireSuccess("adopt")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := startSixMachines(t)
			if procedure.hasEarlierMove {
				m.requireSuccess("shard", "move", "--slots=4500", "--to=1")
			}
			m.moveWithoutFirstMachine()
			procedure.runRecovery(m)
			m.requireValue(movedKey, "2")
			m.requireValue(keptKey, "1")
			m.requireValue(otherKey, "2")

			testcluster.WaitForValue(t, "", func() string { return m.sendCommand(m.gatewayAddress, "", "DEL", movedKey) })
			m.requireValue(movedKey, "")
			m.requireSuccess("shard", "move", "--slots", movedSlots, "--to=0")
			m.requireValue(movedKey, "")
		})
	}
}

func TestRestoreNamesTheSlotsWhoseMoveOnlyTheBackupRecords(t *testing.T) {
	m := startSixMachines(t)
	m.moveWithoutFirstMachine()
	m.removePath("", slices.Concat(firstMachines[1:], secondMachines)...)
	m.startAllMachines()
	m.waitForRecoveryPlan()
	m.waitForOutput("shard 0 serves in epoch", "recover", "--force")
	require.Contains(t, m.requireFailure("restore", "--shard=1", "--input", m.getPath("backup")), "but not the slots "+movedSlots)
	m.requireValue(otherKey, "2")
}

func TestRecoverNeedsNeitherTheGroupNorASilentMinorityIfNoOwnerChanges(t *testing.T) {
	m := startSixMachines(t)
	m.stopMachines("m6")
	m.removePath("", "m2", "m3")
	m.startMachines("m2", "m3")
	m.waitForRecoveryPlan()
	m.requireValue(otherKey, "1")
	require.Contains(t, m.requireSuccess("recover", "--force", "--shard=0"), "shard 0 serves in epoch")
	m.requireValue(movedKey, "1")
}

// The shards have moved slots before, and shard 1 has no running machine.
func TestRecoverOmitsAShardThatItDoesNotConcern(t *testing.T) {
	m := startSixMachines(t)
	m.requireSuccess("shard", "move", "--slots=4500", "--to=1")
	m.setKeys("2")
	m.stopUpToDateFirstMachine()
	m.stopMachines(secondMachines...)
	m.removeShardNodes("m2", "m3")
	m.startMachines(firstMachines...)
	m.waitForRecoveryPlan()
	m.waitForGroupLeader()
	require.Contains(t, m.requireSuccess("recover", "--force", "--shard=0"), "reassigned the slots")
	m.gatewayAddress = m.getGatewayAddress("m1")
	m.requireValue(movedKey, "2")

	m.startMachines(secondMachines...)
	m.requireValue(otherKey, "2")
	m.waitForOutput("moved slots", "shard", "move", "--slots", movedSlots, "--to=1")
	m.requireValue(movedKey, "2")
}

// TestRemovalOfUnreachableMembersDoesNotGiveUpAnotherShard also recovers the group without the machines that know of the move.
func TestRemovalOfUnreachableMembersDoesNotGiveUpAnotherShard(t *testing.T) {
	m := startSixMachines(t)
	m.moveWithoutFirstMachine()
	m.removePath("", "m2", "m3")
	m.startMachines(firstMachines...)
	m.waitForRecoveryPlan()
	for _, flags := range [][]string{{"--shard=0", "--remove-unreachable"}, {"--remove-unreachable"}, {"--shard=0"}} {
		require.Contains(t, m.requireFailure(append([]string{"recover", "--force"}, flags...)...), "(m4, m5, m6) may know of a slot move", flags)
	}
	m.startMachines(secondMachines...)
	m.waitForOutput("reassigned the slots", "recover", "--force")
	m.requireValue(movedKey, "2")
	m.requireValue(keptKey, "1")
}

// TestRestoreSelectsTheLaterOfLogAndBackup moves the slots after both.
func TestRestoreSelectsTheLaterOfLogAndBackup(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ hasEarlierMove, isBackupLater bool }{
		"later backup": {isBackupLater: true}, "later backup with slot tables": {true, true}, "later log": {}, "later log with slot tables": {hasEarlierMove: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := startSixMachines(t)
			if variant.hasEarlierMove {
				m.requireSuccess("shard", "move", "--slots=4500", "--to=1")
			}
			restore := []string{"restore", "--shard=1", "--input", m.getPath("backup")}
			if !variant.isBackupLater {
				m.requireSuccess("backup", "--output", m.getPath("backup"))
				m.setKeys("2")
			}
			m.stopUpToDateFirstMachine()
			m.setKeys("2")
			if variant.isBackupLater {
				m.requireSuccess("backup", "--output", m.getPath("backup"))
			}
			m.requireSuccess("shard", "move", "--slots", movedSlots, "--to=1")
			m.stopMachines(slices.Concat(firstMachines[1:], secondMachines)...)
			m.removeShardNodes("m2", "m3", "m4", "m5", "m6")
			m.startAllMachines()
			m.waitForRecoveryPlan()
			m.waitForGroupLeader()
			if variant.isBackupLater {
				require.Contains(t, m.requireFailure(restore...), "run leasekv recover first")
			}
			require.Contains(t, m.requireFailure("recover", "--force"), "shard 0 serves in epoch")
			m.requireSuccess(restore...)
			m.requireValue(movedKey, "2")
		})
	}
}

// stopUpToDateFirstMachine stops m1 once it has applied all writes, and waits for the group's next leader.
func (m missedMove) stopUpToDateFirstMachine() {
	client := m.getClient()
	leader, err := client.ConnectShard(m.t.Context(), 0).ReadReport()
	require.NoError(m.t, err)
	testcluster.WaitForValue(m.t, leader.FeedEnd.String(), func() string {
		report, _ := client.GetSlotReport(m.t.Context(), client.GetCluster().GetMachineNodes("m1")[0])
		return report.FeedEnd.String()
	})
	m.stopMachines("m1")
	m.waitForGroupLeader()
}

// Only a node of a shard without a leader knows of the move, and shard 0 does not hear it.
func TestRecoveryWithoutADocumentServesNoSlotDuringAPartition(t *testing.T) {
	m := startSixMachines(t)
	m.moveWithoutFirstMachine()
	m.removeShardNodes("m2", "m3", "m5", "m6")
	m.removePath("configuration", slices.Concat(firstMachines, secondMachines)...)
	m.startMachines(secondMachines...)
	m.requireSuccess("fault", "isolate", "--machine=m4,m5,m6")
	m.startMachines(firstMachines...)
	m.waitForRecoveryPlan()
	testcluster.RequireSubstrings(t, m.requireFailure("recover", "--force", "--shard=0"), "shard 0 serves in epoch", "serves nothing until the slots are reassigned")
	m.requireMovedKeyRefused()

	m.stopMachines(secondMachines...)
	m.startMachines(secondMachines...)
	m.waitForOutput("(?s)shard 1 serves in epoch.*reassigned the slots", "recover", "--force")
	m.requireValue(movedKey, "2")
	m.requireValue(keptKey, "1")
}

// requireMovedKeyRefused asks the leader of shard 0, because a gateway could have the slot map of another shard.
func (m missedMove) requireMovedKeyRefused() {
	testcluster.WaitUntil(m.t, func() error {
		leader, err := m.getClient().WaitForLeader(testcluster.NewContext(m.t), 0)
		require.NoError(m.t, err)
		actual := m.sendCommand(leader.GetClientAddress(), "", "GET", movedKey)
		if require.NotEqual(m.t, "1", actual); !strings.Contains(actual, "does not serve slot") {
			return fmt.Errorf("expected a refusal of the slot, actual %q", actual)
		}
		return nil
	})
}

// The command is killed once the seed has started the epoch, and the machines restart without the shard that knows of the move.
func TestKilledRecoveryLeavesTheSlotsDisabled(t *testing.T) {
	m := startSixMachines(t)
	m.moveWithoutFirstMachine()
	m.removeShardNodes("m2", "m3")
	m.removePath("configuration", slices.Concat(firstMachines, secondMachines)...)
	m.startMachines(secondMachines...)
	m.requireSuccess("fault", "isolate", "--machine=m4,m5,m6")
	m.startMachines(firstMachines...)
	m.waitForRecoveryPlan()
	client := m.getClient()
	command := testcluster.StartCommand(t, m.addFile([]string{"recover", "--force", "--shard=0"})...)
	testcluster.WaitForValue(t, "true", func() string {
		status, _ := client.GetStatus(t.Context(), client.GetCluster().GetMachineNodes("m1")[0])
		return fmt.Sprint(status.Replica.Epoch > 0 && !status.Replica.IsLogObsolete)
	})
	command.Kill()
	m.stopMachines(slices.Concat(secondMachines, firstMachines)...)
	m.startMachines(firstMachines...)
	m.requireMovedKeyRefused()

	// A log that may lack a move must not prove to a reader of the feed that none has begun.
	leader, err := m.getClient().WaitForLeader(testcluster.NewContext(t), 0)
	require.NoError(t, err)
	response, err := http.Get("http://" + leader.GetAdminAddress() + adminapi.SlotsPath + "?confirm")
	require.NoError(t, err)
	defer response.Body.Close()
	var report adminapi.SlotReport
	require.NoError(t, json.NewDecoder(response.Body).Decode(&report))
	require.NotEmpty(t, report.Runs)
	require.False(t, report.IsConfirmed)
}
