package maintenance

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
)

func TestDrainKeepsAddressesDespiteAnOutdatedClusterFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	path, outdated := filepath.Join(t.TempDir(), "outdated.toml"), loadCluster(t, cluster.Directory.GetClusterFile())
	outdated.Machines[2].Host = "localhost"
	require.NoError(t, os.WriteFile(path, outdated.Format(), 0o600))
	expectRefusal(t, "use a current copy", "drain", "--config", path, "m2")

	outdated.Machines[2].Host, outdated.Machines[2].ListenHost = "127.0.0.1", "127.0.0.2"
	require.NoError(t, os.WriteFile(path, outdated.Format(), 0o600))
	testcluster.RequireSuccess(t, "drain", "--config", path, "m2")
	require.Empty(t, loadCluster(t, path).Nodes[2].ListenHost)
}

func TestRestartSkipsANodeThatIsRemovedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster, leader, removed, _ := startIdleShard(t)
	waitForAllVoters(t, cluster, leader)
	ctx, output := testcluster.NewContext(t), ""
	operator, err := member.NewOperator(ctx, cluster.Admin, member.Options{Parallelism: 1, OnProgress: func(line string) { output += line }})
	require.NoError(t, err)
	testcluster.RequireSuccess(t, "member", "remove", "--data-dir="+string(cluster.Directory), fmt.Sprint("--node=", removed.ID))
	require.NoError(t, operator.RestartMachines(ctx, []string{removed.Machine}))
	require.Contains(t, output, "has been removed")
}

func TestMachineStartsAlthoughItsRemovedNodeCannotBind(t *testing.T) {
	t.Parallel()
	firstFile, machines := startMachines(t, 1, false)
	first, operatorFile := loadCluster(t, firstFile), filepath.Join(t.TempDir(), "operator.toml")
	require.NoError(t, os.WriteFile(operatorFile, first.Format(), 0o600))
	testcluster.RequireSuccess(t, "drain", "--config", operatorFile, "m3")
	require.NoError(t, machines["m3"].Stop())
	testcluster.RequireSuccess(t, "member", "remove", "--config", operatorFile, "--node=3")
	listener, err := net.Listen("tcp", first.Nodes[2].GetClientAddress())
	require.NoError(t, err)
	defer listener.Close()
	startMachine(t, firstFile, "m3")
}
