package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func (h *harness) trackChanges() *harness {
	h.callOnLoop(func() { h.replica.state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.NewestFeatureVersion) })
	return h
}

func TestTransactionIsOneProposal(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("MULTI", "GET b", "SET b 100", "CLIENT SETNAME first", "FCALL debit 1 b 30 id", "INCRBY b x", "GET b", "PING", "EXEC", "CLIENT GETNAME")
	h.waitForProposals(1)
	h.connectClient().runScript("GET b => nil")
	h.callOnLoop(func() { h.replica.completeWrites(1, nil) })
	client.expectReplies(slices.Concat([]string{"+OK"}, slices.Repeat([]string{"+QUEUED"}, 7))...)
	client.expectReplies("*[nil +OK +OK *[:1 :70] -ERR value is not an integer or out of range 70 +PONG]", "first")
}

func TestEveryDataCommandHasTheSameReplyInATransaction(t *testing.T) {
	direct, queued := startCommittingHarness(t).trackChanges().connectClient(), startCommittingHarness(t).trackChanges().connectClient()
	for index, row := range commands {
		if row.read == nil && row.parseWrite == nil {
			continue
		}
		key := fmt.Sprint("{b}", index)
		for _, arguments := range [][]string{{row.name, key, "1", "1", "1", "1", "STRING", "1"}, {row.name, "1", key, "1", "1", "1"}} {
			if row.keys.first > 0 && arguments[row.keys.first] != key {
				continue
			}
			text := strings.Join(arguments[:max(row.arity, -row.arity)], " ")
			direct.sendCommands("SET "+key+" 100", text)
			direct.expectReplies("+OK")
			expected := direct.readReply()
			queued.sendCommands("SET "+key+" 100", "MULTI", text, "EXEC")
			queued.expectReplies("+OK", "+OK")
			if reply := queued.readReply(); reply == "+QUEUED" {
				queued.expectReplies("*[" + expected + "]")
			} else {
				require.Equal(t, expected, reply, text)
				queued.expectReplies("-EXECABORT ...")
			}
		}
	}
}

func TestTransactionAcrossSlotsExecutesNothing(t *testing.T) {
	startCommittingHarness(t).trackChanges().connectClient().runScript(`
		MULTI => +OK
		SET b 1 => +QUEUED
		GET c => +QUEUED
		EXEC => -CROSSSLOT ...
		WATCH c => +OK
		MULTI => +OK
		SET b 1 => +QUEUED
		EXEC => -CROSSSLOT ...
		MULTI => +OK
		SET b 1 => +QUEUED
		SET a 1 => +QUEUED
		EXEC => -CROSSSLOT ...
		MULTI => +OK
		CLIENT SETNAME first => +QUEUED
		SET a 1 => +QUEUED
		EXEC => -MOVED 15495 ...
		CLIENT GETNAME => nil
		DBSIZE => :0`)
}

func TestTransactionBeyondALimitExecutesNothing(t *testing.T) {
	value := strings.Repeat("x", kv.MaxValueSize)
	var keys []string
	for index := range maxWatchedKeys + 1 {
		keys = append(keys, fmt.Sprint("{b}", index))
	}
	for name, test := range map[string]struct {
		watchedKeys, commands []string
		expected              string
	}{
		"most commands":         {nil, slices.Repeat([]string{"GET b"}, maxTransactionCommands-1), "*[:1 1 ..."},
		"too many commands":     {nil, slices.Repeat([]string{"GET b"}, maxTransactionCommands), "-EXECABORT ..."},
		"largest value":         {keys[:100], []string{"SET {b}new " + value}, "*[:1 +OK]"},
		"two large values":      {nil, []string{"SET {b}new " + value, "SET {b}new " + value}, "-EXECABORT ..."},
		"oversized request":     {nil, []string{"SET {b}new " + value + value}, "-EXECABORT ..."},
		"most watched keys":     {keys[1:], nil, "*[:1]"},
		"too many watched":      {keys, nil, "-EXECABORT ..."},
		"large reads":           {nil, slices.Repeat([]string{"GET {b}large"}, 17), "-EXECABORT limit exceeded..."},
		"increments of a field": {nil, slices.Repeat([]string{"HINCRBY {b}hash field 1"}, maxTransactionCommands-1), "*[:1 :1 :2 ..."},
		"values of a field":     {nil, slices.Repeat([]string{"HSET {b}hash field " + value[:100]}, 2000), "*[:1 :1 :0 ..."},
		"copies of a field":     {nil, append([]string{"HSET {b}hash large " + value[:100_000]}, slices.Repeat([]string{"HINCRBY {b}hash field 1"}, 200)...), "-EXECABORT limit exceeded..."},
		"reads of a new value":  {nil, append([]string{"SET {b}new " + value}, slices.Repeat([]string{"GET {b}new"}, 100)...), "-EXECABORT limit exceeded..."},
	} {
		client := startCommittingHarness(t).trackChanges().connectClient()
		requests := []string{"SET {b}large " + value}
		if test.watchedKeys != nil {
			requests = append(requests, "WATCH "+strings.Join(test.watchedKeys, " "))
		}
		requests = slices.Concat(requests, []string{"MULTI", "INCR b"}, test.commands)
		client.sendInBackground(append(requests, "EXEC", "EXISTS b")...)
		for range requests {
			client.readReply()
		}
		actual := client.readReply()
		require.True(t, strings.HasPrefix(actual, strings.TrimSuffix(test.expected, "...")), "%s: %.200s", name, actual)
		require.Equal(t, test.expected[0] == '*', client.readReply() == ":1", name)
	}
}

func TestPipelinedExecWaitsForItsWatch(t *testing.T) {
	h := startHarness(t).trackChanges()
	h.callOnLoop(func() { h.replica.hasLease = false })
	client := h.connectClient()
	client.sendCommands("GET b", "WATCH b", "WATCH {b}1", "GET b", "MULTI", "INCR b", "EXEC")
	h.waitForReadWaiters(1)
	h.callOnLoop(func() {
		require.Empty(t, h.replica.proposals)
		h.replica.commitsAtOnce = true
	})
	client.expectReplies("nil", "+OK", "+OK", "nil", "+OK", "+QUEUED", "*[:1]")
}

func TestFailedWatchAbortsTheNextTransaction(t *testing.T) {
	h := startCommittingHarness(t)
	client := h.connectClient()
	const watch, transaction = "WATCH b => -ERR unsupported feature version...\n", "MULTI => +OK\nINCR b => +QUEUED\nEXEC => "
	client.runScript(watch + transaction + "-EXECABORT ...")
	// The server cannot tell this from a pipeline whose end the network has delayed.
	client.runScript(watch)
	client.runScript(transaction + "-EXECABORT ...")
	client.runScript(watch + "UNWATCH => +OK\n" + transaction + "*[:1]")
	client.runScript(watch)
	h.trackChanges()
	client.runScript("WATCH b => +OK\n" + transaction + "*[:2]")
	client.runScript("WATCH b c => -CROSSSLOT ...")
	client.runScript("WATCH b => +OK\n" + transaction + "-EXECABORT ...")
	client.runScript("CLIENT CACHING YES => -ERR ...\nWATCH b => -ERR ...\n" + transaction + "-EXECABORT ...")
}

func TestWatchBeyondTheRequestLimitsAbortsTheNextTransaction(t *testing.T) {
	manyKeys, largeKeys := strings.Repeat(" b", resp.MaxArgumentCount), strings.Repeat(" {b}"+strings.Repeat("x", 4000), 300)
	for request, expected := range map[string]string{
		string(encodeCommands("WATCH" + manyKeys)):      "-EXECABORT ...",
		string(encodeCommands("watch" + largeKeys)):     "-EXECABORT ...",
		"WATCH" + manyKeys + "\r\n":                     "-EXECABORT ...",
		string(encodeCommands("MGET watch" + manyKeys)): "*[:1]",
	} {
		client := startCommittingHarness(t).trackChanges().connectClient()
		client.sendBytes([]byte(request + "MULTI\r\nINCR b\r\nEXEC\r\n"))
		client.expectReplies("-ERR limit exceeded...", "+OK", "+QUEUED", expected)
	}
}

func TestTransactionHasTheOutcomesOfAWrite(t *testing.T) {
	for expected, outcome := range map[string]error{"-MOVED ...": replica.ErrNotLeader, "-UNCERTAIN ...": replica.ErrUncertain} {
		h := startHarness(t)
		client := h.connectClient()
		client.sendCommands("MULTI", "INCR b", "PING", "EXEC", "PING")
		h.waitForProposals(1)
		h.callOnLoop(func() {
			h.changeRoute(replica.Route{Leader: 2, Term: 2})
			h.replica.completeWrites(1, outcome)
		})
		client.expectReplies("+OK", "+QUEUED", "+QUEUED", expected, "+PONG")
	}
}

func TestMalformedBatchExecutesNothing(t *testing.T) {
	client := startCommittingHarness(t).trackChanges().connectClient()
	increment := string(encodeCommands("INCR b"))
	for _, suffix := range []string{"*2\r\n", "GET b\r\n", "*0\r\n", string(encodeCommands("PING")), string(encodeCommands("EXECBATCH x"))} {
		client.sendBytes(resp.AppendCommand(nil, "EXECBATCH", increment+suffix))
		client.expectReplies("-ERR argument 1 of EXECBATCH ...")
	}
	client.sendBytes(resp.AppendCommand(nil, "EXECBATCH", increment, "b", "revision"))
	client.expectReplies("nil")
	client.runScript("DBSIZE => :0")
}

func TestSeparateMultiIsRefusedOnlyToLibrariesThatCanBypassIt(t *testing.T) {
	const refusal = "-ERR MULTI is not supported as a separate request..."
	for handshake, isRefused := range map[string]bool{
		"CLIENT SETINFO LIB-NAME ioredis": true, "CLIENT SETINFO LIB-NAME node-redis": true, "CLIENT SETINFO LIB-NAME rueidis": true,
		"info": true, "CLIENT TRACKING ON OPTIN": true,
		"CLIENT SETINFO LIB-NAME jedis": true, "CLIENT SETINFO LIB-NAME redis-py": false, "HELLO 3": false, "INFO": false,
	} {
		t.Run(handshake, func(t *testing.T) {
			t.Parallel()
			h := startCommittingHarness(t)
			client := h.connectClient()
			client.runScript(handshake + " => ...")
			// The last command is incomplete, as if it had a large value.
			client.sendBytes([]byte("MULTI\r\nGET b\r\nSET b"))
			h.waitUntil("partial input", func() bool { return h.lastHandler.(*connection).keptInputSize > 0 })
			client.sendBytes([]byte(" 1\r\nEXEC\r\n"))
			client.expectReplies("+OK", "+QUEUED", "+QUEUED", "*[nil +OK]")
			if !isRefused {
				client.runScript("MULTI => +OK")
				return
			}
			// Requests of other callers can follow. With the last three, rueidis cleans up an abandoned transaction.
			client.runScript("MULTI => " + refusal + "\nGET b => " + refusal)
			client.runScript("INCR b => " + refusal + "\nEXEC => -EXECABORT ...\nMULTI => " + refusal)
			client.runScript("UNSUBSCRIBE => " + refusal + "\nPING => " + refusal + "'ping'\nDISCARD => +OK\nGET b => 1")
		})
	}
}

func TestSeparateMultiClosesTheConnectionOfALibraryThatMayStopReading(t *testing.T) {
	h := startCommittingHarness(t)
	for _, handshake := range []string{"CLIENT SETINFO LIB-NAME go-redis", "hello 3", "CLIENT SETINFO LIB-NAME unknown"} {
		client := h.connectClient()
		client.runScript(handshake + " => ...\nMULTI => +OK\nSET b 1 => +QUEUED\nEXEC => *[+OK]")
		client.runScript("MULTI => -ERR MULTI is not supported as a separate request...")
		client.expectReplies("EOF")
	}
}

func TestPatternMatchingCountsTowardTheCostOfATransaction(t *testing.T) {
	client := startCommittingHarness(t).trackChanges().connectClient()
	client.runScript("HSET b " + strings.Repeat("a", 4000) + " 1 => :1")
	for pattern, expected := range map[string]string{"*" + strings.Repeat("a", 254) + "b": "-EXECABORT limit exceeded...", "*b": "*[*[0 *[]] ..."} {
		client.sendCommands(slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"HSCAN b 0 MATCH " + pattern}, 200), []string{"EXEC"})...)
		client.expectReplies(slices.Concat([]string{"+OK"}, slices.Repeat([]string{"+QUEUED"}, 200), []string{expected})...)
	}
}

func TestExecWithArgumentsEndsTheTransaction(t *testing.T) {
	startCommittingHarness(t).connectClient().runScript(`MULTI => +OK
		SET b 1 => +QUEUED
		EXEC now => -EXECABORT Transaction discarded because of: wrong number of arguments...
		GET b => nil`)
}

func TestVoidAcceptsEveryIDOfADebit(t *testing.T) {
	client := startCommittingHarness(t).trackChanges().connectClient()
	client.runScript("SET b 100 => +OK")
	for _, name := range optionNames {
		client.runScript(fmt.Sprintf("DEBIT b 10 %s => *[:1 :90]\nVOID b %[1]s void-%[1]s => *[...\nGET b => 100", name))
	}
}
