package proxy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv/kvtest"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const shardCount = 13

type unlimitedClient struct{ session.Connection }

func (unlimitedClient) DeferBulkRead(int) bool { return false }

func findShard(key []byte) int { return slot.FindShard(slot.ComputeSlot(key), shardCount) }

// connectToLeaders returns a connection to leaders in which each of keys is its own value.
func connectToLeaders(t testing.TB, keyCount int) (c *Connection, keys [][]byte) {
	var states [shardCount]*kv.State
	var pages [shardCount]sharedread.Page
	machine := NewMachine(Options{ShardCount: shardCount, Clock: clock.System{}})
	for shard := range states {
		memory := kvtest.Memory{}
		states[shard] = kv.NewSeededState(uint64(shard))
		states[shard].ShareKeys(kv.NewArena(memory))
		reader := sharedread.NewReader(sharedread.Options{Page: &pages[shard], Memory: memory, IsNodeAlive: func() bool { return true }})
		machine.AddNode(NodeOptions{Shard: shard, Reader: reader, Feedback: new(Feedback)})
	}
	for number := range keyCount {
		keys = append(keys, fmt.Appendf(nil, "card:%011d", number))
		command := kv.Command{Op: kv.OpSet, Keys: keys[number:], Values: keys[number:]}
		require.NoError(t, states[findShard(keys[number])].ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
	}
	for shard, state := range states {
		pages[shard].PublishLease(&sharedread.Lease{Term: 1, Table: state.GetTableID(), Expiry: clock.System{}.Now().Add(time.Hour)})
		state.PublishKeys()
	}
	return machine.NewConnection(nil, unlimitedClient{}), keys
}

func TestBatchSpansShardsAndOmitsOneThatDeclinesTheLease(t *testing.T) {
	c, keys := connectToLeaders(t, MaxBatchSize-1)
	var expected []byte
	for _, key := range keys {
		expected = resp.AppendBulk(expected, key)
	}
	actual, replyEnds := c.AppendGetReplies(nil, resp.Version3, append(keys, []byte("missing")), math.MaxInt, false)
	require.Len(t, replyEnds, MaxBatchSize)
	require.Equal(t, string(expected)+"_\r\n", string(actual))

	c.ProbeLease(findShard(keys[1]), false)
	_, replyEnds = c.AppendGetReplies(nil, resp.Version3, keys, math.MaxInt, false)
	size := len(expected) / len(keys)
	require.Equal(t, []int{size}, replyEnds)
	_, replyEnds = c.AppendGetReplies(nil, resp.Version3, [][]byte{keys[0], keys[1], keys[0]}, math.MaxInt, true)
	require.Equal(t, []int{size, size, 2 * size}, replyEnds)
}

func BenchmarkAppendGetReplies(b *testing.B) {
	c, keys := connectToLeaders(b, 1<<18)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	var input []byte
	for _, key := range keys {
		input = append(input, key...)
	}
	for index, key := range keys {
		keys[index] = input[index*len(key):][:len(key)]
	}
	for _, batchSize := range []int{1, 16, MaxBatchSize} {
		b.Run(fmt.Sprint(batchSize), func(b *testing.B) {
			var output []byte
			for start := 0; b.Loop(); start = (start + batchSize) % len(keys) {
				output, _ = c.AppendGetReplies(output[:0], resp.Version2, keys[start:][:batchSize], math.MaxInt, false)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/key")
		})
	}
}
