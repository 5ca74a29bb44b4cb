package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/admin"
	"github.com/bellhaven-pay/leasekv/internal/topology"
)

const (
	// nodeTimeout bounds a scrape: a node that has not responded by then is down.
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
	status *admin.NodeStatus
}

func queryNodes(client *admin.Client, nodes []topology.Node) []nodeSample {
	ctx, cancel := context.WithTimeout(context.Background(), nodeTimeout)
	defer cancel()
	samples := make([]nodeSample, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		samples[index].node = node
		group.Go(func() {
			if status, err := client.GetStatus(ctx, node); err == nil {
				samples[index].status = &status
			}
		})
	}
	group.Wait()
	return samples
}

// describeProblem returns why a node with this status is not ready, or an empty string.
func describeProblem(status *admin.NodeStatus) string {
	if status == nil {
		return "down"
	}
	if err := status.CheckReady(); err != nil {
		return err.Error()
	}
	return ""
}
