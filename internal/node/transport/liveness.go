package transport

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// TCP's acknowledgements may come from a proxy that forwards nothing. So a node answers all input, with an
// ack frame if it has nothing else to send. A sender without an answer dials again, and keeps the connection
// until the new one is established, because the peer may only be paused. Idle connections have no traffic.

// maxSilentTickCount is a count and not a duration, so that a pause of this node adds only one tick.
const maxSilentTickCount = 6

// liveness tracks the unanswered bytes of a session, in both directions.
type liveness struct {
	// timer ticks while isAckDue or isAwaitingInput.
	timer                     *eventloop.Timer
	isAckDue, isAwaitingInput bool
	silentTickCount           int
}

func (t *Transport) getTickInterval() time.Duration {
	return min(max(t.options.ElectionTimeout/(2*maxSilentTickCount), 250*time.Millisecond), time.Second)
}

func (s *session) isSilent() bool { return s.liveness.silentTickCount >= maxSilentTickCount }

func (s *session) recordOutput() {
	s.liveness.isAckDue, s.liveness.isAwaitingInput = false, true
	s.scheduleTick()
}

func (s *session) recordInput() { s.liveness.isAwaitingInput, s.liveness.silentTickCount = false, 0 }

// scheduleAck follows recordInput, so only the ack needs the timer. Output before it expires makes the next input restart it,
// so a connection with heartbeats has no ticks.
func (s *session) scheduleAck() {
	if !s.liveness.isAckDue && s.version != 0 && !s.isClosed {
		interval := s.transport.getTickInterval()
		s.liveness.timer.ResetWithin(interval/2, interval)
	}
	s.liveness.isAckDue = true
}

func (s *session) scheduleTick() {
	if s.version != 0 && !s.isClosed && !s.liveness.timer.IsScheduled() {
		s.liveness.timer.Reset(s.transport.getTickInterval())
	}
}

func (s *session) handleTick() {
	state := &s.liveness
	// Unsent output is an answer too, and must not grow without limit.
	if state.isAckDue && s.conn.CountUnsent() == 0 {
		s.sendFrame(channelAck, nil)
	}
	if state.isAckDue = false; !state.isAwaitingInput {
		return
	}
	if state.silentTickCount++; state.silentTickCount == maxSilentTickCount {
		s.transport.options.Logger.Info("peer connection is silent, dialing another", "peer", s.getPeerID())
		s.link.ensureConnection()
	} else if !s.isSilent() {
		s.scheduleTick()
	}
}
