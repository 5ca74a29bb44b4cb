// Package server serves Redis Cluster clients on a node's event loop: it parses requests, passes reads
// and writes to the session of their connection, and redirects those that belong to another shard.
// Every method must be called on the loop.
package server

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// Replica is the part of *replica.Replica that the server uses.
type Replica interface {
	session.Replica
	GetStatus() replica.Status
	GetFeatureVersion() raft.FeatureVersion
	CheckMachineMemory() error
	ReportClientLease() clientlease.Report
	ListUnreachable() []raft.NodeID
}

// Options configures a Server.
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
	// Security is nil unless the cluster is secured. SetSecurity replaces it.
	Security *security.State
	// Logger, MaxConnections and MaxBufferMemory have defaults.
	Logger          *slog.Logger
	MaxConnections  int
	MaxBufferMemory int
}

// Counters describes the client traffic since the start. ConnectedClients and BufferBytes are gauges.
type Counters struct {
	ConnectedClients    int    `json:"connected_clients"`
	BufferBytes         int    `json:"buffer_bytes"`
	AcceptedConnections uint64 `json:"accepted_connections"`
	RefusedConnections  uint64 `json:"refused_connections"`
	EvictedConnections  uint64 `json:"evicted_connections"`
	session.Counters
	InvalidRequests uint64 `json:"invalid_requests"`

	FailedAuthentications uint64 `json:"failed_authentications"`
	ForbiddenRequests     uint64 `json:"forbidden_requests"`
}

// Server owns the client connections of one node.
type Server struct {
	options   Options
	replica   Replica
	directory *directory
	self      *endpoint
	slotMap   *slot.Map
	slots     slot.Set // those of this node's shard
	startTime time.Time
	counters  Counters

	// users and gate are nil unless the cluster is secured.
	users     *security.Users
	admission *admissionState

	pendingLimit int
	refused      *admission.PendingSet[*eventloop.Conn]
	evictionLog  admission.RefusalLog

	sessions   session.Group
	guessCount int
	// hasGuessed is true if guessLeader has run since the route changed.
	hasGuessed bool
	publisher  substitutionPublisher
	slotMaps   slotMapCache

	// scheduled connections advance in the next Process, and polled ones at nextPollTime.
	scheduled, polled []*connection
	nextPollTime      time.Time
	// suspended connections wait for a new quota, and tracked ones have a share of Counters.BufferBytes.
	suspended, tracked fifo.Queue[*connection]
	// inputWaiters wait for a share of reservedInputSize. admitLargeBuffer last succeeded at largeBufferTime.
	inputWaiters      fifo.Queue[*connection]
	reservedInputSize int
	largeBufferTime   time.Time
	// iteration numbers the calls of Process.
	iteration uint64

	// Scratch space, valid while one request is parsed.
	arguments [][]byte
	getBatch  getBatch
	write     kv.Command
	reply     []byte
}

// New returns a Server without connections.
func New(options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.GetRetention == nil {
		options.GetRetention = options.Cluster.ComputeEffectiveRetention
	}
	admittedLimit, pendingLimit := computeConnectionLimits(readDescriptorLimit())
	options.MaxConnections = cmp.Or(options.MaxConnections, admittedLimit)
	options.MaxBufferMemory = cmp.Or(options.MaxBufferMemory, DefaultMaxBufferMemory)
	s := &Server{options: options, replica: options.Replica, directory: newDirectory(options.Cluster), startTime: time.Now()}
	s.pendingLimit, s.refused = pendingLimit, admission.NewPendingSet[*eventloop.Conn](pendingLimit)
	s.iteration = 1 // A new connection has no quota for it yet.
	if s.self = s.directory.findNode(options.ID); s.self == nil {
		panic(fmt.Sprintf("node %d is not in cluster %s", options.ID, options.Cluster.ID))
	}
	s.setSlotMap(options.Cluster.BuildSlotMap())
	s.sessions.Options = session.Options{
		ID: options.ID, Shard: s.self.shard, IsQuorumRead: options.Cluster.IsQuorumRead, RequestTimeout: options.Cluster.RequestTimeout,
		RequiresClientLease: options.Cluster.RequiresClientLease, Address: s.self.address, NodeCount: len(s.directory.nodes),
		Replica: options.Replica, Host: sessionHost{s}, Counters: &s.counters.Counters,
	}
	if options.Security != nil {
		s.SetSecurity(options.Security)
	}
	s.HandleRouteChange()
	return s
}

func (s *Server) setSlotMap(slotMap *slot.Map) {
	s.slotMap, s.slots, s.slotMaps = slotMap, slotMap.GetSlots(s.self.shard), slotMapCache{}
}

// AcceptConnection is the accept function of the client listener.
func (s *Server) AcceptConnection(socket *eventloop.Conn) eventloop.Handler {
	if s.admission == nil { // A secured server applies the limit at AUTH.
		if err := s.checkConnectionLimit(s.counters.ConnectedClients); err != nil {
			return s.refuseConnection(socket, err)
		}
	}
	s.counters.ConnectedClients++
	s.counters.AcceptedConnections++
	c := &connection{server: s, socket: socket, id: s.counters.AcceptedConnections, version: resp.Version2, role: roleAdmin}
	c.session.Init(&s.sessions, c, &socket.Output)
	if s.admission != nil {
		c.beginHandshake()
	}
	return c
}

// GetCounters returns the traffic counters.
func (s *Server) GetCounters() Counters { return s.counters }

// HasLateRefreshClient returns session.Group.HasLateRefreshClient.
func (s *Server) HasLateRefreshClient() bool { return s.sessions.HasLateRefreshClient() }

// GetLeaderTenure returns session.Group.GetLeaderTenure.
func (s *Server) GetLeaderTenure() time.Duration { return s.sessions.GetLeaderTenure() }

// HandleRouteChange must be called whenever the replica's route changes. It is safe inside a callback of
// the replica. Held requests are executed or redirected in the next Process.
func (s *Server) HandleRouteChange() {
	route := s.replica.GetRoute()
	if route.Leader == s.self.id {
		s.options.Hints.PublishLeader(s.self.shard, route.Leader, route.Term)
	}
	s.sessions.HandleRouteChange()
	s.hasGuessed, s.publisher.isSettled = false, false
	s.nextPollTime = time.Time{}
}

func (s *Server) hasWaitingConnections() bool {
	return len(s.scheduled)+len(s.polled)+s.suspended.GetLength()+s.tracked.GetLength()+s.sessions.CountThrottled() > 0 || s.hasUnverifiedLogins()
}

// FinishIdleIteration takes the place of Process, and returns true, if the requests of this iteration have
// left no work for it or for the replica.
func (s *Server) FinishIdleIteration() bool {
	if s.sessions.HasReplicaInput || s.hasWaitingConnections() {
		return false
	}
	s.iteration++
	return true
}

// Process continues the connections that were waiting. Call it after the replica's Process; it returns
// the longest permitted sleep.
func (s *Server) Process() time.Duration {
	s.iteration++
	s.sessions.HasReplicaInput = false
	s.publishSubstitution()
	if !s.hasWaitingConnections() {
		return eventloop.Forever
	}
	now := time.Now()
	if !now.Before(s.nextPollTime) {
		s.nextPollTime = now.Add(pollInterval)
		for _, c := range s.polled {
			c.isPolled = false
			c.ScheduleAdvance()
		}
		clear(s.polled)
		s.polled = s.polled[:0]
		s.refreshTrackedMemory()
	}
	s.verifyLogins()
	s.grantInputSpace()
	s.sessions.AdmitThrottledWrites()
	s.resumeConnections()
	for _, c := range s.scheduled { // advance schedules nothing
		c.isScheduled = false
		c.advanceQueue()
	}
	clear(s.scheduled)
	s.scheduled = s.scheduled[:0]
	s.cancelIdlePolls()
	switch {
	case s.sessions.HasReplicaInput || s.suspended.GetLength() > 0 || s.hasUnverifiedLogins():
		return 0
	case len(s.polled)+s.tracked.GetLength() > 0:
		return s.nextPollTime.Sub(now)
	}
	return eventloop.Forever
}

// cancelIdlePolls drops the newest polls of connections that no longer wait. Each short wait of a read
// would otherwise disable FinishIdleIteration for a whole pollInterval.
func (s *Server) cancelIdlePolls() {
	for index, c := range slices.Backward(s.polled) {
		if !c.session.IsEmpty() || c.isPaused || c.isEnding || c.session.HasRefusedWrite() {
			return
		}
		c.isPolled, s.polled = false, slices.Delete(s.polled, index, index+1)
	}
}
