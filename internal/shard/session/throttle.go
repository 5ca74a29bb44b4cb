package session

// A connection whose next write the replica does not admit yet is throttled: the node stops reading from
// it, so TCP slows the client down. Throttled connections propose in rotation as commits open the window.

// TurnSize is the size of proposed writes from which the turn of a throttled connection ends.
const TurnSize = 4 << 10

func (s *Session) throttleWrites() {
	s.signalThrottling()
	s.isThrottled = true
	if !s.isInThrottleQueue {
		s.isInThrottleQueue = true
		s.group.throttled.Push(s)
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
func (g *Group) CountThrottled() int { return g.throttled.GetLength() + len(g.programs.reservations) }

// AdmitThrottledWrites must follow the replica's Process, before any RunQueue can use the window that it opened.
func (g *Group) AdmitThrottledWrites() {
	g.resumeBlockedWrites()
	for g.throttled.GetLength() > 0 {
		s := *g.throttled.Peek()
		previousSize := s.proposedSize
		if s.isThrottled = false; s.nextWrite != nil && s.nextWrite == s.queue.head {
			s.runHead()
		}
		s.proposePipelinedWrites(previousSize + TurnSize)
		if s.proposedSize > previousSize {
			s.RestartTimeout()
		} else if s.isThrottled {
			return
		}
		g.throttled.Pop()
		s.isInThrottleQueue = false
		if s.isThrottled || s.nextWrite != nil && s.proposedSize >= previousSize+TurnSize {
			s.throttleWrites()
		}
		s.connection.ScheduleAdvance()
	}
}
