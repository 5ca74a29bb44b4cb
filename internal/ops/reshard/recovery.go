package reshard

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// CheckRecoveredSlots takes the seeds of new epochs whose logs may lack their end. It returns, by shard, an error for each that could
// serve a slot that has moved: one without a slot table, unless the document is known to be current or no move can have begun.
// The epochs must be started with the returned document, which is the newest that it has found, or nil.
func CheckRecoveredSlots(ctx context.Context, client *adminclient.Client, seeds []topology.Node) (_ *configuration.Document, obstacles map[int]error, err error) {
	seeds = slices.DeleteFunc(slices.Clone(seeds), func(seed topology.Node) bool {
		report, _ := client.GetSlotReport(ctx, seed) // An error proves no slot table.
		return len(report.Runs) > 0
	})
	if len(seeds) == 0 {
		return client.GetDocument(), nil, nil
	}
	document, silentMachines, err := findNewestDocument(ctx, client)
	if err != nil || len(silentMachines) == 0 || precedesAllMoves(ctx, client, document) {
		return document, nil, err
	}
	obstacles = map[int]error{}
	for _, seed := range seeds {
		if !isSlotTableRecorded(document, seed.Shard) {
			obstacles[seed.Shard] = fmt.Errorf("machines that do not respond (%s) may know of a slot move that the log of node %d lacks: "+
				"start them, or add --remove-unreachable if they are permanently down", strings.Join(silentMachines, ", "), seed.ID)
		}
	}
	return document, obstacles, nil
}

// findNewestDocument also returns the machines that may hold a newer one.
func findNewestDocument(ctx context.Context, client *adminclient.Client) (_ *configuration.Document, silentMachines []string, err error) {
	if store, err := adminclient.NewDocumentStore(client); err == nil && store.ConfirmDocument(ctx) == nil {
		return store.GetClient().GetDocument(), nil, nil
	}
	return reconciler.SurveyMachines(ctx, client)
}

// isSlotTableRecorded reports whether document, which may be nil, keeps the nodes of shard from serving without a slot table.
func isSlotTableRecorded(document *configuration.Document, shard int) bool {
	return document != nil && shard < len(document.Shards) && document.Shards[shard].SlotVersion > 0
}

// precedesAllMoves reports whether the leader of a shard serves without a slot table. Every shard gets one before the first move.
func precedesAllMoves(ctx context.Context, client *adminclient.Client, document *configuration.Document) bool {
	reports, _ := client.CollectSlotReports(ctx) // A shard without a leader proves nothing.
	if adminclient.HasBegunMove(reports) {
		return false
	}
	for shard, report := range reports {
		if report.IsLeader && len(report.Runs) == 0 && !isSlotTableRecorded(document, shard) {
			if leader := client.GetShardStatus(ctx, shard).FindLeaderMember(); leader != nil && !leader.Status.Conditions.AwaitsReassignment {
				return true
			}
		}
	}
	return false
}

// FindShardsWithoutTable returns the shards whose log precedes a move that another shard has begun. If createsTables, it gives each
// a slot table with disabled slots, so that it awaits a reassignment even while it hears no other shard. It needs no document.
func FindShardsWithoutTable(ctx context.Context, client *adminclient.Client, createsTables bool) (shards []int, err error) {
	reports, _ := client.CollectSlotReports(ctx) // A shard without a leader serves nothing.
	if !adminclient.HasBegunMove(reports) {
		return nil, nil
	}
	for shard, report := range reports {
		if !report.IsLeader || len(report.Runs) > 0 || shard >= client.GetCluster().GetInitialShardCount() {
			continue
		}
		if shards = append(shards, shard); !createsTables {
			continue
		}
		step := kv.MoveStep{Kind: kv.StepFence, ID: configuration.AdoptionID, Epoch: report.Term.GetEpoch()}
		if err := adminclient.RetryUntilSuccess(ctx, func() (err error) {
			if step.Slots, err = findSlotsWithoutTable(ctx, client, shard); err == nil {
				_, err = client.ConnectShard(ctx, shard).ProposeStep(step)
			}
			return err
		}); err != nil {
			return shards, fmt.Errorf("disable the slots of shard %d: %w", shard, err)
		}
	}
	return shards, nil
}
