package server

import "errors"

var errAccessChanged = errors.New("the user's access has changed while the write waited")

// WriteHolder is a Session that holds writes for a leader.
type WriteHolder interface {
	// CancelWrites forbids further attempts of the unanswered writes. An attempt in flight still gets its reply.
	CancelWrites(cause error)
}

// cancelHeldWrites precedes applyRole. It keeps the writes that the previous users have allowed only if role and the current rules do so too.
func (c *connection) cancelHeldWrites(role role) {
	holder, isHolder := c.session.(WriteHolder)
	if !isHolder || c.pending != nil || c.login == gatewayLogin {
		return
	}
	rules := c.server.users.GetRules(c.login.user)
	if !role.Includes(roleWrite) || rules != nil && (c.rules == nil || rules.String() != c.rules.String()) {
		holder.CancelWrites(errAccessChanged)
	}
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
		holder.CancelWrites(errAccessChanged)
	}
}
