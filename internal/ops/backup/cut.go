package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// maxCutAttemptCount bounds the attempts that end with errFeedGap.
const maxCutAttemptCount = 3

// Cut is the state of a cluster at one timestamp: a copy of each shard, and the later records up to that timestamp (docs/internals/cuts.md).
// It has every write that was acknowledged before TakeCut. Call Close to free its temporary file.
type Cut struct {
	// Timestamp is 0 if a shard has yet to reach raft.FeatureVersionCuts. The copies are then of different times.
	Timestamp kv.Timestamp
	Origin    raft.HistoryID

	// These are indexed by shard.
	downloads []shardDownload
	slots     []slot.Set
	follower  *changeFollower
}

// TakeCut writes a shard file for each shard with slots to directory. After an error, RemoveShardFiles removes them.
func TakeCut(ctx context.Context, options Options, directory string) (*Cut, error) {
	for attemptCount := 1; ; attemptCount++ {
		follower, err := startChangeFollower(ctx, options.Client, directory)
		if err != nil {
			return nil, err
		}
		c := &Cut{follower: follower}
		if err = c.copyAndResolve(options, directory); err == nil {
			return c, nil
		}
		if c.Close(); !errors.Is(err, errFeedGap) || ctx.Err() != nil {
			return nil, err
		} else if attemptCount == maxCutAttemptCount {
			return nil, fmt.Errorf("%d attempts failed, the last with: %w; if the feed was trimmed, raise feed_size_mib", attemptCount, err)
		}
		options.Logger.Warn("all shards are copied again", "cause", err)
		options.Client, options.OnShardCopied = FindNewestDocument(ctx, follower.getClient()), nil
		if err := RemoveShardFiles(directory); err != nil {
			return nil, err
		}
	}
}

func (c *Cut) copyAndResolve(options Options, directory string) (err error) {
	ctx := c.follower.ctx
	defer c.follower.stopReading()
	copier := clusterCopy{Options: options, directory: directory, follower: c.follower}
	c.slots, err = copier.copyAllSlots(ctx)
	if c.downloads = copier.downloads; err != nil && errors.Is(context.Cause(ctx), errFeedGap) {
		return context.Cause(ctx)
	} else if err != nil {
		return err
	}
	if c.Origin, err = findCommonOrigin(c.downloads); err != nil {
		return err
	}
	if shard := slices.IndexFunc(c.downloads, func(download shardDownload) bool { return download.lacksTimestamps }); shard >= 0 {
		options.Logger.Warn("the shards are copied as of different times, because one has members of an earlier release", "shard", shard)
		return nil
	}
	// Each copy has the writes of its slots that were acknowledged before the start, whatever the clocks say.
	var highest kv.Timestamp
	for _, download := range c.downloads {
		highest = max(highest, download.timestamp)
	}
	timeout := leaderTimeoutCount*options.Client.GetCluster().Timing.ElectionTimeout + applyTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no leader within %v", timeout))
	defer cancel()
	if c.Timestamp, err = c.follower.resolveCut(ctx, highest); err != nil {
		return err
	}
	c.follower.stopReading()
	for shard := 0; shard < len(c.slots) && err == nil; shard++ {
		err = c.follower.log.followSlots(c.describeCopy(shard), c.Timestamp, func(*recordRun, slotOwner, bool) error { return nil })
	}
	return err
}

func findCommonOrigin(downloads []shardDownload) (origin raft.HistoryID, err error) {
	first := slices.IndexFunc(downloads, func(download shardDownload) bool { return download.summary.hasFile() })
	for shard, download := range downloads {
		if origin = downloads[first].origin; download.summary.hasFile() && download.origin != origin {
			return 0, fmt.Errorf("shards %d and %d hold data of different runs of init or restore: their incarnations are %v and %v", first, shard, origin, download.origin)
		}
	}
	return origin, nil
}

// Close leaves the shard files.
func (c *Cut) Close() { c.follower.log.file.Close() }

// CountShards includes the shards without slots.
func (c *Cut) CountShards() int { return len(c.slots) }

// GetSlots returns the slots that the cut takes from the file of shard.
func (c *Cut) GetSlots(shard int) slot.Set { return c.slots[shard] }

// GetLogStartTime returns a wall time for log time 0 of shard, by which none of its records expires early.
func (c *Cut) GetLogStartTime(shard int) time.Time {
	if c.Timestamp == 0 {
		return c.downloads[shard].copyTime.Add(-time.Duration(c.downloads[shard].summary.LogTime))
	}
	return c.follower.shards[shard].logStartTime
}

func (c *Cut) describeCopy(shard int) slotCopy {
	return slotCopy{shard: shard, slots: c.slots[shard], recordCount: c.downloads[shard].feedEnd.CountRecords()}
}

// visitRecords visits the records that bring the file of shard to the cut.
func (c *Cut) visitRecords(shard int, visit func(record *kv.FeedRecord, owner slotOwner, isContiguous bool) error) error {
	if c.Timestamp == 0 || defect.Cut == defect.CutOmitsReplay {
		return nil
	}
	return c.follower.log.visitRecords(c.describeCopy(shard), c.Timestamp, visit)
}

// isCopyCurrent reports whether the file of shard needs no record.
func (c *Cut) isCopyCurrent(shard int) (bool, error) {
	errFound := errors.New("a record follows the copy")
	if err := c.visitRecords(shard, func(*kv.FeedRecord, slotOwner, bool) error { return errFound }); !errors.Is(err, errFound) {
		return true, err
	}
	return false, nil
}

// ConsumeCopy visits the snapshot in the file of shard, which an Overlay brings to the cut, and removes that file.
func (c *Cut) ConsumeCopy(ctx context.Context, shard int, visit func(chunk []byte) error) error {
	return cmp.Or(c.visitCopiedChunks(ctx, shard, visit), os.Remove(c.downloads[shard].path))
}

func (c *Cut) visitCopiedChunks(ctx context.Context, shard int, visit func(chunk []byte) error) error {
	file, err := os.Open(c.downloads[shard].path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := shardfile.NewReader(file)
	if err != nil {
		return err
	}
	return reader.VisitChunks(func(chunk []byte) error { return cmp.Or(context.Cause(ctx), visit(chunk)) })
}

// replayCopy loads the file of shard into state, and brings its slots to the cut.
func (c *Cut) replayCopy(ctx context.Context, shard int, state *kv.State) error {
	if err := cmp.Or(c.visitCopiedChunks(ctx, shard, state.RestoreChunk), state.CheckRestored()); err != nil {
		return err
	}
	return c.visitRecords(shard, func(record *kv.FeedRecord, owner slotOwner, isContiguous bool) error {
		if isContiguous { // A restore then continues the feed too.
			return state.ReplayFeedRecord(record)
		}
		owner.applyRecord(state, record)
		return nil
	})
}

// completeShardFile brings the file of shard to the cut, and returns its summary.
func (c *Cut) completeShardFile(ctx context.Context, shard int, memory replayMemory) (summary ShardSummary, err error) {
	download := &c.downloads[shard]
	checker := &recordChecker{slots: c.slots[shard], skipsOtherSlots: true}
	switch isCurrent, err := c.isCopyCurrent(shard); {
	case err != nil || !download.summary.hasFile():
		return summary, err
	case isCurrent && slices.Equal(c.slots[shard], download.slots.ListSlots(kv.SlotServed)):
		return download.summary, syncFile(download.path)
	case isCurrent:
		summary, err = summarizeFile(ctx, download.path, checker)
		return summary, cmp.Or(err, syncFile(download.path))
	}
	releaseMemory, err := memory.reserveMemory(ctx, download.summary.Size)
	if err != nil {
		return summary, err
	}
	defer releaseMemory()
	state := NewState(filepath.Dir(download.path))
	defer state.Close()
	if err := c.replayCopy(ctx, shard, state); err != nil {
		return summary, err
	}
	file, err := os.OpenFile(download.path, os.O_WRONLY|os.O_TRUNC, fileMode)
	if err != nil {
		return summary, err
	}
	defer file.Close()
	err = streamState(state, shardfile.Header{Index: download.summary.Index, LogTime: state.GetTime()}, func(input io.Reader) (err error) {
		summary, err = checker.summarizeShard(ctx, io.TeeReader(input, file))
		return err
	})
	return summary, cmp.Or(err, state.CheckIntegrity(), file.Sync())
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
