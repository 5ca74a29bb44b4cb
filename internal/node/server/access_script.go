package server

import (
	"errors"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// Only the node sees the commands that a script calls, so a gateway sends "RESTRICT rules request..." for a client
// that has rules. They can only reduce the sender's rights, and so need no trust.
const restrictName = "restrict"

// maxCachedRulesCount bounds Server.parsedRules.
const maxCachedRulesCount = 64

// scriptAccess limits the commands that the scripts of one request call.
type scriptAccess struct {
	// rules holds those of the connection and those of RESTRICT. Either may be nil.
	rules    [2]*security.Rules
	sender   auditlog.Request
	auditLog *auditlog.Log
}

// restrictProgram applies the sender's rules to a script, or to a transaction that has one.
func (c *connection) restrictProgram(request *DataRequest) {
	switch forwarded := c.server.forwardedRules; {
	case c.rules == nil && forwarded == nil || request.program.write != nil:
	case c.node == nil:
		request.Arguments = slices.Concat([][]byte{[]byte(restrictName), []byte(c.rules.String())}, request.Arguments)
	default:
		request.program.access = &scriptAccess{[2]*security.Rules{c.rules, forwarded}, c.describeSender(), c.server.auditLog}
	}
}

func runRestricted(c *connection, arguments [][]byte) (err error) {
	if found := findCommand(arguments[2]); found == nil || !found.isScript() && found.name != "execbatch" {
		return errors.New("argument 2 of RESTRICT must be EVAL, one of its variants or EXECBATCH")
	}
	if c.server.forwardedRules, err = c.server.parseRules(arguments[1]); err == nil {
		err = c.runCommand(arguments[2:])
	}
	c.server.forwardedRules = nil
	return err
}

func (s *Server) parseRules(text []byte) (*security.Rules, error) {
	if rules := s.parsedRules[string(text)]; rules != nil {
		return rules, nil
	}
	if s.parsedRules == nil || len(s.parsedRules) >= maxCachedRulesCount {
		s.parsedRules = map[string]*security.Rules{}
	}
	// One excess byte suffices for the error.
	rules, err := security.ParseRules(strings.Split(string(text[:min(len(text), security.MaxRulesSize+1)]), "\n"))
	if err == nil {
		s.parsedRules[string(text)] = rules
	}
	return rules, err
}

// checkCall is safe on any goroutine. a is nil for an unrestricted sender.
func (a *scriptAccess) checkCall(checker *ruleChecker, command *command, arguments [][]byte) error {
	if a == nil {
		return nil
	}
	for _, rules := range a.rules {
		if rules == nil {
			continue
		}
		if err := checker.checkRules(rules, command, arguments); err != nil {
			request := a.sender
			request.Name = command.name + " in a script"
			a.auditLog.RecordRefusal(request, err.Error())
			return err
		}
	}
	return nil
}
