package gateway

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
)

var (
	_ server.WriteHolder    = (*session)(nil)
	_ server.WriteForwarder = (*backend)(nil)
)

// CancelWrites implements server.WriteHolder. The routers return the writes when they next look at them.
func (s *session) CancelWrites(cause error) {
	for r := s.head; r != nil; r = r.next {
		if r.class.IsWrite() && !r.isReadOnlyScript && !r.isAnswered {
			r.cancelCause = cmp.Or(r.cancelCause, cause)
			if r.setRevoked(true); r.fanOut != nil {
				r.fanOut.cancelParts()
			}
		}
	}
}

func (r *request) setRevoked(isRevoked bool) {
	if r.isRevoked == isRevoked {
		return
	}
	if r.isRevoked = isRevoked; isRevoked {
		r.session.backend.forbiddenWriteCount++
	} else {
		r.session.backend.forbiddenWriteCount--
	}
}

// clearAfterClose keeps only what a router needs to return r. session.Close counts the writes that are in a router as forbidden.
func (r *request) clearAfterClose() {
	r.setRevoked(false)
	*r = request{session: r.session, isRevoked: r.class.IsWrite()}
}

// HasForbiddenWrites implements server.WriteForwarder.
func (b *backend) HasForbiddenWrites() bool { return b.forbiddenWriteCount > 0 }
