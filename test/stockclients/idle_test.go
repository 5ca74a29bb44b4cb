package stockclients

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// startMockCluster returns the only node of each shard.
func startMockCluster(t *testing.T, shardCount int) []*mockNode {
	nodes, encoded := startMockShard(t, shardCount), fmt.Sprintf("*%d\r\n", shardCount)
	for index, node := range nodes {
		slots := slot.NewEvenMap(shardCount).GetSlots(index)[0]
		encoded += fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*3\r\n%s:%d\r\n%s", slots.First, slots.Last, encodeBulk("127.0.0.1"), node.port, encodeBulk(node.address))
	}
	for _, node := range nodes {
		node.slotMap.Store(encoded)
	}
	return nodes
}

func countOpenSockets(nodes ...*mockNode) (openCount int) {
	for _, node := range nodes {
		for socket := range node.sockets.Range {
			if socket.(net.Conn).SetDeadline(time.Time{}) == nil {
				openCount++
			}
		}
	}
	return openCount
}

// readConcurrently makes node withhold its replies until readCount reads of key have arrived.
func readConcurrently(t *testing.T, s store, node *mockNode, key string, readCount int64) {
	var arrivalCount atomic.Int64
	ctx, allArrived := testcluster.NewContext(t), make(chan struct{})
	node.setScript(func(command []string) string {
		if command[0] == "GET" {
			if arrivalCount.Add(1) == readCount {
				close(allArrived)
			}
			select {
			case <-allArrived:
			case <-ctx.Done():
			}
		}
		return replyAsLeader
	})
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() {
			actual, err := s.Get(ctx, key)
			assert.Equal(t, []any{key, nil}, []any{actual, err})
		})
	}
	reads.Wait()
}

func TestRedisPyStoreLimitsItsIdleSockets(t *testing.T) {
	const shardCount, readCount, maxIdleCount = 40, 16, 512
	for _, entry := range findInstalledLibraries(t) {
		if entry.name != "redis-py" {
			continue
		}
		nodes, keys, slotMap := startMockCluster(t, shardCount), map[int]string{}, slot.NewEvenMap(shardCount)
		for number := 0; len(keys) < shardCount; number++ {
			keys[slotMap.FindKeyShard(fmt.Append(nil, number))] = fmt.Sprint(number)
		}
		s := entry.open(t, []string{nodes[0].address})
		t.Cleanup(func() { s.Close() })
		for index, node := range nodes {
			readConcurrently(t, s, node, keys[index], readCount)
		}
		testcluster.WaitUntil(t, func() error {
			if actual := countOpenSockets(nodes...); actual > maxIdleCount {
				return fmt.Errorf("expected at most %d open sockets, actual %d", maxIdleCount, actual)
			}
			return nil
		})
		require.NotZero(t, countOpenSockets(nodes[shardCount/2:]...), "the recently used nodes must keep sockets")
		readConcurrently(t, s, nodes[0], keys[0], readCount)
	}
}
