package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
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

var errNotQueried = errors.New("the address of the node is unknown")

// Member is one node of a shard, with either its inventory or the reason why that is unknown.
type Member struct {
	Node      topology.Node
	Inventory replica.Inventory
	Err       error
}

func (m *Member) isLoading() bool { return m.Err != nil && m.Err.Error() == replica.ErrLoading.Error() }

func queryMembers(ctx context.Context, client *adminclient.Client, nodes []topology.Node) []Member {
	members := make([]Member, len(nodes))
	byID := map[raft.NodeID]*Member{}
	for index, node := range nodes {
		byID[node.ID] = &members[index]
	}
	_ = adminclient.ForEachNode(nodes, func(node topology.Node) error { // Failures are in Member.Err.
		inventory, err := client.GetInventory(ctx, node)
		*byID[node.ID] = Member{Node: node, Inventory: inventory, Err: err}
		return nil
	})
	return members
}

// queryFencedMembers queries members again, because a log can grow until its node is fenced.
// It fails if that has changed the layout.
func (s *shardSurvey) queryFencedMembers(ctx context.Context, client *adminclient.Client, members []Member) ([]Member, error) {
	members = queryMembers(ctx, client, listNodes(members))
	if actual := newShardSurvey(s.layout, members).layout.Revision; actual != s.layout.Revision {
		return nil, fmt.Errorf("the members have changed from revision %d to %d", s.layout.Revision.Number, actual.Number)
	}
	return members, findFailure(members)
}

func filterMembers(members []Member, isIncluded func(*Member) bool) []Member {
	return slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return !isIncluded(&member) })
}

func formatIDs(members []Member) string {
	var ids []string
	for _, member := range members {
		ids = append(ids, fmt.Sprint(member.Node.ID))
	}
	return strings.Join(ids, ", ")
}

func mergeLeaderships(members []Member) (merged replica.Leadership) {
	for _, member := range members {
		merged = merged.MergeLeadership(member.Inventory.Leadership)
	}
	return merged
}

func listNodes(members []Member) (nodes []topology.Node) {
	for _, member := range members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// listFencedIDs returns adminapi.EpochStart.Fenced for the fenced members.
func listFencedIDs(fenced []Member) (ids []raft.NodeID) {
	for _, member := range fenced {
		ids = append(ids, member.Node.ID)
	}
	return ids
}

// findCommonFeatureVersion returns the highest version that all of members support.
func findCommonFeatureVersion(members []Member) raft.FeatureVersion {
	version := raft.FeatureVersion(math.MaxUint32)
	for _, member := range members {
		version = min(version, member.Inventory.Status.SupportedFeatureVersion)
	}
	return version
}

// chooseEpoch returns an epoch above those that members are in or remember. It follows the wall clock where it can,
// so that it also exceeds an epoch that only unreachable nodes or old disks remember.
func chooseEpoch(members []Member, now time.Time) raft.Epoch {
	epoch := max(raft.Epoch(max(1, now.Sub(epochOrigin)/time.Minute)), findEpochLimit(members))
	for _, member := range members {
		epoch = max(epoch, member.Inventory.LeaderEpochs[member.Node.Shard]+1)
	}
	return epoch
}

// findEpochLimit returns the lowest epoch above those of members.
func findEpochLimit(members []Member) (epoch raft.Epoch) {
	for _, member := range members {
		epoch = max(epoch, member.Inventory.Status.Epoch+1)
	}
	return epoch
}

// epochIdentity distinguishes the epochs of two commands that have chosen the same number.
type epochIdentity struct {
	number raft.Epoch
	id     raft.HistoryID
}

// fenceMembers ends the current epoch on all of members, and returns the new one, which is at least request.Epoch.
func fenceMembers(ctx context.Context, client *adminclient.Client, members []Member, request replica.FenceRequest) (epochIdentity, error) {
	request.Epoch = max(request.Epoch, chooseEpoch(members, time.Now()))
	request.History.EpochID = adminclient.GenerateHistoryID()
	request.Observed = mergeLeaderships(members).MergeLeadership(replica.Leadership{PromiseDuration: client.GetCluster().Timing.ElectionTimeout})
	requests := map[raft.NodeID]replica.FenceRequest{}
	for _, member := range members {
		request.DirectoryID = member.Inventory.Status.DirectoryID
		requests[member.Node.ID] = request
	}
	err := adminclient.ForEachNode(listNodes(members), func(node topology.Node) error { return client.FenceEpoch(ctx, node, requests[node.ID]) })
	return epochIdentity{request.Epoch, request.History.EpochID}, err
}

// waitForPollInterval paces a wait of about an election timeout, in which every member of every shard is queried.
func waitForPollInterval(ctx context.Context, client *adminclient.Client) {
	const pollsPerElectionTimeout = 20
	clock.SleepUntilDone(ctx, client.GetCluster().Timing.ElectionTimeout/pollsPerElectionTimeout)
}

// waitForEpoch waits until the shard of layout serves in epoch, and its members that respond hold the data.
func waitForEpoch(ctx context.Context, client *adminclient.Client, layout topology.Layout, epoch epochIdentity, seed raft.NodeID) error {
	client = client.WithCluster(client.GetCluster().MergeLayouts(layout))
	monitor := epochMonitor{epoch: epoch, seed: seed, holderTime: time.Now()}
	return adminclient.RetryUntilSuccess(ctx, func() error {
		waitForPollInterval(ctx, client)
		status := client.GetShardStatus(ctx, layout.Shard)
		switch isComplete, err := monitor.checkProgress(status, time.Now()); {
		case err != nil:
			return adminclient.MarkPermanent(err)
		case !isComplete:
			return errors.New("the new epoch is not complete: " + status.DescribeProblems())
		}
		return nil
	})
}

// epochMonitor follows an epoch whose start the seed has accepted.
type epochMonitor struct {
	epoch epochIdentity
	seed  raft.NodeID
	// seedProcessID is 0 until the seed has responded.
	seedProcessID int
	// holderTime is that of the last response of the seed, or of another node with the epoch's log.
	holderTime time.Time
}

// checkProgress returns an error if the epoch cannot be expected to complete.
func (m *epochMonitor) checkProgress(shard adminclient.ShardStatus, now time.Time) (isComplete bool, err error) {
	isComplete = shard.IsServing
	for _, member := range shard.Members {
		if member.Status == nil {
			continue
		}
		status := &member.Status.Replica
		isInEpoch := status.Epoch == m.epoch.number && status.GetHistory().EpochID == m.epoch.id
		isHolder := isInEpoch && !status.IsLogObsolete
		if isComplete = isComplete && isHolder; isHolder || member.ID == m.seed {
			m.holderTime = now
		}
		if member.ID == m.seed {
			m.seedProcessID = cmp.Or(m.seedProcessID, member.Status.ProcessID)
		}
		switch {
		case !isInEpoch && status.Epoch >= m.epoch.number && (member.ID == shard.Leader || member.ID == m.seed):
			return false, fmt.Errorf("another restore or recover has replaced epoch %d with its own epoch %d on node %d", m.epoch.number, status.Epoch, member.ID)
		case member.ID == m.seed && (!isInEpoch || !isHolder && member.Status.ProcessID != m.seedProcessID) && shard.Leader == raft.None:
			return false, fmt.Errorf("node %d has restarted without the data of epoch %d: run the command again", m.seed, m.epoch.number)
		}
	}
	if now.Sub(m.holderTime) > nodeStartTimeout {
		return false, fmt.Errorf("node %d has the only copy of epoch %d, and has not responded for %v: start it, or run the command again", m.seed, m.epoch.number, nodeStartTimeout)
	}
	return isComplete, nil
}
