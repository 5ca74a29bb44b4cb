// Package node assembles one node process: storage, the replica, the client server, leader hints,
// the peer transport and the admin server, on one event loop.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/node/movehost"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// predecessorExitTimeout is how long the start waits for the directory lock and the ports.
	// A killed process holds them until the kernel has freed its memory.
	predecessorExitTimeout = time.Second
	acquireRetryInterval   = 2 * time.Millisecond
)

// Options configure a node.
type Options struct {
	Cluster       *topology.Cluster
	ID            raft.NodeID
	DataDirectory string
	// Document, unless nil, is the configuration document that Cluster includes. A node of the configuration group needs one.
	Document *configuration.Document
	// DocumentCache is that of the supervisor, or empty without one.
	DocumentCache configuration.CacheFile
	// IsDocumentConfirmed is true if the supervisor has confirmed the users of Document. Otherwise the node admits none until its peers do.
	IsDocumentConfirmed bool
	// HistoryFile, unless empty, keeps the machineRecord across reboots. It must be outside DataDirectory.
	HistoryFile string
	// IdentityFile, unless empty, is that of the machine. The caller has called its AcquireUse.
	IdentityFile identityfile.Path
	// UnusableIdentityFile, unless empty, is the default one, whose AcquireUse has failed. Only a log end that is already recorded there is used.
	UnusableIdentityFile identityfile.Path
	// EnableFaults accepts injected faults and records the intervals of lease reads. It is off because an
	// injected clock fault can cause stale reads. Turn it on only in tests (journal/fault-signals.md).
	EnableFaults bool
	// A new RecoveryID makes the node catch up before it votes, whatever its directory holds. It is empty
	// because a majority that recovers at once stops its shard. Set it after a rollback of the volume at
	// block level, which the node cannot distinguish from a power loss (journal/bugs/rollback-without-holders.md).
	RecoveryID string
	// AllowsEmptyRecovery is that of storage.Options.
	AllowsEmptyRecovery bool
	// IsShardCountConfirmed is that of replica.Options. It is off because a lowered shard_count hides keys. Turn it on
	// if an upgrade is refused although the cluster file is unchanged (journal/bugs/upgrade-refuses-valid-keys.md).
	IsShardCountConfirmed bool
	// PlacesByRole separates leaders from followers on the CPUs of a shared host. It is off for a
	// node that has its CPUs to itself, and the supervisor turns it on (journal/cpu-placement.md).
	PlacesByRole bool
	// LoadsOnAllCPUs lets a node with PlacesByRole leave its inherited CPUs during a full restart, which
	// is then shorter. It is off because those CPUs may be a limit that the operator chose. The
	// supervisor turns it on if it chose them itself (journal/restart-time.md).
	LoadsOnAllCPUs bool
	// ServiceDirectory, unless empty, is the absolute path of the directory of the machine service (supervisor.ServiceVariable).
	ServiceDirectory string
	// AreFilesUnchanged is that of adminserver.Options.
	AreFilesUnchanged func() bool
	// NewMetricsHandler, unless nil, adds /metrics to the admin port.
	NewMetricsHandler adminserver.MetricsHandlerFactory
	// NewSlotClient, unless nil, lets the node run movers.
	NewSlotClient movehost.ClientFactory
	// NewFeedClient is needed in a cluster that adds or retires shards.
	NewFeedClient func(cluster *topology.Cluster, machineName string) FeedClient
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// node holds the parts of a running node. After start, they are used only on the event loop.
type node struct {
	options  Options
	self     topology.Node
	logger   *slog.Logger
	loop     *eventloop.Loop
	executor *diskio.Executor
	meter    *meter
	store    *storage.Store
	faults   *fault.Interceptor // nil without EnableFaults
	security *security.Store    // nil unless the cluster is secured
	network  *network
	replica  *replica.Replica
	server   *server.NodeServer

	restorer restorer
	lagState lagState
	// memoryRequests wakes monitorMemory.
	memoryRequests chan struct{}

	// placer is nil without PlacesByRole, hostCounters without a supervisor, and coalescer without either.
	placer       *placer
	hostCounters *affinity.SharedCounters
	coalescer    *coalescer

	members         *members
	slotTracker     *slotTracker
	documents       *documentHolder
	identity        *identityStore
	epochStore      *epochStore
	diskMonitor     *diskMonitor
	historyTracker  *historyTracker
	stopReservation stopReservation
	stopper         *stopper // nil until the node is asked to stop

	// sharedReads is nil unless the gateway may answer reads for the node.
	sharedReads *traffic.SharedReads
	// logClient is nil without ServiceDirectory. sharedLog equals it, or is nil if the node uses only its own log.
	logClient, sharedLog *sharedlog.Client
	// serviceAcceptors is filled by the steps before connectToService.
	serviceAcceptors []servicelink.Acceptor

	fatalErr error
	// closeFunctions run in reverse order, after the loop has stopped.
	closeFunctions []func() error
}

// Run runs a node until ctx is done, when it returns nil, or until the node fails.
func Run(ctx context.Context, options Options) error {
	self, found := options.Cluster.FindNode(options.ID)
	if !found {
		return fmt.Errorf("node %d is not in cluster %s", options.ID, options.Cluster.ID)
	}
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	n := &node{options: options, self: self, loop: loop, logger: cmp.Or(options.Logger, slog.Default()).With("node", self.ID, "shard", self.Shard)}
	if err = n.startComponents(); err == nil {
		err = n.runLoop(ctx)
	}
	return errors.Join(err, n.close())
}

// startComponents locks the directory and binds the ports before the replica exists, so that a node that
// cannot run sends nothing. The admin server is last: its first reply means that the node is up.
func (n *node) startComponents() error {
	for _, step := range []func() error{n.openSecurity, n.openDocumentHolder, n.checkFileSystem, n.openIdentityStore, n.joinHostSchedule, n.openStorage, n.startSharedLogClient, n.checkSettings, n.openEpochStore, n.openFaultInterceptor, n.bindPorts, n.startPlacer, n.startReplica, n.startMemoryMonitor, n.startDiskMonitor, n.connectToService, n.startAdminServer} {
		if err := step(); err != nil {
			return err
		}
	}
	cluster := n.options.Cluster
	n.logger.Info("node started", "client_address", n.self.GetClientAddress(), "read_mode", cluster.GetReadMode(),
		"effective_lease", cluster.Timing.ComputeEffectiveLease(), "faults_enabled", n.options.EnableFaults, "tls", cluster.IsSecured())
	if effective := cluster.ComputeEffectiveRetention(); effective != cluster.RequestIDRetention {
		n.logger.Warn("request_id_retention is too short for retries during a failover, and was raised",
			"configured", cluster.RequestIDRetention, "effective", effective)
	}
	return nil
}

func (n *node) openStorage() (err error) {
	if n.executor, err = diskio.NewExecutor(n.loop); err != nil {
		return err
	}
	n.meter = newMeter()
	service := n.newSharedLogClient()
	err = retryWhileHeld(func() (err error) {
		n.store, err = storage.Open(storage.Options{
			FS:                  vfs.OS,
			Executor:            n.executor,
			Service:             service,
			WriteObserver:       n.meter,
			Runner:              n.restorer.runTasks,
			MaxReplaySize:       n.computeMaxReplaySize(),
			Directory:           n.options.DataDirectory,
			Identity:            storage.Identity{ClusterID: n.options.Cluster.ID, Shard: n.self.Shard, Node: n.self.ID},
			CheckDirectory:      n.identity.checkDirectory,
			LoadLogEnd:          n.identity.loadLogEnd,
			IsLogEndKept:        n.identity.isLogEndKept,
			RecoveryID:          n.options.RecoveryID,
			AllowsEmptyRecovery: n.options.AllowsEmptyRecovery,
			Logger:              n.logger,
		})
		return err
	})
	if err == nil {
		n.meter.countPreviousDivergence(n.store.GetRecoveryCause())
		n.executor.BeforeWrite, n.executor.GetWriteDeadline = n.store.AnnounceWrite, n.store.GetAnnouncementDeadline
		n.closeFunctions = append(n.closeFunctions, n.store.Close, n.sealStorage)
	}
	// The executor closes before the store, because it waits for the write in flight.
	n.closeFunctions = append(n.closeFunctions, n.executor.Close)
	return err
}

// sealStorage records a clean stop, after which a change of file attributes causes no recovery.
func (n *node) sealStorage() error {
	if n.fatalErr == nil {
		return n.store.SealDirectory()
	}
	return nil
}

func (n *node) openFaultInterceptor() (err error) {
	if !n.options.EnableFaults {
		return nil
	}
	n.faults, err = fault.NewInterceptor(fault.Options{Loop: n.loop, DataDirectory: n.options.DataDirectory, Disk: n.executor, Seed: rand.Uint64()})
	if err == nil {
		n.closeFunctions = append(n.closeFunctions, n.faults.Close)
	}
	return err
}

func (n *node) bindPorts() error {
	n.members = newMembers(n)
	n.network = newNetwork(n)
	n.slotTracker = newSlotTracker(n)
	if err := n.listenOnPort("peer", n.self.PeerPort, eventloop.PriorityPeer, n.network.transport.AcceptConnection); err != nil {
		return err
	}
	if n.isGroupNode() {
		return nil
	}
	return n.listenOnPort("client", n.self.ClientPort, eventloop.PriorityClient, func(conn *eventloop.Conn) eventloop.Handler { return n.server.AcceptConnection(conn) })
}

func (n *node) listenOnPort(name string, port int, priority eventloop.Priority, accept func(*eventloop.Conn) eventloop.Handler) error {
	return retryWhileHeld(func() error {
		if _, err := n.loop.Listen(n.self.GetListenAddress(port), priority, accept); err != nil {
			return fmt.Errorf("%s port %d: %w", name, port, err)
		}
		return nil
	})
}

func (n *node) startReplica() error {
	cluster := n.options.Cluster
	var nodeClock clock.Clock = clock.System{}
	var onLeaseRead func(raft.Term)
	if n.faults != nil {
		nodeClock, onLeaseRead = n.faults.GetClock(), n.faults.RecordLeaseRead
	}
	isClockRunning := n.selectClockProbe()
	n.replica = replica.New(replica.Options{
		ID:              n.self.ID,
		Members:         n.members.configured,
		PreferredLeader: cluster.GetPreferredLeader(n.self.Shard),
		Timing:          cluster.Timing,
		Shard:           n.self.Shard,
		Settings:        cluster.GetFixedSettings(n.self.Shard),
		IsQuorumRead:    cluster.IsQuorumRead || isClockRunning == nil,
		IsClockRunning:  isClockRunning,
		RequestTimeout:  cluster.RequestTimeout,
		Clock:           nodeClock,
		Network:         n.network,
		Store:           n.store,
		Executor:        n.delayLoad(n.executor),
		Host:            n.restorer.host,
		Runner:          n.restorer.runTasks,
		Seed:            rand.Uint64(),
		Logger:          n.logger,
		CheckJoin:       n.identity.checkJoin,
		OnFatal:         n.handleFatalError,
		OnRouteChange:   n.handleRouteChange,
		OnLeaseRead:     onLeaseRead,
		OnEvent:         n.handleEvent,
		SharedReads:     n.newSharedReadHost(),
		Sequencing:      n.newSequencingHost(),

		RequestMemoryLimits:   n.requestMemoryLimits,
		IsShardCountConfirmed: n.options.IsShardCountConfirmed,
		RebalanceDelay:        cluster.RebalanceDelay,
		GetConnectionAge:      n.network.getConnectionAge,
		FeedCapacity:          cluster.ComputeFeedCapacity(),
		GetWallTime:           func() kv.WallTime { return kv.WallTime(time.Now().UnixMilli()) },
		GetSealCost:           n.newSealCostSource(),
		GetRetention:          func() time.Duration { return n.server.ComputeRetention() },
	})
	n.historyTracker = newHistoryTracker(n)
	if cluster.ShardCount > 1 {
		n.replica.AwaitOrigin()
	}
	n.server = server.New(server.Options{
		SharedReads:   n.sharedReads,
		Cluster:       cluster,
		ID:            n.self.ID,
		Replica:       n.replica,
		Hints:         n.network.gossip,
		DataDirectory: n.options.DataDirectory,
		Logger:        n.logger,
		GetRetention:  n.network.transport.GetShardRetention,
		ConfirmFeeds:  (&feedConfirmer{node: n}).queueRequest,
	})
	n.applySecurity()
	n.epochStore.syncEpochs()
	n.members.applyView()
	return nil
}

func (n *node) startAdminServer() error {
	return retryWhileHeld(func() error {
		adminServer, err := adminserver.StartServer(adminserver.Options{
			ClusterID:         n.options.Cluster.ID,
			Node:              n.self,
			DataDirectory:     n.options.DataDirectory,
			EnableFaults:      n.options.EnableFaults,
			Backend:           adminBackend{n},
			Security:          n.security,
			CheckIncarnation:  adminBackend{n}.checkCommandIncarnation,
			Members:           adminBackend{n},
			Slots:             slotBackend{adminBackend{n}},
			Configuration:     n.documents,
			AreFilesUnchanged: n.options.AreFilesUnchanged,
			NewMetricsHandler: n.options.NewMetricsHandler,
			Logger:            n.logger,
		})
		if err == nil {
			n.closeFunctions = append(n.closeFunctions, adminServer.Close)
		}
		return err
	})
}

// retryWhileHeld repeats acquire while another process holds its lock or port, for at most
// predecessorExitTimeout.
func retryWhileHeld(acquire func() error) error {
	for deadline := time.Now().Add(predecessorExitTimeout); ; time.Sleep(acquireRetryInterval) {
		err := acquire()
		if isHeld := errors.Is(err, storage.ErrLocked) || errors.Is(err, syscall.EADDRINUSE); !isHeld || time.Now().After(deadline) {
			return err
		}
	}
}

func (n *node) runLoop(ctx context.Context) error {
	cancelStop := context.AfterFunc(ctx, func() { n.loop.Post(n.beginStop) })
	defer cancelStop()
	process := n.processIteration
	if n.faults != nil {
		process = n.faults.WrapProcess(process)
	}
	// Most iterations of a leader answer only lease reads, which change nothing that process acts on.
	n.loop.SkipProcessWhile(func() bool { return (n.faults == nil || !n.faults.IsLagging()) && n.server.FinishIdleIteration() })
	n.loop.ObserveIterations(n.observeIteration)
	err := n.loop.Run(func() time.Duration { return n.finishSlowIteration(process()) })
	n.identity.recordLogEnd()
	if err = cmp.Or(n.fatalErr, err); err != nil {
		return err
	}
	return n.releaseSharedLogs()
}

// processIteration runs once in each iteration of the loop, after the reads and before the writes.
func (n *node) processIteration() time.Duration {
	if n.coalescer != nil {
		if err := n.coalescer.updatePeriod(time.Now(), n.server.GetCounters()); err != nil {
			n.stopCoalescer(err)
		}
	}
	if n.logClient != nil && n.replica.IsLoaded() {
		n.logClient.UpdateLogUsers()
		n.replica.SetMachineBusy(n.sharedLog != nil && n.sharedLog.IsMachineBusy())
	}
	sleep := min(n.processReplica(), n.members.processChanges(), n.slotTracker.processChanges(), n.server.Process(), n.network.gossip.Process())
	n.updateRestorer()
	n.loop.MutePassiveConns(n.replica.GetBatchDelay())
	return sleep
}

func (n *node) handleRouteChange() {
	n.server.HandleRouteChange()
	if n.placer != nil {
		n.placer.updatePlacement()
	}
}

func (n *node) handleFatalError(err error) {
	n.fatalErr = cmp.Or(n.fatalErr, err)
	n.loop.Stop()
}

func (n *node) close() error {
	n.loop.Close()
	var errs []error
	for _, closeFunction := range slices.Backward(n.closeFunctions) {
		errs = append(errs, closeFunction())
	}
	return errors.Join(errs...)
}
