package server

import (
	"errors"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// connectionState is what another process needs, besides the socket, to continue a connection between two requests.
type connectionState struct {
	version              resp.Version
	name, keptInput      string
	deadlineMilliseconds int64
	refusesLease         bool
	pinnedIncarnation    string
	mode                 connectionMode
	transaction          *transaction
	// relay is nil without TLS.
	relay   *relayState
	session SessionState

	areScriptsPassed, wasMultiAlone, splitsPipelines bool
	libraryEvidence                                  libraryEvidence
	// hasUsersRefusal is true if a usersRefusal extends to the waiting input.
	hasUsersRefusal bool
}

// maxFlushDelay is how long a leaving connection waits, from its last reply, for its client to read. It then takes its unsent
// replies along, because that client may read nothing until it has sent its whole pipeline.
const maxFlushDelay = time.Second

// outputTag precedes the unsent replies, before the fields. It is no valid tag of a field.
const outputTag = 0

// connectionStateFields is read by the next release during an upgrade.
var connectionStateFields = wire.TaggedFields[connectionState]{
	wire.NewUintField(1, resp.Version3, func(s *connectionState) *resp.Version { return &s.version }),
	wire.NewStringField(2, func(s *connectionState) *string { return &s.name }),
	wire.NewStringField(3, func(s *connectionState) *string { return &s.keptInput }),
	wire.NewUintField(4, math.MaxInt64, func(s *connectionState) *int64 { return &s.deadlineMilliseconds }),
	wire.NewBoolField(5, func(s *connectionState) *bool { return &s.refusesLease }),
	wire.NewStringField(6, func(s *connectionState) *string { return &s.pinnedIncarnation }),
	wire.NewUintField(7, modeCaching, func(s *connectionState) *connectionMode { return &s.mode }),
	wire.NewEncodedField(8, func(s *connectionState) **transaction { return &s.transaction }, appendTransaction, readTransaction),
	wire.NewEncodedField(9, func(s *connectionState) **relayState { return &s.relay }, appendRelayState, readRelayState),
	wire.NewUintField(10, math.MaxInt64, func(s *connectionState) *time.Duration { return &s.session.InputAge }),
	wire.NewBoolField(11, func(s *connectionState) *bool { return &s.session.IsOrphaned }),
	wire.NewBoolField(12, func(s *connectionState) *bool { return &s.areScriptsPassed }),
	wire.NewBoolField(13, func(s *connectionState) *bool { return &s.wasMultiAlone }),
	wire.NewStringField(14, func(s *connectionState) *string { return &s.session.RefusedSlots }),
	wire.NewUintField(15, evidenceKnownName, func(s *connectionState) *libraryEvidence { return &s.libraryEvidence }),
	wire.NewBoolField(16, func(s *connectionState) *bool { return &s.splitsPipelines }),
	wire.NewBoolField(17, func(s *connectionState) *bool { return &s.hasUsersRefusal }),
	wire.NewUintField(20, math.MaxInt64, func(s *connectionState) *time.Duration { return &s.session.Timeout }),
}

// HandOverConnections makes each connection leave through handOver, as soon as its requests are answered.
// handOver gets the arguments of AdoptConnection, and must not block.
func (s *Server) HandOverConnections(handOver func(fd int, state []byte)) {
	s.handOver = handOver
	for c := range s.connections {
		c.isEnding = c.isEnding || c.link != nil // Its reads go to the nodes until it has reached the successor.
		c.ScheduleAdvance()
	}
}

// isLeaving reports whether the connection's next request is for the successor.
func (c *connection) isLeaving() bool {
	return c.server.handOver != nil && !c.isEnding && c.pending == nil && c.socket.CanDetach() && !c.parser.IsDiscarding()
}

// leaveServer does nothing while a request is in progress. It must not run inside HandleInput.
func (c *connection) leaveServer() {
	if c.hasRequestInProgress() {
		return
	}
	var encodedState []byte
	if output := c.socket.GetUnsentOutput(); len(output) > 0 {
		if c.flushDeadline.IsZero() {
			c.flushDeadline = time.Now().Add(maxFlushDelay)
		}
		if time.Now().Before(c.flushDeadline) {
			return
		}
		encodedState = wire.AppendBytes([]byte{outputTag}, output)
	}
	relay, sessionState := c.describeRelay(), c.exportSession()
	hasUsersRefusal := c.followsUsersRefusal() && c.MeasureWaitingInput() > 0
	if sessionState.RefusedSlots != "" || sessionState.InputAge > 0 || hasUsersRefusal { // The successor applies them to the input that it can measure.
		c.socket.KeepEncryptedInput()
	}
	if fd, keptInput, err := c.socket.DetachSocket(); err == nil { // Otherwise the poll tries again.
		if c.streamRead != nil {
			keptInput = append(c.streamRead.encodeRequest(), keptInput...)
		}
		state := connectionState{
			c.version, c.name, string(keptInput), c.deadlineMilliseconds, c.refusesLease, c.pinnedIncarnation, c.mode, c.transaction, relay,
			sessionState, c.areScriptsPassed(), c.wasMultiAlone, c.splitsPipelines, c.libraryEvidence, hasUsersRefusal,
		}
		c.dropRequests()
		c.server.handOver(fd, connectionStateFields.AppendFields(encodedState, &state))
	}
}

// AdoptConnection continues a connection of the previous process. It takes the ownership of fd, also if it fails.
func (s *Server) AdoptConnection(loop *eventloop.Loop, fd int, encodedState []byte) error {
	var state connectionState
	reader := wire.NewReader(encodedState)
	var output []byte
	if len(encodedState) > 0 && encodedState[0] == outputTag {
		reader.ReadUint()
		output = reader.ReadBytes()
	}
	connectionStateFields.ReadFields(&reader, &state)
	stateErr := reader.Finish()
	return errors.Join(stateErr, loop.AdoptConn(fd, []byte(state.keptInput), func(socket *eventloop.Conn) eventloop.Handler {
		if socket.Output = append(socket.Output, output...); stateErr != nil || !s.acceptsRelay(state.relay) || s.contradictsIncarnation(state.pinnedIncarnation) {
			return nil
		}
		c := s.addConnection(socket)
		c.setClient(state.name, state.version)
		c.deadlineMilliseconds, c.refusesLease = state.deadlineMilliseconds, state.refusesLease
		c.pinnedIncarnation, c.mode, c.transaction = state.pinnedIncarnation, state.mode, state.transaction
		c.wasMultiAlone, c.mayNameLostScript, c.libraryEvidence = state.wasMultiAlone, !state.areScriptsPassed, state.libraryEvidence
		c.splitsPipelines, c.adoptedInputSize = state.splitsPipelines, len(state.keptInput)
		c.adoptRelay(state.relay)
		c.importSession(state.session)
		if state.hasUsersRefusal {
			c.usersRefusal.endOffset = c.MeasureWaitingInput()
		}
		c.ScheduleAdvance() // This server may have a successor already.
		return c
	}))
}

// CloseIdleConnections closes the connections that have had no request since its last call.
func (s *Server) CloseIdleConnections() {
	for c := range s.connections {
		isIdle := !c.hasRequestInProgress() && c.keptInputSize == 0 && c.pending == nil && c.mode == modeNormal && c.transaction == nil && !c.parser.IsDiscarding()
		if isIdle && c.wasIdle {
			c.endConnection()
		}
		c.wasIdle = isIdle
	}
}

// EndConnections makes every connection close after the replies to the requests that it has accepted.
func (s *Server) EndConnections() {
	for c := range s.connections {
		c.endConnection()
	}
}

func (c *connection) endConnection() {
	if !c.isLeaving() {
		c.isEnding = true
		c.ScheduleAdvance()
	}
}

// IsDrained reports whether each connection has ended and has transmitted all of its replies. After the exit,
// further input would reset it, and discard the rest.
func (s *Server) IsDrained() bool {
	for c := range s.connections {
		if !c.session.IsClosed() || c.socket.HasUntransmitted() {
			return false
		}
	}
	return true
}
