// Package upgrade runs an earlier release and this checkout together, as real processes.
// A test is skipped unless the variable of its release, such as LEASEKV_FIFTH_RELEASE_BINARY for 0.5.0, names that binary.
package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// compactLogs writes until every member has a snapshot, so that an empty node needs a snapshot transfer.
func compactLogs(c *cluster, load *checkedLoad) {
	const keyCount, valueSize = 32, 128 << 10
	c.waitForMembers(func(_ int, member memberStatus) error {
		if member.Status.Replica.SnapshotIndex > 0 {
			return nil
		}
		for index := range keyCount {
			load.writeValue(c.t, "padding:"+strconv.Itoa(index), make([]byte, valueSize))
		}
		return errors.New("snapshot_index is 0")
	})
}

// wipeMachine restarts machine on an empty directory, and waits until its nodes have installed snapshots.
func wipeMachine(c *cluster, machine string) {
	c.stopMachine(machine)
	require.NoError(c.t, os.RemoveAll(c.getPath(machine)))
	c.startMachine(machine)
	c.waitForCatchUp()
	c.waitForMembers(func(_ int, member memberStatus) error {
		if member.Machine == machine && member.Status.Metrics.Events["snapshot-installed"] == 0 {
			return errors.New("expected the event snapshot-installed, actual none")
		}
		return nil
	})
}

func crashMachines(c *cluster, machines ...string) {
	for _, machine := range machines {
		c.supervisors[machine].Kill()
	}
	for _, machine := range machines {
		c.startMachine(machine)
	}
	c.waitForCatchUp()
}

// injectFaults makes leaderMachine lead, rebuild followerMachine, and crash.
func injectFaults(c *cluster, operatorBinary binaryPath, leaderMachine, followerMachine string) {
	c.t.Logf("leaders on %s, empty directory on %s", leaderMachine, followerMachine)
	c.transferLeaders(operatorBinary, leaderMachine)
	wipeMachine(c, followerMachine)
	c.requireSuccess(operatorBinary, "backup", "--output", c.t.TempDir())
	crashMachines(c, leaderMachine)
}

func upgradeMachine(c *cluster, machine string, binary binaryPath) {
	c.t.Logf("upgrading %s", machine)
	c.installBinary(machine, binary)
	c.stopMachine(machine)
	c.startMachine(machine)
	c.waitForCatchUp()
}

// upgradeAllMachinesAtOnce is the upgrade from a release that cannot run beside this one.
func upgradeAllMachinesAtOnce(c *cluster, binary binaryPath) {
	for _, machine := range machineNames {
		c.stopMachine(machine)
	}
	for _, machine := range machineNames {
		c.installBinary(machine, binary)
		c.startMachine(machine)
	}
	c.waitForNewestFeatureVersion()
}

// requireReleasedBackupFailure verifies that a command which cannot read the newest records leaves no backup that looks complete.
func requireReleasedBackupFailure(c *cluster, released binaryPath) {
	directory := c.t.TempDir()
	_, err := c.runCommand(released, "backup", "--output", directory)
	require.ErrorContains(c.t, err, "snapshot version 5 is not ")
	require.NoFileExists(c.t, filepath.Join(directory, "manifest.json"))
}

// requireImportRefusal verifies that the leaders on machine refuse a write that needs the newest feature version.
func requireImportRefusal(c *cluster, current binaryPath, machine string) {
	c.transferLeaders(current, machine)
	directory := c.t.TempDir()
	path := filepath.Join(directory, "keys.csv")
	require.NoError(c.t, os.WriteFile(path, []byte("imported,1\n"), 0o600))
	_, err := c.runCommand(current, "import", "--state-dir", directory, path)
	require.ErrorContains(c.t, err, "an import needs feature version")
}

func TestRollingUpgradeUnderLoadAndFaults(t *testing.T) {
	released, current := getBinaries(t, previousReleaseVariable)
	t.Parallel()
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	releasedFeatureVersion := c.waitForSupportedFeatureVersion()
	load := startLoad(c)
	compactLogs(c, load)

	lastIndex := len(machineNames) - 1
	for index, upgradedMachine := range machineNames[:lastIndex] {
		upgradeMachine(c, upgradedMachine, current)
		releasedMachine := machineNames[index+1]
		injectFaults(c, released, upgradedMachine, releasedMachine)
		injectFaults(c, current, releasedMachine, upgradedMachine)
		c.waitForMembers(func(_ int, member memberStatus) error {
			require.Equal(t, releasedFeatureVersion, member.Status.Replica.FeatureVersion, "feature_version of node %d", member.ID)
			return nil
		})
	}
	requireImportRefusal(c, current, machineNames[lastIndex])
	requireImportRefusal(c, current, machineNames[0])
	crashMachines(c, machineNames...)

	upgradeMachine(c, machineNames[lastIndex], current)
	c.waitForNewestFeatureVersion()
	injectFaults(c, current, machineNames[0], machineNames[1])
	requireReleasedBackupFailure(c, released)
	c.transferLeaders(released, machineNames[1])
	crashMachines(c, machineNames...)
	c.waitForNewestFeatureVersion()
	load.stopWorkers()
	load.requireAccounts(c)
}

// The supervisors keep running the released build, and start nodes from the installed binary.
func TestUpgradeByRestartCommand(t *testing.T) {
	released, current := getBinaries(t, previousReleaseVariable)
	for name, operatorBinary := range map[string]binaryPath{"released CLI": released, "current CLI": current} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, released)
			c.requireSuccess(operatorBinary, "init")
			load := startLoad(c)
			for _, machine := range machineNames {
				c.installBinary(machine, current)
			}
			c.requireSuccess(operatorBinary, "restart", "--all")
			c.waitForNewestFeatureVersion()
			load.stopWorkers()
			load.requireAccounts(c)
		})
	}
}

func TestUpgradeOfStoppedCluster(t *testing.T) { runForEachRelease(t, upgradeStoppedCluster) }

func upgradeStoppedCluster(t *testing.T, released, current binaryPath) {
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	load := startLoad(c)
	compactLogs(c, load)
	load.stopWorkers()
	upgradeAllMachinesAtOnce(c, current)
	load.requireAccounts(c)
	c.requireSuccess(current, "adopt")
	c.requireSuccess(current, "drain", machineNames[0])
	load.requireAccounts(c)
}

func TestRestoreOfReleasedBackup(t *testing.T) { runForEachRelease(t, restoreReleasedBackup) }

func restoreReleasedBackup(t *testing.T, released, current binaryPath) {
	source := startCluster(t, released)
	source.requireSuccess(released, "init")
	source.waitForSupportedFeatureVersion()
	load := startLoad(source)
	compactLogs(source, load)
	load.stopWorkers()
	backupDirectory := t.TempDir()
	source.requireSuccess(released, "backup", "--output", backupDirectory)
	for _, machine := range machineNames {
		source.stopMachine(machine)
	}

	target := startCluster(t, current)
	target.requireSuccess(current, "restore", "--input", backupDirectory)
	load.requireAccounts(target)
	target.waitForNewestFeatureVersion()
}
