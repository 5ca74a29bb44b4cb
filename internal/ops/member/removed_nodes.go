package member

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// removalTimeout exceeds the time in which a supervisor learns of a removal and stops the node.
const removalTimeout = 5 * time.Second

// newBoundPortReserver returns a Plan.reserveBoundPorts. client must have a document.
func newBoundPortReserver(ctx context.Context, p *Plan, client *adminclient.Client) func() {
	return sync.OnceFunc(func() {
		running := waitForRemovedNodes(ctx, client)
		p.reservePorts(running)
		p.stoppedNodes = subtractNodes(client.GetDocument().RemovedNodes, running)
	})
}

// ListStoppedNodes returns those of the RemovedNodes of the client's document that no longer run.
func ListStoppedNodes(ctx context.Context, client *adminclient.Client) []topology.Node {
	return subtractNodes(client.GetDocument().RemovedNodes, waitForRemovedNodes(ctx, client))
}

func subtractNodes(nodes, excluded []topology.Node) []topology.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool { return slices.Contains(excluded, node) })
}

// waitForRemovedNodes returns those that still respond after removalTimeout. Waiting keeps the ports of new nodes in the documented range.
func waitForRemovedNodes(ctx context.Context, client *adminclient.Client) (running []topology.Node) {
	var mutex sync.Mutex
	deadline := time.Now().Add(removalTimeout)
	_ = adminclient.ForEachNode(client.GetDocument().RemovedNodes, func(node topology.Node) error {
		return adminclient.RetryUntilSuccess(ctx, func() error { // If ctx ends, the plan is not stored.
			if _, err := client.GetStatus(ctx, node); err != nil {
				return nil // The node has stopped.
			}
			if time.Now().Before(deadline) {
				return errors.New("the removed node still runs")
			}
			mutex.Lock()
			defer mutex.Unlock()
			running = append(running, node)
			return nil
		})
	})
	return running
}
