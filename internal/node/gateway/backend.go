package gateway

import (
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
	"github.com/bellhaven-pay/leasekv/internal/protocol/looplink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// backend implements server.Backend. Its methods run on the loop.
type backend struct {
	// forbiddenWriteCount counts the requests with isRevoked. Those of a closed session count while they are in a router.
	forbiddenWriteCount int

	options Options
	loop    *eventloop.Loop
	bootID  string
	clock   *clock.SuspendClock
	// coarseTime is the last reading of the clock, which is at most routing.MonitorInterval old unless the process pauses.
	coarseTime time.Duration
	// While suspension is active, reads take the quorum routers.
	isClockRunning func() bool
	suspension     clientlease.Suspension

	// tracker and table are nil until the cluster has been found. shards has the indexes of table.Shards.
	tracker *discovery.Tracker
	table   *routing.Table
	// incarnation is that of the last server.Server.SetIncarnation.
	incarnation  string
	shards       []shardRoutes
	cursors      *cursorCodec
	hosts        hostCache
	handshakeLog admission.RefusalLog

	retiredRouters  []*router
	repeatedFanOuts []*fanOut
	// requestSlotMap is that of tracker, except in a simulation.
	requestSlotMap func(address string)

	local  *localReads
	writes localWrites
	links  *looplink.Pool[*request]
	// linkRelays holds the relay with which the link to each address was dialed, or "".
	linkRelays map[string]string

	admission     readAdmission
	bulkReads     bulkReads
	lastSessionID uint64
	scheduled     fifo.Queue[*session]
	awaitingTable map[*session]struct{}
	slotQueues    map[uint64]*slotQueue // by session.getQueueKey
	// watchedSessions have input that is paused, waiting or ended.
	watchedSessions map[*session]struct{}
	freeRequests    freeList[request]
	largeBuffers    sync.Pool
	freeQueues      freeList[slotQueue]
	counters        counters
	// sumStatistics includes those of the other workers.
	sumStatistics func() statistics
	// wrapHost lets a simulation replace the clock and the sockets of the routers.
	wrapHost func(*shardRoute) routing.Host[*request]
}

func newBackend(options Options, loop *eventloop.Loop, bootID string) *backend {
	b := &backend{
		options: options, loop: loop, bootID: bootID, clock: clock.NewSuspendClock(clock.System{}.ReadBoot),
		wrapHost:      func(s *shardRoute) routing.Host[*request] { return s },
		awaitingTable: map[*session]struct{}{}, slotQueues: map[uint64]*slotQueue{}, watchedSessions: map[*session]struct{}{},
	}
	b.local, b.links = newLocalReads(), looplink.NewPool[*request](b)
	b.writes.reads, b.linkRelays = b.local, map[string]string{}
	b.isClockRunning = clock.NewStopDetector(clock.System{}.IsFineGrained()).IsRunning
	b.requestSlotMap = func(address string) { b.tracker.RequestSlotMap(address) }
	return b
}

// OpenSession implements server.Backend.
func (b *backend) OpenSession(client server.Client, socket *eventloop.Conn) server.Session {
	b.lastSessionID++
	return &session{backend: b, id: b.lastSessionID, client: client, socket: socket, expectedReplySize: initialReplySize}
}

// CountThrottled implements server.Backend. Only nodes throttle writes.
func (*backend) CountThrottled() int { return 0 }

// AdmitThrottledWrites implements server.Backend.
func (*backend) AdmitThrottledWrites() {}

func (b *backend) readClock() time.Duration {
	b.coarseTime = b.clock.ReadElapsed()
	return b.coarseTime
}

// runSessions continues the sessions whose requests the routers have returned.
func (b *backend) runSessions() {
	for range b.scheduled.GetLength() {
		s := b.scheduled.Pop()
		if s.isScheduled = false; !s.isClosed {
			s.RunQueue()
			s.client.FinishCallback()
		}
	}
}

// routeRequest gives r to the queue of local reads, or to the router of its shard.
func (b *backend) routeRequest(r *request) {
	if !r.hasStarted {
		b.startTimeout(r)
	}
	if !b.readLocally(r) {
		b.submitRequest(r)
	}
}

// findShardIndex returns 0 unless isListed.
func (b *backend) findShardIndex(r *request) (index int, isListed bool) {
	if r.slot < slot.Count {
		return b.table.FindShardBySlot(r.slot), true
	}
	if index, isListed = b.table.FindShardByNumber(r.slot - slot.Count); !isListed {
		index = 0
	}
	return index, isListed
}

func (b *backend) submitRequest(r *request) {
	index, isListed := b.findShardIndex(r)
	if !isListed {
		r.cancelCause = routing.ErrSlotMoved
	}
	r.requiresQuorum = r.requiresQuorum || b.areLeasesSuspended()
	routed := routedRequest{Payload: r, StartTime: r.startTime, Class: r.class, IsUncertain: r.isUncertain, Slot: uint16(min(r.slot, routing.WholeShard))}
	if r.class.IsWrite() {
		routed.Sender = uint32(r.session.id) | 1<<31
	}
	b.shards[index].selectRouter(r).SubmitRequest(routed)
}

func (b *backend) visitRouters(visit func(index int, router *router)) {
	for index, shard := range b.shards {
		visit(index, shard.main.router)
		visit(index, shard.bulk.router)
		visit(index, shard.paced.router)
		visit(index, shard.scripts.router)
		visit(index, shard.quorum.router)
	}
}

// checkTimeouts runs every routing.MonitorInterval, after the checks of the shards' routers.
func (b *backend) checkTimeouts() {
	b.recordOutages()
	b.checkPaths()
	b.checkRetiredRouters()
	b.repeatFanOuts()
	b.verifyLocalTables()
	b.scheduleAwaitingSessions()
	b.checkWatchedSessions()
}

func (b *backend) scheduleAwaitingSessions() {
	for s := range b.awaitingTable {
		s.scheduleRun()
	}
	clear(b.awaitingTable)
}
