package client

import (
	"bytes"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/dnstest"
)

func TestConnectionsOpenWhileLookupsFailOrHang(t *testing.T) {
	for _, isHanging := range []bool{false, true} {
		var isDown atomic.Bool
		resolver := dnstest.NewResolver(func(string) []string {
			if !isDown.Load() {
				return []string{"127.0.0.1"}
			}
			if isHanging {
				<-t.Context().Done()
			}
			return nil
		})
		node := startMockCluster(t, 1, 1)[0][0]
		node.mutex.Lock()
		node.slotMap = bytes.ReplaceAll(node.slotMap, []byte("127.0.0.1"), []byte("node.test."))
		node.mutex.Unlock()
		client, err := dialWithResolver(t.Context(), Options{AllowAnyIncarnation: true, Addresses: []string{strings.Replace(node.address, "127.0.0.1", "node.test.", 1)}}, resolver)
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		isDown.Store(true)
		node.setScript(scriptCommand("DEBIT", closeConnection, "*2\r\n:1\r\n:90\r\n"))
		actual, err := client.DebitWithID(t.Context(), "card", 10, "swipe")
		require.NoError(t, err)
		require.Equal(t, Decision{IsApproved: true, Remaining: 90}, actual)
	}
}

func TestSlowLookupReplacesTheLastAddress(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	_, port, _ := net.SplitHostPort(node.address)
	former, err := net.Listen("tcp", "127.0.0.78:"+port)
	require.NoError(t, err)
	defer former.Close()
	dialer := hostDialer{resolver: dnstest.NewResolver(func(string) []string {
		time.Sleep(3 * staleAddressDelay)
		return []string{"127.0.0.1"}
	})}
	dialer.lastIPs.Store("node.test.", "127.0.0.78")
	waitUntil(t, "a dial reaches the current address", func() bool {
		socket, err := dialer.dialWithFallback(t.Context(), "node.test.:"+port)
		return err == nil && socket.Close() == nil && socket.RemoteAddr().String() == node.address
	})
}
