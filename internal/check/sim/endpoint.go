package sim

import (
	"iter"
	"slices"
	"time"
	"unsafe"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv/kvtest"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	pathSharedRead             Path = "endpoint/read-from-shared-memory"
	pathSharedReadOfPausedNode Path = "endpoint/read-from-paused-node"
	pathSharedReadDiscarded    Path = "endpoint/read-discarded-after-pause"
	pathEndpointWoken          Path = "endpoint/woken-for-held-read"
	pathRequestForwarded       Path = "endpoint/request-forwarded"
	pathPausedAfterSend        Path = "endpoint/node-paused-after-send"
)

var endpointPaths = []Path{pathSharedRead, pathSharedReadOfPausedNode, pathSharedReadDiscarded, pathEndpointWoken, pathRequestForwarded, pathPausedAfterSend}

// endpoint is the client endpoint as one process uses it. It runs while that process is paused, and after its exit.
type endpoint struct {
	cluster *cluster
	process *process
	memory  kvtest.Memory
	page    *sharedread.Page
	// The fields of this group are set by the first connection.
	machine *proxy.Machine
	target  *proxy.Node
	group   session.Group

	// connections includes all that have unanswered requests.
	connections []*connection
	streams     []*nodeStream
	tasks       []endpointTask
	// requests holds, for each request, the function that queues it on a session of the process.
	requests []func(*session.Session)
	// inputTime is when the running task was posted.
	inputTime                             time.Duration
	isScheduled, isTicking, hasNodeExited bool
	// pauseAtStep, unless nil, is called between the steps of a read.
	pauseAtStep func()
	// sampledTerm is the newest term that had been won when the clock was last read.
	sampledTerm raft.Term
	sendPause   sendPause
}

type endpointTask struct {
	run      func()
	postTime time.Duration
	// pause, unless 0, stops the endpoint at one of the steps of a read.
	pause time.Duration
}

// startEndpoint returns replica.Options.Sharing.
func (p *process) startEndpoint() *replica.Sharing {
	if !p.node.cluster.settings.HasEndpoints {
		return nil
	}
	e := &endpoint{cluster: p.node.cluster, process: p, page: new(sharedread.Page)}
	e.memory, p.endpoint = kvtest.Memory{0: unsafe.Slice((*byte)(unsafe.Pointer(e.page)), unsafe.Sizeof(*e.page))}, e
	return &replica.Sharing{Page: e.page, Arena: kv.NewArena(e.memory), OnProgress: func() {
		if e.target != nil && e.target.Feedback.IsWaiting.Swap(false) {
			e.cluster.countPath(pathEndpointWoken)
			e.postTask(e.target.HandleActivity)
		}
	}}
}

func (e *endpoint) openConnection() *connection {
	if settings := e.cluster.settings; e.machine == nil {
		e.machine = proxy.NewMachine(proxy.Options{ShardCount: 1, RequestTimeout: settings.RequestTimeout, Clock: e})
		e.target = e.machine.AddNode(proxy.NodeOptions{Link: e, RequiresClientLease: settings.RequiresClientLease, Feedback: new(proxy.Feedback), Reader: sharedread.NewReader(sharedread.Options{
			Page: e.page, Memory: e.memory, IsNodeAlive: func() bool { return !e.hasNodeExited }, OnLeaseRead: e.checkLeaseRead,
		})})
		e.group.Host = sessionHost{e.process.node}
	}
	k := e.process.openNodeConnection()
	acceptsDeferral := k.session.AcceptsDeferral()
	k.session.Init(&e.group, k, &k.output)
	k.session.SetDeferral(acceptsDeferral)
	k.proxy = e.machine.NewConnection(&k.session, pausingClient{k})
	return k
}

// pausingClient pauses the endpoint between the keys of a batch.
type pausingClient struct{ *connection }

func (k pausingClient) DeferBulkRead(int) bool {
	k.process.endpoint.passStep()
	return false
}

// Now implements sharedread.Clock.
func (e *endpoint) Now() clock.Reading {
	e.passStep()
	e.sampledTerm = e.cluster.newestTerm
	return e.process.node.clock.Now()
}

// IsRunning implements sharedread.Clock.
func (e *endpoint) IsRunning() bool {
	e.passStep()
	defer e.passStep()
	return e.process.node.clock.isRunning()
}

func (e *endpoint) passStep() {
	if e.pauseAtStep != nil {
		e.pauseAtStep()
	}
}

// checkLeaseRead verifies P3 for the instant at which a passed check read the clock.
func (e *endpoint) checkLeaseRead(term raft.Term, _ clock.Reading) {
	c, n := e.cluster, e.process.node
	if c.countPath(pathSharedRead); c.now < e.process.pausedUntil {
		c.countPath(pathSharedReadOfPausedNode)
	}
	if term < e.sampledTerm && n.isClockInBounds() {
		c.reportViolation(CheckLeaseOverlap, "the endpoint of %v serves under the lease of term %d after term %d was won", n, term, e.sampledTerm)
	}
}

func (e *endpoint) postTask(run func()) { e.postPausingTask(0, run) }

func (e *endpoint) postPausingTask(pause time.Duration, run func()) {
	if e.tasks = append(e.tasks, endpointTask{run, e.cluster.now, pause}); !e.isScheduled {
		e.isScheduled = true
		e.cluster.scheduleTask(0, e.runTasks)
	}
}

// runTasks is the event loop. A pausing task is a coroutine, so the run stays deterministic.
func (e *endpoint) runTasks() {
	for e.checkReplies(); len(e.tasks) > 0; e.checkReplies() {
		task := e.tasks[0]
		e.tasks, e.inputTime = e.tasks[1:], task.postTime
		if task.pause == 0 {
			task.run()
			continue
		}
		// A step follows each key. Three more precede the clock, its probe and the lease check.
		random := e.cluster.random
		remainingCount := drawElement(random, random.IntN(len(modelKeys)), random.IntN(len(modelKeys)+3))
		resume, cancel := iter.Pull(func(yield func(struct{}) bool) {
			e.pauseAtStep = func() {
				if remainingCount--; remainingCount == -1 && !yield(struct{}{}) {
					e.hasNodeExited = true // The run is over.
				}
			}
			task.run()
		})
		resume()
		e.pauseAtStep, e.cluster.cancelFunctions = nil, append(e.cluster.cancelFunctions, cancel)
		e.cluster.scheduleTask(task.pause, func() {
			resume()
			e.runTasks()
		})
		return
	}
	e.isScheduled = false
}

func (e *endpoint) checkReplies() {
	for _, k := range e.connections {
		k.checkReplies()
	}
	e.connections = slices.DeleteFunc(e.connections, func(k *connection) bool { return k.countUnanswered() == 0 })
	if len(e.connections) > 0 && !e.isTicking {
		e.isTicking = true
		e.cluster.scheduleTask(proxy.TickInterval, func() {
			e.postTask(func() {
				e.isTicking = false
				e.machine.AdvanceTimeouts()
			})
		})
	}
}

// receiveRequests is connection.receiveRequests for a connection to the endpoint.
func (e *endpoint) receiveRequests(k *connection, requests []request) {
	if !slices.Contains(e.connections, k) {
		e.connections = append(e.connections, k)
	}
	k.unanswered = append(k.unanswered, requests...)
	for _, r := range requests {
		r.queueOn(k)
	}
}

// closeReplica leaves the shared memory as a kill does. The endpoint learns of the exit only later.
func (e *endpoint) closeReplica() {
	restoreContents := e.memory.SaveContents()
	e.hasNodeExited = true
	e.process.replica.Close()
	if restoreContents(); e.machine != nil {
		e.cluster.scheduleTask(e.cluster.random.drawUniform(0, e.cluster.scaleTimeout(0.2)), func() { e.postTask(func() { e.machine.RemoveNode(e.target) }) })
	}
}

// countConnections accepts a nil endpoint.
func (e *endpoint) countConnections() int {
	if e == nil {
		return 0
	}
	return len(e.connections)
}
