package gateway_test

import (
	"crypto/tls"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// securedGateway starts the gateways of one address, and connects to them.
type securedGateway struct {
	t         *testing.T
	arguments []string
	address   string
	admin     credentials.Credentials
}

func newSecuredGateway(t *testing.T, cluster *testcluster.Cluster) *securedGateway {
	files := adminapi.GetSecurityDirectory(cluster.Topology)
	admin, err := credentials.NewFileSource(files.GetAuthorityFile(), "admin", files.GetSecretFile("admin"))()
	require.NoError(t, err)
	return &securedGateway{t: t, admin: admin, arguments: []string{"--config", cluster.Directory.GetClusterFile(), "--machine", cluster.Topology.Machines[0].Name}}
}

func (g *securedGateway) replaceGateway() {
	testcluster.WaitForOutput(g.t, runGateway(g.t, append(g.arguments, "--listen", g.address, "--replace")...).Process, "the previous gateway has ended")
}

func (g *securedGateway) dialGateway() *connection {
	c := dialServer(g.t, g.address)
	c.Conn = tls.Client(c.Conn, g.admin.ConfigureTLS(g.address))
	return c
}

func (g *securedGateway) dialAdmin() *connection {
	c := g.dialGateway()
	c.runScript("AUTH admin " + g.admin.Secret + " => OK")
	return c
}

// Each command is a TLS record of its own, so the relay's socket holds few bytes.
func TestRelayPassesOnTheCloseOfAClientWithAFullSocket(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: true}), testcluster.NewContext(t)
	g := newSecuredGateway(t, cluster)
	g.address = runGateway(t, g.arguments...).address
	writer := g.dialAdmin()
	g.replaceGateway()
	monitor := g.dialAdmin()
	writer.runScript("SET counter 0 => OK")
	require.NoError(t, cluster.Faults.KillAndHold(ctx, cluster.Topology.Nodes))

	var err error
	for err == nil {
		require.NoError(t, writer.SetDeadline(time.Now().Add(time.Second)))
		_, err = writer.Write([]byte("INCR counter\r\n"))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, writer.Conn.(*tls.Conn).NetConn().Close())
	require.NoError(t, cluster.Faults.HealNodes(ctx, cluster.Topology.Nodes))
	testcluster.WaitForValue(t, "1", func() string { return strconv.Itoa(monitor.readCounter("connected_clients")) })
	require.Contains(t, []string{"0", "1"}, monitor.executeCommand("GET counter"))
}

func TestReplacementKeepsAllTLSConnectionsThatTheDescriptorLimitAdmits(t *testing.T) {
	t.Parallel()
	g := newSecuredGateway(t, testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: true}))
	arguments := []string{"-c", `ulimit -n 4096 && exec "$@"`, "sh", testcluster.GetBinary(t), "gateway", "--threads", "1", "--listen", "127.0.0.1:0"}
	process, err := supervisor.StartCommand(exec.Command("sh", append(arguments, g.arguments...)...))
	require.NoError(t, err)
	t.Cleanup(func() { _ = process.Stop() })
	testcluster.WaitForOutput(t, process, "listens on")
	g.address = readyPattern.FindStringSubmatch(process.GetOutput())[1]

	var connections []*connection
	for {
		c := g.dialGateway()
		if reply := c.executeCommand("AUTH admin " + g.admin.Secret); reply != "OK" {
			require.Contains(t, reply, "max number of clients reached")
			require.NoError(t, c.Close())
			break
		}
		connections = append(connections, c)
	}
	require.GreaterOrEqual(t, len(connections), 1000)
	g.replaceGateway()
	for _, c := range connections {
		c.runScript("PING => PONG")
	}
}
