package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

var largestValue = strings.Repeat("v", kv.MaxValueSize)

// startWithLargestValue returns a committing harness in which the key "b" holds largestValue.
func startWithLargestValue(t *testing.T) (*harness, *testClient, *connection) {
	h := startHarness(t)
	client, handler := h.connectWithHandler()
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	client.runScript("SET b " + largestValue + " => +OK")
	return h, client, handler
}

func TestRequestLimitsLeaveTheConnectionUsable(t *testing.T) {
	client := startCommittingHarness(t).connectClient()
	largestKey := "{b}" + strings.Repeat("k", kv.MaxKeySize-3)
	for _, testCase := range [][2]string{
		{"SET " + largestKey + " " + largestValue, "+OK"},
		{"GET " + largestKey, largestValue},
		{"GET " + largestKey + "k", "-ERR limit exceeded: key has 4097 bytes, the maximum key size is 4096"},
		{"SET b v" + largestValue, "-ERR ...value of 1048577 bytes exceeds the limit of 1048576"},
		{"SET b " + strings.Repeat(largestValue, 20), "-ERR ...maximum request size is 1114112"},
		{"DEL" + strings.Repeat(" b", resp.MaxArgumentCount), "-ERR ...maximum argument count is 4096"},
		{"DEBIT b 1 " + strings.Repeat("i", kv.MaxRequestIDSize+1), "-ERR ...request ID of 129 bytes exceeds the limit of 128"},
		{"MGET" + strings.Repeat(" "+largestKey, 17), "-ERR ...maximum reply size is 16777216 bytes"},
		{"SCAN 0 MATCH " + largestKey, "-ERR ...maximum pattern size is 256"},
		{"DBSIZE", ":1"},
	} {
		client.sendCommands(testCase[0])
		client.expectReplies(testCase[1])
	}
}

func TestConnectionLimit(t *testing.T) {
	h := startHarness(t, func(options *Options) { options.MaxConnections = 1 })
	first := h.connectClient()
	first.runScript("PING => +PONG")
	h.connectClient().expectReplies("-ERR max number of clients reached: the connection limit is 1", "EOF")
	require.NoError(t, first.socket.Close())
	h.waitUntil("no connection", func() bool { return h.server.counters.ConnectedClients == 0 })
	h.connectClient().runScript("PING => +PONG")
}

func TestLongPipelineWaitsAtTheQueueLimit(t *testing.T) {
	const writeCount = 3 * session.MaxQueuedRequests
	h := startHarness(t)
	client := h.connectClient()
	client.sendInBackground(append(slices.Repeat([]string{"SET b 1"}, writeCount), "GET b")...)
	for range writeCount / session.MaxQueuedRequests {
		h.waitForProposals(session.MaxQueuedRequests)
		h.callOnLoop(func() { h.replica.completeWrites(len(h.replica.proposals), nil) })
		client.expectReplies(slices.Repeat([]string{"+OK"}, session.MaxQueuedRequests)...)
	}
	client.expectReplies("1")
}

func TestSlowReaderReceivesEveryReply(t *testing.T) {
	const readCount = 3 * MaxUnreadReplySize / kv.MaxValueSize
	for _, hasLease := range []bool{true, false} {
		h := startCommittingHarness(t)
		h.callOnLoop(func() { h.replica.hasLease = hasLease })
		client := h.connectClient()
		client.runScript("SET b " + largestValue + " => +OK")
		client.sendCommands(slices.Repeat([]string{"GET b"}, readCount)...)
		client.expectReplies(slices.Repeat([]string{largestValue}, readCount)...)
		h.waitUntil("no buffer memory", func() bool {
			return h.server.counters.BufferBytes == 0 && len(h.server.polled)+h.server.tracked.GetLength() == 0
		})
	}
}

func TestClientThatNeverReadsIsClosed(t *testing.T) {
	t.Parallel()
	h, client, handler := startWithLargestValue(t)
	client.sendCommands(append(slices.Repeat([]string{"GET b"}, 1000), "DEL b")...)
	var maxBufferBytes int
	h.waitUntil("an eviction", func() bool {
		maxBufferBytes = max(maxBufferBytes, h.server.counters.BufferBytes-handler.socket.MeasureSendQueue())
		return h.server.counters.EvictedConnections == 1
	})
	if limit := MaxUnreadReplySize + 2*kv.MaxValueSize; maxBufferBytes > limit {
		t.Errorf("expected at most %d buffer bytes, actual %d", limit, maxBufferBytes)
	}
	actual := largestValue
	for actual == largestValue {
		actual = client.readReply()
	}
	if expected := "-ERR limit exceeded: unread replies exceed 16777216 bytes..."; !matchReply(expected, actual) {
		t.Fatalf("expected %q, actual %.200q", expected, actual)
	}
	h.connectClient().runScript("EXISTS b => :1")
}

func TestBufferMemoryLimitClosesTheLargestConnection(t *testing.T) {
	h := startCommittingHarness(t, func(options *Options) { options.MaxBufferMemory = 1 << 20 })
	large, small := h.connectClient(), h.connectClient()
	encoding := encodeCommands("SET b " + largestValue[:900<<10])
	large.sendBytes(encoding[:800<<10])
	h.waitUntil("a buffered request", func() bool { return h.server.counters.BufferBytes == 800<<10-untrackedBufferSize })
	small.sendBytes(encoding[:300<<10])
	large.expectReplies("-ERR limit exceeded: client buffer memory exceeds 1048576 bytes...", "EOF")
	small.sendBytes(encoding[300<<10:])
	small.expectReplies("+OK")
}

func TestRepliesInTheKernelCountAsBufferMemory(t *testing.T) {
	const valueSize, maxBufferMemory = 64 << 10, 256 << 10
	h := startCommittingHarness(t, func(options *Options) { options.MaxBufferMemory = maxBufferMemory })
	client := h.connectClient()
	require.NoError(t, client.socket.SetReadBuffer(valueSize))
	client.runScript("SET b " + largestValue[:valueSize] + " => +OK")
	// One reply at a time fits into the send queue, so the process holds none of them.
	var counters Counters
	for readCount := uint64(1); counters.EvictedConnections == 0; readCount++ {
		require.Less(t, readCount*valueSize, uint64(3*maxBufferMemory), "unread bytes without an eviction")
		client.sendCommands("GET b")
		h.waitUntil("a read", func() bool {
			counters = h.server.counters
			return counters.LeaseReads == readCount
		})
	}
}

func TestConnectionLimitsLeaveDescriptorsForTheNode(t *testing.T) {
	for descriptorLimit, expected := range map[int][2]int{1024: {256, 256}, 20_000: {17_952, 1024}, 22_048: {20_000, 1024}, 1 << 20: {20_000, 1024}} {
		admittedLimit, pendingLimit := computeConnectionLimits(descriptorLimit, DefaultMaxConnections)
		require.Equal(t, expected, [2]int{admittedLimit, pendingLimit}, "descriptorLimit %d", descriptorLimit)
	}
}
