package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (m *Member) getHistory() raft.History { return m.Inventory.Status.GetHistory() }

func (m *Member) hasLog() bool { return m.Inventory.Status.LastIndex > 0 }

// supportHistories reports whether no member runs a release without histories.
func supportHistories(members []Member) bool {
	return !slices.ContainsFunc(members, func(member Member) bool { return member.Inventory.Status.History == nil })
}

// selectLargestGroup returns the most members that match one of them.
func selectLargestGroup(members []Member, isMatch func(a, b *Member) bool) (largest []Member) {
	for _, reference := range members {
		if group := slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return !isMatch(&reference, &member) }); len(group) > len(largest) {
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
	members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return !member.hasLog() })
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

// setOrigin records the origin that all shards must share. origins is indexed by shard.
func (m *Manifest) setOrigin(origins []raft.HistoryID) error {
	if m.Origin = origins[0]; m.Origin == 0 {
		m.FormatVersion = oldestFormatVersion
	}
	if shard := slices.IndexFunc(origins, func(origin raft.HistoryID) bool { return origin != m.Origin }); shard >= 0 {
		return fmt.Errorf("shards 0 and %d hold data of different runs of init or restore: their origin IDs are %v and %v", shard, m.Origin, origins[shard])
	}
	return nil
}

// computeSourceID identifies the cluster of which the backup was taken.
func (m *Manifest) computeSourceID() raft.HistoryID {
	return raft.HistoryID(routing.ComputeSourceID(m.ClusterID, m.Origin.String()))
}

// chooseOrigin returns the origin for shards that start again without their logs. They keep the cluster's
// origin. If it has none, they get a new one, unless another shard holds data or a node cannot store it.
func chooseOrigin(status adminclient.ClusterStatus, shards []int) (raft.HistoryID, error) {
	if origin, err := status.FindOrigin(); err != nil || origin != 0 {
		return origin, err
	}
	var err error
	for _, shard := range status.Shards {
		isOther := !slices.Contains(shards, shard.Shard)
		if isOther && !slices.ContainsFunc(shard.Members, func(member adminclient.MemberStatus) bool { return member.Status != nil }) {
			err = fmt.Errorf("the cluster's origin ID is unknown, because no node with data responds: start a node of shard %d", shard.Shard)
		}
		for _, member := range shard.Members {
			if member.Status != nil && (member.Status.Replica.History == nil || isOther && member.Status.Replica.Term > 0) {
				return 0, nil
			}
		}
	}
	return adminclient.GenerateHistoryID(), err
}

// chooseHistories sets the history of the targets of shards.
func (b *Backup) chooseHistories(ctx context.Context, client *adminclient.Client, shards []int, targets []restoreTarget) error {
	origin, err := chooseOrigin(client.GetClusterStatus(ctx), shards)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		var history raft.History
		if origin == 0 {
			if history, err = mergeHistories(targets[shard].members); err != nil {
				return err
			}
		}
		history.Origin, history.BackupSource = origin, b.Manifest.computeSourceID()
		targets[shard].history = history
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
	return fmt.Errorf("the backup is of cluster %q with origin ID %v, but this is cluster %q with origin ID %v",
		manifest.ClusterID, manifest.Origin, status.ClusterID, origin)
}

// checkPlanOrigins refuses the plans whose seed has another origin than the cluster, and gives those
// that start without data the cluster's origin.
func checkPlanOrigins(ctx context.Context, client *adminclient.Client, plans []RecoveryPlan) {
	var executable []*RecoveryPlan
	var emptyShards []int
	for index := range plans {
		if plan := &plans[index]; plan.IsNeeded && plan.Obstacle == nil {
			if executable = append(executable, plan); !plan.Seed.hasLog() {
				emptyShards = append(emptyShards, plan.Shard)
			}
		}
	}
	if len(executable) == 0 {
		return
	}
	status := client.GetClusterStatus(ctx)
	existing, existingErr := status.FindOrigin()
	chosen, chosenErr := chooseOrigin(status, emptyShards)
	for _, plan := range executable {
		if !plan.Seed.hasLog() {
			plan.origin, plan.Obstacle = chosen, chosenErr
		} else if err := cmp.Or(existingErr, plan.Seed.getHistory().CheckOrigin(raft.History{Origin: existing})); err != nil {
			plan.Obstacle = fmt.Errorf("the log of node %d does not match the other shards: %w", plan.Seed.Node.ID, err)
		}
	}
}
