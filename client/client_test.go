package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func checkError(t *testing.T, actual error, expected ...error) {
	t.Helper()
	for _, target := range expected {
		if !errors.Is(actual, target) {
			t.Errorf("expected an error that matches %q, actual %v", target, actual)
		}
	}
	if errors.Is(actual, ErrNotExecuted) == errors.Is(actual, ErrUnknownOutcome) {
		t.Errorf("expected exactly one outcome in the error, actual %v", actual)
	}
}

func checkGet(t *testing.T, client *Client, expected string) {
	t.Helper()
	if actual, _, err := client.Get(t.Context(), expected); err != nil || string(actual) != expected {
		t.Errorf("expected %.40q, actual %.40q and error %v", expected, actual, err)
	}
}

func findKeyOfShard(client *Client, shard int) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint("key", number); client.FindShard(key) == shard {
			return key
		}
	}
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	shards := startMockCluster(t, 4, 1)
	client := dialMock(t, shards[0][0], Options{})
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for index := range 100 {
				checkGet(t, client, fmt.Sprint(caller, "\r\n", index, strings.Repeat("x", index*index*index/20)))
			}
		})
	}
	callers.Wait()
	for expected, nodes := range shards {
		for _, command := range nodes[0].getCommands("GET") {
			if actual := client.FindShard(command[1]); actual != expected {
				t.Fatalf("shard %d received a key of shard %d", expected, actual)
			}
		}
	}
}

func TestLargeRequestIsResentIntactAmongOthers(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	attemptCount := 0
	node.setScript(func(arguments []string) string {
		if attemptCount++; arguments[0] == "GET" && attemptCount%5 == 0 {
			return "-TRYAGAIN overloaded\r\n"
		}
		return answerAsLeader(arguments)
	})
	client := dialMock(t, node, Options{})
	var callers sync.WaitGroup
	for caller, size := range []int{1, 2 * maxBatchSize, maxRetainedBatchSize - 32, maxRetainedBatchSize, 1 << 20} {
		callers.Go(func() {
			for index := range 8 {
				checkGet(t, client, strings.Repeat(string(rune('0'+8*caller+index)), size))
			}
		})
	}
	callers.Wait()
}

func TestPlainWriteIsResentOnlyAfterARefusal(t *testing.T) {
	for name, test := range map[string]struct {
		firstResult   string
		expectedError error
		expectedCount int
	}{
		"refusal":           {"-TRYAGAIN overloaded\r\n", nil, 2},
		"malformed MOVED":   {"-MOVED\r\n", nil, 2},
		"uncertain":         {"-UNCERTAIN leadership lost\r\n", ErrUnknownOutcome, 1},
		"closed connection": {closeConnection, ErrUnknownOutcome, 1},
		"malformed reply":   {"?\r\n", ErrUnknownOutcome, 1},
		"final error":       {"-ERR not an integer\r\n", ErrNotExecuted, 1},
	} {
		t.Run(name, func(t *testing.T) {
			node := startMockCluster(t, 1, 1)[0][0]
			node.setScript(scriptCommand("INCRBY", test.firstResult, ":1\r\n"))
			client := dialMock(t, node, Options{})
			if _, actual := client.IncrementBy(t.Context(), "key", 1); !errors.Is(actual, test.expectedError) {
				t.Errorf("expected error %v, actual %v", test.expectedError, actual)
			}
			if _, err := client.Debit(t.Context(), "key", 1); err != nil { // follows any resent INCRBY
				t.Error(err)
			}
			if actual := len(node.getCommands("INCRBY")); actual != test.expectedCount {
				t.Errorf("expected %d attempts, actual %d", test.expectedCount, actual)
			}
		})
	}
}

func TestDebitKeepsItsRequestIDAcrossAttempts(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(scriptCommand("DEBIT", closeConnection, "-UNCERTAIN x\r\n", "-TRYAGAIN x\r\n", "*2\r\n:0\r\n:7\r\n"))
	actual, err := dialMock(t, node, Options{}).Debit(t.Context(), "key", 10)
	if expected := (Decision{Remaining: 7}); err != nil || actual != expected {
		t.Fatalf("expected %+v, actual %+v and error %v", expected, actual, err)
	}
	attempts := node.getCommands("DEBIT")
	for _, attempt := range attempts {
		if len(attempts) != 4 || len(attempt[3]) != 16 || attempt[3] != attempts[0][3] {
			t.Fatalf("expected 4 attempts with one ID of 16 bytes, actual %q", attempts)
		}
	}
}

func TestDebitOutcomeAccountsForEveryAttempt(t *testing.T) {
	const uncertain, refusal = "-UNCERTAIN x\r\n", "-TRYAGAIN x\r\n"
	for name, test := range map[string]struct {
		results  []string
		expected []error
	}{
		"refusals only":         {[]string{refusal}, []error{ErrNotExecuted, ErrRetryTimeout}},
		"uncertain, refusals":   {[]string{uncertain, refusal}, []error{ErrUnknownOutcome, ErrRetryTimeout}},
		"closed, refusals":      {[]string{closeConnection, refusal}, []error{ErrUnknownOutcome, ErrRetryTimeout}},
		"uncertain, other":      {[]string{uncertain, "-OOM x\r\n"}, []error{ErrUnknownOutcome}},
		"uncertain, BADVALUE":   {[]string{uncertain, "-BADVALUE x\r\n"}, []error{ErrNotExecuted, ErrBadValue}},
		"uncertain, NOKEY":      {[]string{uncertain, "-NOKEY x\r\n"}, []error{ErrNotExecuted, ErrNoKey}},
		"uncertain, IDCONFLICT": {[]string{uncertain, "-IDCONFLICT x\r\n"}, []error{ErrNotExecuted, ErrIDConflict}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startMockCluster(t, 1, 1)[0][0]
			node.setScript(scriptCommand("DEBIT", test.results...))
			_, err := dialMock(t, node, Options{RetryTimeout: time.Second}).DebitWithID(t.Context(), "key", 1, "swipe-1")
			checkError(t, err, test.expected...)
			if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown && unknown.RequestID != "swipe-1" {
				t.Errorf("expected request ID swipe-1, actual %q", unknown.RequestID)
			}
			if actual := len(node.getCommands("DEBIT")); actual > 60 {
				t.Errorf("expected at most 60 attempts in one second, actual %d", actual)
			}
		})
	}
}

func TestRequestsFollowANewLeader(t *testing.T) {
	for name, depose := range map[string]func(old, successor *mockNode){
		"transfer": func(old, successor *mockNode) { electLeader(successor, old) },
		"kill":     func(old, _ *mockNode) { old.stopNode() },
		"silence":  func(old, _ *mockNode) { old.setScript(func([]string) string { return stopReplying }) },
		"refusals": func(old, _ *mockNode) { old.setScript(func([]string) string { return "-TRYAGAIN x\r\n" }) },
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startMockCluster(t, 1, 3)[0]
			client := dialMock(t, nodes[0], Options{})
			checkGet(t, client, "before")
			electLeader(nodes[2], nodes[1])
			depose(nodes[0], nodes[2])
			if _, err := client.Debit(t.Context(), "key", 1); err != nil {
				t.Error(err)
			}
			checkGet(t, client, "after")
			if actual := len(nodes[2].getCommands("GET")); actual != 1 {
				t.Errorf("expected 1 read at the new leader, actual %d", actual)
			}
		})
	}
}

func TestReadsTakeOverTheProbeSocket(t *testing.T) {
	nodes := startMockCluster(t, 1, 2)[0]
	var lastReader atomic.Pointer[recordingSocket]
	client := dialMock(t, nodes[0], Options{DialConnection: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := respconn.DialTCP(ctx, address)
		return &recordingSocket{Conn: socket, lastReader: &lastReader}, err
	}})
	checkGet(t, client, "before")
	electLeader(nodes[1], nodes[0])
	checkGet(t, client, "after")
	require.True(t, lastReader.Load().hasProbed.Load(), "the last GET used a socket that sent no probe")
}

// recordingSocket notes whether it has sent a probe, and stores itself in lastReader when it sends a GET.
type recordingSocket struct {
	net.Conn
	hasProbed  atomic.Bool
	lastReader *atomic.Pointer[recordingSocket]
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("EXISTS")) {
		s.hasProbed.Store(true)
	}
	if bytes.Contains(data, []byte("GET")) {
		s.lastReader.Store(s)
	}
	return s.Conn.Write(data)
}

func TestStalledWriteDelaysNoRead(t *testing.T) {
	nodes := startMockCluster(t, 1, 2)[0]
	nodes[0].setScript(scriptCommand("SET", stopReplying))
	client := dialMock(t, nodes[0], Options{})
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- client.Set(ctx, "key", nil) }()
	waitUntil(t, "a follower is probed", func() bool { return len(nodes[1].getCommands("EXISTS")) > 0 })
	checkGet(t, client, "key")
	cancel()
	checkError(t, <-result, ErrUnknownOutcome, context.Canceled)
}

func TestLeaderlessShardQueuesRequestsWithinItsBound(t *testing.T) {
	const maxPendingCount = 500
	shards := startMockCluster(t, 2, 2)
	client := dialMock(t, shards[0][0], Options{MaxPendingCount: maxPendingCount})
	nodes, key := shards[0], findKeyOfShard(client, 0)
	electLeader(nodes[0], nodes[1])
	nodes[0].setScript(func([]string) string { return "-MOVED 0 " + nodes[1].address + "\r\n" })
	var answeredCount atomic.Int64
	handler := HandlerFunc(func(reply Reply, _ error) {
		if string(reply.Bytes) == key {
			answeredCount.Add(1)
		}
	})
	for index := range maxPendingCount {
		require.NoError(t, client.Submit(handler, []byte("GET"), []byte(key)))
		if index == 0 {
			waitUntil(t, "a probe arrives", func() bool { return len(nodes[1].getCommands("EXISTS")) > 0 })
		}
	}
	checkError(t, client.Submit(handler, []byte("GET"), []byte(key)), ErrNotExecuted, ErrOverloaded)
	checkGet(t, client, findKeyOfShard(client, 1))

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	checkError(t, client.Set(ctx, key, nil), ErrNotExecuted, context.DeadlineExceeded)

	electLeader(nodes[1], nodes[0])
	waitUntil(t, "all reads are answered", func() bool { return answeredCount.Load() == maxPendingCount })
	if _, err := client.Debit(t.Context(), key, 1); err != nil {
		t.Error(err)
	}
	if actual := len(nodes[0].getCommands("GET")); actual != 1 {
		t.Errorf("expected 1 read at the old leader, actual %d", actual)
	}
	if actual := len(nodes[0].getCommands("SET")) + len(nodes[1].getCommands("SET")); actual != 0 {
		t.Errorf("expected the cancelled write never to be sent, actual %d attempts", actual)
	}
}

func TestClientDiscoversReplacedMembers(t *testing.T) {
	old, replacement := startMockCluster(t, 1, 1), startMockCluster(t, 1, 1)
	seed := startMockCluster(t, 1, 1)[0][0]
	seed.setSlotMap(old)
	client := dialMock(t, seed, Options{})
	old[0][0].stopNode()
	seed.setSlotMap(replacement)
	checkGet(t, client, "key")
}

func TestClientAdoptsAnotherShardCount(t *testing.T) {
	seed := startMockCluster(t, 1, 1)[0][0]
	client := dialMock(t, seed, Options{})
	seed.setScript(func([]string) string { return "-CLUSTERDOWN x\r\n" })
	seed.setSlotMap(startMockCluster(t, 2, 1))
	checkGet(t, client, "key")
}

func TestCloseFailsPendingAndLaterRequests(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(scriptCommand("DEBIT", stopReplying))
	client := dialMock(t, node, Options{})
	var pendingError error
	handler := HandlerFunc(func(_ Reply, err error) { pendingError = err })
	require.NoError(t, client.Submit(handler, []byte("DEBIT"), []byte("key"), []byte("1"), []byte("id")))
	waitUntil(t, "the debit arrives", func() bool { return len(node.getCommands("DEBIT")) == 1 })
	client.Close()
	checkError(t, pendingError, ErrUnknownOutcome, ErrClosed)
	checkError(t, client.Set(t.Context(), "key", nil), ErrNotExecuted, ErrClosed)
}

func TestInvalidInputIsRejected(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	client := dialMock(t, node, Options{})
	for _, arguments := range [][]string{{}, {"GET"}, {"MULTI", "x"}, {"SET", "key", strings.Repeat("x", 2<<20)}} {
		_, err := client.Execute(t.Context(), arguments...)
		checkError(t, err, ErrNotExecuted, ErrInvalidArgument)
	}
	for _, options := range []Options{{}, {Addresses: []string{node.address}, RetryTimeout: -1}} {
		if _, actual := Dial(t.Context(), options); !errors.Is(actual, ErrInvalidArgument) {
			t.Errorf("%+v: expected ErrInvalidArgument, actual %v", options, actual)
		}
	}
	node.setSlotMap(nil)
	if _, actual := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: []string{node.address}}); !strings.Contains(fmt.Sprint(actual), node.address) {
		t.Errorf("expected an error that names %s, actual %v", node.address, actual)
	}
}
