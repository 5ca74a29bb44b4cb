package adminclient

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// HotKey is the load of one key on all nodes of its shard.
type HotKey struct {
	Shard int `json:"shard"`
	traffic.HotKey
}

// ListHotKeys returns the most used keys of the nodes that respond, and an error that names the other nodes.
func (c *Client) ListHotKeys(ctx context.Context) ([]HotKey, error) {
	var mutex sync.Mutex
	totals := map[traffic.Key]HotKey{}
	err := ForEachNode(c.cluster.Nodes, func(node topology.Node) error {
		var keys []traffic.HotKey
		err := c.sendQuery(ctx, node, adminapi.HotKeysPath, &keys)
		mutex.Lock()
		defer mutex.Unlock()
		for _, key := range keys {
			key.ReadRate += totals[key.Key].ReadRate
			key.WriteRate += totals[key.Key].WriteRate
			totals[key.Key] = HotKey{node.Shard, key}
		}
		return err
	})
	keys := slices.AppendSeq([]HotKey{}, maps.Values(totals))
	slices.SortFunc(keys, func(a, b HotKey) int { return traffic.CompareHotKeys(a.HotKey, b.HotKey) })
	return keys[:min(len(keys), traffic.MaxHotKeyCount)], err
}
