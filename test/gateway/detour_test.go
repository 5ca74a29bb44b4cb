package gateway_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/detour"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func waitForTunnels(t *testing.T, cluster *testcluster.Cluster, machine string, expected bool) {
	testcluster.WaitForValue(t, strconv.FormatBool(expected), func() string {
		status, err := cluster.Admin.GetGatewayStatus(t.Context(), machine)
		if err != nil || status == nil || status.Report == nil {
			return fmt.Sprint(err)
		}
		return strconv.FormatBool(status.Report.Counters["tunnels"] > 0)
	})
}

func TestGatewayReachesALeaderThroughAThirdMachine(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault, ReplicaCount: 3, UsesTLS: usesTLS})
			leader := cluster.WaitForLeader(0)
			near, relay := findFollower(cluster, leader), topology.Node{}
			for _, node := range cluster.Topology.GetShardNodes(0) {
				if node.ID != leader.ID && node.ID != near.ID {
					relay = node
				}
			}
			dialMachine := func(node topology.Node) *connection {
				if !usesTLS {
					return dialMachineGateway(t, cluster, node)
				}
				g := newSecuredGateway(t, cluster)
				g.address, _ = cluster.Topology.FindGatewayAddress(node.Machine)
				return g.dialAdmin()
			}
			c, leaderGateway, balance := dialMachine(near), dialMachine(leader), 1_000_000
			c.runScript("SET card 1000000 => OK")
			// The link to the leader's gateway takes the detour too.
			debitUntilSequenced := func() {
				initialCount := leaderGateway.readCounter("sequenced_writes")
				testcluster.WaitForValue(t, "true", func() string {
					balance--
					c.runScript(fmt.Sprintf("DEBIT card 1 id%d => [1 %[1]d]\nGET card => %[1]d", balance))
					return strconv.FormatBool(leaderGateway.readCounter("sequenced_writes") > initialCount+3)
				})
			}
			debitUntilSequenced()
			runFault := func(arguments ...string) {
				output, err := testcluster.RunCommand(t, append([]string{"fault", "--data-dir", string(cluster.Directory)}, arguments...)...)
				require.NoError(t, err, output)
			}

			runFault("cut", "--machine", leader.Machine, "--peer-machine", near.Machine)
			debitUntilSequenced()
			waitForTunnels(t, cluster, relay.Machine, true)
			c.runScript("INCR counter => 1\nMULTI => OK\nINCR counter => QUEUED\nEXEC => [2]")

			runFault("heal", "--machine", leader.Machine)
			waitForTunnels(t, cluster, relay.Machine, false)
			debitUntilSequenced()
			c.runScript("INCR counter => 3")
		})
	}
}

func TestTunnelLeadsOnlyAWriterToThePortsOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: true})
	testcluster.RequireSuccess(t, "user", "add", "reader", "read-only", "--data-dir", string(cluster.Directory))
	node, g := cluster.WaitForLeader(0), newSecuredGateway(t, cluster)
	g.address, _ = cluster.Topology.FindGatewayAddress(node.Machine)

	g.dialGateway().runScript("CLIENT TUNNEL => NOAUTH...")
	g.dialAdmin().runScript("CLIENT TUNNEL => ERR CLIENT TUNNEL must be the only...\nPING => PONG")
	files, reader := adminapi.GetSecurityDirectory(cluster.Topology), g.dialGateway()
	login, err := credentials.NewFileSource(files.GetAuthorityFile(), "reader", files.GetSecretFile("reader"))()
	require.NoError(t, err)
	reader.runScript("AUTH reader " + login.Secret + " => OK\nCLIENT TUNNEL => NOPERM...")

	session := g.dialAdmin()
	session.runScript("CLIENT TUNNEL => OK")
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return struct{ net.Conn }{session.Conn}, nil }}
	transport.Protocols.SetUnencryptedHTTP2(true)
	connect := func(address string) (status int, tunnel net.Conn) {
		tunnel, inner := net.Pipe()
		t.Cleanup(func() { tunnel.Close() })
		response, err := transport.RoundTrip(&http.Request{Method: http.MethodConnect, URL: &url.URL{Scheme: "http", Host: g.address}, Host: address, Header: http.Header{}, Body: inner}) //nolint:bodyclose // The copy closes it.
		require.NoError(t, err)
		go func() {
			defer response.Body.Close()
			_, _ = io.Copy(inner, response.Body)
		}()
		return response.StatusCode, tunnel
	}
	status, _ := connect(node.GetAdminAddress())
	require.Equal(t, http.StatusForbidden, status)
	status, socket := connect(node.GetClientAddress())
	require.Equal(t, http.StatusOK, status)
	tunnel := &connection{Conn: tls.Client(socket, g.admin.ConfigureTLS(node.GetClientAddress())), t: t}
	tunnel.runScript("GET a => NOAUTH...")
	tunnel.runScript("AUTH admin " + g.admin.Secret + " => OK\nSET a 1 => OK\nCLIENT TUNNEL => ERR CLIENT TUNNEL needs a connection to a gateway")
}

func TestGoClientReachesALeaderThroughAnotherMachine(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault, ReplicaCount: 3, UsesTLS: usesTLS})
			ctx, leader, cuts := testcluster.NewContext(t), cluster.WaitForLeader(0), new(detour.Cuts)
			goClient, err := client.Dial(ctx, client.Options{
				AllowAnyIncarnation: true, Addresses: cluster.GetAddresses(), GetCredentials: adminclient.GetCredentialSource(cluster.Topology), DialConnection: cuts.DialAddress,
			})
			require.NoError(t, err)
			defer goClient.Close()
			_, err = goClient.Execute(ctx, "SET", "card", "1000000")
			require.NoError(t, err)
			balance := int64(1_000_000)
			debitUntil := func(expectsTunnels bool) {
				testcluster.WaitForValue(t, strconv.FormatBool(expectsTunnels), func() string {
					balance--
					decision, err := goClient.Debit(ctx, "card", 1)
					require.NoError(t, err)
					require.Equal(t, balance, decision.Remaining)
					var tunnelCount uint64
					for _, node := range cluster.Topology.Nodes {
						status, err := cluster.Admin.GetGatewayStatus(ctx, node.Machine)
						if err != nil || status == nil || status.Report == nil {
							return fmt.Sprint(err)
						}
						tunnelCount += status.Report.Counters["tunnels"]
					}
					return strconv.FormatBool(tunnelCount > 0)
				})
			}
			debitUntil(false)
			gateway, _ := cluster.Topology.FindGatewayAddress(leader.Machine)
			cuts.SetCuts(map[string]bool{leader.GetClientAddress(): true, gateway: true}, false)
			debitUntil(true)
			cuts.SetCuts(nil, false)
			debitUntil(false)
		})
	}
}
