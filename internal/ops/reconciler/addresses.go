package reconciler

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// observeAddresses records the addresses of the cluster files if those were edited after the adoption, until ctx is done.
func (r *Reconciler) observeAddresses(ctx context.Context) {
	for ; ctx.Err() == nil; clock.SleepUntilDone(ctx, observationInterval) {
		client := r.Store.GetClient()
		document := client.GetDocument()
		r.recordAddresses(ctx, client.GetGroupClient(), configuration.GroupShard, document.Group)
		for shard := range document.Shards {
			r.recordAddresses(ctx, client, shard, document.Shards[shard].Layout)
		}
	}
}

// recordAddresses asks the leader only if this machine's file differs from recorded. The next call repeats what fails.
func (r *Reconciler) recordAddresses(ctx context.Context, client *adminclient.Client, shard int, recorded topology.Layout) {
	if own := client.GetCluster().GetLayout(recorded.Shard); own.Revision.Number != recorded.Revision.Number || recorded.CheckAddresses(own) == nil {
		return
	}
	leader, err := client.FindLeader(ctx, recorded.Shard)
	if err != nil {
		return
	}
	if actual, err := client.FetchLayout(ctx, leader); err == nil && recorded.CheckAddresses(actual) != nil && canReplaceAddresses(ctx, client, recorded, actual) {
		_ = r.updateDocument(ctx, func(document *configuration.Document) { document.RecordAddresses(shard, actual) })
	}
}

// canReplaceAddresses reports whether the addresses of actual may replace those of recorded. Above revision 0, the document overrides
// the cluster files of earlier revisions, so every node must respond with those addresses: the leader's file may be mistyped or outdated.
func canReplaceAddresses(ctx context.Context, client *adminclient.Client, recorded, actual topology.Layout) bool {
	return recorded.Revision.Number == 0 || adminclient.ForEachNode(actual.Nodes, func(node topology.Node) error {
		own, err := client.FetchLayout(ctx, node)
		if err != nil {
			return err
		}
		return own.CheckAddresses(actual)
	}) == nil
}
