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
