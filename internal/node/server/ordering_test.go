package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

func TestGetBatchNeedsOneLeaseCheck(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands(slices.Repeat([]string{"GET b", "get c"}, 20)...)
	client.expectReplies(slices.Repeat([]string{"nil"}, 40)...)
	h.waitUntil("one lease check for 40 misses", func() bool {
		return h.replica.leaseCheckCount == 1 && h.server.counters.LeaseReads == 40
	})
}

func TestFailedLeaseCheckDiscardsTheValues(t *testing.T) {
	h := startCommittingHarness(t)
	client := h.connectClient()
	client.runScript("SET b stale => +OK")
	h.callOnLoop(func() { h.replica.hasLease, h.replica.commitsAtOnce = false, false })
	client.sendCommands("PING", "GET b", "GET c", "MGET b", "PING")
	client.expectReplies("+PONG")
	h.waitForReadWaiters(1)
	h.callOnLoop(func() {
		h.changeRoute(replica.Route{Leader: 2, Term: 2})
		h.replica.completeReads(1, replica.ErrNotLeader)
	})
	client.expectReplies("-MOVED 3300 127.0.0.1:7001", "-MOVED ...", "-MOVED ...", "+PONG")
}

func TestMixedPipelineNeedsOneCommit(t *testing.T) {
	for _, hasLease := range []bool{true, false} {
		h := startHarness(t)
		h.callOnLoop(func() { h.replica.hasLease = hasLease })
		client := h.connectClient()
		client.sendCommands("SET b 1", "GET b", "PING", "GET a", "INCR b", "MGET b b", "INCR b")
		h.waitForProposals(3)
		h.callOnLoop(func() { h.replica.completeWrites(3, nil) })
		client.expectReplies("+OK", "1", "+PONG", "-MOVED ...", ":2", "*[2 2]", ":3")
	}
}

func TestTentativeReadDependsOnTheNextWrite(t *testing.T) {
	for outcome, expected := range map[error][]string{
		nil:                  {"1", "+OK"},
		replica.ErrNotLeader: {"-MOVED ...", "-MOVED ..."},
		replica.ErrUncertain: {"-TRYAGAIN ...", "-UNCERTAIN ..."},
	} {
		h := startHarness(t)
		client := h.connectClient()
		client.sendCommands("SET b 1", "GET b", "SET b 2")
		h.waitForProposals(2)
		h.callOnLoop(func() {
			h.changeRoute(replica.Route{Leader: 2, Term: 2})
			h.replica.completeWrites(1, nil)
		})
		client.expectReplies("+OK")
		h.callOnLoop(func() { h.replica.completeWrites(1, outcome) })
		client.expectReplies(expected...)
	}
}

func TestConfirmationCoversOnlyEarlierReads(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.replica.hasLease = false })
	client := h.connectClient()
	client.sendCommands("GET b")
	h.waitForReadWaiters(1)
	client.sendCommands("GET c", "SET c 1")
	h.waitForReadWaiters(2)
	h.callOnLoop(func() { h.replica.completeReads(1, nil) })
	client.expectReplies("nil")
	h.waitUntil("one answered read, and no write before the second", func() bool {
		return h.server.counters.QuorumReads == 1 && len(h.replica.proposals) == 0
	})
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	client.expectReplies("nil", "+OK")
}

func TestWriteDoesNotOvertakeAWaitingRead(t *testing.T) {
	h := startCommittingHarness(t)
	client := h.connectClient()
	client.runScript("SET b 1 => +OK")
	h.callOnLoop(func() { h.replica.hasLease, h.replica.commitsAtOnce = false, false })
	client.sendCommands("GET b", "SET b 2")
	h.waitForReadWaiters(1)
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	client.expectReplies("1", "+OK")
}

func TestRefusedWriteIsNotOvertaken(t *testing.T) {
	h := startCommittingHarness(t)
	h.callOnLoop(func() { h.replica.proposeErrors = []error{nil, replica.ErrOverloaded, replica.ErrOverloaded} })
	client := h.connectClient()
	client.runScript(`
		SET b 1 => +OK
		SET b 2 => -TRYAGAIN overloaded...
		SET b 3 => -TRYAGAIN an earlier write...
		GET b => -TRYAGAIN an earlier write...`)
	client.expectReplies("EOF")
	h.connectClient().runScript("GET b => 1\nSET b 4 => +OK")
}

func TestRedirectedWriterIsClosedWhenTheLeadershipReturns(t *testing.T) {
	h := startHarness(t)
	writer, handler := h.connectWithHandler()
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	reader := h.connectClient()
	reader.runScript("GET b => -MOVED 3300 127.0.0.1:7001")
	h.callOnLoop(func() {
		handler.HandleInput(encodeCommands("SET b 1"))
		h.changeRoute(replica.Route{Leader: selfID, Term: 3})
		h.advanceTime(time.Minute)
		handler.HandleInput(encodeCommands("SET b 2", "GET b"))
	})
	writer.expectReplies("-MOVED 3300 127.0.0.1:7001", "-MOVED 3300 127.0.0.1:7000", "-MOVED 3300 127.0.0.1:7000", "EOF")
	reader.runScript("GET b => nil")
}

func TestWritesOfTwoTermsAreNotPipelined(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("SET b 1")
	h.waitForProposals(1)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: selfID, Term: 3}) })
	client.sendCommands("INCR b", "GET a")
	h.waitUntil("the second write to be parsed", func() bool { return h.server.counters.Redirects == 1 })
	h.waitForProposals(1)
	h.callOnLoop(func() {
		h.replica.completeWrites(1, replica.ErrNotLeader)
		h.replica.commitsAtOnce = true
	})
	client.expectReplies("+OK", ":2", "-MOVED ...")
}

func TestHeldRequestsFollowTheNewLeader(t *testing.T) {
	for leader, expected := range map[raft.NodeID][]string{
		selfID: {"nil", "+OK", "1"},
		3:      slices.Repeat([]string{"-MOVED 3300 127.0.0.1:7002"}, 3),
	} {
		h := startCommittingHarness(t)
		h.callOnLoop(func() { h.changeRoute(replica.Route{Term: 1}) })
		client := h.connectClient()
		client.sendCommands("GET b", "SET b 1", "GET b")
		h.waitForHeldConnection()
		h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: leader, Term: 2}) })
		client.expectReplies(expected...)
	}
}

func TestLeaseReadsContinueDuringAHandover(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() {
		h.replica.isHandingOver = true
		h.changeRoute(replica.Route{Term: 1})
	})
	h.connectClient().runScript(`
		GET b => nil
		EXISTS b => :0`)
}

func TestHeldRequestsTimeOut(t *testing.T) {
	const timeout = 50 * time.Millisecond
	h := startHarness(t, withRequestTimeout(timeout))
	h.callOnLoop(func() { h.replica.hasLease = false })
	client, start := h.connectClient(), time.Now()
	client.runScript("GET b => -TRYAGAIN ...request_timeout 50ms")
	h.callOnLoop(func() { h.changeRoute(replica.Route{Term: 1}) })
	client.runScript(`
		SET b 1 => -CLUSTERDOWN shard 0 had no leader within request_timeout 50ms
		GET b => -CLUSTERDOWN ...
		CLUSTER SLOTS => *[*[:0 :8191 *[127.0.0.1 :7000 ...`)
	if elapsed := time.Since(start); elapsed < 2*timeout {
		t.Fatalf("expected the requests to be held for %v, actual %v", 2*timeout, elapsed)
	}
}

func TestCutOffNodeRedirectsAndRefusesTheMap(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Term: 1, IsCutOff: true}) })
	client, start := h.connectClient(), time.Now()
	client.sendCommands("GET b")
	first := client.readReply()
	client.sendCommands("SET b 1")
	actual := []string{first, client.readReply()}
	slices.Sort(actual)
	if expected := []string{"-MOVED 3300 127.0.0.1:7001", "-MOVED 3300 127.0.0.1:7002"}; !slices.Equal(actual, expected) || time.Since(start) < 2*session.GuessDelay {
		t.Fatalf("expected %q after %v, actual %q after %v", expected, 2*session.GuessDelay, actual, time.Since(start))
	}
	h.callOnLoop(func() { h.server.options.Hints.PublishLeader(0, 3, 2) })
	client.runScript(`
		GET b => -MOVED 3300 127.0.0.1:7002
		GET b => -MOVED 3300 127.0.0.1:7002
		CLUSTER SLOTS => -CLUSTERDOWN ...
		CLUSTER SHARDS => -CLUSTERDOWN ...
		CLUSTER NODES => -CLUSTERDOWN ...
		CLUSTER INFO => cluster_state:ok...`)
}

func TestRepliesPrecedeTheEndOfTheConnection(t *testing.T) {
	for _, testCase := range []struct {
		ending   string
		expected []string
	}{
		{"", []string{"+OK", "EOF"}},
		{"QUIT\r\nSET b 2\r\n", []string{"+OK", "+OK", "EOF"}},
		{"*x\r\nSET b 2\r\n", []string{"+OK", "-ERR Protocol error: ...", "EOF"}},
	} {
		h := startHarness(t)
		client := h.connectClient()
		client.sendBytes([]byte("SET b 1\r\n" + testCase.ending))
		require.NoError(t, client.socket.CloseWrite())
		h.waitForProposals(1)
		h.callOnLoop(func() { h.replica.completeWrites(1, nil) })
		client.expectReplies(testCase.expected...)
	}
}

func TestCompletionAfterDisconnectIsIgnored(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("SET b 1", "GET b", "SET b 2")
	h.waitForProposals(2)
	require.NoError(t, client.socket.SetLinger(0))
	require.NoError(t, client.socket.Close())
	h.waitUntil("no connection", func() bool { return h.server.counters.ConnectedClients == 0 })
	h.callOnLoop(func() { h.replica.completeWrites(2, nil) })
	h.connectClient().runScript("GET b => 2")
}

// injectRandomEvent changes the replica in one of the ways that its contract allows.
func (h *harness) injectRandomEvent(random *rand.Rand) {
	fake := h.replica
	switch choice := random.IntN(100); {
	case choice < 50:
		fake.completeWrites(random.IntN(min(len(fake.proposals), 20)+1), nil)
	case choice < 70:
		fake.completeReads(random.IntN(len(fake.readWaiters)+1), nil)
	case choice < 80:
		fake.hasLease = !fake.hasLease
	case choice < 82:
		fake.completeWrites(min(len(fake.proposals), 1), replica.ErrUncertain)
	case choice < 84:
		fake.completeWrites(len(fake.proposals), replica.ErrNotLeader)
		fake.completeReads(len(fake.readWaiters), replica.ErrNotLeader)
		h.changeRoute(replica.Route{Term: fake.route.Term})
	case choice < 95 && fake.route.Leader != selfID:
		h.changeRoute(replica.Route{Leader: selfID, Term: fake.route.Term + 1})
	}
}

// Each write stores its position and returns the previous value, so the replies show the execution order.
func TestRandomPipelinesExecuteInOrder(t *testing.T) {
	for seed := range uint64(8) {
		h := startHarness(t)
		random := rand.New(rand.NewPCG(seed, 0))
		commands := make([]string, 3*session.MaxQueuedRequests)
		for index := range commands {
			commands[index] = []string{"GET b", fmt.Sprintf("SET b %d GET", index), fmt.Sprint("ECHO ", index)}[random.IntN(3)]
		}
		for range seed * 20 { // Each SCAN suspends the connection.
			commands[random.IntN(len(commands))] = "scan 0 match none"
		}
		h.callOnLoop(func() { h.onIteration = func() { h.injectRandomEvent(random) } })
		client := h.connectClient()
		client.sendInBackground(commands...)
		value, checkedCount := "nil", 0
		for index, text := range commands {
			expected, actual := value, client.readReply()
			switch {
			case text[0] == 's':
				expected = "*[0 *[]]"
			case text[0] == 'E':
				expected = fmt.Sprint(index)
			case text[0] == 'S' && strings.HasPrefix(actual, "-UNCERTAIN "), text[0] == 'G' && strings.HasPrefix(actual, "-TRYAGAIN "):
				continue
			case text[0] == 'S':
				value = fmt.Sprint(index)
			}
			if checkedCount++; actual != expected {
				t.Fatalf("seed %d, request %d (%s): expected %q, actual %q", seed, index, text, expected, actual)
			}
		}
		if checkedCount < len(commands)*9/10 {
			t.Fatalf("seed %d: expected at least 90%% of %d requests to succeed, actual %d", seed, len(commands), checkedCount)
		}
	}
}
