package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferredReadKeepsItsOrderInTheFastPathAndDelaysTheClose(t *testing.T) {
	h := startHarness(t)
	client, handler := h.connectWithHandler()
	h.callOnLoop(func() { h.replica.pendingKey = "b" })
	client.runScript(`CLIENT UNORDERED => +OK
		GET b => -DEFERRED
		GET c => nil
		SET c 1 => -ERR a connection cannot write after CLIENT UNORDERED`)
	h.callOnLoop(func() { h.replica.pendingKey = "" })
	client.runScript("GET b => -DEFERRED")
	require.NoError(t, client.socket.CloseWrite())
	h.waitUntil("the end of the input", func() bool { return handler.isEnding })
	h.callOnLoop(func() { h.replica.completeReads(1, nil) })
	client.expectReplies("-RESUMED 1", "nil", "-RESUMED 2", "nil", "EOF")
}

func TestResumedReadsContinueAcrossQuotas(t *testing.T) {
	const readCount = 20
	h, value := startHarness(t), strings.Repeat("v", 512<<10)
	client := h.connectClient()
	client.sendCommands("SET b " + value)
	h.waitForProposals(1)
	h.callOnLoop(func() {
		h.replica.completeWrites(1, nil)
		h.replica.pendingKey = "b"
	})
	client.expectReplies("+OK")
	client.runScript("CLIENT UNORDERED => +OK")
	client.sendCommands(slices.Repeat([]string{"MGET b b b b"}, readCount)...)
	client.expectReplies(slices.Repeat([]string{"-DEFERRED"}, readCount)...)
	h.callOnLoop(func() {
		h.replica.completeReads(readCount, nil)
		require.Less(t, h.lastHandler.(*connection).socket.CountUnsent(), 8*len(value))
	})
	for number := 1; number <= readCount; number++ {
		client.expectReplies(fmt.Sprint("-RESUMED ", number), fmt.Sprint("*", slices.Repeat([]string{value}, 4)))
	}
}
