package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	checkpointInterval = time.Second
	feedWarningDelay   = 10 * time.Second
	// After an interrupt or an error, the consumer has drainTimeout to read the printed records. The next run repeats the others.
	drainTimeout      = time.Second
	drainPollInterval = 10 * time.Millisecond
)

var feedStarts = map[string]string{"beginning": client.FeedBeginning, "oldest": client.FeedOldest, "end": client.FeedEnd}

// feedPrinter holds the flags and the state of leasekv feed.
type feedPrinter struct {
	clusterFlags
	checkpointPath, start      string
	exitsAtEnd, printsResolved bool
	// resolvedTimestamp is the last that was printed.
	resolvedTimestamp int64

	output      *feedOutput
	errorOutput io.Writer
	// checkpoint covers only the records that the consumer has received. undelivered holds the later cursors, in the order of printing.
	checkpoint  checkpointFile
	undelivered []printedCursor
	// printedCursors holds the last cursor of each shard that has returned a batch.
	printedCursors map[int]string
	// isChanged is true if the checkpoint differs from the file.
	isChanged   bool
	confirmTime time.Time
}

// printedCursor may enter the checkpoint once the first outputSize bytes of the output are delivered.
type printedCursor struct {
	shard      int
	cursor     string
	outputSize int64
}

type checkpointFile struct {
	Cursors client.FeedCheckpoint `json:"cursors"`
}

func newFeedCommand() *cobra.Command {
	p := feedPrinter{printedCursors: map[int]string{}}
	command := &cobra.Command{
		Use:   "feed",
		Short: "Print every change of a running cluster as a line of JSON",
		Long: `Print every change of a running cluster as a line of JSON, in each shard's order.

With --checkpoint, the next run continues after the records that were synced to a file, or read
from a pipe. After a crash it can repeat the last ones, with the same id. The command waits for
unavailable shards, and fails if records after the checkpoint are no longer retained or were lost
in a recover or restore.`,
		Example: "  leasekv feed --config cluster.toml --checkpoint feed.json >> changes.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if p.output, err = openFeedOutput(command.OutOrStdout()); err != nil {
				return err
			}
			p.errorOutput = command.ErrOrStderr()
			return p.runFeed(command.Context())
		},
	}
	flags := command.Flags()
	p.registerFlags(flags)
	flags.StringVar(&p.checkpointPath, "checkpoint", "", "`FILE` that records the position in each shard")
	flags.StringVar(&p.start, "from", "oldest", "`POSITION` without a checkpoint: oldest (retained), beginning (fails if records were trimmed) or end")
	flags.BoolVar(&p.exitsAtEnd, "exit-at-end", false, "exit once every write that was acknowledged before the start is printed")
	flags.BoolVar(&p.printsResolved, "resolved", false, `also print {"resolved":TIMESTAMP} once all records up to that timestamp are printed`)
	return command
}

func (p *feedPrinter) runFeed(ctx context.Context) error {
	if feedStarts[p.start] == "" {
		return fmt.Errorf("--from %q must be oldest, beginning or end", p.start)
	}
	cluster, err := p.loadCluster()
	if err = errors.Join(err, p.loadCheckpoint()); err != nil {
		return err
	}
	store, err := dialCluster(ctx, cluster)
	if err != nil {
		return err
	}
	defer store.Close()
	warning := time.AfterFunc(feedWarningDelay, func() {
		fmt.Fprintln(p.errorOutput, "leasekv: still waiting for the feed of a shard, which needs a leader and feature version 4: see leasekv status")
	})
	defer warning.Stop()
	if p.isChanged = p.checkpoint.Cursors == nil; p.isChanged {
		if p.checkpoint.Cursors, err = store.NewFeedCheckpoint(ctx, feedStarts[p.start]); err != nil {
			return err
		}
	}
	if err := p.saveCheckpoint(); err != nil {
		return err
	}
	if err = p.printRecords(ctx, store, warning); err == nil {
		err = p.waitForDelivery(ctx)
	}
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) && !p.exitsAtEnd {
		err = nil
	}
	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if drainErr := p.waitForDelivery(drainCtx); err == nil && drainCtx.Err() == nil {
		return drainErr
	}
	return err
}

// waitForDelivery advances the checkpoint until it covers every printed record.
func (p *feedPrinter) waitForDelivery(ctx context.Context) error {
	for {
		if err := p.advanceCheckpoint(); err != nil || len(p.undelivered) == 0 {
			return err
		}
		if !clock.SleepUntilDone(ctx, drainPollInterval) {
			return context.Cause(ctx)
		}
	}
}

// printRecords stops warning once every shard has answered.
func (p *feedPrinter) printRecords(ctx context.Context, store *client.Client, warning *time.Timer) error {
	startTime, answeredShards, completeShards := time.Now(), map[int]bool{}, map[int]bool{}
	feedCount, err := store.CountFeeds(ctx)
	if err != nil {
		return err
	}
	feedCount = max(feedCount, p.checkpoint.Cursors.CountShards())
	for batch, err := range store.FollowFeed(ctx, p.checkpoint.Cursors) {
		if err == nil {
			if answeredShards[batch.Shard] = true; len(answeredShards) >= feedCount {
				warning.Stop()
			}
			err = p.printBatch(&batch)
		}
		if batch.CompleteTime.After(startTime) && batch.Shard < feedCount {
			completeShards[batch.Shard] = true
		}
		if err != nil || p.exitsAtEnd && len(completeShards) >= feedCount {
			return err
		}
	}
	return nil
}

// appendFeedLine appends the JSON object of a record, with shard and id as its first members.
func appendFeedLine(lines []byte, shard int, id string, object []byte) []byte {
	return fmt.Appendf(lines, "{\"shard\":%d,\"id\":%q,%s\n", shard, id, object[1:])
}

func (p *feedPrinter) printBatch(batch *client.FeedBatch) error {
	if err := p.resolveOldestCursor(batch); err != nil {
		return err
	}
	if batch.SkippedCount > 0 {
		fmt.Fprintf(p.errorOutput, "leasekv: skipped %d records of shard %d, because their slots have moved and the next records of those slots "+
			"precede the start: take the balances of the moved slots from an export\n", batch.SkippedCount, batch.Shard)
	}
	var lines []byte
	for _, entry := range batch.Entries {
		lines = appendFeedLine(lines, batch.Shard, entry.ID, entry.Data)
	}
	if p.printsResolved && batch.ResolvedTimestamp > p.resolvedTimestamp {
		lines, p.resolvedTimestamp = fmt.Appendf(lines, "{\"resolved\":%d}\n", batch.ResolvedTimestamp), batch.ResolvedTimestamp
	}
	if p.checkpointPath == "" {
		return p.output.writeLines(lines)
	}
	if len(lines) > 0 && p.output.kind == outputUnconfirmable {
		return errOutputUnconfirmable
	}
	if err := p.output.writeLines(lines); err != nil {
		return err
	}
	if p.printedCursors[batch.Shard] != batch.Cursor {
		p.printedCursors[batch.Shard] = batch.Cursor
		p.undelivered = append(p.undelivered, printedCursor{batch.Shard, batch.Cursor, p.output.writtenSize})
	}
	if time.Since(p.confirmTime) < checkpointInterval {
		return nil
	}
	return p.advanceCheckpoint()
}

// advanceCheckpoint saves the cursors whose records were delivered.
func (p *feedPrinter) advanceCheckpoint() error {
	if p.confirmTime = time.Now(); len(p.undelivered) == 0 {
		return nil
	}
	deliveredSize, err := p.output.confirmDelivery()
	for ; len(p.undelivered) > 0 && p.undelivered[0].outputSize <= deliveredSize; p.undelivered = p.undelivered[1:] {
		if next := p.undelivered[0]; p.checkpoint.Cursors[next.shard] != next.cursor {
			p.checkpoint.Cursors[next.shard], p.isChanged = next.cursor, true
		}
	}
	return errors.Join(err, p.saveCheckpoint())
}

// resolveOldestCursor saves the position of a shard's first record before that is printed. After a crash, FeedOldest could skip trimmed records.
func (p *feedPrinter) resolveOldestCursor(batch *client.FeedBatch) error {
	if p.checkpoint.Cursors[batch.Shard] != client.FeedOldest {
		return nil
	}
	cursor := batch.Cursor
	if len(batch.Entries) > 0 {
		first, err := kv.ParseFeedID(batch.Entries[0].ID)
		if err != nil {
			return err
		}
		cursor = kv.FeedID{History: first.History, Number: first.Number - 1}.String()
	}
	p.checkpoint.Cursors[batch.Shard], p.isChanged = cursor, true
	return p.saveCheckpoint()
}

func (p *feedPrinter) loadCheckpoint() error {
	data, err := os.ReadFile(p.checkpointPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(textfile.TrimByteOrderMark(data), &p.checkpoint)
	}
	if err == nil && len(p.checkpoint.Cursors) == 0 {
		err = errors.New("it has no cursors")
	}
	if err != nil {
		return fmt.Errorf("--checkpoint %s is not a checkpoint of leasekv feed: %w", p.checkpointPath, err)
	}
	return nil
}

func (p *feedPrinter) saveCheckpoint() error {
	if p.checkpointPath == "" || !p.isChanged {
		return nil
	}
	p.isChanged = false
	data, err := json.Marshal(p.checkpoint)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(p.checkpointPath, append(data, '\n'), 0o600)
}
