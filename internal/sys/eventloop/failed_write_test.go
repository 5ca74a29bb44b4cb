package eventloop_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

func TestInputBeforeTheRemoteCloseOutlastsAFailedWrite(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		loop, input := looptest.Start(t), ""
		handler := &testHandler{onInput: func(_ *eventloop.Conn, data []byte) int {
			input += string(data)
			return len(data)
		}}
		accept := func(conn *eventloop.Conn) eventloop.Handler {
			handler.conn, conn.ReadsAfterRemoteClose = conn, true
			return handler
		}
		var closeRemote func()
		if isLocal {
			sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			require.NoError(t, err)
			loop.Execute(func() { err = loop.AdoptLocalConn(sockets[0], false, accept) })
			require.NoError(t, err)
			closeRemote = func() { _, _ = unix.Write(sockets[1], []byte("last")); _ = unix.Close(sockets[1]) }
		} else {
			remote := dialServer(t, loop.ListenOnFreePort(eventloop.PriorityClient, accept))
			require.NoError(t, remote.SetLinger(0))
			closeRemote = func() { _, _ = remote.Write([]byte("last")); _ = remote.Close() }
		}
		loop.WaitUntil("the connection opens", func() bool { return handler.conn != nil })
		loop.Execute(func() {
			closeRemote()
			echoInput(handler.conn, []byte("request"))
		})
		loop.WaitUntil("the connection closes", func() bool { return len(handler.closeErrors) > 0 })
		require.Equal(t, "last", input, "isLocal %v", isLocal)
	}
}
