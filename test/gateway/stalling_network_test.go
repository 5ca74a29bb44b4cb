package gateway_test

import (
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// stallingNetwork forwards requests in small segments, so that a stall can begin within a pipeline or a command.
type stallingNetwork struct {
	t *testing.T
	// stall is locked while no request passes.
	stall sync.RWMutex
}

// startProxy returns an address that leads to target.
func (n *stallingNetwork) startProxy(target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	n.t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go n.forwardConnection(client.(*net.TCPConn), target)
		}
	}()
	return listener.Addr().String()
}

// forwardConnection ignores errors, which the client sees as a lost connection.
func (n *stallingNetwork) forwardConnection(client *net.TCPConn, target string) {
	const maxSegmentSize = 200
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = client.ReadFrom(server)
		client.Close()
	}()
	for buffer, random := make([]byte, maxSegmentSize), rand.New(rand.NewPCG(1, 1)); ; {
		size, err := client.Read(buffer[:1+random.IntN(maxSegmentSize)])
		if err != nil {
			return
		}
		_, _ = server.Write(buffer[:size])
		n.stall.RLock()
		n.stall.RUnlock() //nolint:staticcheck // It waits for the end of a stall.
	}
}
