package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
)

// startIdleConnection returns a node, and the remote end of its idle connection to node 2.
func startIdleConnection(t *testing.T) (*testNode, *net.TCPConn) {
	node := startNode(t, newIdentity(1))
	conn := dialRaw(t, node, hello{versions: supportedVersions, sender: newIdentity(2), receiver: 1}).(*net.TCPConn)
	require.NoError(t, conn.SetKeepAlive(false))
	node.loop.WaitUntil("the connection is idle", func() bool {
		return node.connections == 1 && !node.transport.links[2].current.idleTimer.IsScheduled()
	})
	return node, conn
}

func countReceivedSegments(t *testing.T, conn *net.TCPConn) uint32 {
	rawConn, err := conn.SyscallConn()
	require.NoError(t, err)
	var info *unix.TCPInfo
	require.NoError(t, rawConn.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	require.NoError(t, err)
	return info.Segs_in
}

func TestIdleConnectionIsProbedFrequently(t *testing.T) {
	t.Parallel()
	_, conn := startIdleConnection(t)
	expectedCount := countReceivedSegments(t, conn) + 3
	clocktest.WaitUntil(t, 8*time.Second, "three keep-alive probes arrive", func() bool { return countReceivedSegments(t, conn) >= expectedCount })
}

func TestIdleConnectionSurvivesLostProbesButNoLostFrame(t *testing.T) {
	t.Parallel()
	node, conn := startIdleConnection(t)
	discardPackets(t, conn)
	time.Sleep(3 * keepAliveInterval)
	var disconnectionCount int
	node.loop.Execute(func() {
		disconnectionCount = node.disconnections
		node.transport.SendFrame(2, ChannelRaft, []byte("heartbeat"))
	})
	require.Zero(t, disconnectionCount)
	clocktest.WaitUntil(t, idleAckTimeout*2/3, "the unacknowledged frame closes the connection", func() bool {
		node.loop.Execute(func() { disconnectionCount = node.disconnections })
		return disconnectionCount == 1
	})
}
