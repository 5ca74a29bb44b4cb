package upgrade

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

func TestRollingUpgradeFromTheFourthReleaseIsRefusedWithoutAnOutage(t *testing.T) {
	released, current := getBinaries(t, "LEASEKV_FOURTH_RELEASE_BINARY")
	t.Parallel()
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	c.waitForSupportedFeatureVersion()
	load, machine := startLoad(c), machineNames[0]
	_, err := c.runCommand(current, "restart", "--all", "--timeout=5s")
	require.ErrorContains(t, err, adminapi.UpgradeAdvice)

	c.stopMachine(machine)
	command := exec.CommandContext(testcluster.NewContext(t), string(current), "node", "--config", c.getPath("cluster.toml"), "--id=1", "--data-dir", c.getPath(machine+"/node-1"))
	command.Env = append(command.Environ(), testcluster.FormatStateVariable(t))
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), adminapi.UpgradeAdvice)

	c.startMachine(machine)
	c.waitForCatchUp()
	load.stopWorkers()
	load.requireAccounts(c)
}
