// Package gateway makes a cluster look like one Redis server. It is the command server of a node with another
// backend, which forwards each request through the Go client's routers, on the event loop of its connection.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/localconn"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// DefaultMaxConnections bounds the client connections, if the descriptor limit permits.
	DefaultMaxConnections = 60_000
	// MaxRetryTimeout ends the attempts of a debit while every cluster still remembers its request ID.
	MaxRetryTimeout = 50 * time.Second
)

// Options configure a gateway. Only ListenAddress, ListSeeds and ThreadCount are required.
type Options struct {
	ListenAddress string
	// ListSeeds returns the client addresses of some nodes. It is called again until one of them has answered.
	ListSeeds func() ([]string, error)
	// ClusterID and Incarnation, if set, make the gateway ignore the nodes that have others.
	ClusterID, Incarnation string
	// MachineName is empty unless this is the gateway of one of the cluster's machines.
	MachineName string
	// ServiceDirectory, unless empty, makes the gateway the machine service of the nodes that have the same absolute path.
	ServiceDirectory string
	// LoadCluster is that of machinelink.Options, and is required with ServiceDirectory.
	LoadCluster func() (*topology.Cluster, error)
	// ThreadCount is the number of event loops. Each needs a processor of the Go runtime to itself.
	ThreadCount int
	// CPUShare gives each of the first loops a CPU. The others may run on any.
	CPUShare affinity.Share
	// RetryTimeout is how long a request is held for a leader.
	RetryTimeout time.Duration
	// Security makes clients use TLS and AUTH. It is required with GetCredentials, which secures the connections to nodes.
	Security       *security.Store
	GetCredentials credentials.Source
	// ReplacesRunning takes the listener and the connections of a gateway that has the same ListenAddress and user.
	ReplacesRunning bool
	// OnReady, unless nil, gets the bound address once the gateway has found its cluster, or after maxDiscoveryDelay.
	OnReady func(address string)
	// OnTable, unless nil, gets each new slot map. It must not block.
	OnTable func(*routing.Table)
	// Supervisor, unless nil, is the connection of serveSupervisor.
	Supervisor *os.File
	server.Settings

	localDialer *localconn.Dialer
	paths       *paths
}

func (o *Options) applyDefaults() (err error) {
	o.localDialer = &localconn.Dialer{}
	o.Logger, o.MaxConnections = cmp.Or(o.Logger, slog.Default()), cmp.Or(o.MaxConnections, DefaultMaxConnections)
	if o.RetryTimeout = cmp.Or(o.RetryTimeout, routing.DefaultRetryTimeout); o.RetryTimeout < time.Second || o.RetryTimeout > MaxRetryTimeout {
		return fmt.Errorf("the retry timeout %v must be between 1s and %v", o.RetryTimeout, MaxRetryTimeout)
	}
	if o.Security != nil {
		o.MaxConnections = server.LimitRelayedConnections(o.MaxConnections)
	}
	if o.GetCredentials != nil && o.Security == nil {
		return errors.New("a gateway with credentials needs a certificate and users, or its clients would have its rights")
	}
	o.Incarnation, err = routing.ParseIncarnation(o.Incarnation)
	return err
}

// gateway holds the parts of a running gateway.
type gateway struct {
	options Options
	workers []*worker
	serviceParts
	cpuLoad affinity.LoadMeter
	threads threadPlacement
	// loop is that of the first worker. It runs the listener, and owns the fields below.
	loop       *eventloop.Loop
	listener   *eventloop.Listener
	goroutines sync.WaitGroup
	// foundCluster is closed once the backend has been sent its first slot map.
	foundCluster chan struct{}
	// confirmedUsers is closed once the workers have been sent confirmed users, or need none.
	confirmedUsers chan struct{}
	// cancelHandover makes the gateway accept no successor.
	cancelHandover context.CancelFunc
	cancelService  context.CancelFunc
	// hasPredecessor is true while the replaced gateway may still pass connections.
	hasPredecessor atomic.Bool
	// seedError is the error of trackCluster, which stops the gateway.
	seedError atomic.Pointer[error]
}

// Run runs a gateway until ctx is done or another gateway has replaced it, and its connections are drained.
func Run(ctx context.Context, options Options) error {
	if err := options.applyDefaults(); err != nil {
		return err
	}
	bootID, _ := vfs.ReadBootID() // An empty one matches that of every node.
	g := &gateway{options: options, foundCluster: make(chan struct{}), confirmedUsers: make(chan struct{})}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// The goroutines outlast ctx, because draining needs them.
	runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	g.options.paths = newPaths(runContext, &options)
	defer g.waitForRelays(ctx)
	defer g.goroutines.Wait()
	defer cancel()
	defer func() {
		for _, w := range g.workers {
			w.loop.Close()
		}
	}()
	for range options.ThreadCount {
		if err := g.addWorker(bootID); err != nil {
			return err
		}
	}
	g.loop = g.workers[0].loop
	g.goroutines.Go(func() {
		if err := g.trackCluster(runContext); err != nil {
			g.seedError.Store(&err)
			stop()
		}
	})
	g.goroutines.Go(func() {
		credentials.WatchSource(runContext, options.GetCredentials, func() {
			g.postToWorkers(func(w *worker) { w.backend.visitRouters(func(_ int, router *router) { router.RetireConnections() }) })
		})
	})
	g.goroutines.Go(func() { g.measureCPULoad(runContext) })
	if store := options.Security; store == nil {
		close(g.confirmedUsers)
	} else {
		closeConfirmedUsers := sync.OnceFunc(func() { close(g.confirmedUsers) })
		reportConfirmation := func() {
			if !store.GetState().Status.AreUsersUnconfirmed {
				closeConfirmedUsers()
			}
		}
		applySecurity := func(w *worker) { w.server.SetSecurity(store.GetState()) }
		for _, w := range g.workers {
			applySecurity(w)
		}
		reportConfirmation()
		g.goroutines.Go(func() {
			store.WatchFiles(runContext, options.Logger, func() {
				g.postToWorkers(applySecurity)
				g.loop.Post(g.updateServiceCertificates)
				reportConfirmation()
			})
		})
	}
	if err := g.openListener(runContext); err != nil {
		return err
	}
	if err := g.startService(runContext); err != nil {
		return err
	}
	options.Logger.Info("gateway started", "address", g.listener.GetAddress(), "tls", options.Security != nil)
	if options.OnReady != nil {
		address := g.listener.GetAddress()
		g.goroutines.Go(func() {
			if waitForReadiness(runContext, g.foundCluster); runContext.Err() == nil {
				options.OnReady(address)
			}
		})
	}
	if options.Supervisor != nil {
		g.goroutines.Go(func() { g.serveSupervisor(runContext) })
	}
	defer context.AfterFunc(ctx, func() { g.loop.Post(func() { g.beginDrain(runContext, stopSchedule) }) })()
	g.goroutines.Go(func() { g.placeThreads(runContext) })
	var loops errgroup.Group
	for index := range g.workers {
		loops.Go(func() error {
			defer g.stopWorkers()
			return g.runWorker(index)
		})
	}
	return cmp.Or(loops.Wait(), g.getSeedError())
}

func (g *gateway) getSeedError() error {
	if err := g.seedError.Load(); err != nil {
		return *err
	}
	return nil
}

func (g *gateway) stopWorkers() {
	for _, w := range g.workers {
		w.loop.Stop()
	}
}
