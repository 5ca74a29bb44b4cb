package server

import "errors"

var (
	errAccessChanged    = errors.New("the user's access has changed while the write waited")
	errUsersLeaseExpiry = errors.New(unconfirmedUsersMessage)
)

// WriteHolder is a Session that holds writes, as for a leader or the script worker.
type WriteHolder interface {
	// CancelWrites forbids further attempts of the unanswered writes. An attempt in flight still gets its reply.
	CancelWrites(cause error)
}

var _ WriteHolder = (*nodeSession)(nil)

// WriteForwarder is a Backend whose attempts of writes can wait in another process.
type WriteForwarder interface {
	// HasForbiddenWrites reports whether a write that was cancelled, or whose session is closed, may still be executed.
	HasForbiddenWrites() bool
}

// GetUsersDigest returns the security.Status.Users of the last SetSecurity, or "" until the writes that those users forbid have ended.
func (s *Server) GetUsersDigest() string {
	forwarder, isForwarder := s.backend.(WriteForwarder)
	if s.enforcedUsersDigest != s.usersDigest && (s.hasUnverifiedLogins() || isForwarder && forwarder.HasForbiddenWrites()) {
		return ""
	}
	s.enforcedUsersDigest = s.usersDigest
	return s.usersDigest
}

// cancelHeldWrites precedes applyRole. It keeps the writes that the previous users have allowed only if role and the current rules do so too.
func (c *connection) cancelHeldWrites(role role) {
	holder, isHolder := c.session.(WriteHolder)
	if !isHolder || c.pending != nil || c.login == gatewayLogin {
		return
	}
	rules := c.server.users.GetRules(c.login.user)
	// A node also queues a read-only script as a write, which an unchanged role still allows.
	if role == roleConnect || role != c.role && !role.Includes(roleWrite) || rules != nil && (c.rules == nil || rules.String() != c.rules.String()) {
		holder.CancelWrites(c.server.getCancellationCause())
	}
}

func (s *Server) getCancellationCause() error {
	if s.areUsersUnconfirmed() {
		return errUsersLeaseExpiry
	}
	return errAccessChanged
}

// recordLoginChange precedes the assignment of next to c.login. The writes before a RESET or an AUTH can no longer be checked
// against their own login, so the next change of any user cancels them.
func (c *connection) recordLoginChange(next login) {
	if c.login != (login{}) && c.login != next && !c.session.IsEmpty() {
		c.mayHoldWritesOfFormerLogin = true
	}
}

func (c *connection) cancelWritesOfFormerLogin() {
	if holder, isHolder := c.session.(WriteHolder); isHolder && c.mayHoldWritesOfFormerLogin {
		c.mayHoldWritesOfFormerLogin = false
		holder.CancelWrites(c.server.getCancellationCause())
	}
}
