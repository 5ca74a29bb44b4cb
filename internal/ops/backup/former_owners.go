package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// SlotSource states that a backup has Slots as they were in Shard after the feed record FeedEnd.
type SlotSource struct {
	Shard   int
	Slots   slot.Set
	FeedEnd kv.FeedID
}

// raiseLaterCopies examines the slots that have moved to shards since the backup. The copy of their former owner has the same version as
// the backup's, and wins the reassignment. It returns claims with the next version for those of which the backup's copy is the later one.
// That is at most the version of the slots' next owner, whose own copy still wins.
func (b *Backup) raiseLaterCopies(ctx context.Context, client *adminclient.Client, shards []int) (raised []slot.Claim, err error) {
	slotMap, otherSlots := client.GetCluster().BuildSlotMap(), slot.NewFullSet()
	for _, shard := range shards {
		otherSlots = otherSlots.ComputeDifference(slotMap.GetSlots(shard))
	}
	for _, source := range b.Sources {
		source.Slots = source.Slots.ComputeDifference(otherSlots)
		if len(source.Slots) == 0 || source.Shard >= slotMap.CountShards() || slices.Contains(shards, source.Shard) || client.GetCluster().IsShardStarting(source.Shard) {
			continue
		}
		if isLater, err := source.isLaterThanShard(ctx, client); err != nil {
			return nil, fmt.Errorf("the slots %v have moved from shard %d since the backup, and it is unknown which of the two has their later state: %w", source.Slots, source.Shard, err)
		} else if isLater {
			raised = append(raised, raiseVersions(source.Slots, b.Claims)...)
		}
	}
	return raised, nil
}

// raiseVersions returns claims for slots with the version after that in claims, or after 0. A later one replaces an earlier one.
func raiseVersions(slots slot.Set, claims []slot.Claim) []slot.Claim {
	raised := []slot.Claim{{Version: 1, Slots: slots}}
	for _, claim := range claims {
		raised = append(raised, slot.Claim{Version: claim.Version + 1, Slots: claim.Slots.ComputeIntersection(slots)})
	}
	return raised
}

// isLaterThanShard reports whether Shard has a copy of Slots that lacks changes of the backup.
func (s SlotSource) isLaterThanShard(ctx context.Context, client *adminclient.Client) (bool, error) {
	if status := client.GetShardStatus(ctx, s.Shard); status.IsServing { // Its leader has applied the whole log.
		leader, _ := client.GetCluster().FindNode(status.Leader)
		report, err := client.GetSlotReport(ctx, leader)
		return s.isLaterThanReport(report), err
	}
	// Only recover decides which log continues, with its unapplied entries.
	mayHoldData := false
	for _, member := range queryMembers(ctx, client, client.GetCluster().GetShardNodes(s.Shard)) {
		if report, err := client.GetSlotReport(ctx, member.Node); err == nil && !report.LastChangeID.IsBefore(s.FeedEnd) {
			return false, nil
		}
		mayHoldData = mayHoldData || member.Err != nil || hasData(member)
	}
	if mayHoldData {
		return false, fmt.Errorf("shard %d has no leader: start it, run leasekv recover first, or restore it in the same command", s.Shard)
	}
	return false, nil
}

func (s SlotSource) isLaterThanReport(report adminapi.SlotReport) bool {
	return (len(report.Runs) == 0 || report.ListSlots(kv.SlotDisabled).Intersects(s.Slots)) && report.LastChangeID.IsBefore(s.FeedEnd)
}
