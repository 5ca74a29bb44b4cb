package session

import "github.com/bellhaven-pay/leasekv/internal/protocol/resp"

// deferral lets the requests behind a read overtake it while it waits for a pending entry. Such reads move
// to a second session on the same connection, which waits, redirects and times out by the usual rules.
type deferral struct {
	isAccepted bool
	lastTag    resp.Tag
	// reservedCount counts the unanswered deferred reservations.
	reservedCount int
	// session is nil until the first read is deferred.
	session *Session
}

// SetDeferral sets whether the client accepts deferred replies.
func (s *Session) SetDeferral(isAccepted bool) { s.deferral.isAccepted = isAccepted }

// AcceptsDeferral returns the argument of the last SetDeferral.
func (s *Session) AcceptsDeferral() bool { return s.deferral.isAccepted }

// AddPlaceholder is AddReply for a placeholder. The caller later appends the reply with the returned tag to the output.
func (s *Session) AddPlaceholder() resp.Tag {
	var buffer [24]byte
	s.deferral.lastTag++
	s.AddReply(resp.AppendPlaceholder(buffer[:0], s.deferral.lastTag))
	return s.deferral.lastTag
}

// deferHeadRead replaces the head read with a placeholder if only pending entries delay it, and reports whether it did.
func (s *Session) deferHeadRead() bool {
	source, d := s.group.Replica, &s.deferral
	if !d.isAccepted || !s.MayUseLease() || !source.HasPendingEntries() || !s.queue.head.isAffectedByPending(source) {
		return false
	}
	if d.session == nil {
		d.session = new(Session)
		d.session.Init(s.group, s.connection, s.output)
		d.session.SetLeaseReads(true) // It receives only reads that may use the lease.
	}
	r := s.queue.detachHead()
	d.lastTag++
	r.session, r.tag = d.session, d.lastTag
	d.session.queue.pushRequest(r)
	*s.output = resp.AppendPlaceholder(*s.output, r.tag)
	return true
}

// appendTag must precede the reply to a read.
func (r *Request) appendTag(output []byte) []byte {
	if r.tag == 0 {
		return output
	}
	return resp.AppendDeferredHeader(output, r.tag)
}

func (s *Session) getDeferredQueue() requestQueue {
	if s.deferral.session == nil {
		return requestQueue{}
	}
	return s.deferral.session.queue
}
