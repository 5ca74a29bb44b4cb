package server

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Limits on the connections of a secured cluster that have not authenticated.
const (
	// MaxPendingConnections bounds those whose handshake has started. It is separate from Options.MaxConnections.
	MaxPendingConnections = 1024
	// AuthenticationTimeout includes the TLS handshake.
	AuthenticationTimeout  = 10 * time.Second
	MaxPendingRequestCount = 16
	MaxPendingInputSize    = 4 << 10
)

const (
	// maxVerifyCount bounds the connections that one iteration checks and closes after a change of the users.
	maxVerifyCount = 32
	// A gateway whose users have never been confirmed delays a connection's first request for firstUsersTimeout before it refuses it.
	firstUsersTimeout      = 2 * time.Second
	firstUsersPollInterval = 50 * time.Millisecond
	// implicitUser is the user of AUTH with one argument, as in Redis.
	implicitUser     = "default"
	plaintextRefusal = "-ERR this port requires TLS\r\n"

	unconfirmedUsersMessage = "this server cannot fetch the current users from the nodes' admin ports"
)

var (
	errNoAuthentication = errors.New("AUTH is not enabled on this cluster")
	errNotAuthenticated = codedError("NOAUTH Authentication required.")
	errWrongSecret      = codedError("WRONGPASS invalid username-password pair or user is disabled.")
	errUnconfirmedUsers = codedError("CLUSTERDOWN " + unconfirmedUsersMessage)
	// A client of a gateway retries only TRYAGAIN and UNCERTAIN.
	errUnconfirmedGatewayUsers = codedError("TRYAGAIN " + unconfirmedUsersMessage)
)

// admissionState is the state of a secured server.
type admissionState struct {
	pending        *admission.HandshakeScheduler[*connection]
	handshakeTimer *eventloop.Timer
	throttle       admission.Throttle
	handshakeLog   admission.RefusalLog
	// authenticated holds the open connections that have logged in, and unverified those to check against changed users.
	authenticated map[*connection]struct{}
	unverified    []*connection
	// areUsersUnconfirmed is that of security.Status.
	areUsersUnconfirmed bool
	// hasHadConfirmedUsers stays true after the first confirmation.
	hasHadConfirmedUsers bool
}

// login is what a connection authenticated with. It is checked again when the users change.
type login struct {
	user       string
	secretHash security.SecretHash
}

// pendingState exists while a connection of a secured server is not authenticated.
type pendingState struct {
	deadlineTimer, throttleTimer *eventloop.Timer
	requestCount, inputSize      int
	// hasWaited is set when the next request has waited for admission.ThrottleDelay.
	hasWaited bool
	// usersWaitTime counts toward firstUsersTimeout.
	usersWaitTime time.Duration
	// hasUsersRefusal is set if the last AUTH has failed because the users were unconfirmed.
	hasUsersRefusal bool
}

// SetSecurity replaces the certificate for new connections, and the users for all of them.
func (s *Server) SetSecurity(state *security.State) {
	if s.admission == nil {
		s.admission = &admissionState{pending: admission.NewHandshakeScheduler[*connection](s.pendingLimit), authenticated: map[*connection]struct{}{}}
	}
	s.certificates, s.users, s.usersDigest = state.Certificates, state.Users, state.Status.Users
	s.admission.areUsersUnconfirmed = state.Status.AreUsersUnconfirmed
	s.admission.hasHadConfirmedUsers = s.admission.hasHadConfirmedUsers || !state.Status.AreUsersUnconfirmed
	s.admission.unverified = slices.Collect(maps.Keys(s.admission.authenticated))
}

func (s *Server) hasUnverifiedLogins() bool {
	return s.admission != nil && len(s.admission.unverified) > 0
}

// verifyLogins ends the next connections whose user or secret was removed, so that they need not send a request.
func (s *Server) verifyLogins() {
	for count := 0; count < maxVerifyCount && s.hasUnverifiedLogins(); count++ {
		last := len(s.admission.unverified) - 1
		c := s.admission.unverified[last]
		s.admission.unverified = slices.Delete(s.admission.unverified, last, last+1)
		c.cancelWritesOfFormerLogin()
		if c.isEnding {
			c.cancelHeldWrites(c.selectConfirmedRole(c.findRole(c.login)))
		} else if !c.refreshRole() && c.isEnding {
			c.ScheduleAdvance()
		}
		// A revoked secret still gets its replies, because a rotation must fail no request. A removed user's waiting writes must not execute.
		if isUser := c.pending == nil && c.login != gatewayLogin; isUser && s.users.FilterName(c.login.user) == "" && !c.session.IsClosed() {
			c.closeAfterReplies()
		}
	}
}

// requireAuthentication removes the connection's role, and starts its deadline.
func (c *connection) requireAuthentication() {
	loop := c.socket.GetLoop()
	c.recordLoginChange(login{})
	c.role, c.rules, c.users, c.login, c.announcedUser = roleConnect, nil, nil, login{}, ""
	c.pending = &pendingState{
		deadlineTimer: loop.NewTimer(func() { c.closePending(fmt.Sprintf("no AUTH within %v", AuthenticationTimeout)) }),
		throttleTimer: loop.NewTimer(c.socket.ResumeInput),
	}
	c.pending.deadlineTimer.Reset(AuthenticationTimeout)
}

// beginAuthentication makes an authenticated connection pending again.
func (c *connection) beginAuthentication() {
	c.requireAuthentication()
	if evicted, hasEvicted := c.server.admission.pending.AddStartedConnection(c, c.socket.GetRemoteAddress().Addr(), time.Now()); hasEvicted {
		evicted.closeAtPendingLimit()
	}
}

func (c *connection) endAuthentication() {
	if c.pending != nil {
		c.pending.deadlineTimer.Stop()
		c.pending.throttleTimer.Stop()
		c.server.admission.pending.RemoveConnection(c)
		c.pending = nil
		c.server.startHandshakes()
	}
}

func (c *connection) closePending(cause string) {
	s := c.server
	s.counters.RefusedConnections++
	s.admission.handshakeLog.LogRefusal(s.settings.Logger, "closing an unauthenticated connection", "address", c.socket.GetRemoteAddress(), "cause", cause)
	c.dropRequests()
	c.socket.Close()
}

func (c *connection) logHandshakeFailure(err error) {
	if s := c.server; errors.Is(err, eventloop.ErrTLS) {
		s.counters.RefusedConnections++
		s.admission.handshakeLog.LogRefusal(s.settings.Logger, "refused a client connection", "address", c.socket.GetRemoteAddress(), "cause", err)
	}
}

// refreshRole applies changed users to the connection, and reports whether it is authenticated. If its secret
// is revoked it closes without an error reply, so that a client reconnects and sends its current secret.
func (c *connection) refreshRole() bool {
	if c.pending != nil {
		return c.authenticateGateway()
	}
	role := c.findRole(c.login)
	c.cancelHeldWrites(c.selectConfirmedRole(role))
	c.applyRole(role)
	if c.isEnding = role == roleConnect; c.streamRead != nil && !c.mayReadFeed() {
		c.closeAfterReplies()
	}
	return !c.isEnding
}

// applyRole gives the connection the permissions of its login.
func (c *connection) applyRole(role role) {
	c.users, c.role, c.rules = c.server.users, c.selectConfirmedRole(role), c.server.users.GetRules(c.login.user)
}

// selectConfirmedRole returns role, or roleConnect while the users are unconfirmed. A gateway checks its own users.
func (c *connection) selectConfirmedRole(role role) role {
	if isGatewayOnNode := c.node != nil && c.login == gatewayLogin; c.server.areUsersUnconfirmed() && !isGatewayOnNode {
		return roleConnect
	}
	return role
}

func (s *Server) areUsersUnconfirmed() bool {
	return s.admission != nil && s.admission.areUsersUnconfirmed
}

func (c *connection) getUnconfirmedUsersError() error {
	if c.node == nil {
		return errUnconfirmedGatewayUsers
	}
	return errUnconfirmedUsers
}

// parsePendingRequest is parseRequest for a connection that has not authenticated.
func (c *connection) parsePendingRequest(input []byte) (consumed int) {
	pending := c.pending
	if c.isEnding {
		return 0
	}
	if c.node == nil && !c.server.admission.hasHadConfirmedUsers && pending.usersWaitTime < firstUsersTimeout {
		pending.usersWaitTime += firstUsersPollInterval
		pending.throttleTimer.Reset(firstUsersPollInterval)
		c.socket.PauseInput()
		return 0
	}
	if !pending.hasWaited && c.server.admission.throttle.IsThrottled(c.socket.GetRemoteAddress().Addr(), time.Now()) {
		pending.hasWaited = true
		pending.throttleTimer.Reset(admission.ThrottleDelay)
		c.socket.PauseInput()
		return 0
	}
	allowedSize := MaxPendingInputSize - pending.inputSize
	if consumed = c.parseRequest(input[:min(len(input), allowedSize)]); consumed > 0 {
		pending.requestCount, pending.inputSize, pending.hasWaited = pending.requestCount+1, pending.inputSize+consumed, false
	}
	isExhausted := pending.requestCount >= MaxPendingRequestCount || consumed == 0 && len(input) >= allowedSize
	if isExhausted && c.pending != nil && !c.isEnding {
		c.addError(fmt.Errorf("%w: a connection may send %d requests and %d bytes before AUTH; closing the connection",
			resp.ErrLimit, MaxPendingRequestCount, MaxPendingInputSize))
		c.isEnding = true
	}
	return consumed
}

// checkAuthenticated precedes the other checks of a command, which is nil if it is unknown, so that an
// unauthenticated client learns nothing from the errors.
func (c *connection) checkAuthenticated(command *command) error {
	if c.pending == nil || command != nil && command.isAllowedUnauthenticated {
		return nil
	}
	var err error = errNotAuthenticated
	if c.pending.hasUsersRefusal { // Libraries send commands behind AUTH, and applications do not retry NOAUTH.
		err = c.getUnconfirmedUsersError()
	}
	c.recordRefusal(command, err)
	return err
}

func answerAuth(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	switch len(arguments) {
	case 2:
		return resp.AppendSimpleString(output, "OK"), c.authenticateUser(implicitUser, arguments[1])
	case 3:
		return resp.AppendSimpleString(output, "OK"), c.authenticateUser(string(arguments[1]), arguments[2])
	}
	return nil, errSyntax
}

func (c *connection) authenticateUser(user string, secret []byte) error {
	s := c.server
	if c.pending != nil {
		c.pending.hasUsersRefusal = s.areUsersUnconfirmed()
	}
	if s.users == nil {
		return errNoAuthentication
	} else if s.areUsersUnconfirmed() {
		return c.getUnconfirmedUsersError()
	}
	// Truncating bounds the work. No valid secret is that long.
	attempt := login{user: user, secretHash: security.HashSecret(secret[:min(len(secret), MaxPendingInputSize)])}
	role := s.users.FindRole(attempt.user, attempt.secretHash)
	if role == roleConnect {
		address := c.socket.GetRemoteAddress()
		s.counters.FailedAuthentications++
		s.admission.throttle.RecordFailure(address.Addr(), time.Now())
		s.auditLog.RecordRefusal(auditlog.Request{User: s.users.FilterName(user), Address: address.String(), Name: "auth"}, "client authentication failed")
		c.isEnding = c.pending == nil // An authenticated connection is not throttled, so it gets one guess.
		return errWrongSecret
	}
	if c.pending != nil {
		if err := s.checkConnectionLimit(s.counters.ConnectedClients - s.admission.pending.CountConnections()); err != nil {
			c.isEnding = true
			return err
		}
	}
	c.finishLogin(attempt, role)
	return nil
}

func (c *connection) finishLogin(accepted login, role role) {
	c.endAuthentication()
	c.recordLoginChange(accepted)
	c.login, c.announcedUser = accepted, ""
	c.applyRole(role)
	c.server.admission.authenticated[c] = struct{}{}
	if c.node != nil && accepted != gatewayLogin {
		c.node.SetUser(accepted.user)
	}
}
