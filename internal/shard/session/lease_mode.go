package session

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// leaseMode says which reads of a session the lease may cover. The others are quorum reads, which need no clock.
type leaseMode struct {
	acceptsLease bool
	// window is the argument of SetLeaseWindow.
	window time.Duration
	// lastQuorumSequence is the last request that arrived before acceptsLease was set.
	lastQuorumSequence uint64
	// lastTimedSequence is the last request that arrived under an earlier window.
	lastTimedSequence uint64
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
func (s *Session) SetLeaseWindow(window time.Duration) {
	if s.leaseMode.window != 0 {
		s.leaseMode.lastTimedSequence = s.queue.lastSequence
	}
	s.leaseMode.window = window
}

// serveQuorumReads is serveReads for reads that a majority has confirmed. It marks their replies if the client would
// otherwise repeat those that miss its window.
func (s *Session) serveQuorumReads(limits readLimits) (readCount int) {
	if !s.deferred.isEnabled || s.leaseMode.window == 0 && s.queue.head.sequence > s.leaseMode.lastTimedSequence {
		return s.serveReads(limits)
	}
	size := len(*s.output)
	*s.output = unordered.AppendQuorumBegin(*s.output)
	markedSize := len(*s.output)
	if readCount = s.serveReads(limits); len(*s.output) == markedSize {
		*s.output = (*s.output)[:size]
	} else {
		*s.output = unordered.AppendQuorumEnd(*s.output)
	}
	return readCount
}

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
