package configuration

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/benchtest"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

const cardCount = 6000

func (c *cluster) listSeeds() []string {
	return []string{c.getClient().GetCluster().Nodes[0].GetClientAddress()}
}

func (c *cluster) dialClient() *client.Client {
	store, err := client.Dial(c.t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: c.listSeeds()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { store.Close() })
	return store
}

// dialGateway returns a client that repeats no request.
func (c *cluster) dialGateway(name string) *redis.Client {
	gateway := redis.NewClient(&redis.Options{Addr: c.getGatewayAddress(name), MaxRetries: -1, ReadTimeout: -1})
	c.t.Cleanup(func() { gateway.Close() })
	return gateway
}

func (c *cluster) writeCards(value int) {
	_, err := c.dialGateway("m1").Pipelined(c.t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range cardCount {
			pipeline.Set(c.t.Context(), fmt.Sprint("card:", index), value, 0)
		}
		return nil
	})
	require.NoError(c.t, err)
}

// startCounters increments keys in pipelines, and expects each increment to execute once and in order.
func (c *cluster) startCounters(store redis.UniversalClient, prefix string, pipelineLength int) (finish func()) {
	const counterCount = 16
	ctx, cancel := context.WithCancel(c.t.Context())
	var runner sync.WaitGroup
	runner.Go(func() {
		for round := 0; ctx.Err() == nil && !c.t.Failed(); round++ {
			results, err := store.Pipelined(context.Background(), func(pipeline redis.Pipeliner) error {
				for index := range counterCount * pipelineLength {
					pipeline.Incr(ctx, fmt.Sprint(prefix, index%counterCount))
				}
				return nil
			})
			assert.NoError(c.t, err, prefix)
			for index := 0; index < len(results) && !c.t.Failed(); index++ {
				assert.EqualValues(c.t, round*pipelineLength+index/counterCount+1, results[index].(*redis.IntCmd).Val(), prefix)
			}
		}
	})
	c.t.Cleanup(runner.Wait)
	return func() {
		cancel()
		runner.Wait()
	}
}

// startKeyCounts waits until the cluster has expected keys, and then requires that count from a gateway and the Go client in a loop.
func (c *cluster) startKeyCounts(expected int) (finish func()) {
	store, gateway := c.dialClient(), c.dialGateway("m1")
	testcluster.WaitForValue(c.t, fmt.Sprint(expected), func() string { return fmt.Sprint(gateway.DBSize(c.t.Context()).Val()) })
	ctx, cancel := context.WithCancel(c.t.Context())
	var runner sync.WaitGroup
	runner.Go(func() {
		for ; ctx.Err() == nil && !c.t.Failed(); time.Sleep(5 * time.Millisecond) {
			assert.Equal(c.t, fmt.Sprint(expected, nil), fmt.Sprint(store.CountKeys(context.Background())), "Go client")
			assert.Equal(c.t, fmt.Sprint(expected, nil), fmt.Sprint(gateway.DBSize(context.Background()).Result()), "gateway")
		}
	})
	c.t.Cleanup(runner.Wait)
	return func() {
		cancel()
		runner.Wait()
	}
}

func TestClientsFollowAResizeWithoutAFailedRequest(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	c.writeCards(7)
	store, gateway, otherGateway := c.dialClient(), c.dialGateway("m1"), c.dialGateway("m2")
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.listSeeds()})
	defer stock.Close()
	digest := gateway.ScriptLoad(ctx, "return redis.call('GET', KEYS[1])").Val()
	options := bench.NewDefaultOptions()
	options.Addresses, options.ReadRate, options.WriteRate, options.KeyCount = c.listSeeds(), 1000, 300, 500
	finishers := []func(){benchtest.StartLoad(ctx, t, options), c.startCounters(gateway, "gateway:", 4), c.startCounters(stock, "stock:", 1)}
	const expected = cardCount + 500 + 2*16
	finishers = append(finishers, c.startKeyCounts(expected))

	c.requireSuccess("shard", "resize", "4")
	for index := range 20 { // Only the shards know the script, not this gateway.
		actual, err := otherGateway.EvalSha(ctx, digest, []string{fmt.Sprint("card:", index)}).Text()
		require.NoError(t, err)
		require.Equal(t, "7", actual)
	}
	c.requireSuccess("shard", "resize", "2", "--retire-after=0")
	for _, finish := range finishers {
		finish()
	}

	keyCount, err := store.CountKeys(ctx) // This client has been idle.
	require.NoError(t, err)
	assert.EqualValues(t, expected, keyCount)
	assert.EqualValues(t, expected, c.dialGateway("m3").DBSize(ctx).Val())
}

func TestScansAndWatchesNoticeAMove(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	c.writeCards(7)
	gateways := []*redis.Client{c.dialGateway("m1"), c.dialGateway("m2")}
	leader, err := c.getClient().WaitForLeader(testcluster.NewContext(t), 2)
	require.NoError(t, err)
	node := redis.NewClient(&redis.Options{Addr: leader.GetClientAddress()})
	defer node.Close()
	_, nodeCursor := node.Scan(ctx, 0, "", 10).Val()

	// Slots move from the last shard to the first, which the scan has passed. Key "a" has slot 15495.
	isScanned, moveSlots := map[string]bool{}, sync.OnceFunc(func() {
		err := gateways[0].Watch(ctx, func(transaction *redis.Tx) error {
			c.requireSuccess("shard", "move", "--slots=14000-16383", "--to=0")
			return incrementInTransaction(ctx, transaction)
		}, "a")
		require.ErrorIs(t, err, redis.TxFailedErr)
		require.NoError(t, gateways[0].Watch(ctx, func(transaction *redis.Tx) error { return incrementInTransaction(ctx, transaction) }, "a"))
		require.Equal(t, "1", gateways[0].Get(ctx, "a").Val())
	})
	for pageIndex, cursor := 0, uint64(0); pageIndex == 0 || cursor != 0; pageIndex++ {
		var keys []string
		keys, cursor, err = gateways[pageIndex%2].Scan(ctx, cursor, "card:*", 100).Result()
		require.NoError(t, err)
		require.Less(t, pageIndex, 1000)
		for _, key := range keys {
			if isScanned[key] = true; len(isScanned) == cardCount/2 {
				moveSlots()
			}
		}
	}
	assert.Equal(t, cardCount, len(isScanned))
	assert.ErrorContains(t, node.Scan(ctx, nodeCursor, "", 10).Err(), "the slots of this shard have changed")

	clear(isScanned)
	for key, err := range c.dialClient().ScanKeys(ctx, "card:*") {
		require.NoError(t, err)
		if len(isScanned) == 0 {
			c.requireSuccess("shard", "move", "--slots=0-3000", "--to=2")
		}
		isScanned[key] = true
	}
	assert.Equal(t, cardCount, len(isScanned))
}

func incrementInTransaction(ctx context.Context, transaction *redis.Tx) error {
	_, err := transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, "a").Err() })
	return err
}
