package server

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestUncertainExecClosesOnlyAClientThatAwaitsEachReply(t *testing.T) {
	for _, test := range []struct {
		scripts  []string
		exec     string
		outcome  error
		expected []string
	}{
		{[]string{"MULTI => +OK", "INCR b => +QUEUED"}, "EXEC", replica.ErrUncertain, []string{"EOF"}},
		{[]string{"MULTI => +OK", "INCR b => +QUEUED"}, "EXEC", nil, []string{"*[:1]", "+PONG"}},
		{[]string{"MULTI => +OK\nINCR b => +QUEUED"}, "EXEC", replica.ErrUncertain, []string{"-UNCERTAIN ...", "+PONG"}},
		{[]string{"multi => +OK", "incr b => +QUEUED"}, "exec", replica.ErrUncertain, []string{"-UNCERTAIN ...", "+PONG"}},
		{[]string{"Hello 3 => ...", "MULTI => +OK", "INCR b => +QUEUED"}, "EXEC", replica.ErrUncertain, []string{"-UNCERTAIN ...", "+PONG"}},
	} {
		h := startHarness(t).trackChanges()
		client := h.connectClient()
		for _, script := range test.scripts {
			client.runScript(script)
		}
		client.sendCommands(test.exec)
		h.waitForProposals(1)
		client.sendCommands("PING")
		h.callOnLoop(func() { h.replica.completeWrites(1, test.outcome) })
		client.expectReplies(test.expected...)
	}
}

func TestUncertainExecInAPipelineAlsoFailsItsLastCommandAfterWatch(t *testing.T) {
	for _, test := range []struct {
		setup, exec string
		outcome     error
		expected    []string
	}{
		{"WATCH b => +OK", "EXEC", replica.ErrUncertain, []string{"-UNCERTAIN ...", "-UNCERTAIN ...", "EOF"}},
		{"WATCH b => +OK", "EXEC", nil, []string{"+QUEUED", "*[:1 :2]", "+PONG"}},
		{"WATCH b => +OK", "exec", replica.ErrUncertain, []string{"+QUEUED", "-UNCERTAIN ...", "+PONG"}},
		{"CLIENT SETINFO LIB-NAME node-redis => +OK\nWATCH b => +OK", "EXEC", replica.ErrUncertain, []string{"+QUEUED", "-UNCERTAIN ...", "+PONG"}},
		{"PING => +PONG", "EXEC", replica.ErrUncertain, []string{"+QUEUED", "-UNCERTAIN ...", "+PONG"}},
	} {
		h := startHarness(t).trackChanges()
		client := h.connectClient()
		client.runScript(test.setup)
		client.sendCommands("MULTI", "INCR b", "INCR b", test.exec, "PING")
		h.waitForProposals(1)
		h.callOnLoop(func() { h.replica.completeWrites(1, test.outcome) })
		client.expectReplies(append([]string{"+OK", "+QUEUED"}, test.expected...)...)
	}
}

func TestExecThatIsNotProposedFollowsTheReplyToItsLastCommand(t *testing.T) {
	client := startCommittingHarness(t).trackChanges().connectClient()
	for commands, expected := range map[[2]string][]string{
		{"UNKNOWN", "INCR b"}: {"-ERR ...", "+QUEUED", "-EXECABORT ..."},
		{"INCR b", "INCR c"}:  {"+QUEUED", "+QUEUED", "-CROSSSLOT ..."},
		{"GET b", "PING"}:     {"+QUEUED", "+QUEUED", "*[..."},
	} {
		client.runScript("WATCH b => +OK")
		client.sendCommands("MULTI", commands[0], commands[1], "EXEC", "PING")
		client.expectReplies(append(append([]string{"+OK"}, expected...), "+PONG")...)
	}
}
