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

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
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
	go answerInfo(server)
	return client, nil
}

func answerInfo(server net.Conn) {
	defer server.Close()
	_, _ = server.Read(make([]byte, 100))
	_, _ = server.Write(resp.AppendBulk(nil, "gateway_port:9"))
}

func (n *fakeNetwork) canRelay(_ context.Context, relay, _ string) (canRelay bool) {
	n.update(func() { n.tunnelCount, canRelay = n.tunnelCount+1, n.relays[relay] })
	return canRelay
}

// runWithTable gives test a function that checks an address as a gateway does for a silent connection, and returns its relay.
func runWithTable(t *testing.T, network *fakeNetwork, test func(table *Table, checkFor func(string, time.Duration) string)) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(t.Context(), Options{DialDirect: network.dialDirect, Logger: slog.New(slog.DiscardHandler)})
		table.canRelay = network.canRelay
		test(table, func(address string, duration time.Duration) string {
			for range duration / (50 * time.Millisecond) {
				table.CheckAddress(address, func() Candidates { return Candidates{Nodes: []string{leader, "near:1", "third:1", "fourth:1"}} })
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

func TestSearchTriesTheSeedsIfNoListedMemberCanRelay(t *testing.T) {
	network := &fakeNetwork{isCut: true, relays: map[string]bool{"unlisted:9": true}}
	runWithTable(t, network, func(table *Table, checkFor func(string, time.Duration) string) {
		table.options.ListSeeds = func() []string { return []string{leader, "near:1", "unlisted:1"} }
		require.Equal(t, "unlisted:9", checkFor(leader, 3*time.Second))
	})
}

func TestChecksOfASilentButReachableNodeBackOff(t *testing.T) {
	network := &fakeNetwork{relays: map[string]bool{"third:9": true}}
	runWithTable(t, network, func(_ *Table, checkFor func(string, time.Duration) string) {
		require.Empty(t, checkFor(leader, 20*time.Second))
		dialCount := -network.lostSYNCount
		require.LessOrEqual(t, dialCount, 7)
		network.update(func() { network.isCut = true })
		require.Equal(t, "third:9", checkFor(leader, maxCheckDelay+minDirectWait))
	})
}

func TestAddressesReturnToTheDirectPathOneAtATime(t *testing.T) {
	network := &fakeNetwork{isCut: true, relays: map[string]bool{"third:9": true}}
	runWithTable(t, network, func(table *Table, checkFor func(string, time.Duration) string) {
		require.Equal(t, []string{"third:9", "third:9"}, []string{checkFor(leader, time.Second), checkFor(deadNode, time.Second)})
		network.update(func() { network.isCut = false })
		for _, expected := range []string{"third:9", ""} {
			table.CheckAddress(leader, nil)
			table.CheckAddress(deadNode, nil)
			time.Sleep(2 * checkInterval)
			require.Equal(t, expected, table.GetRelay(leader)+table.GetRelay(deadNode))
		}
	})
}

func TestRelayThatFindsADeadNodeStillCounts(t *testing.T) {
	cluster := &topology.Cluster{Nodes: []topology.Node{{Host: "far", ClientPort: 2}}}
	relay := &Relay{DialDirect: new(fakeNetwork).dialDirect, LoadCluster: func() (*topology.Cluster, error) { return cluster, nil }, MaxTunnelCount: 10}
	table := NewTable(t.Context(), Options{Logger: slog.New(slog.DiscardHandler), DialDirect: func(_ context.Context, address string) (net.Conn, error) {
		if address != "third:9" {
			return nil, syscall.ECONNREFUSED
		}
		pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
		go func() {
			command := make([]byte, len(resp.AppendCommand(nil, "CLIENT", "TUNNEL")))
			for size := -1; size < 0; time.Sleep(time.Millisecond) {
				size, _ = syscall.Read(pair[1], command)
			}
			relay.ServeSession(t.Context(), pair[1], nil)
		}()
		return newFileConn(pair[0]), err
	}})
	require.True(t, table.testRelay(t.Context(), "third:9", deadNode))
	require.False(t, table.testRelay(t.Context(), "third:9", "other:1"))
	for relay, expected := range map[string]string{"third:9": "third:9", "dead:9": ""} {
		table.setRelay(deadNode, relay)
		_, err := table.OpenSocket(relay, deadNode)
		require.Error(t, err)
		require.Equal(t, expected, table.GetRelay(deadNode))
	}
}

func TestSearchesForADeadMachineBackOff(t *testing.T) {
	network := &fakeNetwork{isCut: true}
	runWithTable(t, network, func(_ *Table, checkFor func(string, time.Duration) string) {
		require.Empty(t, checkFor(leader, time.Minute))
		network.update(func() { require.LessOrEqual(t, network.tunnelCount, 3*10) })
	})
}
