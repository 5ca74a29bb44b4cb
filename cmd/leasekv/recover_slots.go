package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// recoverSlots follows the recovery of the shards of a cluster that has slot tables.
func (r recoverCommand) recoverSlots(ctx context.Context, store *adminclient.DocumentStore, hasNewEpoch bool) error {
	if !hasNewEpoch {
		cause, err := reshard.FindReassignmentCause(ctx, store)
		if cause == "" {
			return describeUnknownSlots(err)
		}
		if fmt.Fprintf(r.output, "The slots must be reassigned: %s.\n", cause); !r.isForced {
			return errors.New("recovery is needed for the slots; nothing was modified: add --force to proceed")
		}
	}
	return reassignSlots(ctx, r.output, store, r.options.StartsEmpty)
}

// checkMissedMoves sets the Obstacle or the DisabledSlots of each of plans whose shard could serve a slot that has moved. It returns
// client with the newest document, which store, unless nil, also gets.
func (r recoverCommand) checkMissedMoves(ctx context.Context, client *adminclient.Client, store *adminclient.DocumentStore, plans []backup.RecoveryPlan) (*adminclient.Client, error) {
	var seeds []reshard.Seed
	var removedMachines []string
	for _, plan := range plans {
		if removedMachines = append(removedMachines, plan.ListRemovedMachines()...); plan.Obstacle == nil && plan.MayLoseWrites() {
			seeds = append(seeds, reshard.Seed{Node: plan.Seed.Node, Status: plan.Seed.Inventory.Status})
		}
	}
	conditions, err := reshard.CheckRecoveredSlots(ctx, client, seeds, removedMachines)
	for index := range plans {
		plan := &plans[index]
		plan.Obstacle, plan.DisabledSlots = cmp.Or(plan.Obstacle, conditions.Obstacles[plan.Shard]), conditions.DisabledSlots[plan.Shard]
	}
	document := conditions.Document
	if err == nil && store != nil {
		err = store.ObserveDocument(document)
	}
	if err != nil || document == nil || document.LastMoveID == 0 || document == client.GetDocument() {
		return client, err
	}
	return client.WithDocument(document)
}

// findDocumentOfResize also asks the machines that only the operator's cluster file names, if that file records a resize and the
// document of store records no move. It fails if the resize remains unknown while such a machine does not respond.
func (r recoverCommand) findDocumentOfResize(ctx context.Context, store *adminclient.DocumentStore) error {
	isOutdated := func() bool {
		return r.configured.InitialShardCount != 0 && store.GetClient().GetDocument().LastMoveID == 0
	}
	if !isOutdated() || store.ConfirmDocument(ctx) == nil {
		return nil
	}
	client := store.GetClient()
	document, silentMachines, err := reconciler.SurveyMachines(ctx, client.WithCluster(r.configured.AdoptIncarnation(client.GetDocument().Incarnation)))
	if r.options.RemovesUnreachable { // It cannot remove a machine that no shard of the document has.
		silentMachines = slices.DeleteFunc(silentMachines, func(name string) bool { return len(client.GetCluster().GetMachineNodes(name)) > 0 })
	}
	if err = cmp.Or(err, store.ObserveDocument(document)); err != nil || !isOutdated() || len(silentMachines) == 0 {
		return err
	}
	return fmt.Errorf("the cluster file has initial_shard_count, but no responding machine knows of a slot move; nothing was modified: "+
		"start the machines that do not respond (%s), on empty directories if their disks are lost", strings.Join(silentMachines, ", "))
}

// checkSlotsWithoutGroup returns an error if a shard awaits a reassignment, which needs a configuration group.
func (r recoverCommand) checkSlotsWithoutGroup(ctx context.Context, client *adminclient.Client) error {
	client, _ = client.DiscoverClient(ctx) // A recovery may have changed the members.
	outdatedShards, err := reshard.FindShardsWithoutTable(ctx, client, r.isForced)
	if err != nil {
		return err
	}
	for _, shard := range client.GetClusterStatus(ctx).Shards {
		if leader := shard.FindLeaderMember(); slices.Contains(outdatedShards, shard.Shard) || leader != nil && leader.Status.Conditions.AwaitsReassignment {
			return fmt.Errorf("shard %d has its data, but serves no slot until the slots are reassigned: %w", shard.Shard, adminclient.ErrNoGroup)
		}
	}
	return nil
}

// confirmSlotsWithoutGroup repeats checkSlotsWithoutGroup, which ignores the shards without a leader, once each has one.
func (r recoverCommand) confirmSlotsWithoutGroup(ctx context.Context, client *adminclient.Client) error {
	client, _ = client.DiscoverClient(ctx) // A recovery may have changed the members.
	hasSlotTables, err := reshard.HasNodeWithSlotTable(ctx, client)
	if err != nil || !hasSlotTables {
		return describeUnknownSlots(err)
	}
	if _, err := reshard.WaitForReports(ctx, client); err != nil {
		return describeUnknownSlots(err)
	}
	return r.checkSlotsWithoutGroup(ctx, client)
}

// describeUnknownSlots returns nil if err is nil.
func describeUnknownSlots(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot determine whether the slots need a reassignment: %w; repeat this command once every shard has a leader", err)
}

// reassignAdoptedSlots finishes the recoveries and the moves that the cluster could not finish without a configuration group.
func reassignAdoptedSlots(ctx context.Context, output io.Writer, store *adminclient.DocumentStore) error {
	if document := store.GetClient().GetDocument(); document.LastMoveID == 0 || document.FindSlotPlan() != nil {
		return nil
	}
	if cause, err := reshard.FindReassignmentCause(ctx, store); cause == "" {
		return describeUnknownSlots(err)
	}
	return reassignSlots(ctx, output, store, false)
}

// adviseReassignment returns the advice for the repetition of an interrupted restore, or nil in a cluster without slot tables.
func adviseReassignment(ctx context.Context, client *adminclient.Client) error {
	if client.GetDocument() == nil || !reshard.HasSlotTables(ctx, client) {
		return nil
	}
	return errors.New("slots have moved, so a shard that an interrupted restore has loaded serves no slot: once every shard has its data, run leasekv recover --force")
}

func reassignSlots(ctx context.Context, output io.Writer, store *adminclient.DocumentStore, startsEmpty bool) error {
	err := reshard.ReassignSlots(ctx, store, startsEmpty, func(line string) { fmt.Fprintln(output, line) })
	if err == nil {
		fmt.Fprintln(output, "reassigned the slots: each is served by one shard")
		return nil
	}
	advice := "run leasekv recover --force once every shard has its data or has been restored"
	if _, isMissing := errors.AsType[*mover.MissingSlotsError](err); isMissing {
		advice = "empty the data directories of their shard and restore it, or give up their data with leasekv recover --force --start-empty"
	}
	return fmt.Errorf("a shard with a new epoch serves nothing until the slots are reassigned: %w: %s", err, advice)
}
