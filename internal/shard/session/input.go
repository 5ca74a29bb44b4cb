package session

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// The connection reports the timing of its input, which decides when it closes after a refused write.

// backlogInputSize is the size of one read from which more input is assumed to be in transit.
const backlogInputSize = 16 << 10

func (s *Session) measureArrival() {
	if !s.hasArrivalTime {
		delay, _ := s.connection.GetInputDelay()
		s.hasArrivalTime, s.arrivalTime = true, s.group.Host.Now().Add(-delay)
	}
}

// FinishInput follows the requests of an input of inputSize bytes, of which keptSize are not parsed yet. If
// the input is paused, those keep its arrival time.
func (s *Session) FinishInput(inputSize, keptSize int, isPaused bool) {
	if s.refusal.isActive && !s.isPipelineArriving() {
		s.refusal.hasPipelineEnded = true
	}
	if s.refusal.isActive && !s.refusal.hasPipelineEnded && s.library.SplitsAtSelfRedirect {
		// This input stays in the refused pipeline, even if it repeats a write or is still queued at another caller's input.
		s.refusal.lastSequence = s.queue.lastSequence
	}
	if s.hasPartialInput || keptSize > 0 || inputSize >= backlogInputSize {
		s.measureArrival()
		s.backlogTime = s.group.Host.Now()
	}
	s.hasPartialInput, s.class.unparsedSize = keptSize > 0, keptSize
	s.RestartIdleTime()
	s.hasArrivalTime = s.hasArrivalTime && isPaused
}

// RestartIdleTime must be called when the connection reads again after a pause.
func (s *Session) RestartIdleTime() {
	if s.refusal.isActive {
		s.lastInputTime = s.group.Host.Now()
	}
}

// getReadTime returns a time up to which all input has been read.
func (s *Session) getReadTime() clock.Instant {
	_, stallDuration := s.connection.GetInputDelay()
	return s.group.Host.Now().Add(-stallDuration)
}

func (s *Session) isPipelineArriving() bool {
	return s.hasPartialInput || s.getReadTime().Sub(s.backlogTime) < pipelineGap
}
