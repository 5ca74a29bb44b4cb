package eventloop

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
)

type closeRecorder chan error

func (closeRecorder) HandleInput(input []byte) int { return len(input) }
func (r closeRecorder) HandleClose(err error)      { r <- err }

// dropInboundPackets makes socket answer nothing, like one on a host that has lost power.
func dropInboundPackets(t *testing.T, socket net.Conn) {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
	require.NoError(t, err)
}

// divideFailureTimeouts shortens the timeouts that a connection has inherited, and enables none.
func divideFailureTimeouts(t *testing.T, conn *Conn, divisor int) {
	for _, option := range []int{unix.TCP_USER_TIMEOUT, unix.TCP_KEEPIDLE} {
		value, err := unix.GetsockoptInt(conn.fd, unix.IPPROTO_TCP, option)
		assert.NoError(t, err)
		assert.NoError(t, unix.SetsockoptInt(conn.fd, unix.IPPROTO_TCP, option, value/divisor))
	}
}

func TestOnlyConnectionsOfUnreachableHostsAreClosed(t *testing.T) {
	t.Parallel()
	loop, err := New()
	require.NoError(t, err)
	accepted, closeErrors := make(chan *Conn, 3), make(closeRecorder, 3)
	listener, err := loop.Listen("127.0.0.1:0", PriorityClient, func(conn *Conn) Handler {
		divideFailureTimeouts(t, conn, 30)
		accepted <- conn
		return closeErrors
	})
	require.NoError(t, err)
	go func() { assert.NoError(t, loop.Run(func() time.Duration { return Forever })) }()
	defer loop.Stop()
	dialListener := func() (net.Conn, *Conn) {
		socket, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", listener.GetAddress())
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		return socket, <-accepted
	}
	sendReply := func(conn *Conn) {
		loop.Post(func() {
			conn.Output = append(conn.Output, 1)
			conn.MarkDirty()
		})
	}
	reachableSocket, reachableConn := dialListener()
	idleSocket, _ := dialListener()
	busySocket, busyConn := dialListener()
	dropInboundPackets(t, idleSocket)
	dropInboundPackets(t, busySocket)
	sendReply(busyConn)

	for closeCount := range 2 {
		select {
		case err := <-closeErrors:
			require.ErrorIs(t, err, unix.ETIMEDOUT)
		case <-time.After(20 * time.Second):
			t.Fatalf("expected 2 closed connections, actual %d", closeCount)
		}
	}
	sendReply(reachableConn)
	_, err = io.ReadFull(reachableSocket, make([]byte, 1))
	require.NoError(t, err)
}

func TestBacklogShrinksOnlyWhileTheQueueStaysOccupied(t *testing.T) {
	loop, err := New()
	require.NoError(t, err)
	defer loop.Close()
	listener, err := loop.Listen("127.0.0.1:0", PriorityClient, func(*Conn) Handler { return closeRecorder(nil) })
	require.NoError(t, err)
	readInfo := func() *unix.TCPInfo {
		info, err := unix.GetsockoptTCPInfo(listener.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		return info
	}
	acceptAndReadBacklog := func() uint32 {
		listener.acceptConns(unix.EPOLLIN)
		return readInfo().Sacked
	}
	for range 3 * maxAcceptCount {
		socket, err := net.Dial("tcp", listener.GetAddress())
		require.NoError(t, err)
		defer socket.Close()
	}
	clocktest.WaitUntil(t, 20*time.Second, "all connections are queued", func() bool { return readInfo().Unacked == 3*maxAcceptCount })
	initialBacklog := readInfo().Sacked
	require.Equal(t, initialBacklog, acceptAndReadBacklog())
	time.Sleep(overloadDelay)
	require.Equal(t, min(initialBacklog, overloadBacklog), acceptAndReadBacklog())
	require.Equal(t, initialBacklog, acceptAndReadBacklog())
}

// The kernel reports the listener in every fifth iteration (journal/bugs/busy-loop-starves-its-listener.md).
func TestKnownIssueBusyLoopStarvesItsListener(t *testing.T) {
	const queuedCount, passCount, iterationsPerPass = 100, 4, 5
	loop, err := New()
	require.NoError(t, err)
	defer loop.Close()
	acceptedCount := 0
	listener, err := loop.Listen("127.0.0.1:0", PriorityClient, func(*Conn) Handler {
		acceptedCount++
		return make(closeRecorder, 1)
	})
	require.NoError(t, err)
	for range queuedCount {
		socket, err := net.Dial("tcp", listener.GetAddress())
		require.NoError(t, err)
		defer socket.Close()
	}
	clocktest.WaitUntil(t, 20*time.Second, "all connections are queued", func() bool {
		info, err := unix.GetsockoptTCPInfo(listener.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err == nil && info.Unacked == queuedCount
	})
	for range iterationsPerPass*maxEventCount - 1 {
		fd, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
		require.NoError(t, err)
		defer closeDescriptor(fd)
		require.NoError(t, loop.WatchReadable(fd, func() {}))
	}
	iterationCount, wasLagging := 0, false
	require.NoError(t, loop.Run(func() time.Duration {
		if iterationCount++; iterationCount == passCount*iterationsPerPass {
			loop.Stop()
		}
		wasLagging = wasLagging || loop.IsLagging()
		time.Sleep(2500 * time.Microsecond)
		return 0
	}))
	if wasLagging {
		t.Skip("the host has delayed an iteration by slowIterationDuration, which raises the limit to maxLaggingAcceptCount")
	}
	require.LessOrEqual(t, acceptedCount, passCount*maxAcceptCount, "the known issue is fixed: expect queuedCount connections")
}
