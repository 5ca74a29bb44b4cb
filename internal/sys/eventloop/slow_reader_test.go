package eventloop

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const blockedOutputSize = 32 << 20

func startBlockedConn(t *testing.T) (*steppedLoop, *Conn) {
	l := newSteppedLoop(t, 1)
	conn := l.appendOutput(0, blockedOutputSize)
	l.runUntil("a full socket", func() bool { return conn.isWriteBlocked })
	return l, conn
}

func TestCloseTimeoutRestartsWhileTheClientReads(t *testing.T) {
	l, conn := startBlockedConn(t)
	conn.CloseAfterFlush()
	for conn.CountUntransmitted() >= conn.closingSize {
		_, err := io.CopyN(io.Discard, l.clients[0], 4<<10)
		require.NoError(t, err)
	}
	conn.closeAfterTimeout()
	require.Equal(t, stateFlushing, conn.state)
	l.runUntil("a close without progress", func() bool {
		conn.closeAfterTimeout()
		return conn.state == stateClosed
	})
}

func TestKernelTimeoutIsDisabledOnlyWhileOutputIsPending(t *testing.T) {
	l, conn := startBlockedConn(t)
	checkTimeout := func() int64 {
		conn.checkReachability()
		milliseconds, err := unix.GetsockoptInt(conn.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		return int64(milliseconds)
	}
	require.True(t, conn.reachabilityTimer.IsScheduled())
	require.Zero(t, checkTimeout())
	go func() { _, _ = io.Copy(io.Discard, l.clients[0]) }()
	l.runUntil("a restored timeout", func() bool { return checkTimeout() == unreachableTimeout.Milliseconds() })
}

func TestProbesOfAClosedWindowFitTheUnreachableTimeout(t *testing.T) {
	_, conn := startBlockedConn(t)
	conn.checkReachability()
	require.NotEqual(t, stateClosed, conn.state)
	milliseconds, err := unix.GetsockoptInt(conn.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	require.NoError(t, err)
	require.Less(t, int64(milliseconds)*minUnansweredCount, unreachableTimeout.Milliseconds())
}

func TestHostIsUnreachableOnlyAfterUnansweredPackets(t *testing.T) {
	require.False(t, isUnreachable(&unix.TCPInfo{Last_ack_recv: 120_000, Probes: 1}))
	require.False(t, isUnreachable(&unix.TCPInfo{Last_ack_recv: 59_000, Retransmits: 8}))
	require.True(t, isUnreachable(&unix.TCPInfo{Last_ack_recv: 60_000, Retransmits: 8}))
	require.True(t, isUnreachable(&unix.TCPInfo{Last_ack_recv: 60_000, Probes: 3}))
}
