package upgrade

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradedClusterIsAdoptedUnderLoad(t *testing.T) {
	released, current := getBinaries(t, releasedBinaryVariable)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	load := startLoad(c)
	c.requireSuccess(released, "member", "remove", "--node=5")
	for _, machine := range machineNames {
		_, err := c.runCommand(current, "adopt")
		require.ErrorContains(t, err, "needs leasekv machine of release 0.4.0")
		_, err = c.runCommand(current, "shard", "resize", "9")
		require.ErrorContains(t, err, "has no configuration group")
		upgradeMachine(c, machine, current)
	}
	c.waitForNewestFeatureVersion()
	releasedFile, err := os.ReadFile(c.getPath("cluster.toml"))
	require.NoError(t, err)
	c.requireSuccess(current, "adopt")
	c.requireSuccess(current, "member", "add", "--shard=0", "m5")

	require.NoError(t, os.WriteFile(c.getPath("cluster.toml"), releasedFile, 0o600))
	_, err = c.runCommand(released, "drain", "m2", "--timeout=3s")
	require.ErrorContains(t, err, "change only through a plan")
	require.NoError(t, os.Setenv("LEASEKV_SLOT_MOVES", "1"))
	c.requireSuccess(current, "shard", "move", "--slots=0-99", "--to=1")
	crashMachines(c, machineNames...)
	load.stopWorkers()
	load.requireAccounts(c)
}
