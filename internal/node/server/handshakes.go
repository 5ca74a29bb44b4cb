package server

import (
	"fmt"
	"time"
)

// beginHandshake admits a new connection of a secured server. Until its handshake starts, it may use a
// descriptor that authenticated connections leave free.
func (c *connection) beginHandshake() {
	s := c.server
	if s.admission.handshakeTimer == nil {
		s.admission.handshakeTimer = c.socket.GetLoop().NewTimer(s.startHandshakes)
	}
	c.socket.AcceptTLS(s.certificates.ClientPort, plaintextRefusal)
	c.requireAuthentication()
	s.admission.pending.AddIdleConnection(c, c.socket.GetRemoteAddress().Addr())
	// One connection may always wait, or a full server would never evict a stalled handshake for a new one.
	hasExcessPending := s.admission.pending.CountConnections() > s.pendingLimit+1
	if limit := s.settings.MaxConnections + s.pendingLimit; s.counters.ConnectedClients > limit && hasExcessPending {
		if evicted, hasEvicted := s.admission.pending.EvictUnstarted(); hasEvicted {
			evicted.closePending(fmt.Sprintf("more than %d connections are open", limit))
		}
	}
}

// HandleHandshakeRequest implements eventloop.HandshakeHandler.
func (c *connection) HandleHandshakeRequest() {
	c.server.admission.pending.QueueHandshake(c, c.socket.GetRemoteAddress().Addr())
	c.server.startHandshakes()
}

// HandleHandshakeStep implements eventloop.HandshakeHandler.
func (c *connection) HandleHandshakeStep() {
	c.server.admission.pending.FinishComputation(c, time.Now())
	c.server.startHandshakes()
}

// SetHandshakeInterval sets the least time between the starts of two TLS handshakes. The default is 0.
func (s *Server) SetHandshakeInterval(interval time.Duration) { s.handshakeInterval = interval }

func (s *Server) startHandshakes() {
	for {
		now := time.Now()
		if delay := s.lastHandshakeTime.Add(s.handshakeInterval).Sub(now); delay > 0 {
			s.admission.handshakeTimer.Reset(delay)
			return
		}
		start, retryDelay, found := s.admission.pending.StartHandshake(now)
		if retryDelay > 0 {
			s.admission.handshakeTimer.Reset(retryDelay)
		}
		if !found {
			return
		}
		if start.HasEvicted {
			start.Evicted.closeAtPendingLimit()
		}
		s.lastHandshakeTime = now
		start.Connection.socket.StartHandshake()
	}
}

func (c *connection) closeAtPendingLimit() {
	c.closePending(fmt.Sprintf("more than %d connections have started a handshake and not authenticated", c.server.pendingLimit))
}
