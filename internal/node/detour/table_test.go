package detour

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const leader, deadNode = "far:1", "far:2"

// fakeNetwork has a node on the port 1 and a gateway on the port 9 of each host.
type fakeNetwork struct {
	mutex sync.Mutex
	// isCut stops the direct path to the host far, and relays holds the gateways that reach it.
	isCut        bool
	relays       map[string]bool
	lostSYNCount int
	tunnelCount  int
}

func (n *fakeNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *fakeNetwork) dialDirect(ctx context.Context, address string) (net.Conn, error) {
	var isLost bool
	n.update(func() {
		isLost = n.isCut && strings.HasPrefix(address, "far:") || n.lostSYNCount > 0
		n.lostSYNCount--
	})
	if isLost {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if address == deadNode {
		return nil, syscall.ECONNREFUSED
	}
	client, server := net.Pipe()
	go n.answerCommand(server, address)
	return client, nil
}

func (n *fakeNetwork) answerCommand(server net.Conn, address string) {
	defer server.Close()
	input, reply := make([]byte, 100), resp.AppendBulk(nil, "gateway_port:9")
	size, _ := server.Read(input)
	n.update(func() {
		switch command := string(input[:size]); {
		case !strings.Contains(command, "TUNNEL"):
			return
		case !n.relays[address]:
			reply = resp.AppendError(nil, "ERR timeout")
		case strings.Contains(command, deadNode):
			reply = resp.AppendError(nil, refusedCode)
		default:
			reply = resp.AppendSimpleString(nil, "OK")
		}
		n.tunnelCount++
	})
	_, _ = server.Write(reply)
}

// runWithTable gives test a function that checks an address as a gateway does for a silent connection, and returns its relay.
func runWithTable(t *testing.T, network *fakeNetwork, test func(table *Table, checkFor func(string, time.Duration) string)) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(t.Context(), Options{DialDirect: network.dialDirect, Logger: slog.New(slog.DiscardHandler)})
		test(table, func(address string, duration time.Duration) string {
			for range duration / (50 * time.Millisecond) {
				table.CheckAddress(address, func() []string { return []string{leader, "near:1", "third:1", "fourth:1"} })
				time.Sleep(50 * time.Millisecond)
			}
			synctest.Wait()
			return table.GetRelay(address)
		})
	})
}

func TestAddressUsesARelayOnlyWhileItsDirectPathIsDown(t *testing.T) {
	network := &fakeNetwork{relays: map[string]bool{"third:9": true}, lostSYNCount: 1}
	runWithTable(t, network, func(table *Table, checkFor func(string, time.Duration) string) {
		require.Empty(t, checkFor(leader, checkInterval))
		require.Empty(t, checkFor(deadNode, time.Second))

		network.update(func() { network.isCut = true })
		require.Equal(t, "third:9", checkFor(leader, minDirectWait))
		network.update(func() { network.relays = map[string]bool{"fourth:9": true} })
		require.Equal(t, "fourth:9", checkFor(leader, time.Second))

		network.update(func() { network.isCut = false })
		table.CheckAddress(leader, nil)
		synctest.Wait()
		require.Empty(t, table.GetRelay(leader))
	})
}

func TestDeadNodeDelaysNoDetourToItsMachine(t *testing.T) {
	runWithTable(t, &fakeNetwork{isCut: true, relays: map[string]bool{"third:9": true}}, func(table *Table, checkFor func(string, time.Duration) string) {
		checkFor(deadNode, time.Minute)
		_, err := table.DialAddress(context.Background(), deadNode)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.Equal(t, "third:9", table.GetRelay(deadNode))
		require.Equal(t, "third:9", checkFor(leader, minDirectWait))
	})
}

func TestSearchesForADeadMachineBackOff(t *testing.T) {
	network := &fakeNetwork{isCut: true}
	runWithTable(t, network, func(_ *Table, checkFor func(string, time.Duration) string) {
		require.Empty(t, checkFor(leader, time.Minute))
		network.update(func() { require.LessOrEqual(t, network.tunnelCount, 3*10) })
	})
}
