package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	segmentInterval = time.Second
	pollInterval    = 100 * time.Millisecond
	retryInterval   = time.Second
	// maxBaseRetryInterval limits the snapshots that the nodes write while the store refuses bases.
	maxBaseRetryInterval = 5 * time.Minute
	retentionInterval    = time.Minute
	startWarningDelay    = 10 * time.Second
	// documentInterval is shorter than the replacement of a machine.
	documentInterval = 2 * time.Second
	// One attempt to store a segment may take segmentTimeout, plus the time of its upload at minUploadRate bytes a second.
	segmentTimeout = 20 * time.Second
	minUploadRate  = 128 << 10
	// Each attempt that times out doubles the timeout, up to this factor, because the link may be narrower or shared with bases.
	maxTimeoutFactor = 64
)

// Options configures an Archiver.
type Options struct {
	backup.Options
	Source Source
	// FeedClient must begin with the incarnation of Source.
	FeedClient              *client.Client
	BaseInterval, Retention time.Duration
	// WorkDirectory holds the copies of up to Concurrency shards.
	WorkDirectory string
}

// Archiver keeps an archive of a running cluster current.
type Archiver struct {
	Options
	writer    *writer
	copySlots *semaphore.Weighted
	startTime Time
	// newestClient replaces Options.Client, whose machines may all have been replaced.
	newestClient  atomic.Pointer[adminclient.Client]
	configuration configurationWatch
}

// NewArchiver continues or begins the archive. It refuses that of another incarnation.
func NewArchiver(ctx context.Context, archive *Archive, options Options) (*Archiver, error) {
	w, err := archive.openWriter(ctx, options.Source)
	return &Archiver{Options: options, writer: w, copySlots: semaphore.NewWeighted(int64(options.Concurrency)), startTime: getCurrentTime()}, err
}

// NewLagMetric returns the gauge that alerts.yml watches.
func (a *Archiver) NewLagMetric() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "leasekv_archive_lag_seconds", Help: "Age of the last time up to which every shard can be restored, or of the process before the first."}
	return prometheus.NewGaugeFunc(options, func() float64 {
		return time.Since(time.UnixMilli(int64(cmp.Or(a.writer.getCompleteTime(), a.startTime)))).Seconds()
	})
}

// RunUntilDone archives until ctx ends, and then stores the buffered records. Once it has
// stored one segment, it outlasts failures of the cluster and of the store. A full restore ends it.
func (a *Archiver) RunUntilDone(ctx context.Context) error {
	if err := a.storeFirstSegment(ctx); err != nil {
		return err
	}
	a.newestClient.Store(a.Client)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { a.followDocument(ctx); return nil })
	group.Go(func() error { a.discoverShards(ctx, group); return nil })
	group.Go(func() error { a.enforceRetention(ctx); return nil })
	group.Go(func() error { a.watchForLosses(ctx); return nil })
	group.Go(func() error { return a.writeSegments(ctx) })
	return group.Wait()
}

// storeFirstSegment refuses a store whose conditional writes do not exclude a second archiver.
func (a *Archiver) storeFirstSegment(ctx context.Context) error {
	storeSegment := func() error {
		if err := objectstore.ProbeExclusiveCreation(ctx, a.writer.Store); err != nil {
			return err
		}
		return a.flushSegment(ctx, false)
	}
	err := storeSegment()
	if errors.Is(err, syscall.ENOSPC) && a.deleteExpired(ctx) == nil {
		return storeSegment()
	}
	return err
}

func (a *Archiver) followDocument(ctx context.Context) {
	for clock.SleepUntilDone(ctx, documentInterval) {
		a.refreshClient(ctx)
	}
}

func (a *Archiver) refreshClient(ctx context.Context) *adminclient.Client {
	known := a.newestClient.Load()
	newest := backup.FindNewestDocument(ctx, known)
	a.newestClient.CompareAndSwap(known, newest)
	a.configuration.observeDocument(a.newestClient.Load().GetDocument())
	return newest
}

// discoverShards starts the work for each present and future shard.
func (a *Archiver) discoverShards(ctx context.Context, group *errgroup.Group) {
	for followedCount := 0; ctx.Err() == nil; clock.SleepUntilDone(ctx, retryInterval) {
		feedCount, err := a.FeedClient.CountFeeds(ctx)
		if err != nil && ctx.Err() == nil {
			a.Logger.Warn("cannot list the feeds, and will retry", "error", err)
		} else if err == nil {
			a.writer.setFeedCount(feedCount)
		}
		for shard := followedCount; shard < feedCount; shard++ {
			a.writer.addShard(shard)
			group.Go(func() error { return a.followShard(ctx, shard) })
			group.Go(func() error { a.renewBases(ctx, shard); return nil })
		}
		followedCount = max(followedCount, feedCount)
	}
}

func (a *Archiver) writeSegments(ctx context.Context) error {
	startTimeout := time.NewTimer(startWarningDelay)
	defer startTimeout.Stop()
	for ticks, isCurrent := time.Tick(segmentInterval), false; ; {
		select {
		case <-ticks:
		case <-startTimeout.C:
			a.Logger.Warn("the archive is not current yet: each shard needs a base backup, a leader, and feature version 4, which follows the upgrade of all its nodes")
			continue
		case <-ctx.Done():
			return a.flushSegment(ctx, false)
		}
		if err := a.flushSegment(ctx, true); err != nil {
			return err
		}
		const maxLag = 5 * time.Second
		completeTime, wasCurrent := a.writer.getCompleteTime(), isCurrent
		if isCurrent = completeTime >= max(a.startTime, getCurrentTime().addDuration(-maxLag)); isCurrent && !wasCurrent {
			startTimeout.Stop()
			a.Logger.Info("the archive is current", "complete_until", completeTime)
		} else if wasCurrent && !isCurrent {
			a.Logger.Warn("the archive lags", "complete_until", completeTime)
		}
	}
}

// flushSegment continues its attempt for up to the initial timeout after ctx has ended.
func (a *Archiver) flushSegment(ctx context.Context, retries bool) error {
	s, err := a.writer.takeSegment(getCurrentTime)
	if err != nil {
		return err
	}
	initialTimeout := segmentTimeout + time.Duration(s.data.Len()/minUploadRate)*time.Second
	for timeout := initialTimeout; ; {
		attemptCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		stopWatching := context.AfterFunc(ctx, func() { time.AfterFunc(initialTimeout, cancel) })
		err := a.writer.storeSegment(attemptCtx, s)
		if attemptCtx.Err() != nil {
			timeout = min(2*timeout, maxTimeoutFactor*initialTimeout)
		}
		stopWatching()
		cancel()
		if err == nil || !retries || errors.Is(err, errOtherWriter) {
			return err
		}
		a.Logger.Warn("cannot store a segment, and will retry", "error", err)
		retries = clock.SleepUntilDone(ctx, retryInterval)
	}
}

func (a *Archiver) followShard(ctx context.Context, shard int) error {
	for {
		switch err := a.copyFeed(ctx, shard); {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The end of ctx is no failure.
		case errors.Is(err, errOtherIncarnation):
			return err
		case errors.Is(err, client.ErrFeedTrimmed) || errors.Is(err, client.ErrFeedHistory) || errors.Is(err, errNewHistory) ||
			errors.Is(err, errNewEpoch) && !errors.Is(err, errEpochAfterAbsence):
			a.Logger.Warn("the archive has a gap until the next base backup of the shard", "shard", shard, "cause", err)
			fallthrough
		case errors.Is(err, errNewShard) || errors.Is(err, errEpochAfterAbsence):
			for !a.writer.endChain(shard, err) && ctx.Err() == nil {
				clock.SleepUntilDone(ctx, pollInterval)
			}
		default:
			a.Logger.Warn("cannot read the feed, and will retry", "shard", shard, "error", err)
			clock.SleepUntilDone(ctx, retryInterval)
		}
	}
}

func (a *Archiver) copyFeed(ctx context.Context, shard int) error {
	for batch, err := range a.FeedClient.FollowRawShardFeed(ctx, shard, a.writer.getCursor(shard)) {
		if err == nil {
			err = a.writer.addBatch(batch)
		}
		for errors.Is(err, errBufferFull) && clock.SleepUntilDone(ctx, pollInterval) {
			err = a.writer.addBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archiver) renewBases(ctx context.Context, shard int) {
	for interval := pollInterval; clock.SleepUntilDone(ctx, interval); {
		id, isDue := a.writer.planBase(shard, max(getCurrentTime().addDuration(-a.BaseInterval), a.configuration.getMinBaseTime(shard)))
		if !isDue {
			continue
		}
		if err := a.copyBase(ctx, id); err == nil {
			interval = pollInterval
		} else if ctx.Err() == nil {
			interval = min(max(2*interval, retryInterval), maxBaseRetryInterval)
			a.Logger.Warn("cannot store a base backup, and will retry", "shard", shard, "error", err)
		}
	}
}

func (a *Archiver) copyBase(ctx context.Context, id baseID) error {
	if err := a.copySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.copySlots.Release(1)
	file, err := vfs.CreateUnlinkedFile(a.WorkDirectory)
	if err != nil {
		return err
	}
	defer file.Close()
	options := a.Options.Options
	options.Client = a.refreshClient(ctx)
	switch cluster, skipped := options.Client.GetCluster(), (baseID{shard: id.shard, time: getCurrentTime(), chainID: id.chainID}); {
	case id.shard >= cluster.CountFeeds():
		return errors.New("the configuration does not list the shard yet")
	case id.shard >= cluster.ShardCount: // It is retired, and a successor begins a new chain.
		a.writer.recordBase(skipped, math.MaxUint64)
		return nil
	case cluster.IsShardStarting(id.shard) && !a.writer.hasArrivals(id.shard):
		a.writer.recordBase(skipped, 0)
		return nil
	}
	copied, err := backup.CopyShard(ctx, options, id.shard, vfs.GetDescriptorPath(file))
	if err != nil {
		return err
	}
	if id.time = computeBaseTime(getCurrentTime(), copied.Timestamp); copied.Origin != a.Source.Origin {
		return fmt.Errorf("the shard has incarnation %v, but the archive is of %v: %w", copied.Origin, a.Source, errOtherIncarnation)
	}
	document, err := backup.FetchConfiguration(ctx, options)
	if errors.Is(err, backup.ErrConfigurationLost) {
		a.Logger.Error("storing a base backup without the configuration", "shard", id.shard, "cause", err)
	} else if err != nil {
		return err
	}
	if err = a.writer.storeBase(ctx, id, copied, document, file); err == nil {
		a.configuration.recordBase(id)
		a.Logger.Info("stored a base backup", "shard", id.shard)
	}
	return err
}

func (a *Archiver) enforceRetention(ctx context.Context) {
	for clock.SleepUntilDone(ctx, min(retentionInterval, a.Retention)) {
		if err := a.deleteExpired(ctx); err != nil && ctx.Err() == nil {
			a.Logger.Warn("cannot delete expired objects, and will retry", "error", err)
		}
	}
}

func (a *Archiver) deleteExpired(ctx context.Context) error {
	return a.writer.deleteExpired(ctx, getCurrentTime().addDuration(-a.Retention))
}

func (a *Archiver) watchForLosses(ctx context.Context) {
	for ; ctx.Err() == nil; clock.SleepUntilDone(ctx, min(retentionInterval, a.Retention)) {
		if err := errors.Join(a.writer.findLostSegments(ctx), a.writer.forgetMissingBases(ctx)); err != nil && ctx.Err() == nil {
			a.Logger.Warn("the check for lost objects has failed", "error", err)
		}
	}
}
