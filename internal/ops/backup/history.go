package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (m *Member) getHistory() raft.History { return m.Inventory.Status.GetHistory() }

func (m *Member) hasLog() bool { return m.Inventory.Status.LastIndex > 0 }

func (m *Member) getLogEpoch() raft.Epoch { return m.Inventory.LastTerm.GetEpoch() }

// checkOriginSupport returns an error if one of members has another origin than the other shards.
// After its fence, such a node would gossip the epochs and layouts of its previous cluster under origin.
func checkOriginSupport(members []Member, origin raft.HistoryID) error {
	foreign := filterMembers(members, func(member *Member) bool {
		actual := member.getHistory().Origin
		return member.Inventory.Status.Term > 0 && actual != 0 && actual != origin
	})
	if origin != 0 && len(foreign) > 0 {
		return fmt.Errorf("nodes %s run on directories of another init or restore, without the cluster's incarnation %v: "+
			"start them on empty directories", formatIDs(foreign), origin)
	}
	return nil
}

// selectLargestGroup returns the most members that match one of them.
func selectLargestGroup(members []Member, isMatch func(a, b *Member) bool) (largest []Member) {
	for _, reference := range members {
		if group := filterMembers(members, func(member *Member) bool { return isMatch(&reference, member) }); len(group) > len(largest) {
			largest = group
		}
	}
	return largest
}

func haveSameOrigin(a, b *Member) bool { return a.getHistory().CheckOrigin(b.getHistory()) == nil }

// canExchangeVotes reports whether a and b admit each other's messages without a leader.
func canExchangeVotes(a, b *Member) bool {
	isAdmitted := func(sender, receiver *Member) bool {
		return sender.getHistory().CheckSender(sender.Inventory.Status.Epoch, false, receiver.getHistory(), receiver.Inventory.Status.Epoch) == nil
	}
	return isAdmitted(a, b) && isAdmitted(b, a)
}

// mergeHistories returns the history that the logs of members share. Positions in logs of different
// origins are not comparable, so only the operator can choose between them.
func mergeHistories(members []Member) (merged raft.History, err error) {
	members = filterMembers(members, (*Member).hasLog)
	for index, member := range members {
		history := member.getHistory()
		for _, other := range members[:index] {
			if err := history.CheckOrigin(other.getHistory()); err != nil {
				return merged, fmt.Errorf("the log of node %d cannot be compared with that of node %d (%w): start the node that has the wrong directory on an empty one",
					member.Node.ID, other.Node.ID, err)
			}
		}
		merged.Origin, merged.InitRecordHash = history.Origin, cmp.Or(merged.InitRecordHash, history.InitRecordHash)
	}
	return merged, nil
}

// computeSourceID identifies the cluster of which the backup was taken.
func (m *Manifest) computeSourceID() raft.HistoryID {
	return raft.HistoryID(routing.ComputeSourceID(m.ClusterID, m.Origin.String()))
}

// originChoice is the incarnation for shards that start again without their logs.
type originChoice struct {
	existing raft.HistoryID
	// arbiter, unless raft.None, is the node through which concurrent commands agree on a new incarnation.
	arbiter raft.NodeID
	// isNew is true unless a shard outside the command has the incarnation already.
	isNew bool
}

// obtainOrigin assigns a new incarnation to the nodes that have responded in status.
func (c originChoice) obtainOrigin(ctx context.Context, client *adminclient.Client, status adminclient.ClusterStatus) (origin raft.HistoryID, err error) {
	if origin = c.existing; !c.isNew {
		return origin, nil
	}
	if arbiter, found := client.GetCluster().FindNode(c.arbiter); found {
		if origin, err = client.ProposeOrigin(ctx, arbiter); err != nil {
			return 0, err
		}
	}
	var nodes []topology.Node
	var statuses adminclient.NodeStatuses
	for _, node := range client.GetCluster().Nodes {
		if member := status.Shards[node.Shard].Members[node.Replica]; member.Status != nil {
			nodes, statuses = append(nodes, node), append(statuses, *member.Status)
		}
	}
	return origin, client.AssignIncarnation(ctx, origin, nodes, statuses)
}

// chooseOrigin keeps the cluster's origin for shards. If it has none, they get a new one, unless another shard holds data
// or a node cannot store it. Only the responses of all nodes prove that there is none, unless ignoresUnreachable is set.
func chooseOrigin(status adminclient.ClusterStatus, shards []int, ignoresUnreachable bool) (choice originChoice, err error) {
	if err := status.CheckNoRemovedNodes(shards); err != nil {
		return choice, err
	}
	if choice.existing, err = status.FindOrigin(); err != nil || choice.existing != 0 {
		return choice, err
	}
	for _, shard := range status.Shards {
		for _, member := range shard.Members {
			switch {
			case member.Status == nil && ignoresUnreachable:
			case member.Status == nil:
				err = cmp.Or(err, fmt.Errorf("the cluster's incarnation is unknown, because no node with data responds: "+
					"start node %d of shard %d, on an empty directory if its disk is lost", member.ID, shard.Shard))
			case !slices.Contains(shards, shard.Shard) && member.Status.Replica.Term > 0:
				return originChoice{}, nil
			case member.Status.Replica.IsEmpty:
				choice.arbiter = cmp.Or(choice.arbiter, member.ID)
			}
		}
	}
	if choice.isNew = true; choice.arbiter == raft.None {
		// No node is empty, so this command covers all shards.
		choice.existing = adminclient.GenerateHistoryID()
	}
	return choice, err
}

// findFencedOrigin returns the origin that an interrupted restore of all shards has drawn for a cluster without one, or 0.
// The nodes that it has not fenced still have none, and may be the majority.
func findFencedOrigin(targets []restoreTarget) (origin raft.HistoryID) {
	for _, target := range targets {
		if len(target.members) == 0 {
			return 0
		}
		for _, member := range target.members {
			actual := member.getHistory().Origin
			if actual == 0 || member.Inventory.Status.Term == 0 {
				continue
			}
			if origin = cmp.Or(origin, actual); actual != origin || !member.awaitsRestore() {
				return 0
			}
		}
	}
	return origin
}

// fetchLeaderEpochs returns, by shard, the newest epoch in the leader hints of a few nodes with data. A shard that
// has lost its directories must exceed it, or its leaders would never replace those hints.
// If all of them are loading, it waits for the first.
func fetchLeaderEpochs(ctx context.Context, client *adminclient.Client, status adminclient.ClusterStatus) map[int]raft.Epoch {
	const sampleSize = 8
	var nodes, loadingNodes []topology.Node
	for _, shard := range status.Shards {
		for _, member := range shard.Members {
			switch node, _ := client.GetCluster().FindNode(member.ID); {
			case member.Status == nil:
			case member.Status.IsLoading():
				loadingNodes = append(loadingNodes, node)
			case member.Status.Replica.LastIndex > 0:
				nodes = append(nodes, node)
			}
		}
	}
	nodes = append(nodes, loadingNodes...)
	nodes = nodes[:min(len(nodes), sampleSize)]
	members := queryMembers(ctx, client, nodes)
	for len(filterMembers(members, (*Member).hasLog)) == 0 && len(filterMembers(members, (*Member).isLoading)) > 0 {
		waitForPollInterval(ctx, client)
		members = queryMembers(ctx, client, nodes)
	}
	epochs := map[int]raft.Epoch{}
	for _, member := range members {
		for shard, epoch := range member.Inventory.LeaderEpochs {
			epochs[shard] = max(epochs[shard], epoch)
		}
	}
	return epochs
}

// computeMinEpoch also exceeds the epoch of the recover that set the revision of layout. Only the cluster file
// may remember it, and the revision of a later recover must outrank that layout's successors.
func computeMinEpoch(leaderEpochs map[int]raft.Epoch, layout topology.Layout) raft.Epoch {
	return max(leaderEpochs[layout.Shard], raft.Epoch(layout.Revision.Number/revisionSpan)) + 1
}

// chooseHistories sets the history and the lowest epoch of the targets of shards.
func (b *Backup) chooseHistories(ctx context.Context, client *adminclient.Client, shards []int, targets []restoreTarget) error {
	status := client.GetClusterStatus(ctx)
	choice, err := chooseOrigin(status, shards, false)
	if fenced := findFencedOrigin(targets); fenced != 0 && client.GetCluster().AcceptsIncarnation(fenced) {
		choice = originChoice{existing: fenced, isNew: true}
	} else if err != nil {
		return err
	}
	origin, err := choice.obtainOrigin(ctx, client, status)
	if err != nil {
		return err
	}
	leaderEpochs := fetchLeaderEpochs(ctx, client, status)
	for _, shard := range shards {
		var history raft.History
		if origin == 0 {
			history, err = mergeHistories(targets[shard].members)
		}
		if err = cmp.Or(err, checkOriginSupport(targets[shard].members, origin)); err != nil {
			return err
		}
		history.Origin, history.BackupSource = origin, b.Manifest.computeSourceID()
		targets[shard].history, targets[shard].minEpoch = history, computeMinEpoch(leaderEpochs, targets[shard].layout)
	}
	return nil
}

// CheckSource returns an error unless the backup was taken of this cluster, or of the cluster that this one
// was restored from. Any other backup would put unrelated data beside that of the remaining shards.
func (b *Backup) CheckSource(ctx context.Context, client *adminclient.Client) error {
	status, manifest := client.GetClusterStatus(ctx), b.Manifest
	origin, err := status.FindOrigin()
	if err != nil {
		return err
	}
	histories := status.ListHistories()
	isOwn := manifest.ClusterID == status.ClusterID && (manifest.Origin == origin || len(histories) == 0)
	isSource := slices.ContainsFunc(histories, func(history raft.History) bool {
		return history.Origin == origin && history.BackupSource == manifest.computeSourceID()
	})
	if isOwn || isSource {
		return nil
	}
	return fmt.Errorf("the backup is of cluster %q with incarnation %v, but this is cluster %q with incarnation %v",
		manifest.ClusterID, manifest.Origin, status.ClusterID, origin)
}

// checkPlanOrigins refuses the plans whose seed has another origin than the cluster, and gives those
// that start without data the cluster's origin.
func checkPlanOrigins(ctx context.Context, client *adminclient.Client, plans []RecoveryPlan) {
	var executable []*RecoveryPlan
	var emptyShards []int
	var layouts []topology.Layout
	for index := range plans {
		layouts = append(layouts, plans[index].survey.layout)
		if plan := &plans[index]; plan.IsNeeded && plan.Obstacle == nil {
			if executable = append(executable, plan); !plan.Seed.hasLog() {
				emptyShards = append(emptyShards, plan.Shard)
			}
		}
	}
	if len(executable) == 0 {
		return
	}
	client = client.WithCluster(client.GetCluster().MergeLayouts(layouts...))
	status := client.GetClusterStatus(ctx)
	existing, existingErr := status.FindOrigin()
	chosen, chosenErr := chooseOrigin(status, emptyShards, executable[0].options.RemovesUnreachable)
	leaderEpochs := fetchLeaderEpochs(ctx, client, status)
	obtainOrigin := sync.OnceValues(func() (raft.HistoryID, error) { return chosen.obtainOrigin(ctx, client, status) })
	for _, plan := range executable {
		if plan.minEpoch = computeMinEpoch(leaderEpochs, plan.survey.layout); !plan.Seed.hasLog() {
			plan.obtainOrigin, plan.Obstacle = obtainOrigin, cmp.Or(chosenErr, checkOriginSupport(plan.listReachable(), chosen.existing))
		} else if err := cmp.Or(existingErr, plan.Seed.getHistory().CheckOrigin(raft.History{Origin: existing})); err != nil {
			plan.Obstacle = fmt.Errorf("the log of node %d does not match the other shards: %w", plan.Seed.Node.ID, err)
		}
	}
}
