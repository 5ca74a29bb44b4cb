package session

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// With Library.ResendsBatches, only the requests of one call have an order, so a refusal ends without a close once
// the input shows the end of that call. Either all requests of a call follow ASKING or none does. A leader therefore
// redirects to itself with the code that changes this: ASK for a request without ASKING, and MOVED for one with it.

// askingTimeout ends a connection whose client ignores ASK. A cluster client that resends on a new connection
// closes the old one after 5 s.
const askingTimeout = 7 * time.Second

// selfRedirectDelay precedes a leader's first redirect to itself, at which the library replaces its connection. A call
// that the previous leader redirects at that moment would be split between both connections.
const selfRedirectDelay = 250 * time.Millisecond

// SetAsking sets whether the requests that are queued from now on directly follow ASKING.
func (s *Session) SetAsking(isAsking bool) { s.isAsking = isAsking }

// IsAsking returns the argument of the last SetAsking.
func (s *Session) IsAsking() bool { return s.isAsking }

// HandleKeepAlive precedes an input that holds nothing but a PING, which the library sends between calls.
func (s *Session) HandleKeepAlive() {
	if s.library.ResendsBatches && s.IsEmpty() && !s.isPipelineArriving() {
		s.refusal = writeRefusal{}
	}
}

// endRefusalAtCallBoundary ends the refusal if the head request belongs to another call.
func (s *Session) endRefusalAtCallBoundary() {
	if r := s.queue.head; s.refusal.isActive && s.library.ResendsBatches && r.command != nil && r.isAsking != s.refusal.isAsking {
		s.refusal = writeRefusal{}
	}
}

// needsAsk is also true for a redirect to a known leader: ASKING ends a refusal there without a self-redirect.
// Other targets get MOVED, because a loop of redirects shows its last code to the application.
func (s *Session) needsAsk(address string) bool {
	if address == s.group.Address {
		return s.library.ResendsBatches && !s.queue.head.isAsking
	}
	return s.library.ResendsBatches && address == s.refusal.address && s.refusal.hasKnownLeader
}

func (s *Session) appendAsk(address string) {
	if address == s.group.Address {
		s.setCloseTimeout(askingTimeout)
	}
	s.group.Counters.Redirects++
	*s.output = resp.AppendError(*s.output, fmt.Sprintf("ASK %d %s", s.queue.head.slot, address))
}
