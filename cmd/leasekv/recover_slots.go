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
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// repairSlots finishes the reassignment of an interrupted command.
func (r recoverCommand) repairSlots(ctx context.Context, client *adminclient.Client) error {
	cause, err := reshard.FindReassignmentCause(ctx, client)
	if err != nil {
		return fmt.Errorf("cannot determine whether the slots need a reassignment: %w; repeat this command once every shard has a leader", err)
	} else if cause == "" {
		return nil
	}
	if fmt.Fprintf(r.output, "The slots must be reassigned: %s.\n", cause); !r.isForced {
		return errors.New("recovery is needed for the slots; nothing was modified: add --force to proceed")
	}
	return reassignSlots(ctx, r.output, client, reshard.ReassignmentOptions{StartsEmpty: r.options.StartsEmpty})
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

// adviseReassignment returns the advice for the repetition of an interrupted restore, or nil if that has needed no reassignment.
func adviseReassignment(ctx context.Context, client *adminclient.Client) error {
	reports, _ := client.CollectSlotReports(ctx) // A shard without a leader has not been loaded.
	if document := client.GetDocument(); (document == nil || document.LastMoveID == 0) && !adminclient.HasBegunMove(reports) {
		return nil
	}
	return errors.New("a shard that an interrupted restore has loaded serves no slot: once every shard has its data, run leasekv recover --force")
}

func reassignSlots(ctx context.Context, output io.Writer, client *adminclient.Client, options reshard.ReassignmentOptions) error {
	options.OnProgress = func(line string) { fmt.Fprintln(output, line) }
	err := reshard.ReassignSlots(ctx, client, options)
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
