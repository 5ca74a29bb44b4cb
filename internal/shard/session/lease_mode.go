package session

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// leaseMode says which reads of a session the lease may cover. The others are quorum reads, which need no clock.
type leaseMode struct {
	acceptsLease bool
	// window is the argument of SetLeaseWindow.
	window time.Duration
	// lastQuorumSequence is the last request that arrived before acceptsLease was set.
	lastQuorumSequence uint64
}

// SetLeaseReads sets whether the lease may cover the reads that are queued from now on.
func (s *Session) SetLeaseReads(isAccepted bool) {
	if !s.leaseMode.acceptsLease {
		s.leaseMode.lastQuorumSequence = s.queue.lastSequence
	}
	s.leaseMode.acceptsLease = isAccepted || defect.LeaseOffIgnored && s.leaseMode.acceptsLease
}

// SetLeaseWindow takes the client's bound on the time from its confirmed probe to the start of its reads, or 0 for
// none. The reads that are already queued began earlier, so the bound holds for them too.
func (s *Session) SetLeaseWindow(window time.Duration) { s.leaseMode.window = window }

// ResetLeaseReads restores the mode of a new session.
func (s *Session) ResetLeaseReads() {
	s.SetLeaseReads(!s.group.RequiresClientLease)
	s.SetLeaseWindow(0)
}

// MayUseLease is false if the next read must not use the lease, or if CheckLease is certain to fail.
func (s *Session) MayUseLease() bool {
	head := s.queue.head
	return s.group.mayHoldLease && s.leaseMode.acceptsLease && (head == nil || head.sequence > s.leaseMode.lastQuorumSequence) &&
		s.group.Replica.IsWindowCovered(s.leaseMode.window)
}

func (s *Session) holdsLease() bool { return s.MayUseLease() && s.group.Replica.CheckLease() }
