package routing

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const fakeRoundTrip = 300 * time.Microsecond

// fakeShard is a Host whose nodes and clock are simulated. A payload is an index in requests.
type fakeShard struct {
	t          *testing.T
	router     *Router[int]
	now        time.Duration
	events     []fakeEvent // ordered by time
	timerDelay time.Duration

	nodes  []*fakeNode
	leader *fakeNode
	// isRedis omits raft_role from INFO. With answersEveryRead, followers need no READONLY.
	isRedis, answersEveryRead bool
	requests                  []*fakeRequest
	movedRequests             []Request[int]
	// hasLeaderWait enables CLUSTER WAITLEADER.
	hasLeaderWait bool
}

type fakeEvent struct {
	time time.Duration
	run  func()
}

type fakeNode struct {
	address string
	// A reply takes roundTrip. A request also takes requestDelay, and occupies the node for serviceTime.
	roundTrip, requestDelay, serviceTime         time.Duration
	busyUntil                                    time.Duration // also the end of a pause
	isDown, isUnready, isOverloaded, defersReads bool
	sockets                                      []*fakeSocket
	requestCount                                 int
}

type fakeRequest struct {
	startTime, latency time.Duration
	attemptCount       int
	isEnded            bool
	answeringNode      *fakeNode
}

type fakeSocket struct {
	commandNames                   []string        // without CLIENT; "REQUEST" stands for a request
	deadlines                      []time.Duration // of CLIENT DEADLINE, on the node's clock
	shard                          *fakeShard
	node                           *fakeNode
	connection                     *Connection[int]
	lastReplyTime                  time.Duration
	isReadOnly, isBroken, isClosed bool
}

type fakeTimer struct {
	shard      *fakeShard
	expire     func()
	resetCount int
}

func newFakeShard(t *testing.T, retryTimeout time.Duration) *fakeShard {
	s, description := &fakeShard{t: t}, Shard{ProbeKey: "probe"}
	for index := range 5 {
		s.nodes = append(s.nodes, &fakeNode{address: fmt.Sprintf("node%d:1", index), roundTrip: fakeRoundTrip})
		description.Addresses = append(description.Addresses, s.nodes[index].address)
	}
	pipeline := PipelineOptions{ConnectionCount: 1, Window: MaxWindow, RetryTimeout: retryTimeout}
	s.leader, s.router = s.nodes[0], NewRouter(s, description, Options{Reads: pipeline, Scans: pipeline, Writes: pipeline})
	return s
}

func (s *fakeShard) scheduleEvent(eventTime time.Duration, run func()) {
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time > eventTime })
	s.events = slices.Insert(s.events, index, fakeEvent{eventTime, run})
}

func (s *fakeShard) advanceClock(duration time.Duration) {
	endTime := s.now + duration
	for next := s.now.Truncate(MonitorInterval) + MonitorInterval; next <= endTime; next += MonitorInterval {
		s.scheduleEvent(next, s.router.CheckTimeouts)
	}
	for len(s.events) > 0 && s.events[0].time <= endTime {
		event := s.events[0]
		s.events, s.now = s.events[1:], event.time
		event.run()
	}
	s.now = endTime
}

func (s *fakeShard) submitRequest(class Class) *fakeRequest {
	request := &fakeRequest{startTime: s.now}
	s.requests = append(s.requests, request)
	s.router.SubmitRequest(Request[int]{Payload: len(s.requests) - 1, StartTime: s.now, Class: class})
	return request
}

// runReads submits one read each millisecond.
func (s *fakeShard) runReads(duration time.Duration) (reads []*fakeRequest) {
	for range duration / time.Millisecond {
		reads = append(reads, s.submitRequest(Read))
		s.advanceClock(time.Millisecond)
	}
	return reads
}

// getMaxLatency fails the test unless all requests were answered.
func (s *fakeShard) getMaxLatency(requests ...*fakeRequest) (latency time.Duration) {
	s.t.Helper()
	for _, request := range requests {
		require.NotNil(s.t, request.answeringNode, "the request of time %v has no answer", request.startTime)
		latency = max(latency, request.latency)
	}
	return latency
}

func (s *fakeShard) killNode(node *fakeNode) {
	node.isDown = true
	for _, socket := range node.sockets {
		socket.connection.HandleClose(errors.New("connection reset"))
	}
}

func (s *fakeShard) pauseNode(node *fakeNode, duration time.Duration) {
	node.busyUntil = s.now + duration
}

// getPendingRequest fails the test if the router uses a payload after the end of its request.
func (s *fakeShard) getPendingRequest(payload int) *fakeRequest {
	if s.requests[payload].isEnded {
		s.t.Fatalf("request %d was used after it had ended", payload)
	}
	return s.requests[payload]
}

func (s *fakeShard) endRequest(payload int, answeringNode *fakeNode) {
	request := s.getPendingRequest(payload)
	request.isEnded, request.latency, request.answeringNode = true, s.now-request.startTime, answeringNode
}

func (s *fakeShard) ReadClock() time.Duration         { return s.now }
func (s *fakeShard) NewTimer(expire func()) Timer     { return &fakeTimer{shard: s, expire: expire} }
func (s *fakeShard) IsCancelled(payload *int) bool    { return s.getPendingRequest(*payload).isEnded }
func (s *fakeShard) RecordRetry(request Request[int]) { s.getPendingRequest(request.Payload) }
func (s *fakeShard) RecordLeaderChange(error)         {}

func (s *fakeShard) FailRequest(request Request[int], cause error) {
	if s.endRequest(request.Payload, nil); errors.Is(cause, ErrSlotMoved) {
		s.movedRequests = append(s.movedRequests, request)
	}
}

func (s *fakeShard) OpenSocket(connection *Connection[int]) Socket[int] {
	node := s.nodes[slices.IndexFunc(s.nodes, func(node *fakeNode) bool { return node.address == connection.GetAddress() })]
	socket := &fakeSocket{shard: s, node: node, connection: connection}
	if node.isDown {
		s.scheduleEvent(s.now+fakeRoundTrip, func() { connection.HandleClose(errors.New("connection refused")) })
		return socket
	}
	const handshakeStepCount = 3
	node.sockets = append(node.sockets, socket)
	s.scheduleEvent(max(s.now, node.busyUntil)+handshakeStepCount*node.roundTrip, connection.HandleOpen)
	return socket
}

func (t *fakeTimer) Reset(delay time.Duration) {
	t.resetCount++
	resetCount := t.resetCount
	t.shard.scheduleEvent(t.shard.now+delay+t.shard.timerDelay, func() {
		if t.resetCount == resetCount {
			t.expire()
		}
	})
}

func (s *fakeSocket) CanSend() bool { return true }
func (s *fakeSocket) Close()        { s.isClosed = true }

func (s *fakeSocket) SendRequest(request *Request[int]) {
	s.shard.getPendingRequest(request.Payload).attemptCount++
	s.node.requestCount++
	s.commandNames = append(s.commandNames, "REQUEST")
	s.node.busyUntil = max(s.node.busyUntil, s.shard.now) + s.node.serviceTime
	s.sendReply(s.executeRequest(request.Class), s.node.requestDelay)
}

func (s *fakeSocket) SendCommand(arguments ...string) {
	s.commandNames = append(s.commandNames, strings.TrimPrefix(strings.Join(arguments, " "), "CLIENT "))
	reply := resp.Reply{Kind: resp.KindBulk}
	switch {
	case arguments[0] == "CLUSTER" && s.shard.hasLeaderWait:
		s.pollLeaderWait(arguments[2], s.shard.now+700*time.Millisecond)
		return
	case arguments[0] == "EXISTS":
		reply = s.executeRequest(Read)
	case arguments[0] == "CLIENT" && arguments[1] == "DEADLINE":
		deadline, err := time.ParseDuration(arguments[2] + "ms")
		require.NoError(s.shard.t, err)
		s.deadlines = append(s.deadlines, deadline)
		reply = resp.Reply{Kind: resp.KindInteger, Integer: convertToNodeTime(s.shard.now).Milliseconds()}
	case arguments[0] == "READONLY":
		s.isReadOnly = true
	case s.shard.isRedis:
	case s.node == s.shard.leader:
		reply.Bytes = []byte("role:master\r\nraft_role:leader\r\n")
	default:
		reply.Bytes = []byte("role:master\r\nraft_role:follower\r\n")
	}
	s.sendReply(reply, 0)
}

func (s *fakeSocket) executeRequest(class Class) resp.Reply {
	if s.node.defersReads {
		return resp.Reply{Kind: resp.KindError, Bytes: []byte("DEFERRED")}
	}
	if s.node.isOverloaded && class.IsWrite() {
		return resp.Reply{Kind: resp.KindError, Bytes: []byte("TRYAGAIN overloaded")}
	}
	if s.node == s.shard.leader || !class.IsWrite() && !s.node.isUnready && (s.isReadOnly || s.shard.answersEveryRead) {
		return resp.Reply{Kind: resp.KindInteger}
	}
	return resp.Reply{Kind: resp.KindError, Bytes: []byte("MOVED 0 " + s.shard.leader.address)}
}

func (s *fakeSocket) sendReply(reply resp.Reply, delay time.Duration) {
	s.lastReplyTime = max(s.lastReplyTime, max(s.shard.now, s.node.busyUntil)+s.node.roundTrip+delay)
	s.shard.scheduleEvent(s.lastReplyTime, func() {
		if s.isBroken {
			return
		}
		if request, hasResult := s.connection.HandleReply(&reply); hasResult {
			s.shard.endRequest(request.Payload, s.node)
		}
		s.connection.HandleProgress()
	})
}
