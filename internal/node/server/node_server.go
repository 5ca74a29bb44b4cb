package server

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// Replica is the part of *replica.Replica that the server uses.
type Replica interface {
	session.Replica
	GetStatus() replica.Status
	GetFeatureVersion() raft.FeatureVersion
	ComputeEpochKey() uint64
	RefreshTimestamp()
	CheckMachineMemory() error
	ReportClientLease() clientlease.Report
	ListUnreachable() []raft.NodeID
}

// Options configures a NodeServer.
type Options struct {
	Cluster *topology.Cluster
	// ID must be a node of Cluster.
	ID      raft.NodeID
	Replica Replica
	// Hints supplies the leaders of other shards. The server publishes each term that this node wins.
	Hints         *hints.Gossip
	DataDirectory string
	// GetRetention returns how long the shard remembers a new request ID. The default is the setting of Cluster.
	GetRetention func() time.Duration
	// ConfirmFeeds calls done later, on the loop. Without an error, the last cluster of SetCluster is then current:
	// no shard that it omits or lists as starting had further records at the time of the call.
	ConfirmFeeds func(done func(error))
	// Security is nil unless the cluster is secured. SetSecurity replaces it.
	Security *security.State
	// SharedReads, unless nil, tells clients that the machine's gateway answers reads for this process.
	SharedReads *traffic.SharedReads
	// Logger, MaxConnections and MaxBufferMemory have defaults.
	Logger          *slog.Logger
	MaxConnections  int
	MaxBufferMemory int
}

// NodeServer is the Server of one node, and its Backend. It passes reads and writes to the replica, and redirects
// those that belong to another shard.
type NodeServer struct {
	*Server
	options   Options
	replica   Replica
	directory *directory
	self      *endpoint
	slotMap   *slot.Map
	slots     slot.Set // those of this node's shard

	sessions   session.Group
	guessCount int
	// hasGuessed is true if guessLeader has run since the route changed.
	hasGuessed bool
	isolation  isolationTimer
	publisher  substitutionPublisher
	slotMaps   slotMapCache
	getBatch   getBatch
	traffic    trafficMeter

	scriptRunners  scriptRunners
	reportingReads map[string]*session.Command
	// linkToken is 0 without Options.SharedReads.
	linkToken readlink.ProcessToken
}

// New returns a NodeServer without connections.
func New(options Options) *NodeServer {
	if options.GetRetention == nil {
		options.GetRetention = options.Cluster.ComputeEffectiveRetention
	}
	s := &NodeServer{options: options, replica: options.Replica, directory: newDirectory(options.Cluster)}
	s.Server = NewServer(s, Settings{Logger: options.Logger, MaxConnections: options.MaxConnections, MaxBufferMemory: options.MaxBufferMemory})
	if s.self = s.directory.findNode(options.ID); s.self == nil {
		panic(fmt.Sprintf("node %d is not in cluster %s", options.ID, options.Cluster.ID))
	}
	if options.SharedReads != nil {
		s.linkToken = readlink.ProcessToken(max(rand.Int64(), 1))
	}
	s.reportingReads = s.newReportingReads()
	s.SetSlotMap(options.Cluster.BuildSlotMap())
	s.sessions.Options = session.Options{
		ID: options.ID, Shard: s.self.shard, IsQuorumRead: options.Cluster.IsQuorumRead, RequestTimeout: options.Cluster.RequestTimeout,
		RequiresClientLease: options.Cluster.RequiresClientLease, Address: s.self.address, NodeCount: len(s.directory.nodes),
		Replica: options.Replica, Host: sessionHost{s}, Counters: &s.counters.Counters, OnReply: s.traffic.addReply,
		RunInBackground: s.scriptRunners.runInBackground,
	}
	if options.Security != nil {
		s.SetSecurity(options.Security)
	}
	s.HandleRouteChange()
	return s
}

// SetSlotMap replaces the map for redirects and clients. The replica's slot table, if it has one, still decides what the node serves.
func (s *NodeServer) SetSlotMap(slotMap *slot.Map) {
	s.slotMap, s.slots, s.slotMaps = slotMap, slotMap.GetSlots(s.self.shard), slotMapCache{}
	s.nextPollTime = time.Time{}
	// Every shard has had a table before the first move, so a state without one is that of a lagging node or of a new epoch.
	s.sessions.RequiresSlotTable = slices.ContainsFunc(slotMap.ListRuns(), func(run slot.Run) bool {
		return run.Version > uint64(configuration.AdoptionID) || run.Version > 0 && run.Shard == s.self.shard
	})
	if s.sessions.RequiresSlotTable && !s.replica.GetState().HasSlotTable() {
		s.slots = nil
	}
}

// HasLateRefreshClient returns session.Group.HasLateRefreshClient.
func (s *NodeServer) HasLateRefreshClient() bool { return s.sessions.HasLateRefreshClient() }

// GetLeaderAge returns session.Group.GetLeaderAge.
func (s *NodeServer) GetLeaderAge() time.Duration { return s.sessions.GetLeaderAge() }

// HandleRouteChange must be called whenever the replica's route changes. It is safe inside a callback of
// the replica. Held requests are executed or redirected in the next Process.
func (s *NodeServer) HandleRouteChange() {
	route := s.replica.GetRoute()
	if route.Leader == s.self.id {
		s.options.Hints.PublishLeader(s.self.shard, route.Leader, route.Term)
	}
	s.sessions.HandleRouteChange()
	s.recordIsolation(route)
	s.hasGuessed, s.publisher.isSettled = false, false
	s.nextPollTime = time.Time{}
}

// CountThrottled implements Backend.
func (s *NodeServer) CountThrottled() int { return s.sessions.CountThrottled() }

// AdmitThrottledWrites implements Backend.
func (s *NodeServer) AdmitThrottledWrites() { s.sessions.AdmitThrottledWrites() }

// FinishIdleIteration takes the place of Process, and returns true, if the requests of this iteration have
// left no work for it or for the replica.
func (s *NodeServer) FinishIdleIteration() bool {
	if s.sessions.HasReplicaInput || s.hasWaitingConnections() {
		return false
	}
	s.iteration++
	return true
}

// Process is Server.Process. Call it after the replica's Process.
func (s *NodeServer) Process() time.Duration {
	s.sessions.HasReplicaInput = false
	s.publishSubstitution()
	if sleep := s.Server.Process(); !s.sessions.HasReplicaInput {
		return sleep
	}
	return 0
}
