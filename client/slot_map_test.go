package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// buildTable gives the nth of len(owners) equal slot ranges to the shard owners[n].
func buildTable(t *testing.T, shards [][]*mockNode, owners []int) *routing.Table {
	data := resp.AppendArrayHeader(nil, len(owners))
	for slots, index := range slot.NewEvenMap(len(owners)).IterateRanges() {
		port := shards[owners[index]][0].listener.Addr().(*net.TCPAddr).Port
		data = fmt.Appendf(data, "*3\r\n:%d\r\n:%d\r\n*4\r\n+127.0.0.1\r\n:%d\r\n+id\r\n*2\r\n+shard\r\n+%d\r\n", slots.First, slots.Last, port, owners[index])
	}
	reply, _, err := resp.ParseReply(data)
	require.NoError(t, err)
	table, err := routing.ParseTable(reply, "")
	require.NoError(t, err)
	return table
}

func TestClientRoutesByShardNumberInAnySlotMap(t *testing.T) {
	shards := startMockCluster(t, 4, 1)
	client, err := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: []string{shards[0][0].address}})
	require.NoError(t, err)
	defer client.Close()
	previous := client.layout.Load().shards

	owners := []int{3, 0, 2, 3} // Shard 0 exchanges its slots, 1 has none, 2 keeps its own, and 3 gains a second range.
	layoutObserver{client}.AdoptTable(buildTable(t, shards, owners))
	require.Equal(t, 3, client.CountShards())
	for index := range 40 {
		key := fmt.Sprint("key", index)
		expected := owners[slot.ComputeSlot([]byte(key))*len(owners)/slot.Count]
		require.Equal(t, expected, client.FindShard(key))
		_, err := client.Execute(t.Context(), "GET", key)
		require.NoError(t, err)
		require.Contains(t, shards[expected][0].getCommands("GET"), []string{"GET", key})
		require.Same(t, previous[expected], client.selectShard([]byte(key)), "shard %d must keep its router", expected)
	}
	keyCount, err := client.CountKeys(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, keyCount, "each shard reports one key, and must be counted once")
}

func TestRequestsFollowTheirSlotsWhileCallersCancel(t *testing.T) {
	shards := startMockCluster(t, 2, 1)
	dialed := dialMock(t, shards[0][0], Options{})
	client := &Client{options: dialed.options, clock: dialed.clock, tracker: dialed.tracker, paths: dialed.paths} // Only the test changes its layout.
	client.layout.Store(client.newLayout(dialed.layout.Load().table, &layout{}))
	defer func() {
		for _, shard := range client.layout.Load().listAllShards() {
			shard.close(ErrClosed)
		}
		client.goroutines.Wait()
	}()
	for _, nodes := range shards {
		nodes[0].setScript(scriptCommand("GET", "-TRYAGAIN\r\n"))
	}
	var callers sync.WaitGroup
	for index := range 200 {
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index)*time.Millisecond)
			defer cancel()
			_, _, err := client.Get(ctx, fmt.Sprint("key", index))
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
	var isDone atomic.Bool
	go func() {
		callers.Wait()
		isDone.Store(true)
	}()
	tables := []*routing.Table{buildTable(t, shards, []int{0, 1}), buildTable(t, shards, []int{1, 0}), buildTable(t, shards, []int{1})}
	for index := 0; !isDone.Load(); index++ {
		layoutObserver{client}.AdoptTable(tables[index%len(tables)])
		time.Sleep(time.Millisecond)
	}
}
