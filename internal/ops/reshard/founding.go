package reshard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// seedTimeout bounds the wait for the seed of a new shard to store an empty snapshot.
const seedTimeout = 10 * time.Second

// foundShard returns nil once a node of a starting shard holds the log of its FoundingEpoch. An
// interrupted attempt is replaced by one in a higher epoch, which voids its delayed requests.
func (e executor) foundShard(ctx context.Context, shard int) error {
	client := e.GetClient()
	status := client.GetShardStatus(ctx, shard)
	if isFounded(client.GetDocument(), status) {
		return nil
	}
	var request adminapi.FoundingRequest
	for _, member := range status.Members {
		if member.Status == nil || member.Status.IsLoading() {
			return fmt.Errorf("waiting for node %d on %s to start", member.ID, member.Machine)
		}
		request.DirectoryIDs = append(request.DirectoryIDs, member.Status.Replica.DirectoryID)
	}
	err := e.UpdatePlan(ctx, func(document *configuration.Document, _ *configuration.Plan) {
		request.Epoch = 0
		if recorded := document.FindShard(shard); recorded != nil && recorded.IsStarting() {
			recorded.FoundingEpoch = max(recorded.FoundingEpoch, document.LastRetiredEpoch) + 1
			request.Epoch = recorded.FoundingEpoch
		}
	})
	if client = e.GetClient(); err != nil || request.Epoch == 0 || client.GetDocument().FindShard(shard) == nil {
		return err
	}
	if err := startFoundingEpoch(ctx, client, client.GetCluster().GetLayout(shard), request); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	return adminclient.RetryUntilSuccess(ctx, func() error {
		if !isFounded(client.GetDocument(), client.GetShardStatus(ctx, shard)) {
			return errors.New("no node has stored the first snapshot")
		}
		return nil
	})
}

func startFoundingEpoch(ctx context.Context, client *adminclient.Client, layout topology.Layout, request adminapi.FoundingRequest) error {
	if _, err := client.OfferDocument(ctx, layout.Nodes, client.GetDocument()); err != nil {
		return err
	}
	if err := adminclient.ForEachNode(layout.Nodes, func(node topology.Node) error { return client.FoundShard(ctx, node, request) }); err != nil {
		return err
	}
	request.IsSeed = true
	return client.FoundShard(ctx, *layout.FindNode(layout.PreferredLeader), request)
}

func isFounded(document *configuration.Document, status adminclient.ShardStatus) bool {
	recorded := document.FindShard(status.Shard)
	return recorded == nil || !recorded.IsStarting() || slices.ContainsFunc(status.Members, func(member adminclient.MemberStatus) bool {
		return member.Status != nil && recorded.FoundingEpoch > 0 && member.Status.Replica.Epoch >= recorded.FoundingEpoch && !member.Status.Replica.IsLogObsolete
	})
}
