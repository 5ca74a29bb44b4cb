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
	_, err := c.runCommand(current, "shard", "resize", "9")
	require.ErrorContains(t, err, "has no configuration group")
	c.requireSuccess(current, "adopt")
	c.requireSuccess(current, "member", "add", "--shard=0", "m5")
	c.requireSuccess(current, "shard", "move", "--slots=0-99", "--to=1")
	crashMachines(c, machineNames...)
	load.stopWorkers()
	load.requireAccounts(c)
}
