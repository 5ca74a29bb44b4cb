package redisclients_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestLeadershipTransfersFailNoRequest(t *testing.T) {
	forEachReadMode(t, func(t *testing.T, cluster *testcluster.Cluster) {
		client, ctx := newClusterClient(t, cluster, 3), testcluster.NewContext(t)
		checkRequestsDuringTransfers(t, cluster, 4*shardCount, func(name, key string) string { return formatResult(client.Do(ctx, name, key)) })
	})
}

// Each shard has one transfer, because rueidis can get EOF from a node that leads again within seconds of a redirect.
func TestLeadershipTransferFailsNoRueidisRequest(t *testing.T) {
	forEachReadMode(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx := testcluster.NewContext(t)
		client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: cluster.GetAddresses()[:1], DisableCache: true})
		require.NoError(t, err)
		defer client.Close()
		checkRequestsDuringTransfers(t, cluster, shardCount, func(name, key string) string {
			value, err := client.Do(ctx, client.B().Arbitrary(name).Keys(key).Build()).AsInt64()
			if err != nil {
				return err.Error()
			}
			return fmt.Sprint(value)
		})
	})
}

func checkRequestsDuringTransfers(t *testing.T, cluster *testcluster.Cluster, transferCount int, executeCommand func(name, key string) string) {
	ctx := testcluster.NewContext(t)
	var isDone atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isDone.Store(true)
	const workerCount = 12
	var roundCounts [workerCount]atomic.Int64
	for worker := range workerCount {
		workers.Go(func() {
			key := fmt.Sprint("counter:", worker)
			for !isDone.Load() {
				expected := fmt.Sprint(roundCounts[worker].Add(1))
				for _, name := range []string{"INCR", "GET"} {
					if actual := executeCommand(name, key); actual != expected {
						t.Errorf("%s %s: expected %s, actual %s", name, key, expected, actual)
						return
					}
				}
			}
		})
	}
	for transferIndex := range transferCount {
		// go-redis follows three redirects, so one request must not span several transfers.
		for worker := range workerCount {
			firstRound := roundCounts[worker].Load()
			testcluster.WaitForValue(t, "true", func() string { return fmt.Sprint(t.Failed() || roundCounts[worker].Load() > firstRound) })
		}
		_, err := cluster.Admin.TransferLeadership(ctx, transferIndex%shardCount, raft.None)
		require.NoError(t, err)
	}
	waitForSlotMaps(t, cluster)
	if actual := sumCounter(t, cluster, "redirects"); actual == 0 {
		t.Error("expected redirects, actual 0")
	}
}
