// Package redisclients_test drives real clusters with unmodified Redis clients.
package redisclients_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const shardCount = 3

func startCluster(t *testing.T, readMode string) *testcluster.Cluster {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.Options{
		ShardCount: shardCount, ReplicaCount: 3, Profile: topology.ProfileDefault, Arguments: []string{"--read-mode", readMode},
	})
	waitForSlotMaps(t, cluster)
	return cluster
}

// forEachReadMode runs test on a new cluster for each read mode.
func forEachReadMode(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster)) {
	for _, readMode := range []string{topology.ReadModeLease, topology.ReadModeQuorum} {
		t.Run(readMode, func(t *testing.T) { test(t, startCluster(t, readMode)) })
	}
}

// newClusterClient returns a client with default options that knows the address of one node.
func newClusterClient(t *testing.T, cluster *testcluster.Cluster, protocol int) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.GetAddresses()[:1], Protocol: protocol})
	t.Cleanup(func() { client.Close() })
	return client
}

// newNodeClient uses RESP2, because with RESP3 go-redis sends an unsupported CLIENT subcommand, which
// would count in invalid_requests.
func newNodeClient(t *testing.T, node topology.Node) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: node.GetClientAddress(), Protocol: 2, MaxRetries: -1})
	t.Cleanup(func() { client.Close() })
	return client
}

// waitForSlotMaps waits until every node's map names the present leader of every shard.
func waitForSlotMaps(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	var expected []string
	for shard := range cluster.Topology.ShardCount {
		expected = append(expected, cluster.WaitForLeader(shard).GetClientAddress())
	}
	for _, node := range cluster.Topology.Nodes {
		client := newNodeClient(t, node)
		testcluster.WaitForValue(t, fmt.Sprint(expected), func() string {
			shards, err := client.ClusterShards(t.Context()).Result()
			if err != nil {
				return err.Error()
			}
			var masters []string
			for _, shard := range shards {
				masters = append(masters, fmt.Sprint(shard.Nodes[0].Endpoint, ":", shard.Nodes[0].Port))
			}
			return fmt.Sprint(masters)
		})

	}
}

// sumCounter adds up one field of INFO stats over all nodes.
func sumCounter(t *testing.T, cluster *testcluster.Cluster, name string) (sum int) {
	t.Helper()
	for _, node := range cluster.Topology.Nodes {
		info := newNodeClient(t, node).InfoMap(t.Context(), "stats")
		require.NoError(t, info.Err())
		value, err := strconv.Atoi(info.Item("Stats", name))
		require.NoError(t, err)
		sum += value
	}
	return sum
}

func checkEqual[T comparable](t *testing.T, subject string, expected, actual T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: expected %v, actual %v", subject, expected, actual)
	}
}
