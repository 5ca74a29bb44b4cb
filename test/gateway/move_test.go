package gateway_test

import (
	"crypto/tls"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// A connection beyond the 256th starts on the second event loop, and moves to the first once the others have closed.
func TestConnectionKeepsItsStateWhenItMovesToAnotherLoop(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: true, Profile: topology.ProfileDefault})
	login, err := adminapi.GetSecurityDirectory(cluster.Topology).GetOperatorSource()()
	require.NoError(t, err)
	address := runGateway(t, "--config", cluster.Directory.GetClusterFile(), "--machine", cluster.Topology.Machines[0].Name).address
	var connections []*connection
	dialTLS := func() *connection {
		c := dialServer(t, address)
		c.Conn, connections = tls.Client(c.Conn, login.ConfigureTLS(address)), append(connections, c)
		c.runScript("AUTH " + login.User + " " + login.Secret + " => OK\nCLIENT SETNAME mover => OK\nCLIENT LEASE OFF => [0 0 0 0]")
		return c
	}
	const firstLoopCount = 256
	for range firstLoopCount {
		dialTLS()
	}
	reader := dialTLS()
	expectedID := reader.executeCommand("CLIENT ID")
	_, _ = reader.Write([]byte("*1\r\n$4\r\nPI")) // A failure shows in the reply.
	for _, c := range connections[1:firstLoopCount] {
		require.NoError(t, c.Close())
	}
	testcluster.WaitForValue(t, "true", func() string {
		return strconv.FormatBool(connections[0].readCounter("moved_connections") > 0)
	})
	_, _ = reader.Write([]byte("NG\r\n"))
	require.Equal(t, "PONG", reader.readReply())
	reader.runScript("CLIENT GETNAME => mover\nCLIENT ID => " + expectedID + "\n" + strings.Repeat("GET missing => nil\n", 500))

	node := dialServer(t, cluster.GetAddresses()[0])
	node.Conn = tls.Client(node.Conn, login.ConfigureTLS(address))
	node.runScript("AUTH " + login.User + " " + login.Secret + " => OK")
	require.Less(t, node.readCounter("lease_reads"), 100, "only probes may use the lease")
}
