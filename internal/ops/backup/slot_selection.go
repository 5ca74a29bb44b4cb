package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// maxRoundCount bounds the rounds of a backup. Another one follows only if slots have moved during the last.
const maxRoundCount = 100

// clusterCopy copies shards until each slot is in the file of a shard that has served it.
type clusterCopy struct {
	Options
	directory string
	follower  *changeFollower
	// downloads is indexed by shard.
	downloads []shardDownload
}

// copyAllSlots returns the slots to take from each of downloads.
func (c *clusterCopy) copyAllSlots(ctx context.Context) ([]slot.Set, error) {
	slotMap := c.Client.GetCluster().BuildSlotMap()
	shards := slices.DeleteFunc(slot.ListShards(slotMap.CountShards()), func(shard int) bool { return len(slotMap.GetSlots(shard)) == 0 })
	for range maxRoundCount {
		if err := c.copyShards(ctx, shards); err != nil {
			return nil, err
		}
		statuses := make([]kv.SlotStatus, len(c.downloads))
		for shard := range statuses {
			statuses[shard] = c.downloads[shard].slots
		}
		selected, err := mover.SelectBackupSlots(statuses)
		missing, isIncomplete := errors.AsType[*mover.MissingSlotsError](err)
		if !isIncomplete {
			return selected, nil
		}
		if shards, err = c.findOwners(ctx, missing.Slots); err != nil {
			return nil, err
		}
		c.OnShardCopied = nil
	}
	return nil, fmt.Errorf("slots have moved during each of %d copies: repeat the command after the plan", maxRoundCount)
}

func (c *clusterCopy) copyShards(ctx context.Context, shards []int) error {
	for len(c.downloads) <= slices.Max(shards) {
		c.downloads = append(c.downloads, shardDownload{})
	}
	return runForShards(ctx, shards, c.Concurrency, func(ctx context.Context, shard int) (err error) {
		c.downloads[shard] = shardDownload{Options: c.Options, shard: shard, path: getShardPath(c.directory, shard), follower: c.follower}
		if err = c.downloads[shard].copyShard(ctx); err == nil {
			c.reportCopy()
		} else if ctx.Err() == nil && isShardEmptied(ctx, c.Client, shard) { // The next round finds its slots.
			c.downloads[shard] = shardDownload{}
			return os.RemoveAll(getShardPath(c.directory, shard))
		}
		return err
	})
}

// isShardEmptied reports whether shard has no slots in the newest document, or has been retired.
func isShardEmptied(ctx context.Context, client *adminclient.Client, shard int) bool {
	slotMap := FindNewestDocument(ctx, client).GetCluster().BuildSlotMap()
	return shard >= slotMap.CountShards() || len(slotMap.GetSlots(shard)) == 0
}

// findOwners waits until a shard serves one of slots, and returns all that do.
func (c *clusterCopy) findOwners(ctx context.Context, slots slot.Set) (shards []int, err error) {
	timeout := leaderTimeoutCount * c.Client.GetCluster().Timing.ElectionTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no owner within %v", timeout))
	defer cancel()
	err = adminclient.RetryUntilSuccess(ctx, func() error {
		c.Client = FindNewestDocument(ctx, c.Client)
		reports, err := c.Client.CollectSlotReports(ctx)
		for shard, report := range reports {
			if report.ListSlots(kv.SlotServed).Intersects(slots) {
				shards = append(shards, shard)
			}
		}
		if len(shards) == 0 {
			return cmp.Or(err, fmt.Errorf("no shard serves the slots %v: see leasekv recover", slots))
		}
		return nil
	})
	return shards, err
}

// selectRestoredSlots sets the slots of each of targets. After a move or a reassignment, the first of shards also gets those
// of which no other shard has a copy, or an older one than the backup of shards, as after a move that the configuration has not recorded.
func (b *Backup) selectRestoredSlots(ctx context.Context, client *adminclient.Client, shards []int, targets []restoreTarget) error {
	slotMap, document := client.GetCluster().BuildSlotMap(), client.GetDocument()
	needsSlotTable := document != nil && document.Incarnation == targets[shards[0]].history.Origin && document.LastMoveID > 0
	var reports []adminapi.SlotReport
	if needsSlotTable || len(shards) < slotMap.CountShards() {
		reports, _ = client.CollectSlotReports(ctx) // A shard without a leader is assumed to have its recorded slots.
	}
	needsSlotTable = needsSlotTable || slices.ContainsFunc(reports, func(report adminapi.SlotReport) bool { return !report.IsInitial() })
	var claims, raisedClaims []slot.Claim
	if b.Manifest.ClusterID == client.GetCluster().ID && b.Manifest.Origin == targets[shards[0]].history.Origin {
		if claims = b.Claims; needsSlotTable {
			var err error
			if raisedClaims, err = b.raiseLaterCopies(ctx, client, shards); err != nil {
				return fmt.Errorf("%w; nothing was modified", err)
			}
		}
	}
	for _, shard := range shards {
		targets[shard].slots, targets[shard].needsSlotTable, targets[shard].claims = slotMap.GetSlots(shard), needsSlotTable, slices.Concat(claims, raisedClaims)
	}
	b.OutdatedSlots = b.findOutdatedSlots(ctx, client, shards, reports, claims)
	if !needsSlotTable {
		return nil
	}
	excluded := slot.NewFullSet().ComputeDifference(targets[shards[0]].slots)
	orphaned := excluded
	for shard, report := range reports {
		switch recorded := slotMap.GetSlots(shard); {
		case slices.Contains(shards, shard) || !report.IsLeader && len(report.Runs) == 0 || servesWithoutTable(client, shard, report):
			orphaned = orphaned.ComputeDifference(recorded)
		case len(report.Runs) == 0:
			orphaned = orphaned.ComputeDifference(subtractNewerSlots(recorded, 0, claims, shards))
		default:
			orphaned = orphaned.ComputeDifference(report.ListSlots(kv.SlotServed))
			for _, run := range report.Runs {
				if run.State == kv.SlotReleased || run.State == kv.SlotDisabled {
					orphaned = orphaned.ComputeDifference(subtractNewerSlots(slot.Set{run.Range}, run.Version, claims, shards))
				}
			}
		}
	}
	targets[shards[0]].slots = slot.NewFullSet().ComputeDifference(excluded.ComputeDifference(orphaned))
	return nil
}

// subtractNewerSlots returns slots without those that one of shards claims under a higher version than version.
func subtractNewerSlots(slots slot.Set, version kv.MoveID, claims []slot.Claim, shards []int) slot.Set {
	for _, claim := range claims {
		if claim.Version > uint64(version) && slices.Contains(shards, claim.Shard) {
			slots = slots.ComputeDifference(claim.Slots)
		}
	}
	return slots
}

// servesWithoutTable reports whether shard serves its initial slots, because neither its log nor the document knows of a move.
func servesWithoutTable(client *adminclient.Client, shard int, report adminapi.SlotReport) bool {
	versions := client.GetCluster().SlotVersions
	return report.IsLeader && len(report.Runs) == 0 && (shard >= len(versions) || versions[shard] == 0)
}

// findOutdatedSlots returns Backup.OutdatedSlots. There are some only if every machine that knew of a move has been lost.
func (b *Backup) findOutdatedSlots(ctx context.Context, client *adminclient.Client, shards []int, reports []adminapi.SlotReport, claims []slot.Claim) slot.Set {
	remaining, slotMap := slot.NewFullSet(), client.GetCluster().BuildSlotMap()
	for shard, report := range reports {
		if len(claims) == 0 || slices.Contains(shards, shard) || !report.IsLeader {
			continue
		}
		runs := report.Runs
		if servesWithoutTable(client, shard, report) {
			for _, served := range slotMap.GetSlots(shard) {
				runs = append(runs, kv.SlotRun{Range: served, State: kv.SlotServed})
			}
		}
		leader := client.GetShardStatus(ctx, shard).FindLeaderMember()
		if leader != nil && leader.Status.Replica.GetHistory().BackupSource == b.Manifest.computeSourceID() {
			continue // An earlier restore has loaded these slots.
		}
		for _, claim := range claims {
			for _, run := range runs {
				// A move after the backup would have raised the version.
				if claim.Shard != shard && run.State == kv.SlotServed && uint64(run.Version) <= claim.Version {
					remaining = remaining.ComputeDifference(claim.Slots.ComputeIntersection(slot.Set{run.Range}))
				}
			}
		}
	}
	return slot.NewFullSet().ComputeDifference(remaining)
}
