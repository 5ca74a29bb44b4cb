package server

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAConnectionWithoutReadsIsMuted(t *testing.T) {
	h := startCommittingHarness(t)
	sendWrites := func(client *testClient, writeCount int) {
		client.sendCommands(slices.Repeat([]string{"SET b 1"}, writeCount)...)
		client.expectReplies(slices.Repeat([]string{"+OK"}, writeCount)...)
	}
	writer := h.connectClient()
	sendWrites(writer, minWriteOnlyCount)
	var handler *connection
	h.callOnLoop(func() { handler = h.lastHandler.(*connection) })
	var readers []*testClient
	for _, read := range []string{"GET b", "EXISTS key"} {
		reader := h.connectClient()
		sendWrites(reader, minWriteOnlyCount)
		reader.sendCommands(read)
		reader.readReply()
		readers = append(readers, reader)
	}
	h.callOnLoop(func() { h.loop.MutePassiveConns(time.Hour) })
	writer.sendCommands("SET b 2")
	for _, reader := range readers {
		sendWrites(reader, minWriteOnlyCount)
		sendWrites(reader, 1)
	}
	var writeCount int
	h.callOnLoop(func() {
		writeCount = handler.node.writeOnlyCount
		h.loop.MutePassiveConns(0)
	})
	require.Equal(t, minWriteOnlyCount, writeCount)
	writer.expectReplies("+OK")
}
