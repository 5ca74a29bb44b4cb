package maintenance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// The first cluster file lists one running node, which is empty. Only m5 still holds the layout.
func TestEmptyJoinedMachineFindsItsNodeThroughAnEmptyMember(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 1, false)
	firstFile := filepath.Join(t.TempDir(), "first.toml")
	require.NoError(t, os.WriteFile(firstFile, loadCluster(t, clusterFile).Format(), 0o600))
	for source, destination := range map[string]string{"m2": "m4", "m3": "m5"} {
		machines[destination] = startMachine(t, clusterFile, destination, "--join")
		testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--from", source, destination+"=127.0.0.1")
		require.NoError(t, machines[source].Stop())
	}
	for _, name := range []string{"m1", "m4"} {
		machines[name].Kill()
	}
	require.NoError(t, machines["m5"].Stop())
	startMachine(t, firstFile, "m1")
	startMachine(t, firstFile, "m4", "--join")
	startMachine(t, clusterFile, "m5")

	current := loadCluster(t, clusterFile)
	_, err := adminclient.NewClient(current).WaitForNodes(testcluster.NewContext(t), current.GetMachineNodes("m4"))
	require.NoError(t, err)
}
