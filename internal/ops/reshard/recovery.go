package reshard

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// Seed is the node whose log starts a new epoch, and may lack its end.
type Seed struct {
	topology.Node
	Status replica.Status
}

// RecoveredSlots holds the conditions under which no new epoch serves a slot that has moved. Its maps are indexed by shard.
type RecoveredSlots struct {
	// Document is the newest that was found, or nil. The epochs must be started with it.
	Document *configuration.Document
	// DisabledSlots holds adminapi.EpochStart.DisabledSlots.
	DisabledSlots map[int]slot.Set
	// Obstacles holds the reasons why an epoch must not start.
	Obstacles map[int]error
}

// CheckRecoveredSlots handles the seeds without a slot table. If any node knows of slot tables, their epochs start with disabled
// slots. Otherwise they need a proof that no move has begun. removedMachines are those that the same command gives up.
func CheckRecoveredSlots(ctx context.Context, client *adminclient.Client, seeds []Seed, removedMachines []string) (RecoveredSlots, error) {
	result := RecoveredSlots{Document: client.GetDocument(), DisabledSlots: map[int]slot.Set{}, Obstacles: map[int]error{}}
	seeds = slices.DeleteFunc(slices.Clone(seeds), func(seed Seed) bool { return hasSlotTable(ctx, client, seed.Node) })
	if len(seeds) == 0 {
		return result, nil
	}
	document, silentMachines, err := findNewestDocument(ctx, client)
	if err != nil {
		return result, err
	}
	result.Document = document
	hasSlotTables := document != nil && document.LastMoveID > 0
	if !hasSlotTables {
		if hasSlotTables, err = surveySlotTables(ctx, client, document == nil); err != nil {
			return result, err
		}
	}
	if hasSlotTables {
		for _, seed := range seeds {
			result.DisabledSlots[seed.Shard] = selectDisabledSlots(document, client.GetCluster().GetInitialShardCount(), seed)
		}
		return result, nil
	}
	silentMachines = slices.DeleteFunc(silentMachines, func(name string) bool { return slices.Contains(removedMachines, name) })
	if len(silentMachines) > 0 && !precedesAllMoves(ctx, client, document) {
		for _, seed := range seeds {
			result.Obstacles[seed.Shard] = fmt.Errorf("machines that do not respond (%s) may know of a slot move that the log of node %d lacks: start them, on empty "+
				"directories if their disks are lost, and repeat this command; --remove-unreachable exempts them only if the same command recovers "+
				"one of their shards, which needs a member that responds with data", strings.Join(silentMachines, ", "), seed.ID)
		}
	}
	return result, nil
}

// selectDisabledSlots returns none for a shard that has no copy of its initial slots, and cannot serve them either.
func selectDisabledSlots(document *configuration.Document, initialShardCount int, seed Seed) slot.Set {
	if isEmpty := seed.Status.KeyCount == 0 && seed.Status.RequestIDCount == 0; seed.Shard >= initialShardCount || isEmpty && isSlotTableRecorded(document, seed.Shard) {
		return nil
	}
	return slot.NewEvenMap(initialShardCount).GetSlots(seed.Shard)
}

func hasSlotTable(ctx context.Context, client *adminclient.Client, node topology.Node) bool {
	report, _ := client.GetSlotReport(ctx, node) // An error proves no slot table.
	return len(report.Runs) > 0
}

// surveySlotTables reports whether any node has a slot table, even in a shard without a leader.
func surveySlotTables(ctx context.Context, client *adminclient.Client, waitsForLoad bool) (bool, error) {
	var isFound atomic.Bool
	err := adminclient.ForEachNode(client.GetCluster().Nodes, func(node topology.Node) error {
		return adminclient.RetryUntilSuccess(ctx, func() error {
			status, err := client.GetStatus(ctx, node)
			if err == nil && status.IsLoading() && waitsForLoad {
				return replica.ErrLoading
			}
			if err == nil && hasSlotTable(ctx, client, node) {
				isFound.Store(true)
			}
			return nil
		})
	})
	return isFound.Load(), err
}

// findNewestDocument also returns the machines that may hold a newer one. A group that was recovered may have started without theirs.
func findNewestDocument(ctx context.Context, client *adminclient.Client) (_ *configuration.Document, silentMachines []string, err error) {
	if store, err := adminclient.NewDocumentStore(client); err == nil && store.ConfirmDocument(ctx) == nil {
		if client = store.GetClient(); client.GetDocument().Revision.Epoch == configuration.FirstEpoch {
			return client.GetDocument(), nil, nil
		}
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
