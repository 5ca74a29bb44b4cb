package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxQueriedShardCount is the number of shards that are queried or fenced at a time.
const maxQueriedShardCount = 64

// epochOrigin is the time from which epochs count minutes.
var epochOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Member is one node of a shard, with either its inventory or the reason why that is unknown.
type Member struct {
	Node      topology.Node
	Inventory replica.Inventory
	Err       error
}

func queryMembers(ctx context.Context, client *adminclient.Client, nodes []topology.Node) []Member {
	members := make([]Member, len(nodes))
	byID := map[raft.NodeID]*Member{}
	for index, node := range nodes {
		byID[node.ID] = &members[index]
	}
	_ = adminclient.ForEachNode(nodes, func(node topology.Node) error { // Failures are in Member.Err.
		inventory, err := client.GetInventory(ctx, node)
		*byID[node.ID] = Member{node, inventory, err}
		return nil
	})
	return members
}

// findNewestLayout follows the memberships in the members' logs, which take effect before their commit.
func findNewestLayout(ctx context.Context, client *adminclient.Client, shard int) (topology.Layout, []Member) {
	for layout := client.GetCluster().GetLayout(shard); ; {
		members := queryMembers(ctx, client, layout.Nodes)
		newest := selectNewestLayout(layout, members)
		if newest.Revision == layout.Revision {
			return layout, members
		}
		layout = newest
	}
}

// selectNewestLayout ignores a minority of logs from another origin.
func selectNewestLayout(newest topology.Layout, members []Member) topology.Layout {
	for _, member := range selectLargestGroup(members, func(a, b *Member) bool { return a.hasLog() && b.hasLog() && haveSameOrigin(a, b) }) {
		if logged, err := topology.DecodeLayout(newest.Shard, member.Inventory.Members); err == nil && logged.Revision.Number > newest.Revision.Number {
			newest = logged
		}
	}
	return newest
}

// queryFencedMembers queries members again, because a log can grow until its node is fenced.
// It fails if one has received a successor of layout.
func queryFencedMembers(ctx context.Context, client *adminclient.Client, layout topology.Layout, members []Member) ([]Member, error) {
	members = queryMembers(ctx, client, listNodes(members))
	if actual := selectNewestLayout(layout, members).Revision; actual != layout.Revision {
		return nil, fmt.Errorf("the members have changed from revision %d to %d", layout.Revision.Number, actual.Number)
	}
	return members, findFailure(members)
}

func listNodes(members []Member) (nodes []topology.Node) {
	for _, member := range members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// chooseEpoch returns an epoch above those of members. It follows the wall clock where it can,
// so that it also exceeds an epoch that only unreachable nodes or old disks remember.
func chooseEpoch(members []Member, now time.Time) raft.Epoch {
	return max(raft.Epoch(max(1, now.Sub(epochOrigin)/time.Minute)), findEpochLimit(members))
}

// findEpochLimit returns the lowest epoch above those of members.
func findEpochLimit(members []Member) (epoch raft.Epoch) {
	for _, member := range members {
		epoch = max(epoch, member.Inventory.Status.Epoch+1)
	}
	return epoch
}

// fenceMembers ends the current epoch on all of members, and returns the new one.
func fenceMembers(ctx context.Context, client *adminclient.Client, members []Member, history raft.History, requiresNoData bool) (raft.Epoch, error) {
	epoch := chooseEpoch(members, time.Now())
	if history.EpochID = adminclient.GenerateHistoryID(); !supportHistories(members) {
		history = raft.History{}
	}
	requests := map[raft.NodeID]replica.FenceRequest{}
	for _, member := range members {
		requests[member.Node.ID] = replica.FenceRequest{Epoch: epoch, DirectoryID: member.Inventory.Status.DirectoryID, RequiresNoData: requiresNoData, History: history}
	}
	return epoch, adminclient.ForEachNode(listNodes(members), func(node topology.Node) error { return client.FenceEpoch(ctx, node, requests[node.ID]) })
}

// waitForPollInterval paces a wait of about an election timeout, in which every member of every shard is queried.
func waitForPollInterval(ctx context.Context, client *adminclient.Client) {
	const pollsPerElectionTimeout = 20
	clock.SleepUntilDone(ctx, client.GetCluster().Timing.ElectionTimeout/pollsPerElectionTimeout)
}

// waitForEpoch waits until the shard of layout serves in epoch, and its members that respond hold the data.
func waitForEpoch(ctx context.Context, client *adminclient.Client, layout topology.Layout, epoch raft.Epoch) error {
	client = client.WithCluster(client.GetCluster().MergeLayouts(layout))
	return adminclient.RetryUntilSuccess(ctx, func() error {
		waitForPollInterval(ctx, client)
		status := client.GetShardStatus(ctx, layout.Shard)
		isComplete := status.IsServing
		for _, member := range status.Members {
			if member.Status != nil && (member.Status.Replica.Epoch < epoch || member.Status.Replica.IsLogObsolete) {
				isComplete = false
			}
		}
		if !isComplete {
			return errors.New("the new epoch is not complete: " + status.DescribeProblems())
		}
		return nil
	})
}
