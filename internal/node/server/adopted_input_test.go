package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestAdoptedInputAboveTheBufferLimitEvictsNoConnection(t *testing.T) {
	const bufferLimit, writeCount = 8 << 20, 200
	h := startCommittingHarness(t, func(options *Options) { options.MaxBufferMemory = bufferLimit })
	commands := slices.Repeat([]string{"SET b " + strings.Repeat("v", 2*bufferLimit/writeCount)}, writeCount)
	state := connectionState{version: resp.Version2, keptInput: string(encodeCommands(commands...))}
	client := h.connectClient()
	client.runScript("PING => +PONG")
	h.callOnLoop(func() {
		fd, _, err := h.lastHandler.(*connection).socket.DetachSocket()
		require.NoError(t, err)
		require.NoError(t, h.server.AdoptConnection(h.loop, fd, connectionStateFields.AppendFields(nil, &state)))
	})
	client.expectReplies(slices.Repeat([]string{"+OK"}, writeCount)...)
}
