package stockclients

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/dnstest"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// addressExpiryDelay exceeds the time for which the examples take the result of a lookup as current, and their dial timeout.
const addressExpiryDelay = 2500 * time.Millisecond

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

// namedNode is a mock node whose address and slot map have a host name.
type namedNode struct {
	*mockNode
	// lookup is a func() string that returns the addresses of the host, separated by spaces.
	lookup atomic.Value
}

func startNamedNode(t *testing.T) *namedNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	node, host := &namedNode{mockNode: startMockShard(t, 1)[0]}, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port, ".resolver.test.")
	node.address = fmt.Sprint(host, ":", node.port)
	node.slotMap.Store(strings.Replace(node.slotMap.Load().(string), encodeBulk("127.0.0.1"), encodeBulk(host), 1))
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
		node.lookup.Store(func() string { time.Sleep(addressExpiryDelay); return "127.0.0.1" })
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

func TestStoreReconnectsWhileLookupsFailOrHang(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startNamedNode(t)
		s := openStore(node.mockNode)
		for _, lookup := range []func() string{func() string { return "" }, func() string { <-t.Context().Done(); return "" }} {
			node.lookup.Store(lookup)
			time.Sleep(addressExpiryDelay)
			node.closeSockets()
			requireApproval(t, s, 90)
			requireRead(t, s)
		}
	})
}

// The host moves, another cluster takes its address, and lookups end only after that cluster has had several connections.
func TestForeignClusterAtAStaleAddressIsNotUsed(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node, moved := startNamedNode(t), startMockShard(t, 1)[0]
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.78:", node.port))
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		moved.slotMap.Store(node.slotMap.Load())
		go moved.acceptConnections(listener)
		s := openStore(node.mockNode)

		lookupContext, endLookups := context.WithCancel(testcluster.NewContext(t))
		defer endLookups()
		node.lookup.Store(func() string { <-lookupContext.Done(); return "127.0.0.78" })
		node.setResult(closeConnection)
		node.closeSockets()
		time.Sleep(2 * addressExpiryDelay)
		var infoCount, misdirectedCount atomic.Int64
		node.setScript(func(command []string) string {
			if command[0] == "GET" || isDebit(command) {
				misdirectedCount.Add(1)
			} else if command[0] == "INFO" && infoCount.Add(1) == 10 {
				endLookups()
			}
			return map[string]string{"INFO": encodeBulk("cluster_id:red\r\n")}[command[0]]
		})
		readResult := make(chan error, 1)
		go func() {
			_, err := s.Get(testcluster.NewContext(t), "card")
			readResult <- err
		}()
		requireApproval(t, s, 90)
		require.NoError(t, <-readResult)
		require.Zero(t, misdirectedCount.Load())
	})
}
