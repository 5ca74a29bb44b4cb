package session

// A connection whose next write the replica does not admit yet is throttled: the node stops reading from
// it, so TCP slows the client down. Throttled connections propose in rotation as commits open the window.

// TurnSize is the size of proposed writes from which the turn of a throttled connection ends.
const TurnSize = 4 << 10

// throttleCause selects a rotation, so that paced sessions do not block the others.
type throttleCause uint8

const (
	causeWindow throttleCause = iota
	causePace
	throttleCauseCount
)

func (s *Session) throttleWrites(cause throttleCause) {
	s.isThrottled, s.throttleCause = true, cause
	s.signalThrottling()
	if !s.isInThrottleQueue {
		s.isInThrottleQueue = true
		s.group.throttled[cause].Push(s)
	}
}

// holdThrottledWrite refuses the head write if the shard has made no progress for request_timeout, and
// reports whether it did.
func (s *Session) holdThrottledWrite() bool {
	if s.getStalledTime(s.queue.head) < s.group.RequestTimeout {
		s.connection.SchedulePoll()
		return false
	}
	s.refuseHead(overloadedMessage)
	return true
}

// CountThrottled returns the number of sessions that wait for AdmitThrottledWrites.
func (g *Group) CountThrottled() int {
	return g.throttled[causeWindow].GetLength() + g.throttled[causePace].GetLength() + len(g.programs.reservations)
}

// AdmitThrottledWrites must follow the replica's Process, before any RunQueue can use the window that it opened.
func (g *Group) AdmitThrottledWrites() {
	g.resumeBlockedWrites()
	g.admitInRotation(causeWindow)
	g.admitInRotation(causePace)
}

func (g *Group) admitInRotation(cause throttleCause) {
	for queue := &g.throttled[cause]; queue.GetLength() > 0; {
		s := *queue.Peek()
		previousSize := s.proposedSize
		if s.isThrottled = false; s.nextWrite != nil && s.nextWrite == s.queue.head {
			s.runHead()
		}
		s.proposePipelinedWrites(previousSize + TurnSize)
		if s.proposedSize > previousSize {
			s.RestartTimeout()
		} else if s.isThrottled && s.throttleCause == cause {
			return
		}
		queue.Pop()
		s.isInThrottleQueue = false
		if s.isThrottled || s.nextWrite != nil && s.proposedSize >= previousSize+TurnSize {
			s.throttleWrites(s.throttleCause)
		}
		s.connection.ScheduleAdvance()
	}
}
