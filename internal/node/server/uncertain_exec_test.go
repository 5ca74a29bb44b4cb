package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

func TestUncertainExecClosesOnlyAClientThatAwaitsEachReply(t *testing.T) {
	for _, test := range []struct {
		scripts  []string
		exec     string
		outcome  error
		expected []string
	}{
		{[]string{"MULTI => +OK", "INCR b => +QUEUED"}, "EXEC", replica.ErrUncertain, []string{"EOF"}},
		{[]string{"MULTI => +OK", "SET b " + strings.Repeat("v", maxUnsplitSize) + " => +QUEUED"}, "EXEC", replica.ErrUncertain, []string{"unparsable", "EOF"}},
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

// redis-py sends a large command apart from MULTI, and repeats its transaction after a close.
func TestUncertainExecDoesNotCloseRedisPyAfterASeparateMulti(t *testing.T) {
	const version = "CLIENT SETINFO LIB-VER 7.4.0 => +OK"
	for _, test := range []struct {
		setup    string
		last     []string
		expected []string
	}{
		{"CLIENT SETINFO LIB-NAME redis-py => +OK\n" + version, []string{"EXEC"}, []string{"-UNCERTAIN ..."}},
		{version, []string{"EXEC"}, []string{"-UNCERTAIN ..."}},
		{"PING => +PONG", []string{"INCR b", "EXEC"}, []string{"+QUEUED", "-UNCERTAIN ..."}},
		{"CLIENT SETINFO LIB-NAME phpredis => +OK\n" + version, []string{"EXEC"}, []string{"EOF"}},
	} {
		h := startHarness(t).trackChanges()
		client, handler := h.connectWithHandler()
		client.runScript(test.setup)
		h.callOnLoop(func() { handler.node.SetLibrary(session.Library{}) }) // A gateway accepts a separate MULTI of every library.
		client.runScript("MULTI => +OK")
		client.runScript("INCR b => +QUEUED")
		client.sendCommands(test.last...)
		h.waitForProposals(1)
		h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
		client.expectReplies(test.expected...)
	}
}

func TestOnlyASplitPipelineExemptsLaterTransactionsFromTheClose(t *testing.T) {
	for expected, scripts := range map[string][]string{
		"-UNCERTAIN ...": {"MULTI => +OK", "PING => +QUEUED\nEXEC => *[+PONG]"},
		"EOF":            {"MULTI => +OK\nPING => +QUEUED\nEXEC => *[+PONG]", "MULTI => +OK", "EXEC => *[]", "PING => +PONG\nPING => +PONG"},
	} {
		h := startHarness(t).trackChanges()
		client := h.connectClient()
		for _, script := range append(scripts, "MULTI => +OK", "INCR b => +QUEUED") {
			client.runScript(script)
		}
		client.sendCommands("EXEC")
		h.waitForProposals(1)
		h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
		client.expectReplies(expected)
	}
}

func TestAdoptedConnectionKeepsItsLibraryEvidence(t *testing.T) {
	h, adoptionErrors := startHarness(t).trackChanges(), make(chan error, 1)
	client := h.connectClient()
	client.runScript("CLIENT SETINFO LIB-NAME redis-py => +OK")
	h.callOnLoop(func() {
		h.server.HandOverConnections(func(fd int, state []byte) {
			h.server.handOver = nil
			h.loop.Post(func() { adoptionErrors <- h.server.AdoptConnection(h.loop, fd, state) })
		})
	})
	require.NoError(t, <-adoptionErrors)
	client.runScript("MULTI => +OK")
	client.runScript("INCR b => +QUEUED")
	client.sendCommands("EXEC")
	h.waitForProposals(1)
	h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
	client.expectReplies("-UNCERTAIN ...")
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

func TestClientResendsAnUncertainTransactionWithoutWatchOnItsConnection(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("MULTI", "INCR b", "EXEC")
	h.waitForProposals(1)
	h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
	client.expectReplies("+OK", "+QUEUED", "-UNCERTAIN ...")
	client.runScript("PING => +PONG")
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
