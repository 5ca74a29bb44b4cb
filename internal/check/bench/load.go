package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const nonceSize = 10

// driver moves the requests of one worker.
type driver interface {
	// runLoad returns once the load and all its requests have ended, or ctx has.
	runLoad(ctx context.Context) error
	closeConnections()
}

// Load is a prepared load. It can be run once.
type Load struct {
	options       Options
	store         BatchStore
	cluster       *clusterStore    // nil if Options.Store is set
	follower      *slotMapFollower // may be nil
	hasRequestIDs bool
	nonce         string
	keys          *keyspace
	checker       *checker
	expiry        *expiryChecker // nil except for WorkloadExpire
	timeline      *Timeline
	gaps          []gapDetector
	workers       []*worker
	drivers       []driver

	preloadDuration   time.Duration
	preloadedKeyCount atomic.Int64
	visitedKeyCount   atomic.Int64

	startTime time.Time
	started   chan struct{}
	endTime   atomic.Int64 // from startTime; no later request is generated
}

// PrepareLoad connects to the cluster and creates the keys that are missing. The caller must close the Load.
func PrepareLoad(ctx context.Context, options Options) (*Load, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	l := &Load{options: options, nonce: rand.Text()[:nonceSize], started: make(chan struct{})}
	l.endTime.Store(int64(never))
	if options.Duration > 0 {
		l.endTime.Store(int64(options.WarmUp + options.Duration))
	}
	if err := l.prepareLoad(ctx); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Load) prepareLoad(ctx context.Context) (err error) {
	if l.options.Store != nil {
		l.store = l.options.Store
	} else {
		if l.cluster, err = connectCluster(ctx, &l.options); err != nil {
			return err
		}
		l.store, l.hasRequestIDs = l.cluster, l.cluster.hasRequestIDs
	}
	if l.keys, err = newKeyspace(&l.options, l.store.FindShard); err != nil {
		return err
	}
	if l.checker, err = newChecker(l.keys, l.options.ValueSize, l.getTime); err != nil {
		return err
	}
	l.createWorkers()
	preloadStart := time.Now()
	if err := l.runPhase(PhasePreload, func() error { return l.preloadKeys(ctx) }); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	l.preloadDuration = time.Since(preloadStart)
	if l.options.Workload == WorkloadExpire {
		l.expiry = newExpiryChecker(l.checker, l.options.getExpiryTime())
	}
	defer runtime.GC() // otherwise the garbage of the preload and the handshakes starts a collection during the load
	return l.createDrivers(ctx)
}

func (l *Load) createDrivers(ctx context.Context) (err error) {
	var shared caller
	switch {
	case l.options.Driver == DriverLoop:
		if l.follower, err = l.newSlotMapFollower(ctx); err != nil {
			return err
		}
		return l.createLoopDrivers(ctx)
	case l.options.Store != nil:
		shared = &storeCaller{l.options.Store, make(chan struct{}, maxStoreCallCount)}
	default:
		if shared, err = dialClientCaller(ctx, &l.options, l.cluster.table); err != nil {
			return err
		}
	}
	for _, w := range l.workers {
		l.drivers = append(l.drivers, &callDriver{worker: w, caller: shared})
	}
	return nil
}

func (l *Load) createWorkers() {
	distribution := newPopularity(l.keys, &l.options)
	shardWeights := distribution.getShardWeights()
	l.timeline = newTimeline(len(shardWeights), l.options.SeriesInterval)
	l.gaps = make([]gapDetector, len(shardWeights))
	for shard, weight := range shardWeights {
		threshold := min(gapArrivalCount*float64(time.Second)/(l.options.ReadRate*weight), float64(never/2))
		l.gaps[shard].shard, l.gaps[shard].threshold = shard, max(time.Duration(threshold), l.options.MinGap)
	}
	bursts := apportioner{total: l.options.BurstSize}
	for index, assigned := range assignShards(shardWeights, l.options.countWorkers()) {
		l.workers = append(l.workers, newWorker(l, index, assigned, bursts.takeShare(assigned.weight), distribution))
	}
}

// apportioner divides total into integer shares whose rounding errors do not accumulate.
type apportioner struct {
	total, taken int
	fraction     float64
}

func (a *apportioner) takeShare(fraction float64) int {
	a.fraction += fraction
	share := int(math.Round(a.fraction*float64(a.total))) - a.taken
	a.taken += share
	return share
}

// Run sends the load until its Duration has passed or Stop is called, waits for the pending requests,
// and reads the written keys back. Ending ctx abandons all of that at once.
//
// The error reports that the run or its check is incomplete, and the Result then holds what was
// seen until then. Violations and failed requests are no error: see Result.Check.
func (l *Load) Run(ctx context.Context) (*Result, error) {
	l.startTime = time.Now()
	close(l.started)
	startCPUTime, startStolenTime, finishConsumer := getCPUTime(), getStolenTime(), l.startFeedConsumer(ctx)
	err := l.runPhase(PhaseLoad, func() error {
		group, ctx := errgroup.WithContext(ctx)
		if l.follower != nil {
			go l.follower.followCluster(ctx, l.drivers)
		}
		for _, current := range l.drivers {
			group.Go(func() error { return current.runLoad(ctx) })
		}
		return group.Wait()
	})
	l.Stop()
	result := l.collectResult()
	result.CPUCores = (getCPUTime() - startCPUTime).Seconds() / l.getTime().Seconds()
	result.StolenCores = (getStolenTime() - startStolenTime).Seconds() / l.getTime().Seconds()
	feed, feedErr := finishConsumer()
	if result.Feed, err = feed, cmp.Or(err, feedErr); err == nil {
		err = l.runPhase(PhaseReadBack, func() (err error) {
			if result.ReadBackKeyCount, err = l.readBackKeys(ctx); err != nil {
				return fmt.Errorf("read-back: %w", err)
			}
			return nil
		})
	}
	if l.expiry != nil {
		result.ExpiryDuration = max(time.Duration(l.expiry.lastHeldTime.Load())-l.expiry.startTime, 0)
	}
	result.IsComplete = err == nil
	result.Violations, result.ViolationCounts = l.checker.violations, l.checker.violationCounts
	return result, err
}

// WaitForStart waits until Run has been called, and returns the origin of all times in the Result.
func (l *Load) WaitForStart() time.Time {
	<-l.started
	return l.startTime
}

// Stop ends the load early; Run then completes its checks. It may be called from any goroutine.
func (l *Load) Stop() {
	var now time.Duration
	select {
	case <-l.started:
		now = l.getTime()
	default:
	}
	if end := l.getEndTime(); now < end {
		l.endTime.CompareAndSwap(int64(end), int64(now))
	}
}

// GetTimeline returns the Timeline, which may be read while the load runs.
func (l *Load) GetTimeline() *Timeline { return l.timeline }

// Close releases the connections and the checker's memory. Run must not be running.
func (l *Load) Close() {
	for _, current := range l.drivers {
		current.closeConnections()
	}
	if l.cluster != nil {
		l.cluster.closeClient()
	}
	if l.checker != nil {
		_ = l.checker.releaseMemory() // fails only if it is already released
	}
	l.drivers, l.cluster = nil, nil
}

func (l *Load) hasDeduplicatedWrites() bool { return l.hasRequestIDs && l.options.ValueSize == 0 }

func (l *Load) getTime() time.Duration { return time.Since(l.startTime) }

func (l *Load) getEndTime() time.Duration { return time.Duration(l.endTime.Load()) }

// getCPUTime returns the user and system time of this process.
func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getStolenTime returns the time for which a hypervisor has withheld this host's CPUs, or 0 without /proc/stat.
func getStolenTime() time.Duration {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := files.Stat() // It is zero after an error.
	return time.Duration(stat.CPUTotal.Steal * float64(time.Second))
}
