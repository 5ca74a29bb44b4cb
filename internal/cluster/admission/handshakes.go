package admission

import (
	"math"
	"net/netip"
	"time"
)

const (
	// EvictionDelay is the time that a client has to authenticate after the server's first reply, however
	// many others wait. It is also the longest that stalled clients delay the next handshake.
	EvictionDelay = time.Second
	// maxComputingCount keeps a processor busy for several iterations of the event loop, and bounds the
	// computations that precede the last step of a handshake.
	maxComputingCount = 16
)

// HandshakeScheduler orders TLS handshakes so that the ones it starts can finish, at any arrival rate
// (journal/reconnect-storms.md). Sources alternate, and each starts its newest connection first, whose
// client is furthest from its timeout. It is not safe for concurrent use.
type HandshakeScheduler[Connection comparable] struct {
	// A connection is idle until its first input, queued until its handshake starts, and then
	// started until it is removed. Only a started one has cost a signature and holds TLS state.
	idle, queued, started *PendingSet[Connection]
	// computing holds the started connections whose first reply is not ready.
	computing map[Connection]struct{}
	// evictionTimes holds the time from which each started connection may be evicted.
	evictionTimes map[Connection]time.Time
}

// HandshakeStart tells the caller to start the handshake of Connection, and to close Evicted if HasEvicted is set.
type HandshakeStart[Connection comparable] struct {
	Connection, Evicted Connection
	HasEvicted          bool
}

// NewHandshakeScheduler returns a scheduler that allows capacity started connections.
func NewHandshakeScheduler[Connection comparable](capacity int) *HandshakeScheduler[Connection] {
	return &HandshakeScheduler[Connection]{
		idle: NewPendingSet[Connection](math.MaxInt), queued: NewPendingSet[Connection](math.MaxInt), started: NewPendingSet[Connection](capacity),
		computing: map[Connection]struct{}{}, evictionTimes: map[Connection]time.Time{},
	}
}

// AddIdleConnection inserts a new connection. The caller bounds their number with EvictUnstarted.
func (s *HandshakeScheduler[Connection]) AddIdleConnection(connection Connection, address netip.Addr) {
	s.idle.AddConnection(connection, address)
}

// AddStartedConnection inserts a connection that needs no handshake. The caller must close an evicted one.
func (s *HandshakeScheduler[Connection]) AddStartedConnection(connection Connection, address netip.Addr, now time.Time) (evicted Connection, hasEvicted bool) {
	if evicted, hasEvicted = s.started.AddConnection(connection, address); hasEvicted {
		s.RemoveConnection(evicted)
	}
	s.evictionTimes[connection] = now.Add(EvictionDelay)
	return evicted, hasEvicted
}

// QueueHandshake records the first input of a connection. It ignores one that is not idle.
func (s *HandshakeScheduler[Connection]) QueueHandshake(connection Connection, address netip.Addr) {
	if s.idle.RemoveConnection(connection) {
		s.queued.AddConnection(connection, address)
	}
}

// StartHandshake selects the next handshake. If none may start, the caller repeats the call after the
// next QueueHandshake, FinishComputation or RemoveConnection, and after retryDelay unless that is 0.
func (s *HandshakeScheduler[Connection]) StartHandshake(now time.Time) (start HandshakeStart[Connection], retryDelay time.Duration, found bool) {
	if s.queued.CountConnections() == 0 || len(s.computing) >= maxComputingCount {
		return start, 0, false
	}
	if candidate, _ := s.started.findEvictionCandidate(); s.started.isFull() && now.Before(s.evictionTimes[candidate]) {
		return start, s.evictionTimes[candidate].Sub(now), false
	}
	connection, source := s.queued.popNewest()
	start.Connection, s.computing[connection] = connection, struct{}{}
	start.Evicted, start.HasEvicted = s.AddStartedConnection(connection, source, now)
	return start, 0, true
}

// FinishComputation records that the first reply of a handshake is ready. Repeating it has no effect.
func (s *HandshakeScheduler[Connection]) FinishComputation(connection Connection, now time.Time) {
	if _, found := s.computing[connection]; found {
		delete(s.computing, connection)
		s.evictionTimes[connection] = now.Add(EvictionDelay)
	}
}

// EvictUnstarted removes the oldest idle or queued connection of the source that has the most. The caller must close it.
func (s *HandshakeScheduler[Connection]) EvictUnstarted() (evicted Connection, hasEvicted bool) {
	evicted, idleCount := s.idle.findEvictionCandidate()
	if queued, queuedCount := s.queued.findEvictionCandidate(); queuedCount > idleCount {
		return queued, s.queued.RemoveConnection(queued)
	}
	return evicted, s.idle.RemoveConnection(evicted)
}

// RemoveConnection is called when a connection has authenticated or closed. It is idempotent.
func (s *HandshakeScheduler[Connection]) RemoveConnection(connection Connection) {
	s.idle.RemoveConnection(connection)
	s.queued.RemoveConnection(connection)
	s.started.RemoveConnection(connection)
	delete(s.computing, connection)
	delete(s.evictionTimes, connection)
}

// CountConnections returns the number of idle, queued and started connections.
func (s *HandshakeScheduler[Connection]) CountConnections() int {
	return s.idle.CountConnections() + s.queued.CountConnections() + s.started.CountConnections()
}
