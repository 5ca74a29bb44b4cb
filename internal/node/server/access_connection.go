package server

import (
	"cmp"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// checkAccess returns an error unless the connection's role and rules allow a result of resolveCommand.
func (c *connection) checkAccess(command *command, arguments [][]byte) (err error) {
	if !c.hasRole(command.role) {
		err = codedError(fmt.Sprintf("NOPERM command %s needs the role %s, but user %s has the role %s", quoteArgument(arguments[0]), command.role, c.login.user, c.role))
		if c.server.areUsersUnconfirmed() {
			err = c.getUnconfirmedUsersError()
			c.extendUsersRefusal()
		}
	} else if c.usersRefusal.endOffset > 0 && command.role != roleConnect && c.followsUsersRefusal() {
		err = c.getUnconfirmedUsersError()
	} else if c.rules != nil {
		err = c.server.ruleChecker.checkRules(c.rules, command, arguments)
	}
	if err != nil {
		c.server.counters.ForbiddenRequests++
		c.recordRefusal(findCommand(arguments[0]), err)
		if command.name == "watch" { // Its transaction must not run unconditionally.
			_, _ = c.ensureTransaction().addWatchedKeys(arguments[1:]) // An error has aborted it.
		}
	}
	return err
}

// usersRefusal extends a refusal for unconfirmed users to the requests that arrive before its reply leaves,
// so that a client can resend them in their order.
type usersRefusal struct {
	// endOffset is the input offset at which those requests end, or 0.
	endOffset int64
	// isQueued is true if the reply may still wait behind earlier ones.
	isQueued bool
}

func (c *connection) extendUsersRefusal() {
	c.usersRefusal = usersRefusal{endOffset: max(c.GetInputOffset()+1, c.MeasureWaitingInput()), isQueued: c.session.CountRequests() > 0}
}

func (c *connection) followsUsersRefusal() bool {
	if c.usersRefusal.isQueued {
		c.extendUsersRefusal()
	}
	return c.GetInputOffset() < c.usersRefusal.endOffset
}

// mayReadWithoutAccessCheck reports whether only the rules could make checkAccess refuse a read.
func (c *connection) mayReadWithoutAccessCheck() bool {
	return c.role >= roleRead && !c.usersRefusal.isQueued && c.GetInputOffset() >= c.usersRefusal.endOffset
}

func (c *connection) hasRole(required role) bool {
	return c.role.Includes(required) || required == roleFeed && c.login == gatewayLogin
}

// recordRefusal takes a result of findCommand. An unknown name is omitted, because it may be a misplaced secret.
func (c *connection) recordRefusal(found *command, cause error) {
	request := c.describeSender()
	if found != nil {
		request.Name = found.name
	}
	c.server.auditLog.RecordRefusal(request, cause.Error())
}

func (c *connection) describeSender() auditlog.Request {
	return auditlog.Request{User: cmp.Or(c.announcedUser, c.login.user), Address: c.socket.GetRemoteAddress().String()}
}

// mayReadFeed reports whether a blocked XREAD may continue after a change of the users.
func (c *connection) mayReadFeed() bool {
	return c.hasRole(roleFeed) && (c.rules == nil || commandsByName["xread"].permission.allowsKey(c.rules, nil))
}

// allowsFrame reports whether the connection's rules allow a request of its read link.
func (c *connection) allowsFrame(request *readlink.Request) bool {
	if request.Operation == readlink.OperationProbe || request.Operation == readlink.OperationWrite { // allowsLinkWrite checks the second.
		return true
	}
	var parser resp.RequestParser
	arguments, _, err := parser.ParseRequest(request.Command, c.server.arguments)
	if err != nil || len(arguments) == 0 || readlink.FindOperation(arguments[0]) != request.Operation {
		return false
	}
	c.server.arguments = arguments
	command, err := resolveCommand(findCommand(arguments[0]), arguments)
	return err == nil && c.server.ruleChecker.checkRules(c.rules, command, arguments) == nil
}
