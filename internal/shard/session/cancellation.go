package session

import "errors"

var errCancelled = errors.New("the write was cancelled")

// cancellation forbids the proposal of the writes up to lastSequence.
type cancellation struct {
	lastSequence uint64
	cause        error
}

// CancelWrites refuses each queued write that is not proposed, once the requests before it are answered.
func (s *Session) CancelWrites(cause error) {
	if !s.IsEmpty() {
		s.cancellation = cancellation{lastSequence: s.queue.lastSequence, cause: cause}
		s.connection.ScheduleAdvance()
	}
}
