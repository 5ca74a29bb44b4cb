package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

const (
	// nodeTimeout bounds a scrape: a node that has not responded within it is down.
	nodeTimeout = time.Second
	// cacheDuration limits the status requests that any number of HTTP clients can cause.
	cacheDuration = 500 * time.Millisecond
)

// cache shares the result of a query between the callers that arrive during it or soon after.
type cache[Value any] struct {
	query func() Value

	mutex      sync.Mutex
	value      Value
	expiryTime time.Time
}

func (c *cache[Value]) getValue() Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().After(c.expiryTime) {
		c.value = c.query()
		c.expiryTime = time.Now().Add(cacheDuration)
	}
	return c.value
}

// nodeSample is one node's status, which is nil if the node did not respond.
type nodeSample struct {
	node   topology.Node
	status *adminapi.NodeStatus
}

func queryNodes(client *adminclient.Client, nodes []topology.Node) []nodeSample {
	samples := make([]nodeSample, len(nodes))
	runStaggered(len(nodes), func(index int) {
		samples[index] = sampleNode(nodes[index], func(ctx context.Context) (adminapi.NodeStatus, error) { return client.GetStatus(ctx, nodes[index]) })
	})
	return samples
}

func sampleNode(node topology.Node, getStatus func(context.Context) (adminapi.NodeStatus, error)) nodeSample {
	ctx, cancel := context.WithTimeout(context.Background(), nodeTimeout)
	defer cancel()
	status, err := getStatus(ctx)
	if err != nil {
		return nodeSample{node: node}
	}
	return nodeSample{node, &status}
}

func queryCluster(ctx context.Context, client *adminclient.Client) Sample {
	cluster := client.GetCluster()
	return Sample{Time: time.Now(), Status: client.QueryHealth(ctx, func(ctx context.Context) adminclient.ClusterStatus {
		status := adminclient.ClusterStatus{ClusterID: cluster.ID, Incarnation: cluster.Incarnation, Shards: make([]adminclient.ShardStatus, cluster.ShardCount)}
		runStaggered(cluster.ShardCount, func(shard int) { status.Shards[shard] = client.GetShardStatus(ctx, shard) })
		return status
	})}
}

// runStaggered runs call for each index concurrently, and spreads the starts over time. Started at
// once, the connections and TLS handshakes would occupy every CPU that the leaders need.
func runStaggered(count int, call func(index int)) {
	const maxInterval, maxTotalDelay = 4 * time.Millisecond, 500 * time.Millisecond
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() {
			time.Sleep(time.Duration(index) * min(maxInterval, maxTotalDelay/time.Duration(count)))
			call(index)
		})
	}
	group.Wait()
}
