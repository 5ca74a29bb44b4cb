package session

// The connection reports the timing of its input, which decides the writes that a refusal covers.

func (s *Session) measureArrival() {
	if !s.hasArrivalTime {
		delay, stallDuration := s.connection.GetInputDelay()
		s.hasArrivalTime, s.arrivalTime, s.stallDuration = true, s.group.Host.Now().Add(-delay), stallDuration
	}
}

// FinishInput follows the requests of an input of inputSize bytes, of which keptSize are not parsed yet. If
// the input is paused, those keep its arrival time.
func (s *Session) FinishInput(inputSize, keptSize int, isPaused bool) {
	if keptSize > 0 || inputSize >= backlogInputSize {
		s.measureArrival()
		s.refusal.extendForBacklog(s.arrivalTime.Add(-s.stallDuration), s.group.Host.Now())
	}
	s.hasArrivalTime = s.hasArrivalTime && isPaused
}

// ReportPause reports that the connection has stopped reading.
func (s *Session) ReportPause() { s.pauseTime = s.group.Host.Now() }

// ReportResume reports that the connection reads again.
func (s *Session) ReportResume() { s.refusal.extendForPause(s.pauseTime, s.group.Host.Now()) }
