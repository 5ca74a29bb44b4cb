package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestQueuedLocalCommandsCountAtTheirSizeInMemory(t *testing.T) {
	const commandCount, sliceHeaderSize, commandSize = 1000, 24, 40
	for _, arguments := range [][]string{{"PING"}, append([]string{"COMMAND", "INFO"}, slices.Repeat([]string{""}, 100)...)} {
		h := startHarness(t)
		_, c := h.connectWithHandler()
		var bufferSize, queuedCount int
		h.callOnLoop(func() {
			c.HandleInput(resp.AppendCommand(nil, "MULTI"))
			for range commandCount {
				c.HandleInput(resp.AppendCommand(nil, arguments...))
			}
			c.trackMemory()
			bufferSize, queuedCount = c.server.counters.BufferBytes, len(c.transaction.localCommands)
		})
		require.Equal(t, commandCount, queuedCount)
		require.GreaterOrEqual(t, bufferSize, commandCount*(commandSize+sliceHeaderSize*len(arguments)), arguments[0])
	}
}
