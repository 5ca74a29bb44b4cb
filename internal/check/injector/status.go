package injector

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// NodeFaults is the fault state of one node. Status is zero if the node is held or paused.
type NodeFaults struct {
	faultapi.Status
	IsHeld   bool `json:"is_held"`
	IsPaused bool `json:"is_paused"`
}

// GetFaults returns the fault state of the nodes, and an error for those that are omitted.
func (i *Injector) GetFaults(ctx context.Context, nodes []topology.Node) (map[raft.NodeID]NodeFaults, error) {
	var lock sync.Mutex
	results := map[raft.NodeID]NodeFaults{}
	err := adminclient.ForEachNode(nodes, func(node topology.Node) (err error) {
		result := NodeFaults{IsHeld: i.directory != "" && i.directory.IsHeld(node.ID), IsPaused: i.IsPaused(node)}
		if !result.IsHeld && !result.IsPaused {
			if result.Status, err = i.client.GetFaults(ctx, node); err != nil {
				return err
			}
		}
		lock.Lock()
		defer lock.Unlock()
		results[node.ID] = result
		return nil
	})
	return results, err
}

// IsPaused reports whether the node runs on this host and a signal has stopped it.
func (i *Injector) IsPaused(node topology.Node) bool {
	processID, err := i.client.FindProcessID(node)
	if err != nil {
		return false
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	return err == nil && bytes.Contains(status, []byte("\nState:\tT"))
}
