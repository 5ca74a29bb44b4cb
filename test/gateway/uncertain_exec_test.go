package gateway_test

import (
	"cmp"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// A stalled disk makes each transaction uncertain, and its end lets that transaction execute.
func TestNoLibraryRepeatsAnUncertainTransactionOrReportsItAsAborted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Profile: topology.ProfileDefault})
	address, directory := startGateway(t, cluster).address, "--data-dir="+string(cluster.Directory)
	_, port, _ := net.SplitHostPort(address)
	monitor, python := dialServer(t, address), cmp.Or(os.Getenv("LEASEKV_TEST_PYTHON"), "python3")
	for _, library := range []struct{ probe, command, forms []string }{
		{[]string{"php", "--ri", "redis"}, []string{"php", "testdata/uncertain_exec.php"}, []string{"multi", "large-multi", "cluster", "large-cluster", "pipeline"}},
		{[]string{python, "-c", "import redis; assert redis.VERSION >= (7, 4)"}, []string{python, "-B", "testdata/uncertain_exec.py"}, []string{"together", "separate"}},
	} {
		for _, form := range library.forms {
			t.Run(form, func(t *testing.T) {
				requireLibrary(t, library.probe)
				testcluster.WaitForValue(t, "OK", func() string { return monitor.executeCommand("SET " + form + " 0 ID " + form) })
				testcluster.RequireSuccess(t, "fault", "disk", "--stall", "--all", directory)
				output, err := exec.CommandContext(testcluster.NewContext(t), library.command[0], append(library.command[1:], port, form, form)...).Output()
				testcluster.RequireSuccess(t, "fault", "heal", directory)
				require.NoError(t, err)
				require.Equal(t, "exception", string(output))
				// This write follows every attempt in the log.
				testcluster.WaitForValue(t, "OK", func() string { return monitor.executeCommand("SET barrier 0") })
				require.Equal(t, "1", monitor.executeCommand("GET "+form))
			})
		}
	}
}
