package gateway_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func countUnacknowledged(t *testing.T, conn net.Conn) (size int) {
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) { size, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
	require.NoError(t, err)
	return size
}

// A blocked XREAD keeps the later writes in the socket while their shard returns and the gateway is replaced.
// They exceed the buffer of the relay, whose content the successor can measure.
func TestRefusalReachesTheUnreadWritesOfAReplacedTLSConnection(t *testing.T) {
	t.Parallel()
	const retryTimeout, writeCount = 5 * time.Second, 300
	cluster, ctx := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1, UsesTLS: true}), testcluster.NewContext(t)
	files, failedNodes := adminapi.GetSecurityDirectory(cluster.Topology), cluster.Topology.GetShardNodes(1)
	admin, err := credentials.NewFileSource(files.GetAuthorityFile(), "admin", files.GetSecretFile("admin"))()
	require.NoError(t, err)
	arguments := []string{"--config", cluster.Directory.GetClusterFile(), "--machine", cluster.Topology.Machines[0].Name, "--retry-timeout", retryTimeout.String()}
	address := runGateway(t, arguments...).address
	dialAdmin := func() *connection {
		c := dialServer(t, address)
		c.Conn = tls.Client(c.Conn, admin.ConfigureTLS(address))
		c.runScript("AUTH admin " + admin.Secret + " => OK")
		return c
	}
	monitor, writer, feedKey, failedKey := dialAdmin(), dialAdmin(), findKey(cluster, 0), findKey(cluster, 1)
	waitForWrite := func(command string) {
		testcluster.WaitForValue(t, "OK", func() string { return monitor.executeCommand(command) })
	}
	waitForWrite("SET " + feedKey + " 0")
	stream := strings.Fields(strings.Trim(monitor.executeCommand("FEEDS"), "[]"))[0]
	writer.runScript(strings.Repeat("SELECT "+strings.Repeat("v", 1<<20)+" => ERR...\n", 32)) // The kernel enlarges the receive buffer.
	require.NoError(t, cluster.Faults.KillAndHold(ctx, failedNodes))

	startTime := time.Now()
	writer.sendCommands("PING", "SET "+failedKey+" first", "XREAD BLOCK 0 STREAMS "+stream+" $", "PING")
	require.Equal(t, "PONG", writer.readReply())
	writer.sendCommands(slices.Repeat([]string{"SET " + failedKey + " " + strings.Repeat("v", 1000)}, writeCount)...)
	for isDelivered := false; !isDelivered; time.Sleep(time.Millisecond) {
		if isDelivered = countUnacknowledged(t, writer.Conn.(*tls.Conn).NetConn()) == 0; time.Since(startTime) >= retryTimeout/2 {
			t.Skip("some writes may have arrived after the refusal")
		}
	}
	require.Regexp(t, "^TRYAGAIN ", writer.readReply())
	require.NoError(t, cluster.Faults.HealNodes(ctx, failedNodes))
	waitForWrite(fmt.Sprintf("SET {%s}other 0 ID other", failedKey))
	testcluster.WaitForOutput(t, runGateway(t, append(arguments, "--listen", address, "--replace")...).Process, "the previous gateway has ended")
	waitForWrite("SET " + feedKey + " 1")

	require.Contains(t, writer.readReply(), stream)
	require.Equal(t, "PONG", writer.readReply())
	for index := range writeCount {
		require.Regexp(t, "^TRYAGAIN .* an earlier write", writer.readReply(), "write %d", index)
	}
	writer.runScript("SET " + failedKey + " resent GET => nil")
}
