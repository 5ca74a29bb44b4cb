package session

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// readWait is an outstanding call of WaitForRead or WaitForLeaderlessRead.
type readWait struct {
	// lastSequence is the last request that had arrived at the call. The wait covers no later one.
	lastSequence uint64
	// isLeased is true if the lease stood at the call, so that only pending entries delay the reads.
	isLeased            bool
	excludesLeaderReads bool
}

// confirmedReads is the last wait that succeeded. Each later state of the node in that term is current for its reads too.
type confirmedReads struct {
	readWait
	term raft.Term
}

// SetFollowerReads sets whether a follower answers the reads that are queued from now on.
func (s *Session) SetFollowerReads(isAccepted bool) { s.acceptsFollower = isAccepted }

// waitOrRedirect handles a head read that the lease does not cover, and reports whether it was answered.
// If the replica refuses a wait, polling repeats it.
func (s *Session) waitOrRedirect() bool {
	if route := s.group.Replica.GetRoute(); s.mayReadOnFollower(route) && (s.waitOnLeader() || s.waitWithoutLeader(route)) {
		s.holdHead(true)
		return false
	}
	if s.redirectOrHold() {
		return true
	}
	s.waitOnLeader()
	return false
}

// mayReadOnFollower reports whether the head read stays on this node even if it does not lead. A read behind
// a redirected write follows that write, so that the client resends both in their order.
func (s *Session) mayReadOnFollower(route replica.Route) bool {
	g, r := s.group, s.queue.head
	return (r.acceptsFollower || !hasActiveLeader(route)) && r.sequence > s.redirectedSequence &&
		!g.isRemoved && !route.IsCutOff && !route.IsIsolated && s.getHeldTime(r, g.Host.Now()) < g.RequestTimeout
}

func hasActiveLeader(route replica.Route) bool {
	return route.Leader != raft.None && !route.IsLeaderSilent
}

// waitOnLeader reports whether a wait covers all queued reads, after beginning one if this node leads.
func (s *Session) waitOnLeader() bool {
	if len(s.readWaits) > 0 && s.readWaits[len(s.readWaits)-1].lastSequence == s.queue.lastSequence {
		return true
	}
	waitForRead := Replica.WaitForQuorumRead
	if s.MayUseLease() {
		waitForRead = Replica.WaitForRead
	}
	if waitForRead(s.group.Replica, s) != nil {
		return false
	}
	s.addReadWait(readWait{isLeased: s.holdsLease()})
	return true
}

func (s *Session) waitWithoutLeader(route replica.Route) bool {
	if s.group.Replica.WaitForLeaderlessRead(s) != nil {
		return false
	}
	s.addReadWait(readWait{excludesLeaderReads: hasActiveLeader(route)})
	return true
}

func (s *Session) addReadWait(wait readWait) {
	wait.lastSequence = s.queue.lastSequence
	s.readWaits, s.group.HasReplicaInput = append(s.readWaits, wait), true
}

// CompleteRead implements replica.ReadWaiter. After an error the reads stay queued: they are redirected
// or time out like any held request.
func (s *Session) CompleteRead(err error) {
	wait := s.readWaits[0]
	s.readWaits = slices.Delete(s.readWaits, 0, 1)
	if s.isClosed {
		return
	}
	if err == nil {
		if defect.WaitCoversLaterReads {
			wait.lastSequence = s.queue.lastSequence
		}
		s.confirmed = confirmedReads{wait, s.group.Replica.GetRoute().Term}
		if s.serveConfirmedReads(); !s.IsEmpty() {
			s.connection.SuspendIfOverQuota()
		}
	}
	s.connection.FinishCallback()
}

func (s *Session) isHeadConfirmed() bool {
	source := s.group.Replica
	return s.queue.head.sequence <= s.confirmed.lastSequence && source.GetRoute().Term == s.confirmed.term && source.IsStateReadable()
}

// serveConfirmedReads answers confirmed reads as far as the quota allows, and reports whether it answered one.
func (s *Session) serveConfirmedReads() bool {
	limits := s.getReadLimits()
	limits.lastSequence, limits.excludesLeaderReads = s.confirmed.lastSequence, s.confirmed.excludesLeaderReads
	readCount := s.serveReads(limits)
	s.group.countReads(readCount, s.confirmed.isLeased)
	return readCount > 0
}
