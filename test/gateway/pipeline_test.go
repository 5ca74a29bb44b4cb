package gateway_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/script"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// logIn returns a connection of user to a secured cluster, and that user's AUTH request.
func logIn(t *testing.T, cluster *testcluster.Cluster, address, user string) (c *connection, request string) {
	files := adminapi.GetSecurityDirectory(cluster.Topology)
	login, err := credentials.NewFileSource(files.GetAuthorityFile(), user, files.GetSecretFile(user))()
	require.NoError(t, err)
	request = "AUTH " + user + " " + login.Secret
	testcluster.WaitForValue(t, "OK", func() string {
		c = dialServer(t, address)
		c.Conn = tls.Client(c.Conn, login.ConfigureTLS(address))
		return c.executeCommand(request)
	})
	return c, request
}

func TestRequestKeepsTheUserOfItsArrival(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: true})
	testcluster.RequireSuccess(t, "user", "add", "issuer", "read-write", "--data-dir", string(cluster.Directory))
	address, _ := cluster.Topology.FindGatewayAddress(cluster.Topology.Machines[0].Name)
	admin, adminRequest := logIn(t, cluster, address, "admin")
	stream := admin.listFeeds()[0]
	admin.runScript("SET card 100 => OK\nDEBIT card 1 first => [1 99]")
	for index, next := range []string{adminRequest, "RESET"} {
		for _, write := range []string{"SET a 1", fmt.Sprint("DEBIT card 1 id", index)} {
			cursor := strings.Fields(admin.executeCommand("FEEDREAD " + stream + " $ 1 JSON"))[1]
			issuer, _ := logIn(t, cluster, address, "issuer")
			issuer.runScript("GET card => ...\n" + write + " => ...\n" + next + " => ...")
			require.Contains(t, admin.executeCommand("XREAD STREAMS "+stream+" "+cursor), " user issuer ", write)
		}
	}

	for _, prefix := range []string{"RESET => RESET", "MULTI => OK"} {
		c, _ := logIn(t, cluster, address, "admin")
		c.runScript(prefix + "\nCLIENT INCARNATION 0123456789abcdef => ...\n" + adminRequest + " => closed...")
	}
}

func TestWritesThatReturnValuesWaitForTheirClient(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Profile: topology.ProfileDefault})
	address, value := startGateway(t, cluster).address, strings.Repeat("v", 256<<10)
	monitor := dialServer(t, address)
	monitor.runScript("SET a " + value + " => OK")
	testcluster.WaitForValue(t, "OK", func() string { return monitor.executeCommand("WATCH a") })
	for _, commands := range [][]string{
		{"GETEX a PERSIST"}, {"SET a x NX GET"}, {"EVAL return(redis.call('GET',KEYS[1])) 1 a"}, {"MULTI", "INCR {a}count", "GET a", "EXEC"},
	} {
		const repeatCount = 400
		c := dialServer(t, address)
		c.runScript(strings.Repeat("GET missing => nil\n", 50))
		c.sendCommands(slices.Repeat(commands, repeatCount)...)
		for index := range repeatCount * len(commands) {
			require.Less(t, monitor.readCounter("client_buffer_bytes"), 48<<20, commands)
			require.Equal(t, (index+1)%len(commands) == 0, len(c.readReply()) >= len(value), commands)
		}
	}
}

func TestReplacementContinuesABlockedStreamRead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Profile: topology.ProfileDefault})
	current := startGateway(t, cluster)
	writer, consumer := dialServer(t, current.address), dialServer(t, current.address)
	stream := writer.listFeeds()[0]
	blockConsumer := func() {
		readCount := writer.readCounter("answered_reads")
		consumer.sendCommands("XREAD BLOCK 0 STREAMS "+stream+" $", "PING")
		testcluster.WaitForValue(t, "true", func() string { return fmt.Sprint(writer.readCounter("answered_reads") > readCount) })
	}
	blockConsumer()
	successor := startGateway(t, cluster, "--listen", current.address, "--replace")
	require.NoError(t, current.WaitForExit(testcluster.NewContext(t)))
	writer.runScript("SET card 1 => OK")
	require.Contains(t, consumer.readReply(), "key card")
	require.Equal(t, "PONG", consumer.readReply())
	blockConsumer()
	require.NoError(t, syscall.Kill(successor.GetProcessID(), syscall.SIGTERM))
	require.Regexp(t, "^(TRYAGAIN|closed)", consumer.readReply())
}

func TestReplacementTakesAlongTheRepliesOfAClientThatStillSends(t *testing.T) {
	t.Parallel()
	for _, usesTLS := range []bool{false, true} {
		cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: usesTLS})
		arguments := []string{"--config", cluster.Directory.GetClusterFile(), "--machine", cluster.Topology.Machines[0].Name}
		address := runGateway(t, arguments...).address
		c := dialServer(t, address)
		socket := c.Conn
		if usesTLS {
			c.Close()
			c, _ = logIn(t, cluster, address, "admin")
			socket = c.Conn.(*tls.Conn).NetConn()
		}
		require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(128<<10))
		const replyCount, requestCount = 12, 32
		value := strings.Repeat("v", 1<<20)
		c.runScript("PING => PONG")
		for index := range replyCount {
			c.sendCommands(fmt.Sprint("ECHO ", index, value[10:]))
		}
		successor := runGateway(t, append(arguments, "--listen", address, "--replace")...)
		testcluster.WaitForOutput(t, successor.Process, "adopted_connections=1")
		c.sendCommands(slices.Repeat([]string{"SELECT " + value}, requestCount)...)
		for index := range replyCount {
			require.True(t, c.readReply() == fmt.Sprint(index, value[10:])) //nolint:testifylint // A failure must not print megabytes.
		}
		for range requestCount {
			require.Contains(t, c.readReply(), "only database 0")
		}
		c.Close()
	}
}

func TestReplacementHalvesNoTransactionWithAScript(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1, Profile: topology.ProfileDefault})
	current := startGateway(t, cluster)
	c, loader := dialServer(t, current.address), dialServer(t, startGateway(t, cluster).address)
	testcluster.WaitForValue(t, "OKOK", func() string { return loader.executeCommand("WATCH a") + loader.executeCommand("WATCH b") })
	c.runScript("EVAL return(1) 1 b => 1")
	storedDigest := loader.executeCommand("SCRIPT LOAD return(2)")
	startGateway(t, cluster, "--listen", current.address, "--replace")
	require.NoError(t, current.WaitForExit(testcluster.NewContext(t)))
	const transaction = "MULTI => OK\nINCR a => QUEUED\nEVALSHA %s 1 a => %s\nEXEC => %s"
	c.runScript(fmt.Sprintf(transaction, script.NewScript([]byte("return(1)")).Digest, "QUEUED", "[1 1]"))
	c.runScript(fmt.Sprintf(transaction, storedDigest, "QUEUED", "[2 2]"))
}

func TestScriptChangeThatReachesOnlySomeShardsIsUncertain(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}), testcluster.NewContext(t)
	first := dialServer(t, startGateway(t, cluster).address)
	testcluster.WaitForValue(t, "OK", func() string { return first.executeCommand("SCRIPT FLUSH") })
	c := dialServer(t, startGateway(t, cluster, "--retry-timeout", "3s").address)
	c.runScript("GET a => nil")
	require.NoError(t, cluster.Faults.KillAndHold(ctx, []topology.Node{cluster.WaitForLeader(0)}))
	c.runScript("SCRIPT FLUSH => UNCERTAIN...")
}

func TestGatewayWithoutASlotMapHoldsAScan(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	network := &stallingNetwork{t: t}
	network.stall.Lock()
	c := dialServer(t, runGateway(t, "--allow-any-incarnation", "--seeds", network.startProxy(cluster.GetAddresses()[0])).address)
	c.sendCommands("PING", "SCAN 0", "DBSIZE")
	actual := c.readReply()
	network.stall.Unlock()
	require.Equal(t, "PONG [0 []] 0", actual+" "+c.readReply()+" "+c.readReply())
}

func TestFeedListReachesAClientThatHasClosedItsSendingHalf(t *testing.T) {
	t.Parallel()
	address := startGateway(t, testcluster.Start(t, testcluster.Options{ReplicaCount: 1})).address
	expected := dialServer(t, address).listFeeds()
	for range 5 {
		c := dialServer(t, address)
		c.sendCommands("FEEDS")
		require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
		require.Equal(t, fmt.Sprint(expected), c.readReply())
	}
}
