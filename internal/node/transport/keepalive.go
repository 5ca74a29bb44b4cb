package transport

import "time"

// The kernel probes an idle connection, so that firewalls keep it. Linux applies TCP_USER_TIMEOUT to the probes too,
// and one lost probe could exceed getAckTimeout. So that timeout is set only while data may be unacknowledged.

const (
	// keepAliveInterval is the kernel's minimum.
	keepAliveInterval = time.Second
	// idleAckTimeout only frees the idle connections of a lost host. Recovery does not depend on
	// it: an idle connection is in no back-off, and the first frame on a dead one resets it.
	idleAckTimeout = 15 * time.Second
)

// leaveIdleState must precede all output. A session is idle while its idleTimer is not scheduled.
func (s *session) leaveIdleState() {
	if s.isClosed {
		return
	}
	if !s.idleTimer.IsScheduled() {
		s.conn.SetAckTimeout(s.transport.getAckTimeout())
	}
	s.scheduleIdleCheck()
}

// scheduleIdleCheck postpones the check, so a connection with heartbeats has none.
func (s *session) scheduleIdleCheck() {
	s.idleTimer.ResetWithin(keepAliveInterval/2, keepAliveInterval)
}

func (s *session) checkIdleState() {
	if s.version == 0 || s.conn.HasUnacknowledgedOutput() {
		s.scheduleIdleCheck()
	} else {
		s.conn.SetAckTimeout(idleAckTimeout)
	}
}
