package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestPagesOfAStreamReadCountAsBufferMemory(t *testing.T) {
	h := startHarness(t)
	_, c := h.connectWithHandler()
	const streamCount, limit = 64, 2 << 20
	page := resp.AppendCommand([]byte("*3\r\n+0-0\r\n+0-0\r\n"), strings.Repeat("x", maxFeedPageSize))
	read := &streamRead{connection: c, keys: make([][]byte, streamCount), pendingCount: streamCount}
	var bufferSize int
	h.callOnLoop(func() {
		c.streamRead, c.server.settings.MaxBufferMemory = read, limit
		for index := range streamCount - 1 {
			read.addPage(nil, index, page)
			c.trackMemory()
		}
		bufferSize = c.server.counters.BufferBytes
	})
	require.Greater(t, bufferSize, limit/2)
	require.Less(t, len(read.streams), limit)
}
