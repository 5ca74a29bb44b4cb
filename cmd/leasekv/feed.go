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
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	checkpointInterval = time.Second
	feedWarningDelay   = 10 * time.Second
)

var feedStarts = map[string]string{"beginning": client.FeedBeginning, "oldest": client.FeedOldest, "end": client.FeedEnd}

// feedPrinter holds the flags and the state of leasekv feed.
type feedPrinter struct {
	clusterFlags
	checkpointPath, start string
	exitsAtEnd            bool

	output, errorOutput io.Writer
	checkpoint          checkpointFile
	// isChanged is true if the checkpoint differs from the file, which was written at saveTime.
	isChanged bool
	saveTime  time.Time
}

type checkpointFile struct {
	Cursors client.FeedCheckpoint `json:"cursors"`
}

func newFeedCommand() *cobra.Command {
	var p feedPrinter
	command := &cobra.Command{
		Use:   "feed",
		Short: "Print every change of a running cluster as a line of JSON",
		Long: `Print every change of a running cluster as a line of JSON, in each shard's order.

With --checkpoint, the next run continues after the printed records. After a crash it can repeat
those of the last second, with the same id. The command waits for unavailable shards, and fails
if records after the checkpoint are no longer retained or were lost in a recover or restore.`,
		Example: "  leasekv feed --config cluster.toml --checkpoint feed.json >> changes.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			p.output, p.errorOutput = command.OutOrStdout(), command.ErrOrStderr()
			return p.runFeed(command.Context())
		},
	}
	flags := command.Flags()
	p.registerFlags(flags)
	flags.StringVar(&p.checkpointPath, "checkpoint", "", "`FILE` that records the position in each shard")
	flags.StringVar(&p.start, "from", "oldest", "`POSITION` without a checkpoint: oldest (retained), beginning (fails if records were trimmed) or end")
	flags.BoolVar(&p.exitsAtEnd, "exit-at-end", false, "exit once every write that was acknowledged before the start is printed")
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
	if err := errors.Join(p.endPartialLine(), p.saveCheckpoint()); err != nil {
		return err
	}
	if err = p.printRecords(ctx, store, warning); ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) && !p.exitsAtEnd {
		err = nil
	}
	return errors.Join(err, p.saveCheckpoint())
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
	if _, err := p.output.Write(lines); err != nil {
		return err
	}
	if p.checkpoint.Cursors[batch.Shard] != batch.Cursor {
		p.checkpoint.Cursors[batch.Shard], p.isChanged = batch.Cursor, true
	}
	if time.Since(p.saveTime) < checkpointInterval {
		return nil
	}
	return p.saveCheckpoint()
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

// findOutputFile returns nil unless the output is a regular file.
func (p *feedPrinter) findOutputFile() (file *os.File, size int64) {
	if file, isFile := p.output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

// endPartialLine keeps the first record out of a line that a crash or a full disk has left incomplete.
func (p *feedPrinter) endPartialLine() error {
	file, size := p.findOutputFile()
	if size == 0 {
		return nil
	}
	// The shell opens the output only for writing, and a service manager can pass one that this user may not open.
	readable, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	defer readable.Close()
	var lastByte [1]byte
	if _, err = readable.ReadAt(lastByte[:], size-1); err == nil && lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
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

// saveCheckpoint first makes the output durable, if that is a file.
func (p *feedPrinter) saveCheckpoint() error {
	if p.checkpointPath == "" || !p.isChanged {
		return nil
	}
	p.isChanged, p.saveTime = false, time.Now()
	if file, _ := p.findOutputFile(); file != nil {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	data, err := json.Marshal(p.checkpoint)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(p.checkpointPath, append(data, '\n'), 0o600)
}
