package eventloop_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

// The process stops in the handler of the first client. A peer's message and then another request arrive meanwhile.
func TestPeerInputPrecedesLaterRequestWithinIteration(t *testing.T) {
	loop := looptest.Start(t)
	var order []byte
	var sockets []net.Conn
	recordInput := func(_ *eventloop.Conn, input []byte) int {
		if order = append(order, input...); len(order) == 1 {
			for index, text := range []string{"p", "2", "2"} {
				_, _ = sockets[index].Write([]byte(text))
				time.Sleep(50 * time.Millisecond) // The kernel may defer loopback delivery.
			}
		}
		return len(input)
	}
	clientServer, peerServer := startServer(loop, eventloop.PriorityClient, recordInput), startServer(loop, eventloop.PriorityPeer, recordInput)
	dialed := []net.Conn{dialServer(t, peerServer.address), dialServer(t, clientServer.address), dialServer(t, clientServer.address)}
	loop.WaitUntil("all are accepted", func() bool { return len(clientServer.handlers) == 2 && len(peerServer.handlers) == 1 })
	loop.Execute(func() {
		sockets = dialed
		for _, client := range sockets[1:] {
			_, _ = client.Write([]byte("1"))
		}
		time.Sleep(50 * time.Millisecond)
	})
	loop.WaitUntil("all input has arrived", func() bool { return len(order) == 5 })
	require.Equal(t, "1p122", string(order))
}

func TestLaggingLoopReadsAPeerRepeatedly(t *testing.T) {
	const totalSize, singleReadSize = 8 << 20, 256 << 10
	loop := looptest.Start(t)
	var receivedSize, iterationSize, maxIterationSize int
	endIteration := func() {
		maxIterationSize, iterationSize = max(maxIterationSize, iterationSize), 0
		time.Sleep(60 * time.Millisecond)
	}
	server := startServer(loop, eventloop.PriorityPeer, func(conn *eventloop.Conn, input []byte) int {
		// Tasks run after the input of peers, in the same iteration.
		if iterationSize == 0 {
			conn.GetLoop().Post(endIteration)
		}
		receivedSize, iterationSize = receivedSize+len(input), iterationSize+len(input)
		return len(input)
	})
	_, err := dialServer(t, server.address).Write(make([]byte, totalSize))
	require.NoError(t, err)
	loop.WaitUntil("all input has arrived", func() bool { return receivedSize == totalSize && iterationSize == 0 })
	require.Greater(t, maxIterationSize, 2*singleReadSize)
}
