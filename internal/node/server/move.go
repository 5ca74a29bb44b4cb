package server

import "github.com/bellhaven-pay/leasekv/internal/sys/eventloop"

// Move takes one connection of a gateway to the Server of another event loop, between two requests.
type Move struct{ connection *connection }

// GetConnectionLimit returns this Server's share of Settings.MaxConnections. It is safe on any goroutine.
func (s *Server) GetConnectionLimit() int { return s.settings.MaxConnections }

// Activity is the number of requests that a connection has sent between two calls of SampleActivity.
type Activity struct {
	Client       Client
	RequestCount int
}

// SampleActivity returns the connections that have sent a request since the previous call.
func (s *Server) SampleActivity() (activities []Activity) {
	for c := range s.connections {
		if c.requestCount > c.sampledRequestCount {
			activities = append(activities, Activity{c, int(c.requestCount - c.sampledRequestCount)})
			c.sampledRequestCount = c.requestCount
		}
	}
	return activities
}

// isMovable reports whether nothing but the session and the socket ties the connection to its Server.
func (c *connection) isMovable() bool {
	return !c.isEnding && !c.isLeaving() && !c.IsOutputFull() && !c.isSuspended && !c.awaitsInputSpace && !c.hasInputSpace &&
		c.pending == nil && c.transaction == nil && c.streamRead == nil
}

// BeginMove stops the input of the connection of client. It returns nil if that cannot move, or is moving.
func (*Server) BeginMove(client Client) *Move {
	c := client.(*connection)
	if c.isMoving || !c.isMovable() {
		return nil
	}
	c.isMoving = true
	c.socket.PauseInput()
	return &Move{c}
}

// BeginAnyMoves is BeginMove for up to maxCount connections that can move.
func (s *Server) BeginAnyMoves(maxCount int) (moves []*Move) {
	for c := range s.connections {
		if len(moves) == maxCount {
			break
		}
		if move := s.BeginMove(c); move != nil {
			moves = append(moves, move)
		}
	}
	return moves
}

// IsLink reports whether the connection is a read link.
func (m *Move) IsLink() bool { return m.connection.link != nil }

// CancelMove leaves the connection with its Server.
func (m *Move) CancelMove() {
	c := m.connection
	if c.isMoving = false; c.isPaused {
		c.ScheduleAdvance()
	} else {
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
	c.node, _ = c.session.(*nodeSession)
	c.isScheduled, c.isPolled, c.isTracked, c.trackedSize, c.quotaIteration = false, false, false, 0, 0
	c.isPaused, c.isMoving = false, false
	c.importSession(sessionState)
	s.connections[c] = struct{}{}
	c.setClient(c.name, c.version)
	s.counters.ConnectedClients++
	if s.admission != nil {
		s.admission.authenticated[c] = struct{}{}
		s.admission.unverified = append(s.admission.unverified, c)
	}
	if c.link != nil {
		c.link = &readLink{Link: s.backend.(LinkBackend).OpenLink(c, socket, c.link.Link)}
	}
	// These events may have passed the connection while it belonged to no Server.
	c.isEnding = s.contradictsIncarnation(c.pinnedIncarnation) || c.link != nil && s.handOver != nil
	c.ScheduleAdvance()
	return c
}
