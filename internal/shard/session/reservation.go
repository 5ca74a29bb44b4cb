package session

import "github.com/bellhaven-pay/leasekv/internal/protocol/resp"

// A session without a replica only orders the replies to requests that its caller executes elsewhere.

// Reservation is the position of such a reply: a request in the queue, or else a tag.
type Reservation struct {
	request *Request
	tag     resp.Tag
	IsWrite bool
}

// IsDeferred reports whether the request may execute and be answered in any order.
func (r Reservation) IsDeferred() bool { return r.request == nil }

// CanDefer reports whether the next Reservation would be deferred.
func (s *Session) CanDefer() bool { return s.AcceptsDeferral() && s.IsEmpty() }

// ReserveReply adds a request that counts as unanswered until SupplyReply. The caller limits the number of deferred ones.
func (s *Session) ReserveReply(isWrite bool) Reservation {
	if isWrite {
		s.proposedCount++
	}
	if s.CanDefer() {
		s.deferral.reservedCount++
		return Reservation{tag: s.AddPlaceholder(), IsWrite: isWrite}
	}
	r := s.newRequest(nil, 0, 0)
	r.state = stateReserved
	s.queue.pushRequest(r)
	return Reservation{request: r, IsWrite: isWrite}
}

// CanSupplyReply is false while the reply would exceed a limit on memory. The connection advances when that may have changed.
func (s *Session) CanSupplyReply(r Reservation) bool {
	return !s.connection.IsOutputFull() && (r.IsDeferred() || r.request == s.queue.head || s.queue.size < MaxQueuedSize)
}

// SupplyReply answers a reservation of a session that is not closed.
func (s *Session) SupplyReply(r Reservation, reply []byte) {
	if r.IsWrite {
		s.proposedCount--
	}
	switch s.connection.SpendQuota(len(reply)); {
	case r.IsDeferred():
		s.deferral.reservedCount--
		*s.output = append(resp.AppendDeferredHeader(*s.output, r.tag), reply...)
	case r.request == s.queue.head:
		*s.output = append(*s.output, reply...)
		s.popRequest()
		s.popAnswered()
	default:
		s.queue.setReply(r.request, append(r.request.reply, reply...))
	}
}

// AddQueuedSize accounts for memory that the caller takes, or with a negative size frees, for reserved requests.
func (s *Session) AddQueuedSize(size int) { s.queue.size += size }

// AcceptsFollowerReads returns the argument of the last SetFollowerReads.
func (s *Session) AcceptsFollowerReads() bool { return s.acceptsFollower }
