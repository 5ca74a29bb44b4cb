package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func TestUpgradedClusterStartsItsServicesUnderLoad(t *testing.T) {
	released, current := getBinaries(t, thirdReleaseVariable)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	upgradeAllMachinesAtOnce(c, current)
	load := startLoad(c)
	c.requireSuccess(current, "adopt")
	c.requireSuccess(current, "setting", "set", fmt.Sprint("gateway_port=", testcluster.ReservePorts(t, len(machineNames))))
	members, err := topology.LoadCluster(c.getPath("cluster.toml"))
	require.NoError(t, err)
	client := adminclient.NewClient(members)
	for _, machine := range machineNames {
		testcluster.WaitUntil(t, func() error {
			status, err := client.GetGatewayStatus(testcluster.NewContext(t), machine)
			if err == nil && (status == nil || status.Report == nil || status.Report.Counters["service_received_frames"] == 0) {
				return fmt.Errorf("expected that the service of %s hears another, actual %+v", machine, status)
			}
			return err
		})
	}
	crashMachines(c, machineNames...)
	load.stopWorkers()
	load.requireAccounts(c)
}
