package bench

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

type routedRequest = routing.Request[request]

// route runs one loopDriver's routers of one shard, as their routing.Host.
type route struct {
	driver       *loopDriver
	routers      []*routing.Router[request] // one, or Options.SharedConnectionCount
	backlogLimit int                        // of the reads, and of the writes
}

func newRoute(d *loopDriver, shard routing.Shard, weight float64, connections *apportioner) *route {
	readFraction := readConnectionFraction
	if d.options.ReadRate == 0 {
		readFraction = 0
	} else if !d.options.hasWrites() {
		readFraction = 1
	}
	configurePipeline := func(op operation, fraction float64) routing.PipelineOptions {
		options := routing.PipelineOptions{Window: d.options.PipelineDepth, RetryTimeout: d.options.getTimeout(op)}
		if d.options.ConnectionCount == 0 {
			options.Window = routing.MaxWindow
		}
		if fraction > 0 {
			options.ConnectionCount = max(connections.takeShare(weight*fraction), 1)
		}
		return options
	}
	options := routing.Options{Reads: configurePipeline(opRead, readFraction), Writes: configurePipeline(opWrite, 1-readFraction), IsEager: true}
	options.Tolerance = &d.tolerance
	if d.options.SharedConnectionCount > 0 {
		options.Emulation, options.Reads.ConnectionCount, options.Writes.ConnectionCount = routing.EmulateSharedConnections, 1, 0
	} else if d.options.IsStockClient {
		options.Emulation = routing.EmulateSeparateConnections
	}
	routerCount := max(d.options.SharedConnectionCount, 1)
	r := &route{driver: d, backlogLimit: max(int(weight*maxBacklogCount), minBacklogLimit) / routerCount}
	for range routerCount {
		r.routers = append(r.routers, routing.NewRouter(r, shard, options))
	}
	return r
}

// selectRouter is random, because in rotation a request would rarely be pipelined behind another.
func (r *route) selectRouter() *routing.Router[request] {
	if len(r.routers) == 1 {
		return r.routers[0]
	}
	return r.routers[r.driver.random.IntN(len(r.routers))]
}

func (r *route) submitRequest(req *request, now time.Duration) {
	d, class := r.driver, routing.PlainWrite
	if req.op == opRead {
		class = routing.Read
	} else if d.load.hasRequestIDs && d.options.ValueSize == 0 {
		class = routing.DeduplicatedWrite
	}
	router := r.selectRouter()
	if router.CountUnsent(class) >= r.backlogLimit {
		d.failRequest(req, FailureBacklog, now)
		return
	}
	d.pendingCount++
	router.SubmitRequest(routedRequest{Payload: *req, StartTime: d.loadStartTime + req.intendedTime, Class: class})
}

func (r *route) ReadClock() time.Duration { return time.Since(r.driver.createTime) }

func (r *route) NewTimer(expire func()) routing.Timer { return r.driver.loop.NewTimer(expire) }

func (r *route) IsCancelled(*request) bool { return false }

func (r *route) FailRequest(routed routedRequest, err error) {
	cause := FailureNotResent
	if errors.Is(err, routing.ErrRetryTimeout) {
		cause = FailureTimeout
	}
	routed.Payload.isUncertain = routed.IsUncertain
	r.driver.pendingCount--
	r.driver.failRequest(&routed.Payload, cause, r.driver.readClock())
}

func (r *route) RecordRetry(routedRequest) { r.driver.retryCount++ }

func (r *route) RecordLeaderChange(cause error) {
	if cause != nil {
		r.driver.lastFailure = cause
		r.driver.recordError(cause)
	}
}
