package gateway

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
)

// sampleInterval is the precision of the arrival time of input that waits in a socket.
const sampleInterval = time.Second

// arrivalLog dates the input of a connection that has paused. The time of a pause alone would also date the later input
// of a bulk load, whose connection is always paused.
type arrivalLog struct {
	marks []arrivalMark
	// sampleTime is that of the last sample, or of the pause before the first.
	sampleTime time.Duration
}

// arrivalMark states that the input between the previous mark and endOffset has arrived at time, or up to sampleInterval later.
type arrivalMark struct {
	time      time.Duration
	endOffset int64
}

// findTime returns the arrival time of the input at offset, which must not decrease.
func (l *arrivalLog) findTime(offset int64, now time.Duration) time.Duration {
	for ; len(l.marks) > 0; l.marks = l.marks[1:] {
		if offset < l.marks[0].endOffset {
			return l.marks[0].time
		}
	}
	return now
}

// addSample takes a result of server.Client.MeasureWaitingInput.
func (l *arrivalLog) addSample(endOffset int64, now time.Duration) {
	if endOffset == 0 {
		l.marks = nil
	} else if len(l.marks) == 0 || endOffset > l.marks[len(l.marks)-1].endOffset {
		l.marks = append(l.marks, arrivalMark{l.sampleTime, endOffset})
	}
	l.sampleTime = now
}

// WatchInput implements server.GatewaySession.
func (s *session) WatchInput() {
	if _, isWatched := s.backend.watchedSessions[s]; !isWatched && !s.isClosed {
		s.backend.watchedSessions[s], s.arrivals.sampleTime = struct{}{}, s.backend.coarseTime
	}
}

// ExportState implements server.GatewaySession.
func (s *session) ExportState() server.SessionState {
	state, now := server.SessionState{IsOrphaned: s.isOrphaned, Timeout: s.timeout.duration}, s.backend.coarseTime
	if s.client.MeasureWaitingInput() > 0 {
		state.InputAge = now - s.arrivals.findTime(s.client.GetInputOffset(), now)
		state.RefusedSlots = s.refusals.encodeSlots(s.client.GetInputOffset())
	}
	return state
}

// ImportState implements server.GatewaySession.
func (s *session) ImportState(state server.SessionState) {
	if s.SetTimeout(state.Timeout); state.RefusedSlots != "" {
		s.refusals.addEncodedSlots(state.RefusedSlots, s.client.MeasureWaitingInput())
	}
	if s.isOrphaned = state.IsOrphaned; state.InputAge > 0 {
		s.WatchInput()
		s.arrivals.sampleTime -= state.InputAge
		s.arrivals.addSample(s.client.MeasureWaitingInput(), s.backend.coarseTime)
	}
}

// checkWatchedSessions runs every routing.MonitorInterval. A client that has closed only its sending half still reads,
// so the reads of an orphan wait for a leader unless other clients need its connection.
func (b *backend) checkWatchedSessions() {
	for s := range b.watchedSessions {
		if s.checkCloseProbe(); s.head != nil && s.client.AreConnectionsScarce() && s.detectOrphan(s.head) {
			s.client.CloseOrphan()
		} else if b.coarseTime-s.arrivals.sampleTime >= sampleInterval {
			endOffset := s.client.MeasureWaitingInput()
			if s.arrivals.addSample(endOffset, b.coarseTime); endOffset == 0 && !s.client.IsInputStopped() && !s.probe.isActive {
				delete(b.watchedSessions, s)
			}
		}
	}
}
