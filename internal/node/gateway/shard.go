package gateway

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

type (
	router        = routing.Router[*request]
	routedRequest = routing.Request[*request]
)

// shardRoute runs one router of a shard, as its routing.Host.
type shardRoute struct {
	backend *backend
	number  int
	router  *router
	// requiresQuorum is true for the router of the reads after CLIENT LEASE OFF.
	requiresQuorum bool
	isPaced        bool
	// timeoutTime is when a request last failed after a long wait for the shard. Only the main route has it.
	timeoutTime time.Duration
	// outageTime is when a router of the shard was last in an outage, or was created, and failureTime when one last had a failed leader.
	// Only the main route has them.
	outageTime, failureTime time.Duration
	// fullUntil is fullShardMemory after the last OOM.
	fullUntil time.Duration
}

// shardRoutes holds the routers of one shard. None opens a connection before it has a request.
type shardRoutes struct {
	// bulk keeps large transfers from delaying the other clients of a connection, and leaves them the node's write reserve.
	main, bulk, quorum *shardRoute
	// paced carries the deep pipelines and large writes of clients without payments, which the leader may delay for seconds.
	paced *shardRoute
	// scripts keeps a slow script from delaying the other clients' debits.
	scripts *shardRoute
}

func (b *backend) newShardRoutes(shard routing.Shard) shardRoutes {
	routes := shardRoutes{
		main: b.newShardRoute(shard, false), bulk: b.newShardRoute(shard, false), paced: b.newShardRoute(shard, false),
		scripts: b.newShardRoute(shard, false), quorum: b.newShardRoute(shard, true),
	}
	routes.paced.isPaced = true
	routes.paced.router.DeclareBulk()
	routes.main.outageTime = b.coarseTime
	routes.main.router.UseLinks(b)
	routes.main.router.UseWriteLinks(&writeLinkHost{backend: b})
	return routes
}

func (s shardRoutes) listRouters() []*router {
	return []*router{s.main.router, s.bulk.router, s.paced.router, s.scripts.router, s.quorum.router}
}

func (s shardRoutes) selectRouter(r *request) *router {
	switch {
	case r.requiresQuorum && !r.class.IsWrite():
		return s.quorum.router
	case r.queue.hasScripts:
		return s.scripts.router
	case r.queue.isPaced && (!defect.PacedWriteIsOvertaken || len(r.data) > bulkSize):
		return s.paced.router
	case r.queue.isBulk:
		return s.bulk.router
	}
	return s.main.router
}

func (b *backend) newShardRoute(shard routing.Shard, requiresQuorum bool) *shardRoute {
	s := &shardRoute{backend: b, number: shard.Number, requiresQuorum: requiresQuorum}
	// slotQueue.maySend relies on a single connection for writes.
	pipeline := routing.PipelineOptions{ConnectionCount: 1, Window: routing.MaxWindow, RetryTimeout: b.options.RetryTimeout}
	s.router = routing.NewRouter(b.wrapHost(s), shard, routing.Options{Reads: pipeline, Scans: pipeline, Writes: pipeline, RequestSlotMap: b.requestSlotMap})
	return s
}

func (s *shardRoute) ReadClock() time.Duration { return s.backend.readClock() }

func (s *shardRoute) NewTimer(expire func()) routing.Timer { return s.backend.loop.NewTimer(expire) }

func (*shardRoute) IsCancelled(r **request) bool { return (*r).isCancelled() }

var _ routing.OrderingHost[*request] = (*shardRoute)(nil)

func (*shardRoute) IsCancelledInQueue(r **request) bool { return (*r).isCancelledInQueue() }

func (*shardRoute) FailRequest(routed routedRequest, cause error) {
	r := routed.Payload
	if _, isRefusal := errors.AsType[*routing.RefusalError](cause); isRefusal && routed.IsUncertain {
		cause = errUnconfirmed
	}
	if r.recordUncertainty(routed.IsUncertain); routed.IsUncertain && routed.Class == routing.PlainWrite {
		r.cancelCause = cause
	}
	r.handleFailure(cause)
}

func (s *shardRoute) RecordRetry(routed routedRequest) {
	s.backend.counters.retries++
	routed.Payload.isInFlight = false
	routed.Payload.recordUncertainty(routed.IsUncertain)
}

func (s *shardRoute) RecordLeaderChange(error) { s.backend.tracker.RequestRefresh() }
