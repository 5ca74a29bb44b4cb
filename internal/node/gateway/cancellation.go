package gateway

import "github.com/bellhaven-pay/leasekv/internal/node/server"

var _ server.WriteHolder = (*session)(nil)

// CancelWrites implements server.WriteHolder. The routers return the writes when they next look at them.
func (s *session) CancelWrites(cause error) {
	for r := s.head; r != nil; r = r.next {
		if r.class.IsWrite() && !r.isReadOnlyScript && !r.isAnswered && r.fanOut == nil && r.cancelCause == nil {
			r.cancelCause = cause
		}
	}
}
