package gateway_test

import (
	"crypto/tls"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// findFollower returns a node of shard 0 other than leader.
func findFollower(cluster *testcluster.Cluster, leader topology.Node) topology.Node {
	nodes := cluster.Topology.GetShardNodes(0)
	return nodes[slices.IndexFunc(nodes, func(node topology.Node) bool { return node.ID != leader.ID })]
}

func dialClient(t *testing.T, cluster *testcluster.Cluster, source credentials.Source) *client.Client {
	goClient, err := client.Dial(testcluster.NewContext(t), client.Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses(), GetCredentials: source})
	require.NoError(t, err)
	t.Cleanup(func() { goClient.Close() })
	return goClient
}

// waitForLinkRead reads card until the gateway of c has answered that over a read link.
func (c *connection) waitForLinkRead(goClient *client.Client, expected string) {
	const readCount = 100
	initialCount := c.readCounter("link_reads")
	testcluster.WaitForValue(c.t, "true", func() string {
		for range readCount {
			requireCard(c.t, goClient, expected)
		}
		return strconv.FormatBool(c.readCounter("link_reads") >= initialCount+readCount)
	})
}

func requireCard(t *testing.T, goClient *client.Client, expected string) {
	reply, err := goClient.Execute(testcluster.NewContext(t), "GET", "card")
	require.NoError(t, err)
	require.Equal(t, expected, string(reply.Bytes))
}

func TestSharedRepliesEqualThoseOfTheNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader := cluster.WaitForLeader(0)
	node, local, remote := dialServer(t, leader.GetClientAddress()), dialMachineGateway(t, cluster, leader), dialMachineGateway(t, cluster, findFollower(cluster, leader))
	remote.runScript("SET {a}text x => OK\nSET {a}empty  => OK\nSETLIMIT {a}card 100 id1 => [...\nDEBIT {a}card 1 id2 => [1 99]\nSET {a}long " + strings.Repeat("x", 5000) + " => OK")
	for _, version := range []string{"2", "3"} {
		for _, c := range []*connection{node, local, remote} {
			c.executeCommand("HELLO " + version)
		}
		for _, name := range []string{"GET", "mget {a}card", "EXISTS {a}text", "Strlen", "BALANCE"} {
			for _, key := range []string{"{a}text", "{a}empty", "{a}card", "{a}long", "{a}missing"} {
				command := name + " " + key
				expected := node.executeCommand(command)
				for _, c := range []*connection{local, remote} {
					testcluster.WaitForValue(t, "true", func() string {
						previousCount := c.readCounter("shared_reads")
						require.Equal(t, expected, c.executeCommand(command), command)
						return strconv.FormatBool(c.readCounter("shared_reads") > previousCount)
					})
				}
			}
		}
	}
	require.Greater(t, node.readCounter("lease_reads"), 140)
	large := strings.Repeat("x", sharedread.MaxRecordSize)
	remote.runScript("SET large " + large + " => OK\nGET large => " + large)
	local.runScript("GET large => " + large)
}

func TestReadLinksOutlastFaultsOfTheLeadersGateway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileFast})
	ctx, goClient := testcluster.NewContext(t), dialClient(t, cluster, nil)
	for index, fault := range []faultapi.GatewayFaults{{IsPaused: true}, {IsKilled: true, IsHeld: true}, {IsCut: true}, {LoopLag: 300 * time.Millisecond}} {
		leader, value := cluster.WaitForLeader(0), strconv.Itoa(index)
		remote, machineNames := dialMachineGateway(t, cluster, findFollower(cluster, leader)), []string{leader.Machine}
		remote.runScript("SET card old => OK")
		remote.waitForSharedRead("GET card => old")
		dialMachineGateway(t, cluster, leader).waitForLinkRead(goClient, "old")
		require.NoError(t, cluster.Faults.ChangeGateways(ctx, machineNames, func(faults *faultapi.GatewayFaults) { *faults = fault }))
		remote.runScript("GET card => old\nSET card " + value + " => OK\nGET card => " + value)
		requireCard(t, goClient, value)
		require.NoError(t, cluster.Faults.HealGateways(ctx, machineNames))
	}
}

// The isolated leader has published an expiry that its slow clock puts far in the future, so its gateway keeps
// serving, as it would after a freeze of the whole machine.
func TestReadLinksEndWithTheLeaseThatTheReaderTimes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Arguments: []string{"--read-mode", topology.ReadModeLease}})
	ctx, goClient, leader := testcluster.NewContext(t), dialClient(t, cluster, nil), cluster.WaitForLeader(0)
	local, remote, nodes := dialMachineGateway(t, cluster, leader), dialMachineGateway(t, cluster, findFollower(cluster, leader)), []topology.Node{leader}
	remote.runScript("SET card 100 => OK")
	remote.waitForSharedRead("GET card => 100")
	local.waitForLinkRead(goClient, "100")
	dialServer(t, leader.GetClientAddress()).runScript("CLIENT LEASE OFF => [...\nGET card => 100") // This renews the lease.
	require.NoError(t, cluster.Faults.ApplyChanges(ctx, nodes, injector.IsolateNodes(cluster.Topology, nodes, faultapi.DirectionBoth),
		injector.SkewClock(injector.BothClocks, -0.95)))
	dialServer(t, startGateway(t, cluster).address).runScript("DEBIT card 60 id => [1 40]")
	remote.runScript("GET card => 40")
	requireCard(t, goClient, "40")

	staleTime := clock.System{}.Now().Raw
	require.True(t, local.usesSharedMemory("GET card => 100"))
	intervals, err := fault.ReadServingIntervals(cluster.Directory.GetNodeDirectory(leader.ID))
	require.NoError(t, err)
	require.Greater(t, intervals[len(intervals)-1].End, staleTime, "the check of overlapping leases must see the stale read")
}

func TestReadLinkRefusesBadInput(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Profile: topology.ProfileDefault})
	leader := cluster.WaitForLeader(0)
	node, c := dialServer(t, leader.GetClientAddress()), dialMachineGateway(t, cluster, leader)
	node.runScript("CLIENT READLINK 1 => ERR CLIENT READLINK needs a connection to a gateway\nSET a 1 => OK")
	c.waitForSharedRead("GET a => 1")
	c.runScript(`
		CLIENT READLINK 2 => ERR version...
		MULTI => OK
		CLIENT READLINK 1 => ERR Command 'readlink' not allowed...
		DISCARD => OK
		CLIENT READLINK 1 => OK`)
	token := readlink.ProcessToken(node.readCounter("read_link_token"))
	requireStatus := func(expected readlink.Status, request readlink.Request) {
		_, _ = c.Write(readlink.AppendRequest(nil, &request))
		expectedFrame := readlink.AppendReply(nil, &readlink.Reply{Status: expected})
		actualFrame := make([]byte, len(expectedFrame))
		_, err := io.ReadFull(c, actualFrame)
		require.NoError(t, err)
		require.Equal(t, expectedFrame, actualFrame, "%q", request.Command)
	}
	requireStatus(readlink.StatusUnavailable, readlink.Request{Token: token + 1, Operation: readlink.OperationProbe})
	requireStatus(readlink.StatusDeclined, readlink.Request{Token: token, Operation: 200, Command: []byte("GET a\r\n")})
	requireStatus(readlink.StatusDeclined, readlink.Request{Token: token, Operation: readlink.OperationMGet, Command: []byte("MGET a b\r\n")})
	for _, command := range []string{"", "\r\n", "GET\r\n", "GET a a\r\n", "*2\r\n$3\r\nGET\r\n$9\r\na", "*99999999\r\n"} {
		requireStatus(readlink.StatusDeclined, readlink.Request{Token: token, Operation: readlink.OperationGet, Command: []byte(command)})
	}
	c.runScript("GET " + strings.Repeat("x", 20) + " => closed: ...")
}

func TestReadLinksOfASecuredClusterNeedAUser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UsesTLS: true, Profile: topology.ProfileDefault})
	files, leader := adminapi.GetSecurityDirectory(cluster.Topology), cluster.WaitForLeader(0)
	testcluster.RequireSuccess(t, "user", "add", "reader", "read-only", "--data-dir", string(cluster.Directory))
	source := credentials.NewFileSource(files.GetAuthorityFile(), "reader", files.GetSecretFile("reader"))
	login, err := source()
	require.NoError(t, err)
	dialTLS := func(node topology.Node) (c *connection) {
		testcluster.WaitForValue(t, "OK", func() string {
			c = dialMachineGateway(t, cluster, node)
			c.Conn = tls.Client(c.Conn, login.ConfigureTLS(node.GetClientAddress()))
			c.runScript("CLIENT READLINK 1 => NOAUTH...")
			return c.executeCommand("AUTH reader " + login.Secret)
		})
		return c
	}
	local := dialTLS(leader)
	dialTLS(findFollower(cluster, leader)).waitForSharedRead("GET card => nil")
	local.waitForLinkRead(dialClient(t, cluster, files.GetOperatorSource()), "")
	local.runScript("CLIENT READLINK 1 => OK")
	testcluster.RequireSuccess(t, "user", "remove", "reader", "--data-dir", string(cluster.Directory))
	require.Regexp(t, "^closed: .*EOF", local.readReply())
}
