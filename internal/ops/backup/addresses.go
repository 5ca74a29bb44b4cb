package backup

import (
	"context"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// checkAddresses returns an error if the plan would commit another address for a responding member than
// that member uses. A new revision overrides every cluster file, so no edit could undo that.
func (p *RecoveryPlan) checkAddresses(ctx context.Context, client *adminclient.Client) error {
	next := p.computeNextLayout(0)
	if next.Revision == p.survey.layout.Revision {
		return nil
	}
	return checkOwnAddresses(ctx, client, next, listNodes(p.listReachable()))
}

// checkOwnAddresses returns an error unless each of nodes uses the address that it has in next.
func checkOwnAddresses(ctx context.Context, client *adminclient.Client, next topology.Layout, nodes []topology.Node) error {
	return adminclient.ForEachNode(nodes, func(node topology.Node) error {
		own, err := client.FetchLayout(ctx, node)
		if err != nil {
			return err
		}
		own.Nodes = slices.DeleteFunc(own.Nodes, func(other topology.Node) bool { return other.ID != node.ID })
		return next.CheckAddresses(own)
	})
}
