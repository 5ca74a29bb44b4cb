package eventloop_test

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

func TestCutClientsExchangeNothingUntilTheCutEnds(t *testing.T) {
	const timeout = 100 * time.Millisecond
	loop, receivedSize := looptest.Start(t), 0
	server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, input []byte) int {
		receivedSize += len(input)
		return echoInput(conn, input)
	})
	client, peer := dialServer(t, server.address), dialServer(t, startServer(loop, eventloop.PriorityPeer, echoInput).address)
	writeText(t, client, "a")
	expectText(t, client, "a")

	loop.Execute(func() {
		loop.SetClientsCut(true)
		echoInput(server.handlers[0].conn, []byte("b"))
	})
	writeText(t, client, "c")
	require.NoError(t, client.SetReadDeadline(time.Now().Add(timeout)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	for _, address := range []string{server.address, startServer(loop, eventloop.PriorityClient, echoInput).address} {
		_, err = net.DialTimeout("tcp", address, timeout)
		require.True(t, os.IsTimeout(err), "expected a timeout, actual %v", err)
	}
	writeText(t, peer, "d")
	expectText(t, peer, "d")

	var actualSize int
	loop.Execute(func() {
		actualSize = receivedSize
		loop.SetClientsCut(false)
	})
	require.Equal(t, len("a"), actualSize)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(looptest.Timeout)))
	expectText(t, client, "bc")
}
