package session

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The replica times a write from its proposal. A write that waited for a leader first has only the
// rest of request_timeout, which the functions below enforce.

// commitTimeDivisor gives the fraction of request_timeout that must remain for a proposal. With less,
// the reply would often be UNCERTAIN, which unlike a refusal cannot be retried for every command.
const commitTimeDivisor = 10

var errHeldTooLong = errors.New("the write waited too long for a leader to commit within request_timeout")

// RestartTimeout makes request_timeout count from now for the queued requests. The caller uses it after a
// wait that the shard did not cause, such as for the client to read its replies. A successful request does the same.
func (s *Session) RestartTimeout() { s.timeoutStartTime = s.group.Host.Now() }

// getHeldTime returns how much of request_timeout r has used.
func (s *Session) getHeldTime(r *Request, now clock.Instant) time.Duration {
	return min(now.Sub(r.arrivalTime), now.Sub(s.timeoutStartTime))
}

// holdHead leaves the head request queued. The usual wait of a read for a round trip does not count as a hold.
func (s *Session) holdHead(isRoundTrip bool) {
	r, now := s.queue.head, s.group.Host.Now()
	if !isRoundTrip || s.getHeldTime(r, now) >= s.group.RequestTimeout/commitTimeDivisor {
		s.lastHoldTime = now
	}
	s.connection.SchedulePoll()
}

func (s *Session) wasHeld(r *Request) bool { return r.arrivalTime <= s.lastHoldTime }

// getStalledTime is getHeldTime for a write on the leader, whose timeout restarts with each progress of the shard.
func (s *Session) getStalledTime(r *Request) time.Duration {
	return min(s.getHeldTime(r, s.group.Host.Now()), s.group.Replica.GetTimeSinceProgress())
}

func (s *Session) isHeldTooLong(r *Request) bool {
	timeout := s.group.RequestTimeout
	return s.wasHeld(r) && s.getStalledTime(r) >= timeout-timeout/commitTimeDivisor
}

// expireHeldWrite answers the proposed write at the head of the queue with UNCERTAIN if it was held and
// request_timeout has passed since its arrival. It reports whether it did.
func (s *Session) expireHeldWrite() bool {
	r := s.queue.head
	if !s.wasHeld(r) {
		return false
	}
	if s.getStalledTime(r) < s.group.RequestTimeout {
		s.connection.SchedulePoll()
		return false
	}
	r.isAbandoned = true
	s.endProposal(r)
	s.group.Counters.UncertainWrites++
	s.queue.setReply(r, resp.AppendError(r.reply, uncertainMessage))
	return true
}
