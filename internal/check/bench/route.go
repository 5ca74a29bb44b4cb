package bench

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

type routedRequest = routing.Request[request]

// route runs one loopDriver's router of one shard, as its routing.Host. With Options.Gateways, one route serves all
// shards, as a plain client does.
type route struct {
	driver *loopDriver
	// routers holds one for each gateway, or else one for the nodes.
	routers      []*routing.Router[request]
	nextIndex    int
	backlogLimit int // of the reads, and of the writes
	number       int
	moved        *movedRoutes // is nil until a slot moves
}

func newRoute(d *loopDriver, shard routing.Shard, weight float64, connections *apportioner) *route {
	gateways := d.options.Gateways
	readFraction, routerCount := readConnectionFraction, max(len(gateways), 1)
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
			options.ConnectionCount = max(connections.takeShare(weight*fraction/float64(routerCount)), 1)
		}
		return options
	}
	var requestSlotMap func(address string)
	if follower := d.load.follower; follower != nil {
		requestSlotMap = follower.tracker.RequestSlotMap
	}
	r := &route{driver: d, number: shard.Number, backlogLimit: max(int(weight*maxBacklogCount), minBacklogLimit)}
	for index := range routerCount {
		if len(gateways) > 0 {
			shard.Addresses = gateways[index : index+1]
		}
		r.routers = append(r.routers, routing.NewRouter(r, shard, routing.Options{
			Reads: configurePipeline(opRead, readFraction), Writes: configurePipeline(opWrite, 1-readFraction), IsEager: true, RequestSlotMap: requestSlotMap,
		}))
	}
	if d.options.usesReadLinks() {
		r.routers[0].UseLinks(d.links)
		r.routers[0].UseWriteLinks(d.links)
	}
	return r
}

func (r *route) submitRequest(req *request, now time.Duration) {
	d, class := r.driver, routing.PlainWrite
	if r.moved != nil {
		r = r.moved.selectRoute(d, req.slot)
	}
	if req.op == opRead {
		class = routing.Read
	} else if d.load.hasDeduplicatedWrites() {
		class = routing.DeduplicatedWrite
	}
	if d.options.IsGatewayByShard {
		r.nextIndex = int(req.shard) % len(r.routers)
	}
	router := r.routers[r.nextIndex]
	if r.nextIndex++; r.nextIndex == len(r.routers) {
		r.nextIndex = 0
	}
	if router.CountUnsent(class) >= r.backlogLimit {
		d.failRequest(req, FailureBacklog, now)
		return
	}
	d.pendingCount++
	router.SubmitRequest(routedRequest{Payload: *req, StartTime: d.loadStartTime + req.intendedTime, Class: class, IsUncertain: req.isUncertain, Slot: req.slot})
}

func (r *route) ReadClock() time.Duration { return time.Since(r.driver.createTime) }

func (r *route) NewTimer(expire func()) routing.Timer { return r.driver.loop.NewTimer(expire) }

func (r *route) IsCancelled(*request) bool { return false }

// FailRequest can run inside submitRequest, so it must not call readClock, which empties loopDriver.issued.
func (r *route) FailRequest(routed routedRequest, err error) {
	cause := FailureNotResent
	if errors.Is(err, routing.ErrRetryTimeout) {
		cause = FailureTimeout
	}
	routed.Payload.isUncertain = routed.IsUncertain
	if r.driver.pendingCount--; errors.Is(err, routing.ErrSlotMoved) {
		r.submitRequest(&routed.Payload, r.driver.load.getTime()) // It selects another router.
		return
	}
	r.driver.failRequest(&routed.Payload, cause, r.driver.load.getTime())
}

func (r *route) RecordRetry(routedRequest) { r.driver.retryCount++ }

func (r *route) RecordLeaderChange(cause error) {
	if cause != nil {
		r.driver.lastFailure = cause
		r.driver.recordError(cause)
	}
}
