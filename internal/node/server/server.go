// Package server is the command server of a node and of a gateway. On an event loop, it parses, validates and
// authorizes the requests of Redis clients, bounds their memory, and passes reads and writes to a Backend.
// Every method must be called on the loop.
package server

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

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

// Settings configures a Server. Every field has a default.
type Settings struct {
	Logger *slog.Logger
	// MaxConnections is lowered to what the descriptor limit permits.
	MaxConnections  int
	MaxBufferMemory int
	// AnnouncedHost is the host in a gateway's slot map. The default is the address that the client has reached.
	AnnouncedHost string
	Share         Share
}

// Server owns the client connections of one event loop.
type Server struct {
	backend   Backend
	settings  Settings
	startTime time.Time
	counters  Counters

	// These are nil unless the cluster is secured.
	certificates *security.Certificates
	users        *security.Users
	admission    *admissionState

	usersDigest string
	// enforcedUsersDigest is the last usersDigest that GetUsersDigest has returned.
	enforcedUsersDigest string
	auditLog            *auditlog.Log
	// parsedRules caches the first argument of RESTRICT.
	parsedRules map[string]*security.Rules

	handshakeInterval time.Duration
	lastHandshakeTime time.Time

	pendingLimit int
	refused      *admission.PendingSet[*eventloop.Conn]
	evictionLog  admission.RefusalLog

	connections map[*connection]struct{}
	// incarnation is empty on a node, and until SetIncarnation.
	incarnation string
	// handOver is nil until HandOverConnections.
	handOver func(fd int, state []byte)
	// scheduled connections advance in the next Process, and polled ones at nextPollTime.
	scheduled, polled []*connection
	nextPollTime      time.Time
	// suspended connections wait for a new quota, and tracked ones have a share of Counters.BufferBytes.
	suspended, tracked fifo.Queue[*connection]
	// inputWaiters wait for a share of reservedInputSize. admitLargeBuffer last succeeded at largeBufferTime.
	inputWaiters      fifo.Queue[*connection]
	reservedInputSize int
	largeBufferTime   time.Time
	feed              nodeFeed
	// iteration numbers the calls of Process.
	iteration uint64

	// Scratch space, valid while one request is parsed.
	arguments      [][]byte
	write          kv.Command
	request        DataRequest
	reply          []byte
	ruleChecker    ruleChecker
	forwardedRules *security.Rules
}

// NewServer returns a Server without connections.
func NewServer(backend Backend, settings Settings) *Server {
	settings.Logger = cmp.Or(settings.Logger, slog.Default())
	admittedLimit, pendingLimit := computeConnectionLimits(readDescriptorLimit(), cmp.Or(settings.MaxConnections, DefaultMaxConnections))
	shareCount := max(settings.Share.Count, 1)
	settings.Share.Count, settings.MaxConnections, pendingLimit = shareCount, (admittedLimit+shareCount-1)/shareCount, (pendingLimit+shareCount-1)/shareCount
	settings.MaxBufferMemory = cmp.Or(settings.MaxBufferMemory, DefaultMaxBufferMemory)
	return &Server{
		backend: backend, settings: settings, startTime: time.Now(), connections: map[*connection]struct{}{},
		pendingLimit: pendingLimit, refused: admission.NewPendingSet[*eventloop.Conn](pendingLimit),
		auditLog:  auditlog.NewLog(settings.Logger),
		iteration: 1, // A new connection has no quota for it yet.
	}
}

// AcceptConnection is the accept function of the client listener.
func (s *Server) AcceptConnection(socket *eventloop.Conn) eventloop.Handler {
	if s.admission == nil { // A secured server applies the limit at AUTH.
		if err := s.checkConnectionLimit(s.counters.ConnectedClients); err != nil {
			return s.refuseConnection(socket, err)
		}
	}
	c := s.addConnection(socket)
	if s.admission != nil {
		c.beginHandshake()
	}
	return c
}

func (s *Server) addConnection(socket *eventloop.Conn) *connection {
	s.counters.ConnectedClients++
	s.counters.AcceptedConnections++
	id := s.counters.AcceptedConnections*uint64(s.settings.Share.Count) + uint64(s.settings.Share.Index)
	c := &connection{server: s, socket: socket, id: id, role: roleAdmin}
	c.session = s.backend.OpenSession(c, socket)
	c.node, _ = c.session.(*nodeSession)
	s.connections[c] = struct{}{}
	c.setClient("", resp.Version2)
	return c
}

// GetCounters returns the traffic counters.
func (s *Server) GetCounters() Counters { return s.counters }

func (s *Server) hasWaitingConnections() bool {
	return len(s.scheduled)+len(s.polled)+s.suspended.GetLength()+s.tracked.GetLength()+s.backend.CountThrottled() > 0 || s.hasUnverifiedLogins()
}

// Process continues the connections that were waiting. It returns the longest permitted sleep.
func (s *Server) Process() time.Duration {
	s.iteration++
	if len(s.feed.waits) > 0 {
		s.feed.wakeStreamReads()
	}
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
	s.backend.AdmitThrottledWrites()
	s.resumeConnections()
	for _, c := range s.scheduled { // advance schedules nothing
		c.isScheduled = false
		if c.advanceQueue(); c.isLeaving() {
			c.leaveServer()
		}
	}
	clear(s.scheduled)
	s.scheduled = s.scheduled[:0]
	s.cancelIdlePolls()
	switch {
	case s.suspended.GetLength() > 0 || s.hasUnverifiedLogins():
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
		if !c.session.IsEmpty() || c.isPaused || c.isEnding || c.node != nil && c.node.HasRefusedWrite() || !c.lookahead.deadline.IsZero() {
			return
		}
		c.isPolled, s.polled = false, slices.Delete(s.polled, index, index+1)
	}
}
