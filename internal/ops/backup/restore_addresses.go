package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// reviseAddresses gives the layout a new revision if the document has other addresses, because running machines adopt only newer layouts.
func (t *restoreTarget) reviseAddresses(ctx context.Context, client *adminclient.Client) error {
	document := client.GetDocument()
	if document == nil {
		return nil
	}
	recorded := document.FindLayout(t.layout.Shard)
	if recorded == nil || recorded.Revision.Number != t.layout.Revision.Number || recorded.CheckAddresses(t.layout) == nil {
		return nil
	}
	t.layout, t.hasNewAddresses = t.layout.GetNextRevision(), true
	listenHosts := client.FetchListenHosts(ctx, t.layout.Nodes)
	for index, node := range t.layout.Nodes {
		if listenHost, found := listenHosts[node.Machine]; found {
			t.layout.Nodes[index].ListenHost = listenHost
		}
	}
	return checkOwnAddresses(ctx, client, t.layout, t.layout.Nodes)
}

// recordRevisedLayouts stores the layouts with new addresses, which the reconciler cannot fetch from the former ones.
// It precedes the load, so that no shard serves at addresses that the other machines lack.
func recordRevisedLayouts(ctx context.Context, client *adminclient.Client, shards []int, targets []restoreTarget) error {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return !targets[shard].hasNewAddresses })
	if len(shards) == 0 {
		return nil
	}
	store, err := adminclient.NewDocumentStore(client)
	if err == nil {
		err = store.UpdateDocument(ctx, func(document *configuration.Document) error {
			for _, shard := range shards {
				document.RecordLayout(shard, targets[shard].layout)
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("record the new addresses of shards %s: %w", formatShards(shards), err)
	}
	return nil
}
