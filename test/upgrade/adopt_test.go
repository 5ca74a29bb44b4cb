package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradedClusterIsAdoptedUnderLoad(t *testing.T) {
	released, current := getBinaries(t, thirdReleaseVariable)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	c.requireSuccess(released, "member", "remove", "--node=5")
	upgradeAllMachinesAtOnce(c, current)
	load := startLoad(c)
	for _, arguments := range [][]string{{"shard", "resize", "9"}, {"member", "add", "--shard=0", "m5"}, {"drain", "m1"}} {
		_, err := c.runCommand(current, arguments...)
		require.ErrorContains(t, err, "has no configuration group: run leasekv adopt")
	}
	c.requireSuccess(current, "adopt")
	c.requireSuccess(current, "member", "add", "--shard=0", "m5")
	c.requireSuccess(current, "shard", "move", "--slots=0-99", "--to=1")
	crashMachines(c, machineNames...)
	load.stopWorkers()
	load.requireAccounts(c)
}
