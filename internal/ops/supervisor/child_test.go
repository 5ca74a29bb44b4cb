package supervisor

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// journal/bugs/damaged-page-stops-machine.md describes the bug.
func TestStartSurvivesOnlyAFailureThatARestartRepairs(t *testing.T) {
	t.Chdir(t.TempDir())
	// The shell takes the subcommand as the name of this script.
	script := fmt.Sprintf(`test -e started && cause='address in use' || cause='%v: damaged page'; : >started; echo "%s$cause" >&2; exit 1`, replica.ErrCorrupt, ErrorPrefix)
	require.NoError(t, os.WriteFile("node", []byte(script), 0o600))
	s, err := newSupervisor(t.Context(), Options{Executable: "sh", Directory: Directory(t.TempDir()), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer s.lock.Close()
	require.NoError(t, s.Directory.createSubdirectories(false))
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 1})
	require.NoError(t, err)
	adminServer := httptest.NewServer(http.NotFoundHandler())
	defer adminServer.Close()
	cluster.Nodes[0].AdminPort, cluster.MonitorPort = adminServer.Listener.Addr().(*net.TCPAddr).Port, 0
	s.client = adminclient.NewClient(cluster)
	s.cluster.Store(cluster)

	require.ErrorContains(t, s.superviseNode(t.Context(), cluster.Nodes[0]), "address in use")
}
