package eventloop_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

func TestInputLimitOfOneConnectionCanBeRaised(t *testing.T) {
	const limit = eventloop.MaxKeptInputSize + 1<<20
	loop, keptSize := looptest.Start(t), 0
	server := startServer(loop, eventloop.PriorityPeer, func(conn *eventloop.Conn, input []byte) int {
		conn.InputLimit, keptSize = limit, len(input)
		return 0
	})
	_, _ = dialServer(t, server.address).Write(make([]byte, limit+1))
	loop.WaitUntil("the connection is closed", func() bool { return len(server.handlers[0].closeErrors) == 1 })
	require.Equal(t, limit+1, keptSize)
}
