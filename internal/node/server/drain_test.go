package server

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServerIsNotDrainedWhileTheKernelHoldsASmallReply(t *testing.T) {
	h := startHarness(t)
	dialer := net.Dialer{ControlContext: func(_ context.Context, _, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			require.NoError(t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2<<10))
		})
	}}
	socket, err := dialer.Dial("tcp", h.address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write(encodeCommands("ECHO "+strings.Repeat("x", 12<<10), "QUIT"))
	require.NoError(t, err)
	h.waitUntil("the close", func() bool {
		c, isAccepted := h.lastHandler.(*connection)
		return isAccepted && c.session.IsClosed() && c.socket.CountUnsent() == 0
	})
	var isDrained bool
	h.callOnLoop(func() { isDrained = h.server.IsDrained() })
	require.False(t, isDrained)
	_, err = io.ReadAll(socket)
	require.NoError(t, err)
	h.waitUntil("the drain", h.server.IsDrained)
}

func TestReplyLongAfterTheHandoverIsSentBeforeItsConnectionLeaves(t *testing.T) {
	h, states := startHarness(t), make(chan []byte, 1)
	client := h.connectClient()
	client.sendCommands("DEL b")
	h.waitForProposals(1)
	h.callOnLoop(func() {
		h.server.HandOverConnections(func(fd int, state []byte) {
			syscall.Close(fd)
			states <- state
		})
	})
	time.Sleep(maxFlushDelay) // The request outlasts this delay, which must not have begun.
	h.callOnLoop(func() { h.replica.completeWrites(1, nil) })
	require.False(t, bytes.HasPrefix(<-states, []byte{outputTag}), "the state has unsent replies")
	client.expectReplies(":0")
}
