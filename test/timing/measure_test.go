// Package timing measures the time of each client command. docs/results.md has the main figures.
package timing

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

var (
	keysPerShard = flag.Int("keys-per-shard", 156_250, "keys of each shard; the default is that of 10 million keys on 64 shards")
	basePort     = flag.Int("base-port", 0, "first port of the cluster (default: any free range)")
)

// fixture is a cluster of five replicas a shard with the default timing, and both clients.
type fixture struct {
	leasekv *client.Client
	goRedis *redis.ClusterClient
	// leaderAddress is that of shard 0.
	leaderAddress string
	// getCredentials is nil without TLS. goRedis does not use it.
	getCredentials credentials.Source
}

func startFixture(b *testing.B, shardCount int) *fixture {
	return startFixtureWithOptions(b, testcluster.Options{ShardCount: shardCount})
}

func startFixtureWithOptions(b *testing.B, options testcluster.Options) *fixture {
	options.ReplicaCount, options.Profile, options.DisableFaults = 5, topology.ProfileDefault, true
	if *basePort != 0 {
		options.Arguments = []string{"--base-port", strconv.Itoa(*basePort)}
	}
	cluster := testcluster.Start(b, options)
	f := &fixture{leaderAddress: cluster.WaitForLeader(0).GetClientAddress(), getCredentials: adminclient.GetCredentialSource(cluster.Topology)}
	var err error
	if f.leasekv, err = client.Dial(b.Context(), client.Options{AllowAnyIncarnation: true, Addresses: []string{f.leaderAddress}, GetCredentials: f.getCredentials}); err != nil {
		b.Fatal(err)
	}
	f.goRedis = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{f.leaderAddress}})
	b.Cleanup(func() {
		f.leasekv.Close()
		f.goRedis.Close()
	})
	return f
}

func (f *fixture) getDialer() respconn.DialFunc {
	return respconn.NewSecureDialer(respconn.DialTCP, f.getCredentials)
}

// slotKeyCount is the number of consecutive indexes for which formatKey returns keys of one slot.
const slotKeyCount = 4096

func formatKey(index int) string {
	return fmt.Sprintf("{%07d}:%06d", index/slotKeyCount, index%slotKeyCount)
}

// loadKeys stores "1000" at the keys with an index below keyCount.
func (f *fixture) loadKeys(b *testing.B, keyCount int) {
	const batchSize, concurrency = 1024, 64
	var group errgroup.Group
	group.SetLimit(concurrency)
	for first := 0; first < keyCount; first += batchSize {
		group.Go(func() error {
			_, err := f.leasekv.Execute(b.Context(), buildMSet(first, min(batchSize, keyCount-first))...)
			return err
		})
	}
	require.NoError(b, group.Wait())
}

func buildMSet(firstIndex, keyCount int) []string {
	arguments := []string{"MSET"}
	for offset := range keyCount {
		arguments = append(arguments, formatKey(firstIndex+offset), "1000")
	}
	return arguments
}

// measureCalls reports the median time of call, and the read p99 of another connection during the calls.
// prepare may be nil; it runs before each call and is not measured.
func (f *fixture) measureCalls(b *testing.B, prepare, call func() error) {
	ctx, stopProbe := context.WithCancel(b.Context())
	defer stopProbe()
	var probe errgroup.Group
	var isPreparing atomic.Bool
	var probeTimes, callTimes []time.Duration
	probe.Go(func() (err error) {
		probeTimes, err = f.probeReads(ctx, f.findProbeKey(), &isPreparing)
		return err
	})
	for b.Loop() {
		if prepare != nil {
			isPreparing.Store(true)
			require.NoError(b, prepare())
			isPreparing.Store(false)
		}
		startTime := time.Now()
		require.NoError(b, call())
		callTimes = append(callTimes, time.Since(startTime))
	}
	stopProbe()
	require.NoError(b, probe.Wait())
	slices.Sort(callTimes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(callTimes[len(callTimes)/2].Seconds()*1e3, "median-ms")
	b.ReportMetric(computeTimeWeightedP99(probeTimes).Seconds()*1e3, "other-read-p99-ms")
}

// findProbeKey returns a key of shard 0 that no benchmark writes.
func (f *fixture) findProbeKey() string {
	for index := 0; ; index++ {
		if key := "probe:" + strconv.Itoa(index); f.leasekv.FindShard(key) == 0 {
			return key
		}
	}
}

// probeReads reads a missing key, one request at a time, and returns the latencies once ctx is done.
func (f *fixture) probeReads(ctx context.Context, key string, isPreparing *atomic.Bool) ([]time.Duration, error) {
	connection, err := f.getDialer()(context.WithoutCancel(ctx), f.leaderAddress)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	request, reader := resp.AppendCommand(nil, "GET", key), bufio.NewReader(connection)
	var latencies []time.Duration
	for len(latencies) == 0 || ctx.Err() == nil {
		startTime := time.Now()
		if _, err := connection.Write(request); err != nil {
			return nil, err
		}
		if reply, err := reader.ReadSlice('\n'); err != nil {
			return nil, err
		} else if string(reply) != "$-1\r\n" {
			return nil, fmt.Errorf("GET %s: expected a null reply, actual %q", key, reply)
		}
		if !isPreparing.Load() {
			latencies = append(latencies, time.Since(startTime))
		}
	}
	return latencies, nil
}

// computeTimeWeightedP99 weights each latency by its duration. A stall delays only one read of a
// closed loop, but every read of an open loop that arrives during it.
func computeTimeWeightedP99(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	var total time.Duration
	for _, latency := range latencies {
		total += latency
	}
	index := len(latencies) - 1
	for tail := latencies[index]; tail < total/100; tail += latencies[index] {
		index--
	}
	return latencies[index]
}
