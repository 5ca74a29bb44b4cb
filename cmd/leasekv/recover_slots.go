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
