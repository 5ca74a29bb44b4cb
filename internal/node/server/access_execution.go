package server

import (
	"errors"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// Only the node sees the commands that a script calls, and the keys of a payment. So a gateway sends "RESTRICT rules request..."
// for a client that has rules. They can only reduce the sender's rights, and so need no trust.
const restrictName = "restrict"

// maxCachedRulesCount bounds Server.parsedRules.
const maxCachedRulesCount = 64

var errPaymentKeys = codedError("NOPERM no rule of the user allows this command on all keys of the payment")

// executionAccess holds the rules that a node checks while it executes one request.
type executionAccess struct {
	// rules holds those of the connection, those of RESTRICT, or both.
	rules    []*security.Rules
	sender   auditlog.Request
	auditLog *auditlog.Log
}

// newExecutionAccess returns nil on a gateway, and for an unrestricted sender.
func (c *connection) newExecutionAccess() *executionAccess {
	if c.node == nil || c.rules == nil && c.server.forwardedRules == nil {
		return nil
	}
	rules := slices.DeleteFunc([]*security.Rules{c.rules, c.server.forwardedRules}, func(rules *security.Rules) bool { return rules == nil })
	return &executionAccess{rules, c.describeSender(), c.server.auditLog}
}

// forwardRules changes only a gateway's request for a user with rules.
func (c *connection) forwardRules(request *DataRequest) {
	if c.node == nil && c.rules != nil {
		request.Arguments = slices.Concat([][]byte{[]byte(restrictName), []byte(c.rules.String())}, request.Arguments)
	}
}

func runRestricted(c *connection, arguments [][]byte) (err error) {
	if found := findCommand(arguments[2]); found == nil || !found.isScript() && !found.usesPaymentKeys && found.name != "execbatch" {
		return errors.New("argument 2 of RESTRICT must be EVAL, one of its variants, CAPTURE, VOID, HOLDS or EXECBATCH")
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

// checkCall checks a command of a script. It is safe on any goroutine, and a may be nil.
func (a *executionAccess) checkCall(checker *ruleChecker, command *command, arguments [][]byte) error {
	if a == nil {
		return nil
	}
	for _, rules := range a.rules {
		if err := checker.checkRules(rules, command, arguments); err != nil {
			a.recordRefusal(command.name+" in a script", err)
			return err
		}
	}
	return nil
}

func (a *executionAccess) recordRefusal(name string, cause error) {
	request := a.sender
	request.Name = name
	a.auditLog.RecordRefusal(request, cause.Error())
}

// restrictPaymentKeys returns a variant of a command with usesPaymentKeys, which applies the sender's rules to those keys.
func (c *connection) restrictPaymentKeys(original *command) *command {
	access := c.newExecutionAccess()
	if access == nil {
		return original
	}
	var keyAccess kv.KeyAccess
	for _, rules := range access.rules {
		keyAccess = append(keyAccess, slices.Concat(rules.GetPrefixes(original.permission.name), rules.GetPrefixes(original.permission.group)))
	}
	variant := *original
	if original.read != nil {
		variant.read = func(output []byte, state *kv.State, r *session.Request) []byte {
			if extended, isAllowed := appendHolds(output, state, r, keyAccess); isAllowed {
				return extended
			}
			access.recordRefusal(original.name, errPaymentKeys)
			return appendError(output, errPaymentKeys)
		}
	} else {
		variant.parseWrite = func(write *kv.Command, arguments [][]byte) error {
			write.KeyAccess = keyAccess
			return original.parseWrite(write, arguments)
		}
		variant.appendResult = func(output []byte, version resp.Version, result *kv.Result) []byte {
			if result.Kind == kv.ResultForbidden {
				access.recordRefusal(original.name, errPaymentKeys)
			}
			return original.execution.AppendResult(output, version, result)
		}
	}
	variant.execution = variant.describeExecution()
	return &variant
}
