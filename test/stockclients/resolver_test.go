package stockclients

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/dnstest"
)

// slowLookupDuration exceeds the first attempts' timeouts.
const slowLookupDuration = 2500 * time.Millisecond

// The host "PORT.resolver.test." has the addresses that a connection to PORT on loopback receives.
// The drivers in testdata replace their resolvers likewise.
func init() {
	net.DefaultResolver = dnstest.NewResolver(func(port string) []string {
		socket, err := net.Dial("tcp", "127.0.0.1:"+port)
		if err != nil {
			return nil
		}
		defer socket.Close()
		text, _ := io.ReadAll(socket) // a lookup without addresses fails
		return strings.Fields(string(text))
	})
}

// namedNode is a mock node whose address has a host name.
type namedNode struct {
	*mockNode
	// lookup is a func() string that returns the addresses of the host, separated by spaces.
	lookup atomic.Value
}

func startNamedNode(t *testing.T) *namedNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	node, host := &namedNode{mockNode: startMockGateways(t, 1)[0]}, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port, ".resolver.test.")
	node.address = fmt.Sprint(host, ":", node.port)
	node.lookup.Store(func() string { return "127.0.0.1" })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				_, _ = io.WriteString(socket, node.lookup.Load().(func() string)()) // the store may be closed
			}()
		}
	}()
	return node
}

func TestStoreStartsWhileLookupsExceedTheDialTimeout(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startNamedNode(t)
		node.lookup.Store(func() string { time.Sleep(slowLookupDuration); return "127.0.0.1" })
		requireApproval(t, openStore(node.mockNode), 90)
	})
}

func TestStoreTriesEachAddressOfAHost(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startNamedNode(t)
		node.lookup.Store(func() string { return "127.0.0.77 127.0.0.1" })
		requireApproval(t, openStore(node.mockNode), 90)
	})
}

// The host moves, and another cluster takes its address before the lookups change.
func TestForeignClusterAtAStaleAddressIsNotUsed(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node, moved := startNamedNode(t), startMockGateways(t, 1)[0]
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.78:", node.port))
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go moved.acceptConnections(listener)
		s := openStore(node.mockNode)
		node.becomeForeign(t, 10, func() { node.lookup.Store(func() string { return "127.0.0.78" }) })
		requireApproval(t, s, 90)
		requireRead(t, s)
	})
}
