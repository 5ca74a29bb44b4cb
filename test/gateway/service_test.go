package gateway_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// waitForLinks returns the report of the gateway of m1, once a process other than previousID has its node and both links.
func waitForLinks(t *testing.T, cluster *testcluster.Cluster, previousID int) (report *adminapi.GatewayReport) {
	testcluster.WaitUntil(t, func() error {
		status, err := cluster.Admin.GetGatewayStatus(testcluster.NewContext(t), "m1")
		if err != nil {
			return err
		}
		if report = status.Report; report == nil || report.ProcessID == previousID || report.Counters["service_nodes"] != 1 || report.Counters["service_connected_links"] != 2 {
			return fmt.Errorf("expected a new process with 1 node and 2 links, actual %+v", report)
		}
		return nil
	})
	return report
}

func TestSupervisorReplacesStalledServiceOfSecuredCluster(t *testing.T) {
	t.Setenv(supervisor.ServiceVariable, "1")
	cluster := testcluster.Start(t, testcluster.Options{UsesTLS: true})
	process, err := os.FindProcess(waitForLinks(t, cluster, 0).ProcessID)
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.SIGSTOP))
	waitForLinks(t, cluster, process.Pid)
}
