package adminclient

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// Plans and self-healing replace nodes without any cluster file. A machine keeps its monitor port, which names its present nodes.

// discoverView asks the nodes of the client's cluster. If none of them has data or a document, it asks the present nodes of its machines.
func (c *Client) discoverView(ctx context.Context) (clusterView, error) {
	view, err := c.sampleViews(ctx, c.cluster.Nodes)
	if errors.Is(err, ErrOtherIncarnation) || err == nil && (*view.origin != 0 || len(view.documentHolders) > 0) {
		return view, err
	}
	if nodes := c.FetchUnlistedNodes(ctx, c.cluster.GetMachineNames()); len(nodes) > 0 {
		if unlisted, err := c.sampleViews(ctx, nodes); errors.Is(err, ErrOtherIncarnation) || len(unlisted.documentHolders) > 0 {
			return unlisted, err
		}
	}
	return view, err
}

// FetchUnlistedNodes returns some nodes that the named machines run, and that the client's cluster lacks.
func (c *Client) FetchUnlistedNodes(ctx context.Context, names []string) (nodes []topology.Node) {
	var mutex sync.Mutex
	_ = runConcurrently(len(names), func(index int) error { // A machine that is down adds none.
		status, err := c.GetMachineStatus(ctx, names[index])
		mutex.Lock()
		defer mutex.Unlock()
		nodes = append(nodes, status.Nodes...)
		return err
	})
	return slices.DeleteFunc(nodes, c.listsNode)
}

func (c *Client) listsNode(node topology.Node) bool {
	listed, found := c.cluster.FindNode(node.ID)
	return found && listed.GetAdminAddress() == node.GetAdminAddress()
}

// SearchUnlistedNodes returns nodes that the client's cluster lacks: those that peers have stated to node, and some of its machine.
func (c *Client) SearchUnlistedNodes(ctx context.Context, node topology.Node) []topology.Node {
	stated, _ := c.DiscoverPeerLayouts(ctx, []topology.Node{node}) // The node may have been replaced.
	return append(slices.DeleteFunc(slices.Clone(stated.cluster.Nodes), c.listsNode), c.FetchUnlistedNodes(ctx, []string{node.Machine})...)
}
