package bench

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// maxBacklogCount bounds the unsent reads, and the unsent writes, of all shards together:
	// 20 s of peak load, in 384 MiB. A shard gets its share, or minBacklogLimit.
	maxBacklogCount = 1 << 23
	minBacklogLimit = 1 << 16
	// readConnectionFraction of Options.ConnectionCount carry reads, if there are reads and writes.
	readConnectionFraction = 0.5
	// maxPoolIssueCount is below the events of one iteration, so that a late loop takes replies as fast as it sends.
	maxPoolIssueCount = 64
	deferralDelay     = 20 * time.Microsecond
	connectTimeout    = 30 * time.Second
	// spareProcessorCount lets progress reports run while every loop holds a processor.
	spareProcessorCount = 2
	// From minRawWaitRate requests a second for each loop, none is idle enough to park. Below it all must
	// park, because a mixture adds up to 20 ms of lag (journal/bench-driver.md).
	minRawWaitRate = 10_000
)

// loopDriver sends one worker's requests from an event loop. Except where noted, its methods and
// those of its routes and connections run on that loop.
type loopDriver struct {
	*worker
	loop           *eventloop.Loop
	routes         []*route // by shard; nil for the shards of other threads
	distinctRoutes []*route
	pools          *poolSet // replaces the routes if Options.PoolCount is set
	links          *linkHost
	monitor        *eventloop.Timer
	// The routers' clock starts at createTime, and reads loadStartTime when the load's clock starts.
	createTime    time.Time
	loadStartTime time.Duration

	isRunning bool
	// isPolling replaces every sleep by a poll.
	isPolling    bool
	pendingCount int
	deferred     fifo.Queue[*connection] // were full in the last iteration
	// issued holds the requests of the last iteration, whose lag is known once the loop has written them.
	issued      []request
	argument    []byte // scratch space for a value or request ID
	encoder     paymentEncoder
	lastFailure error // of a connection

	connected chan struct{} // closed once every connection has been open
	stopped   chan struct{} // closed once loopErr is set
	loopErr   error
}

// createLoopDrivers starts a loop for each worker and waits until its connections are open.
func (l *Load) createLoopDrivers(ctx context.Context) error {
	if err := l.cluster.discoverCluster(ctx); err != nil { // leaders may have moved during the preload
		return err
	}
	// Setting even the same value stops the runtime from lowering it to the number of allowed CPUs.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), len(l.workers)+spareProcessorCount))
	connections := apportioner{total: cmp.Or(l.options.PoolCount, l.options.ConnectionCount)} // or their pools
	var drivers []*loopDriver
	for index, w := range l.workers {
		d, err := startLoopDriver(w, index, l.cluster.table, &connections)
		if err != nil {
			return err
		}
		drivers, l.drivers = append(drivers, d), append(l.drivers, d)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, d := range drivers {
		select {
		case <-d.connected:
		case <-d.stopped:
			return d.loopErr
		case <-ctx.Done():
			d.closeConnections()
			return fmt.Errorf("open the connections within %v: %w", connectTimeout, cmp.Or(d.lastFailure, context.Cause(ctx)))
		}
	}
	return nil
}

func startLoopDriver(w *worker, index int, table *routing.Table, connections *apportioner) (*loopDriver, error) {
	loop, err := eventloop.New()
	if err != nil {
		return nil, err
	}
	isBusy := (w.options.ReadRate+w.options.WriteRate)/float64(len(w.load.workers)) >= minRawWaitRate
	if !isBusy {
		loop.DisableRawWait()
	}
	d := &loopDriver{
		worker: w, loop: loop, routes: make([]*route, len(table.Shards)), createTime: time.Now(),
		issued:    make([]request, 0, maxIssueCount),
		connected: make(chan struct{}), stopped: make(chan struct{}),
	}
	d.links = newLinkHost(d)
	if w.options.PoolCount > 0 {
		d.pools = newPoolSet(d, connections)
	} else {
		d.createRoutes(table, connections)
	}
	d.monitor = loop.NewTimer(d.checkRoutes)
	d.monitor.Reset(0)
	go func() {
		defer close(d.stopped)
		defer loop.Close()
		d.loopErr = d.runLoop(index, isBusy)
	}()
	return d, nil
}

func (d *loopDriver) createRoutes(table *routing.Table, connections *apportioner) {
	for index, shard := range d.shards {
		if len(d.options.Gateways) == 0 {
			d.distinctRoutes = append(d.distinctRoutes, newRoute(d, table.Shards[shard], d.weights[index], connections))
		} else if index == 0 {
			d.distinctRoutes = append(d.distinctRoutes, newRoute(d, table.Shards[shard], d.weight, connections))
		}
		d.routes[shard] = d.distinctRoutes[len(d.distinctRoutes)-1]
	}
}

// runLoop binds this goroutine to the CPU at index among those of the process, if there is
// exactly one for each thread. Otherwise the kernel puts two loops on one CPU for milliseconds at a
// time (journal/bench-driver.md).
func (d *loopDriver) runLoop(index int, isBusy bool) error {
	cpus, err := affinity.GetAllowed()
	if err != nil {
		return err
	}
	if cpus.Count() == d.options.ThreadCount {
		thread, err := affinity.LockThread()
		if err != nil {
			return err
		}
		defer thread.Release()
		if err := thread.SetCPUs(affinity.NewSingleCPU(affinity.ListCPUs(cpus)[index])); err != nil {
			return err
		}
		d.loop.ObserveIterations(func(endTime, _ time.Duration) { thread.RenewTimeSlice(endTime) })
		// On loopback, a server would pay for waking this thread for most unpipelined replies.
		d.isPolling = isBusy && d.pools != nil
	}
	return d.loop.Run(d.issueRequests)
}

// runLoad does not run on the loop.
func (d *loopDriver) runLoad(ctx context.Context) error {
	d.loop.Post(func() { d.isRunning, d.loadStartTime = true, d.load.startTime.Sub(d.createTime) })
	select {
	case <-d.stopped:
		return d.loopErr
	case <-ctx.Done():
		d.closeConnections()
		return context.Cause(ctx)
	}
}

// closeConnections does not run on the loop.
func (d *loopDriver) closeConnections() {
	d.loop.Stop()
	<-d.stopped
}

// readClock returns the time, and records the lag of the requests that the last iteration wrote.
func (d *loopDriver) readClock() time.Duration {
	if !d.isRunning {
		return 0
	}
	now := d.load.getTime()
	for index := range d.issued {
		d.recordLag(d.issued[index].intendedTime, now)
	}
	d.issued = d.issued[:0]
	return now
}

// issueRequests appends the requests that are due to their connections, which the loop then writes once each.
func (d *loopDriver) issueRequests() (sleep time.Duration) {
	if !d.isRunning {
		return eventloop.Forever
	}
	now, next := d.readClock(), d.getNextTime()
	var req request
	issueLimit := maxIssueCount
	if d.pools != nil {
		issueLimit = maxPoolIssueCount
	}
	for count := 0; next <= now && count < issueLimit; count, next = count+1, d.getNextTime() {
		if d.generateRequest(&req, now) {
			d.issued = append(d.issued, req)
		}
	}
	for index := range d.issued { // in a loop of their own, the cache misses on the keys' states overlap
		d.beginAttempt(&d.issued[index])
	}
	for index := range d.issued {
		d.submitRequest(&d.issued[index], now)
	}
	for range d.deferred.GetLength() {
		c := d.deferred.Pop()
		c.isDeferred = false
		c.route.ResumeSending()
	}
	if len(d.issued) > 0 {
		return 0 // a sleep would begin only after the writes
	}
	if d.deferred.GetLength() > 0 {
		return min(next-now, deferralDelay)
	}
	if next == never && d.pendingCount == 0 && now >= d.load.getEndTime() {
		d.loop.Stop()
	}
	if d.isPolling {
		return 0
	}
	return min(next-now, maxSleep)
}

func (d *loopDriver) submitRequest(req *request, now time.Duration) {
	if d.pools != nil {
		d.pools.submitRequest(req, now)
	} else {
		d.routes[req.shard].submitRequest(req, now)
	}
}

func (d *loopDriver) checkRoutes() {
	isConnected := true
	if d.pools != nil {
		d.pools.checkTimeouts()
		isConnected = d.pools.isConnected()
	}
	for _, route := range d.distinctRoutes {
		for _, router := range route.routers {
			router.CheckTimeouts()
			isConnected = isConnected && router.IsConnected()
		}
	}
	select {
	case <-d.connected:
	default:
		if isConnected {
			close(d.connected)
		}
	}
	d.monitor.Reset(routing.MonitorInterval)
}
