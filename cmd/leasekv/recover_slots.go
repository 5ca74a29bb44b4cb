package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// recoverSlots follows the recovery of the shards of a cluster that has slot tables.
func (r recoverCommand) recoverSlots(ctx context.Context, store *adminclient.DocumentStore, hasNewEpoch bool) error {
	if !hasNewEpoch {
		cause := reshard.FindReassignmentCause(ctx, store)
		if cause == "" {
			return nil
		}
		if fmt.Fprintf(r.output, "The slots must be reassigned: %s.\n", cause); !r.isForced {
			return errors.New("recovery is needed for the slots; nothing was modified: add --force to proceed")
		}
	}
	return reassignSlots(ctx, r.output, store, r.options.StartsEmpty)
}

// checkSlotsWithoutGroup returns an error if a shard awaits a reassignment, which needs a configuration group.
func checkSlotsWithoutGroup(ctx context.Context, client *adminclient.Client) error {
	client, _ = client.DiscoverClient(ctx) // A recovery may have changed the members.
	for _, shard := range client.GetClusterStatus(ctx).Shards {
		if leader := shard.FindLeaderMember(); leader != nil && leader.Status.Conditions.AwaitsReassignment {
			return fmt.Errorf("shard %d has its data, but serves no slot until the slots are reassigned: %w", shard.Shard, adminclient.ErrNoGroup)
		}
	}
	return nil
}

// reassignAdoptedSlots finishes the recoveries and the moves that the cluster could not finish without a configuration group.
func reassignAdoptedSlots(ctx context.Context, output io.Writer, store *adminclient.DocumentStore) error {
	if document := store.GetClient().GetDocument(); document.LastMoveID == 0 || document.FindSlotPlan() != nil || reshard.FindReassignmentCause(ctx, store) == "" {
		return nil
	}
	return reassignSlots(ctx, output, store, false)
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
