package maintenance

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestRecoverKeepsListenHostsDespiteAnOutdatedClusterFile(t *testing.T) {
	t.Parallel()
	firstFile, machines := startMachines(t, 1, false)
	outdated, outdatedFile := loadCluster(t, firstFile), filepath.Join(t.TempDir(), "outdated.toml")
	outdated.Machines[2].ListenHost = "127.0.0.2"
	require.NoError(t, os.WriteFile(outdatedFile, outdated.Format(), 0o600))
	for _, name := range []string{"m3", "m2", "m1"} {
		require.NoError(t, machines[name].Stop())
	}
	startMachine(t, firstFile, "m3")
	testcluster.RequireSuccess(t, "recover", "--config", outdatedFile, "--force", "--remove-unreachable", "--start-empty")

	first := loadCluster(t, firstFile)
	layout, err := adminclient.NewClient(first).FetchLayout(t.Context(), first.Nodes[2])
	require.NoError(t, err)
	require.Len(t, layout.Nodes, 1)
	require.Empty(t, layout.Nodes[0].ListenHost)
}

func TestMachineBindsTheListenHostOfItsOwnClusterFile(t *testing.T) {
	t.Parallel()
	firstFile, machines := startMachines(t, 1, false)
	require.NoError(t, machines["m3"].Stop())
	own := loadCluster(t, firstFile)
	outdated := own.GetLayout(0).GetNextRevision()
	outdated.Nodes[2].ListenHost, own.Machines[2].ListenHost = "127.0.0.2", "127.0.0.1"
	cache := supervisor.Directory(filepath.Join(filepath.Dir(firstFile), "m3")).GetDocumentCache()
	document, err := cache.LoadDocument()
	require.NoError(t, err)
	document.Shards[0].Layout = outdated
	require.NoError(t, cache.SaveDocument(document))
	require.NoError(t, os.WriteFile(firstFile, own.Format(), 0o600))
	listener, err := net.Listen("tcp", outdated.Nodes[2].GetListenAddress(outdated.Nodes[2].AdminPort))
	require.NoError(t, err)
	defer listener.Close()
	startMachine(t, firstFile, "m3")
}
