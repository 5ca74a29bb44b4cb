package server

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// LinkWrite is a valid command with a request ID, whose reply is that of NodeServer.AppendSequencedReply.
type LinkWrite struct {
	kv.Command
	Slot int
	// User is the one that the feed states.
	User      string
	arguments [][]byte
}

// ParseWrite sets w, which then aliases write, and reports whether client may have that sequenced. Any other
// write must go to the node, which also explains a refusal.
func (w *LinkWrite) ParseWrite(client Client, write *readlink.Write) bool {
	var parser resp.RequestParser
	arguments, size, err := parser.ParseRequest(write.Command, w.arguments)
	if err != nil || size != len(write.Command) || len(arguments) == 0 {
		return false
	}
	c := client.(*connection)
	switch w.arguments, w.User = arguments, ""; {
	case len(write.User) > 0:
		if w.User = c.qualifyUser(string(write.User)); security.CheckUserName(string(write.User)) != nil {
			return false
		}
	case c.login != gatewayLogin:
		w.User = c.login.user
	}
	command, err := resolveCommand(findCommand(arguments[0]), arguments)
	if err != nil || !readlink.IsWriteCommand(command.name) || !c.allowsLinkWrite(command, arguments) {
		return false
	}
	w.Command = kv.Command{Keys: w.Keys, Values: w.Values[:0], KeyOptions: w.KeyOptions[:0], Retention: unknownRetention}
	if w.Keys, err = command.keys.appendKeys(w.Keys[:0], arguments); err == nil {
		w.Slot, err = findSlot(w.Keys)
	}
	return err == nil && command.parseWrite(&w.Command, arguments) == nil && w.Validate() == nil
}

// allowsLinkWrite reports whether a node would run command for c without restriction. Only it can apply rules to the keys of a payment.
func (c *connection) allowsLinkWrite(command *command, arguments [][]byte) bool {
	return (c.hasRole(command.role) || c.login == gatewayLogin) &&
		(c.rules == nil || !command.usesPaymentKeys && c.server.ruleChecker.checkRules(c.rules, command, arguments) == nil)
}

// AllowsSequencing implements that method of replica.SequencingHost.
func (s *NodeServer) AllowsSequencing() bool {
	return !s.sessions.IsRemoved() && sessionHost{s}.GetConditions().Shortage == nil
}

// AppendSequencedReply implements that method of replica.SequencingHost.
func (s *NodeServer) AppendSequencedReply(output []byte, result *kv.Result) []byte {
	s.counters.AppliedWrites++
	return appendRememberedResult(output, resp.Version3, result)
}

// qualifyUser returns the user that the feed states for the writes that c sends on behalf of user.
func (c *connection) qualifyUser(user string) string {
	if c.login != gatewayLogin && c.login.user != "" {
		return c.login.user + "/" + user
	}
	return user
}
