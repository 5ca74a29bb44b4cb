package server

import "github.com/bellhaven-pay/leasekv/internal/sys/eventloop"

// activeIterationCount is the number of iterations for which a connection counts as active after a request.
const activeIterationCount = 16

// Move takes one connection of a gateway to the Server of another event loop, between two requests.
type Move struct{ connection *connection }

// GetConnectionLimit returns this Server's share of Settings.MaxConnections. It is safe on any goroutine.
func (s *Server) GetConnectionLimit() int { return s.settings.MaxConnections }

func (c *connection) isActive() bool {
	return c.quotaIteration+activeIterationCount > c.server.iteration
}

// CountActiveConnections returns the number of connections that have had a request in the last iterations.
func (s *Server) CountActiveConnections() (activeCount int) {
	for c := range s.connections {
		if c.isActive() {
			activeCount++
		}
	}
	return activeCount
}

// isMovable reports whether nothing but the session and the socket ties the connection to its Server.
func (c *connection) isMovable() bool {
	return !c.isEnding && !c.isPaused && !c.isSuspended && !c.awaitsInputSpace && !c.hasInputSpace &&
		c.pending == nil && c.transaction == nil && c.streamRead == nil
}

// BeginMove stops the input of any connection, or with mustBeActive of an active one. It returns nil if there is none.
func (s *Server) BeginMove(mustBeActive bool) *Move {
	for c := range s.connections {
		if c.isMovable() && (c.isActive() || !mustBeActive) {
			c.socket.PauseInput()
			return &Move{c}
		}
	}
	return nil
}

// CancelMove leaves the connection with its Server.
func (m *Move) CancelMove() {
	if c := m.connection; !c.isPaused {
		c.socket.ResumeInput()
	}
}

// FinishMove reports whether the connection has left for target, which runs on loop. It fails while requests are unanswered.
func (m *Move) FinishMove(target *Server, loop *eventloop.Loop) bool {
	c := m.connection
	if !c.isMovable() || !c.session.IsEmpty() || c.session.HasWritesInFlight() || !c.socket.CanMove() || c.link != nil && !c.link.IsIdle() {
		return false
	}
	state, sessionState := *c, c.exportSession()
	if c.socket.MoveTo(loop, func(socket *eventloop.Conn) eventloop.Handler {
		return target.continueConnection(socket, &state, sessionState)
	}) != nil {
		return false
	}
	c.dropRequests()
	return true
}

func (s *Server) continueConnection(socket *eventloop.Conn, c *connection, sessionState SessionState) *connection {
	c.server, c.socket, c.session = s, socket, s.backend.OpenSession(c, socket)
	c.isScheduled, c.isPolled, c.isTracked, c.trackedSize, c.quotaIteration = false, false, false, 0, 0
	c.importSession(sessionState)
	s.connections[c] = struct{}{}
	c.setClient(c.name, c.version)
	s.counters.ConnectedClients++
	if s.admission != nil {
		s.admission.authenticated[c] = struct{}{}
		s.admission.unverified = append(s.admission.unverified, c)
	}
	if c.link != nil {
		c.link = &readLink{Link: s.backend.(LinkBackend).OpenLink(c, socket)}
	}
	// These events may have passed the connection while it belonged to no Server.
	c.isEnding = s.contradictsIncarnation(c.pinnedIncarnation) || c.link != nil && s.handOver != nil
	c.ScheduleAdvance()
	return c
}
