package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferredReplyOutlastsTheEndOfInput(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.replica.pendingKey = "b" })
	client := h.connectClient()
	client.sendCommands("CLIENT DEFER maybe", "CLIENT DEFER ON", "GET b", "GET {b}2", "MGET {b}2 b", "PING")
	require.NoError(t, client.socket.CloseWrite())
	client.expectReplies("-ERR mode ... must be ON or OFF", "+OK", "?[]", "nil", "?[]", "+PONG")
	h.waitForReadWaiters(1)
	h.callOnLoop(func() { h.replica.completeReads(1, nil) })
	client.expectReplies("@[]", "nil", "@[]", "*[nil nil]")
}

func TestResetRestoresTheOrderOfReplies(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.replica.pendingKey = "b" })
	client := h.connectClient()
	client.sendCommands("CLIENT DEFER ON", "RESET", "GET b", "PING")
	h.waitForReadWaiters(1)
	h.callOnLoop(func() { h.replica.completeReads(1, nil) })
	client.expectReplies("+OK", "+RESET", "nil", "+PONG")
}
