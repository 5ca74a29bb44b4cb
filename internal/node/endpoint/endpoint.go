package endpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// attachTimeout bounds the wait for the nodes at the start. Until then, new connections stay in the kernel's queue.
const attachTimeout = maxAttachDelay + 100*time.Millisecond

// endpoint is the state of the process. Its workers share nothing but the listener and the throttle.
type endpoint struct {
	options  service.Options
	machine  topology.Machine
	workers  []*worker
	throttle admission.Throttle
	// attachments receives a value for each of the first nodes that attach.
	attachments  chan struct{}
	placement    placement
	acceptCount  int
	hostCounters *affinity.SharedCounters
}

// Run serves the endpoint_port of a machine until ctx is done.
func Run(ctx context.Context, options service.Options) error {
	machine, _ := options.Cluster.FindMachine(options.Machine.Name)
	// Half of the machine's share of the CPUs is left to its nodes.
	loopCount := min(max(runtime.GOMAXPROCS(0)/(2*options.Cluster.CountMachinesOnHost(machine.Host)), 1), maxLoopCount)
	runtime.GOMAXPROCS(loopCount + 1)
	e := &endpoint{options: options, machine: machine, attachments: make(chan struct{}, len(options.Cluster.GetMachineNodes(machine.Name)))}
	var err error
	if e.hostCounters, err = affinity.MapInheritedCounters(); err != nil {
		options.Logger.Warn("the endpoint will not coalesce wake-ups", "error", err)
	}
	for index := range loopCount {
		w, err := e.newWorker(index, loopCount)
		if err != nil {
			return err
		}
		defer w.loop.Close()
		e.workers = append(e.workers, w)
	}
	if err := e.watchSecurity(ctx); err != nil {
		return err
	}
	if _, err := e.workers[0].loop.Listen(machine.GetEndpointListenAddress(), eventloop.PriorityClient, e.acceptClient); err != nil {
		return fmt.Errorf("endpoint_port %d: %w", machine.EndpointPort, err)
	}
	listener, err := shm.Listen(options.Machine.FormatSocket(service.Endpoint))
	if err != nil {
		return err
	}
	options.Logger.Info("endpoint started", "address", machine.GetEndpointAddress(), "event_loops", loopCount)
	if err := e.runWorkers(ctx, listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (e *endpoint) runWorkers(ctx context.Context, listener shm.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { listener.Close() })
	group.Go(func() error {
		for {
			control, err := listener.Accept()
			if err != nil {
				return err
			}
			go e.serveNode(control)
		}
	})
	e.waitForNodes(ctx)
	for _, w := range e.workers {
		context.AfterFunc(ctx, w.loop.Stop)
		group.Go(w.runLoop)
	}
	return group.Wait()
}

func (e *endpoint) waitForNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	for range cap(e.attachments) {
		select {
		case <-e.attachments:
		case <-ctx.Done():
		}
	}
}

func (e *endpoint) watchSecurity(ctx context.Context) error {
	if !e.options.Cluster.IsSecured() {
		return nil
	}
	store, err := adminapi.OpenSecurityStore(e.options.Cluster, topology.Node{Machine: e.machine.Name, Host: e.machine.Host})
	if err != nil {
		return err
	}
	applySecurity := func(w *worker) { w.server.SetSecurity(store.GetState()) }
	for _, w := range e.workers {
		applySecurity(w)
	}
	go store.WatchFiles(ctx, e.options.Logger, func() { e.postToWorkers(applySecurity) })
	return nil
}

func (e *endpoint) postToWorkers(task func(*worker)) {
	for _, w := range e.workers {
		w.loop.Post(func() { task(w) })
	}
}

// acceptClient runs on the first worker, and passes the connections to all in rotation.
func (e *endpoint) acceptClient(socket *eventloop.Conn) eventloop.Handler {
	e.acceptCount++
	w := e.workers[e.acceptCount%len(e.workers)]
	if w.loop == socket.GetLoop() {
		return w.server.AcceptConnection(socket)
	}
	socket.MoveToLoop(w.loop, w.server.AcceptConnection)
	return nil
}

// serveNode runs until the node closes control. The workers notice that on their own sockets.
func (e *endpoint) serveNode(control shm.Conn) {
	defer control.Close()
	nodes, err := e.attachNode(control)
	if err != nil && !errors.Is(err, io.EOF) {
		e.options.Logger.Warn("cannot attach a node", "error", err)
	}
	for err == nil {
		var status Status
		if _, err = receiveMessage(control, &status, 0, 0); err == nil {
			e.postToWorkers(func(w *worker) { w.setStatus(nodes[w.index], status) })
		}
	}
}

// attachNode returns the node's state for each worker.
func (e *endpoint) attachNode(control shm.Conn) (nodes []*attachedNode, err error) {
	greetingTime := clock.System{}.Now()
	sockets, err := e.sendGreeting(control)
	defer func() { closeDescriptors(sockets[len(nodes):]) }()
	if err != nil {
		return nil, err
	}
	var received attachment
	files, err := receiveMessage(control, &received, 2, 2)
	if err != nil {
		return nil, err
	}
	defer closeDescriptors(files)
	if !greetingTime.IsBefore(received.HostTime.Add(1)) || !received.HostTime.IsBefore(clock.System{}.Now().Add(1)) {
		return nil, fmt.Errorf("node %d has other clocks than this process", received.ID)
	}
	for _, w := range e.workers {
		node, err := openNode(received, files[0], files[1])
		if err != nil {
			return nodes, fmt.Errorf("node %d: %w", received.ID, err)
		}
		nodes = append(nodes, node)
		w.loop.Post(func() { w.addNode(node, sockets[w.index]) })
	}
	select {
	case e.attachments <- struct{}{}:
	default:
	}
	return nodes, sendMessage(control, greeting{})
}

// sendGreeting returns the endpoint's side of each socket, also after an error.
func (e *endpoint) sendGreeting(control shm.Conn) (sockets []int, err error) {
	format, err := describeFormat()
	if err != nil {
		return nil, err
	}
	var nodeSockets []int
	defer func() { closeDescriptors(nodeSockets) }()
	for range e.workers {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return sockets, fmt.Errorf("create a socket pair: %w", err)
		}
		sockets, nodeSockets = append(sockets, pair[0]), append(nodeSockets, pair[1])
	}
	return sockets, sendMessage(control, greeting{Format: format}, nodeSockets...)
}
