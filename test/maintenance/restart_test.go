package maintenance

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
)

func TestRepeatedRestartSkipsOnlyCurrentNodesOfAnUnfinishedRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	interruptAfterFirstNode := func() {
		ctx, cancel := context.WithCancel(testcluster.NewContext(t))
		defer cancel()
		operator, err := member.NewOperator(ctx, cluster.Admin, member.Options{Parallelism: 1, OnProgress: func(line string) {
			if strings.Contains(line, "restart node 2") {
				cancel()
			}
		}})
		require.NoError(t, err)
		require.ErrorIs(t, operator.RestartMachines(ctx, []string{"m2", "m3"}), context.Canceled)
	}
	expectOutput := func(expected string) {
		t.Helper()
		testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "restart", "--data-dir="+string(cluster.Directory), "m2", "m3"), expected, "restart node 3")
	}
	interruptAfterFirstNode()
	expectOutput("skip node 2")
	expectOutput("restart node 2")

	interruptAfterFirstNode()
	require.NoError(t, os.WriteFile(cluster.Directory.GetClusterFile(), append(cluster.Topology.Format(), "# edited\n"...), 0o600))
	expectOutput("restart node 2")
}

func TestRestartRepeatsALostStopRequest(t *testing.T) {
	t.Parallel()
	ctx, cluster := testcluster.NewContext(t), testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	proxied := loadCluster(t, cluster.Directory.GetClusterFile())
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: proxied.Nodes[2].GetAdminAddress()})
	var stopCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == adminapi.StopPath && stopCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	proxied.Nodes[2].AdminPort = proxy.Listener.Addr().(*net.TCPAddr).Port

	operator, err := member.NewOperator(ctx, cluster.Admin.WithCluster(proxied), member.Options{Parallelism: 1, OnProgress: func(line string) { t.Log(line) }})
	require.NoError(t, err)
	require.NoError(t, operator.RestartMachines(ctx, []string{"m3"}))
	require.EqualValues(t, 2, stopCount.Load())
}
