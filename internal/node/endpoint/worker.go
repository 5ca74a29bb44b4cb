package endpoint

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/pressure"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// worker is one event loop, with its clients and its own links to all nodes.
type worker struct {
	endpoint   *endpoint
	isConfined bool
	index      int
	loop       *eventloop.Loop
	machine    *proxy.Machine
	server     *server.Server
	nodes      []*attachedNode
	// lastNodeIDs holds the highest ID that each shard has used. A client's timer outlasts a node process here,
	// so it must never apply to a member that was replaced before the timer started.
	lastNodeIDs map[int]raft.NodeID
	// history is what INFO reports, once hasJoined.
	history   raft.History
	hasJoined bool

	// pressure is nil without the counters of the host.
	pressure  *pressure.Gauge
	readCount uint64

	tickTimer *eventloop.Timer
	// isIdle is true in an iteration whose tick found no request.
	isIdle   bool
	fatalErr error
}

func (e *endpoint) newWorker(index, loopCount int) (*worker, error) {
	loop, err := eventloop.New()
	if err != nil {
		return nil, err
	}
	if loopCount > 1 {
		loop.DisableParking()
	}
	e.options.Liveness.AddLoop(loop)
	cluster := e.options.Cluster
	w := &worker{endpoint: e, index: index, loop: loop, lastNodeIDs: map[int]raft.NodeID{}, machine: proxy.NewMachine(proxy.Options{
		ShardCount: cluster.ShardCount, RequestTimeout: cluster.RequestTimeout, Clock: clock.System{},
	})}
	w.server = server.NewEndpoint(server.Options{Cluster: cluster, Logger: e.options.Logger, Throttle: &e.throttle}, server.EndpointOptions{
		Machine: w.machine, Port: e.machine.EndpointPort, LoopCount: loopCount,
		NodeDescriptorCount: cluster.ShardCount * countNodeDescriptors(loopCount), // A node of any shard may move here.
		GetHistory:          func() (raft.History, bool) { return w.history, w.hasJoined },
	})
	w.tickTimer = loop.NewTimer(func() { w.isIdle = !w.machine.AdvanceTimeouts() })
	loop.ObserveIterations(func(_, lag time.Duration) { w.readCount += w.machine.RecordLatency(lag) })
	if e.hostCounters != nil {
		w.pressure = &pressure.Gauge{AverageDelay: &e.hostCounters.WakeUpDelay, CountReads: func() uint64 { return w.readCount }}
	}
	return w, nil
}

func (w *worker) runLoop() error {
	err := w.loop.Run(w.processIteration)
	return cmp.Or(w.fatalErr, err)
}

func (w *worker) processIteration() time.Duration {
	if !w.isIdle && !w.tickTimer.IsScheduled() {
		w.tickTimer.Reset(proxy.TickInterval)
	}
	if w.isIdle = false; w.pressure != nil {
		w.loop.SetCoalescingPeriod(w.pressure.ComputePeriod(time.Now()))
		if isConfined := w.endpoint.hostCounters.ConfinesEndpoints.Load(); isConfined != w.isConfined {
			w.isConfined = isConfined
			w.endpoint.updatePlacement(isConfined)
		}
	}
	return w.server.Process()
}

func (w *worker) addNode(n *attachedNode, socket int) {
	var err error
	w.nodes = append(w.nodes, n)
	if n.link, err = w.loop.NewMultiplexer(socket, eventloop.MultiplexerOptions{OnInput: n.handleInput, OnClose: func() { w.removeNode(n) }}); err != nil {
		w.removeNode(n)
	}
	w.selectNodes()
}

func (w *worker) removeNode(n *attachedNode) {
	w.setInUse(n, false)
	w.nodes = slices.DeleteFunc(w.nodes, func(other *attachedNode) bool { return other == n })
	w.selectNodes()
	go n.Close() // The last reference to a dead node's memory frees it, which takes long.
}

func (w *worker) setStatus(n *attachedNode, status Status) {
	n.Status = status
	w.selectNodes()
}

// selectNodes uses the newest node of each shard that has the endpoint's origin.
func (w *worker) selectNodes() {
	w.updateOrigin()
	selected := map[int]*attachedNode{}
	areAllCut := len(w.nodes) > 0
	for _, n := range w.nodes {
		if n.Status.HasJoined && n.Status.Origin == w.history.Origin && n.ID >= w.lastNodeIDs[n.Shard] {
			selected[n.Shard], w.lastNodeIDs[n.Shard] = n, n.ID
			w.history.BackupSource = cmp.Or(n.Status.BackupSource, w.history.BackupSource)
		}
		areAllCut = areAllCut && n.Status.AreClientsCut
	}
	for _, n := range w.nodes {
		w.setInUse(n, selected[n.Shard] == n)
	}
	w.loop.SetClientsCut(areAllCut)
}

func (w *worker) setInUse(n *attachedNode, isSelected bool) {
	switch {
	case isSelected && n.inUse == nil:
		n.inUse = w.machine.AddNode(proxy.NodeOptions{
			Shard: n.Shard, Reader: n.reader, Link: n, Feedback: &viewMemory[feedbackArray](n.feedback.Bytes)[w.index], PausedStreamSize: eventloop.StreamWindowSize,
			RequiresClientLease: n.Status.RequiresClientLease,
		})
	case !isSelected && n.inUse != nil:
		w.machine.RemoveNode(n.inUse)
		n.inUse = nil
	}
	if isSelected {
		n.inUse.AreClientsCut = n.Status.AreClientsCut
	}
}

// updateOrigin adopts the origin that most nodes have. Clients verify it only when they connect, so a
// later change ends the process, and with it all connections.
func (w *worker) updateOrigin() {
	nodeCounts, origin := map[raft.HistoryID]int{}, w.history.Origin
	for _, n := range w.nodes {
		if n.Status.HasJoined {
			nodeCounts[n.Status.Origin]++
		}
	}
	for other, nodeCount := range nodeCounts {
		if nodeCount > nodeCounts[origin] {
			origin = other
		}
	}
	if w.hasJoined && origin != w.history.Origin && w.server.GetCounters().AcceptedConnections > 0 {
		w.fatalErr = fmt.Errorf("the origin ID of the nodes has changed from %v to %v, so clients must connect again", w.history.Origin, origin)
		w.loop.Stop()
		return
	}
	w.history.Origin, w.hasJoined = origin, w.hasJoined || len(nodeCounts) > 0
}
