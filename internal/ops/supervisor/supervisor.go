// Package supervisor runs node processes: all nodes of a cluster (RunLocal) or those of one
// machine (RunMachine). It restarts nodes that exit, and its nodes never outlive it.
package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// Options are common to RunLocal and RunMachine.
type Options struct {
	// Executable is the path of the leasekv binary.
	Executable   string
	Directory    Directory
	EnableFaults bool
	// IsJoining lets RunMachine start on a machine that has no nodes yet. It is off so that a misspelled
	// machine name is an error. Turn it on for a machine that leasekv member will fill (journal/switches.md).
	IsJoining bool
	// IsShardCountConfirmed is that of node.Options.
	IsShardCountConfirmed bool
	// IdentityDirectory is the nodes' identityfile.DirectoryVariable. RunLocal uses none, because its machines share one directory.
	IdentityDirectory string
	// RecoveryID is passed to every start of every node. See node.Options.RecoveryID.
	RecoveryID string
	Logger     *slog.Logger
	// OnReady is called at most once, on another goroutine.
	OnReady func(cluster *topology.Cluster)
}

type supervisor struct {
	Options
	clusterFile string
	client      *adminclient.Client
	// machineName is empty if the supervisor runs all machines.
	machineName string
	// nodes are those that it starts with, and cluster has the newest layouts.
	nodes   []topology.Node
	cluster atomic.Pointer[topology.Cluster]
	// document is nil in a cluster without a configuration group.
	document atomic.Pointer[configuration.Document]
	// areUsersConfirmed is set by confirmUsers. Read it before document.
	areUsersConfirmed atomic.Bool
	monitorUsers      monitorUsers
	// groupLeaderTime is when a node of the configuration group last reported a leader, or nil.
	groupLeaderTime atomic.Pointer[time.Time]
	// These wake deliverDocuments and followMembers.
	deliveryRequests, pollRequests chan struct{}
	lock                           *os.File
	monitors                       monitorSet
	idleMonitor                    idleMonitor
	gateways                       gatewaySet
	// failures maps each processName to its last processFailure.
	failures sync.Map
	// counterFile holds the affinity.SharedCounters of the nodes. It is nil if it could not be created.
	counterFile *os.File
	// processIDs maps each raft.NodeID to the ID of its latest process.
	processIDs sync.Map
	// listingDocuments maps the *topology.Node of each running process to the last *configuration.Document that has listed it.
	listingDocuments sync.Map
	isReady          atomic.Bool
	// hasReservedCPUs is true if it was given all CPUs of the host, and has left some to clients.
	hasReservedCPUs bool
}

// RunMachine runs the nodes of the named machine until ctx is done. It is ready once each of
// them has loaded its data. It never initializes a shard.
func RunMachine(ctx context.Context, options Options, clusterFile, machineName string) error {
	base, err := topology.LoadCluster(clusterFile)
	if err != nil {
		return err
	}
	cluster, document, isDamaged, err := options.loadStoredCluster(base)
	if err != nil {
		return err
	}
	cluster = cluster.RestoreListenHost(base, machineName)
	nodes, err := cluster.FindMachineNodes(machineName)
	if err != nil && !options.IsJoining && !isDamaged && !slices.Contains(cluster.GetMachineNames(), machineName) {
		return fmt.Errorf("%w; a new machine needs --join", err)
	}
	s, err := newSupervisor(ctx, options)
	if err != nil {
		return err
	}
	defer s.lock.Close()
	// Once it has logs, the directory is known to be a supervisor's, and may hold other files.
	if _, err := os.Stat(s.Directory.joinPath(logDirectoryName)); err != nil {
		if err := s.Directory.checkEntries(machineEntryPattern); err != nil {
			return err
		}
	}
	s.machineName, s.clusterFile, s.client, s.nodes = machineName, clusterFile, adminclient.NewMachineClient(cluster, machineName), nodes
	if err := s.checkRecoveryTarget(); err != nil {
		return err
	}
	if err := s.client.CheckCredentials(); err != nil {
		return err
	}
	if s.document.Store(document); isDamaged {
		if err := s.discardDocument(); err != nil {
			return err
		}
	}
	if err := s.applyIdentityFile(base); err != nil {
		return err
	}
	if err := s.refreshDocument(ctx); err != nil {
		return err
	}
	return s.runNodes(ctx, func(context.Context, adminclient.NodeStatuses) error { return nil })
}

// newSupervisor locks the directory. The caller closes the lock.
func newSupervisor(ctx context.Context, options Options) (*supervisor, error) {
	if err := checkServiceVariable(); err != nil {
		return nil, err
	}
	path, err := filepath.Abs(string(options.Directory))
	if err != nil {
		return nil, err
	}
	options.Directory = Directory(path)
	lock, err := options.Directory.acquireLock(ctx)
	return &supervisor{
		Options: options, lock: lock, monitors: monitorSet{}, monitorUsers: monitorUsers{stores: map[*security.Store]bool{}},
		deliveryRequests: make(chan struct{}, 1), pollRequests: make(chan struct{}, 1),
	}, err
}

// runNodes returns after every process has exited. finishStartup runs once all nodes respond.
func (s *supervisor) runNodes(ctx context.Context, finishStartup func(context.Context, adminclient.NodeStatuses) error) error {
	if err := s.Directory.createSubdirectories(s.EnableFaults); err != nil {
		return err
	}
	s.cluster.Store(s.client.GetCluster())
	defer s.monitors.closeServers()
	// After a change of members, a monitor's address may be outdated or taken by a machine that has joined.
	// followMembers then reports the failure, and tries again.
	if err := s.startMonitors(ctx); err != nil && s.discoverCluster(ctx).SumRevisions() == 0 {
		return err
	}
	defer s.idleMonitor.closeServer()
	_ = s.updateIdleMonitor(ctx) // followMembers repeats this call, and reports a failure.
	if file, err := affinity.CreateCounterFile(); err != nil {
		s.Logger.Warn("the nodes will neither coalesce wake-ups nor stagger their loads", "error", err)
	} else {
		defer file.Close()
		s.counterFile = file
	}
	group, groupContext := errgroup.WithContext(ctx)
	running := &nodeSet{supervisor: s, group: group, stopFunctions: map[raft.NodeID]context.CancelFunc{}, groupStopFunctions: map[groupNodeKey]context.CancelFunc{}}
	running.updateGroupNodes(groupContext)
	document := s.document.Load()
	group.Go(func() error {
		s.deliverDocuments(groupContext, document)
		return nil
	})
	group.Go(func() error {
		s.confirmUsers(groupContext)
		return nil
	})
	for _, node := range s.nodes {
		running.startNode(groupContext, node)
	}
	if s.gateways.adoptInheritedGateways(); len(s.selectNodes(s.cluster.Load())) == 0 { // No gateway starts.
		if err := s.gateways.stopInheritedGateways(""); err != nil {
			s.Logger.Warn("cannot stop the previous gateway", "cause", err)
		}
	}
	s.startGateways(groupContext)
	defer func() { s.stopGateways(context.Cause(ctx)) }()
	group.Go(func() error {
		statuses, err := s.waitForOwnNodes(groupContext)
		if err == nil {
			err = s.waitForGateways(groupContext)
		}
		if err == nil {
			group.Go(func() error {
				running.followMembers(groupContext)
				return nil
			})
			group.Go(func() error {
				s.sendReports(groupContext)
				return nil
			})
			err = finishStartup(groupContext, statuses)
		}
		if err == nil {
			s.isReady.Store(true)
			s.OnReady(s.client.GetCluster())
		}
		return err
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return s.checkDirectoriesAreComplete()
}
