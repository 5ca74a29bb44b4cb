package routing

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const fakeEndpointInfo = "cluster_id:blue\r\nshard:any\r\norigin_id:01\r\n"

// fakeEndpoint is the endpoint of the machine of a fakeShard's first node, and its EndpointHost.
type fakeEndpoint struct {
	sync.Mutex
	shard *fakeShard
	link  *Link[int]
	info  string
	// reply answers each read. The next read is deferred for deferralDelay, and all are while the node is paused.
	reply                    resp.Reply
	deferralDelay, busyUntil time.Duration
	isDown                   bool
	requestCount, dialCount  int
	commands                 []string
}

// startFakeEndpoint returns once the shard's reads use the endpoint, if they ever will.
func startFakeEndpoint(t *testing.T, info string) (*fakeShard, *fakeEndpoint) {
	s, verifier := newFakeShard(t, DefaultRetryTimeout), NewIdentityVerifier("blue")
	require.NoError(t, verifier.VerifyIdentity(Identity{clusterID: "blue", origin: "01"}, AnyShard))
	e := &fakeEndpoint{shard: s, info: info, reply: resp.Reply{Kind: resp.KindInteger}}
	endpoint := NewEndpoint(e, "endpoint:1", verifier)
	s.router.UseEndpoints(7, func(address string) *Endpoint[int] {
		return map[string]*Endpoint[int]{s.nodes[0].address: endpoint}[address]
	})
	var monitor Timer
	monitor = s.NewTimer(func() {
		endpoint.CheckTimeouts()
		monitor.Reset(MonitorInterval)
	})
	monitor.Reset(0)
	s.runReads(2 * MonitorInterval)
	return s, e
}

func (e *fakeEndpoint) OpenLink(link *Link[int]) Socket[int] {
	e.link = link
	if e.dialCount++; e.isDown {
		e.shard.scheduleEvent(e.shard.now+fakeRoundTrip, func() { link.HandleClose(errors.New("connection refused")) })
	} else {
		e.shard.scheduleEvent(e.shard.now+fakeRoundTrip, link.HandleOpen)
	}
	return e
}

func (e *fakeEndpoint) ReportLinkLoss() {
	e.shard.scheduleEvent(e.shard.now, e.shard.router.CheckEndpoint)
}

func (*fakeEndpoint) CanSend() bool { return true }
func (*fakeEndpoint) Close()        {}

func (e *fakeEndpoint) SendCommand(arguments ...string) {
	e.commands = append(e.commands, strings.Join(arguments, " "))
	require.Regexp(e.shard.t, "^(INFO cluster|CLIENT)", e.commands[len(e.commands)-1])
	e.sendReplies(0, resp.Reply{Kind: resp.KindBulk, Bytes: []byte(e.info)})
}

func (e *fakeEndpoint) SendRequest(request *Request[int]) {
	e.shard.getPendingRequest(request.Payload).attemptCount++
	e.requestCount++
	if delay, tag := max(e.deferralDelay, e.shard.nodes[0].busyUntil-e.shard.now), int64(e.requestCount); delay > 0 {
		e.sendReplies(0, resp.Reply{Kind: resp.KindPlaceholder, Integer: tag})
		e.sendReplies(delay, resp.Reply{Kind: resp.KindDeferredHeader, Integer: tag}, e.reply)
	} else {
		e.sendReplies(0, e.reply)
	}
	e.deferralDelay = 0
}

func (e *fakeEndpoint) sendReplies(delay time.Duration, replies ...resp.Reply) {
	s, link := e.shard, e.link
	s.scheduleEvent(max(s.now, e.busyUntil)+fakeRoundTrip+delay, func() {
		for _, reply := range replies {
			if sender := link.MatchReply(&reply); sender != nil {
				if request, hasResult := sender.HandleReply(&reply); hasResult {
					s.endRequest(request.Payload, s.nodes[0])
				}
				sender.HandleProgress()
			}
		}
		link.HandleProgress()
	})
}

// expectAllReads fails the test unless the endpoint receives and answers the next reads.
func (e *fakeEndpoint) expectAllReads() {
	e.shard.t.Helper()
	previousCount := e.requestCount
	reads := e.shard.runReads(MonitorInterval)
	require.Equal(e.shard.t, fakeRoundTrip, e.shard.getMaxLatency(reads...))
	require.Equal(e.shard.t, len(reads), e.requestCount-previousCount)
}

func TestReadsUseTheEndpointAndWritesTheNode(t *testing.T) {
	s, e := startFakeEndpoint(t, fakeEndpointInfo)
	e.expectAllReads()
	require.True(t, s.nodes[0].sockets[0].isClosed)
	require.Contains(t, e.commands, "CLIENT LEASE OFF 7")
	previousCount := e.requestCount
	requests := []*fakeRequest{s.submitRequest(PlainWrite), s.submitRequest(DeduplicatedWrite), s.submitRequest(Scan)}
	s.advanceClock(MonitorInterval)
	s.getMaxLatency(requests...)
	require.Equal(t, previousCount, e.requestCount)
}

func TestEndpointOfAnotherIdentityGetsNoRead(t *testing.T) {
	for old, replacement := range map[string]string{"blue": "green", "any": "0", "01": "02"} {
		_, e := startFakeEndpoint(t, strings.Replace(fakeEndpointInfo, old, replacement, 1))
		require.Zero(t, e.requestCount, replacement)
	}
}

func TestReadsLeaveFaultyEndpointAndReturn(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*fakeEndpoint)
		maxLatency  time.Duration
	}{
		"killed": {func(e *fakeEndpoint) {
			e.isDown = true
			e.link.HandleClose(errors.New("connection reset"))
		}, 5 * time.Millisecond},
		"paused":      {func(e *fakeEndpoint) { e.busyUntil = e.shard.now + 3*time.Second }, 2*minCheckInterval + 5*time.Millisecond},
		"refusing":    {func(e *fakeEndpoint) { e.reply = resp.Reply{Kind: resp.KindError, Bytes: []byte("TRYAGAIN")} }, 5 * time.Millisecond},
		"redirecting": {func(e *fakeEndpoint) { e.reply = resp.Reply{Kind: resp.KindError, Bytes: []byte("MOVED 0 node0:1")} }, 5 * time.Millisecond},
		"unknown tag": {func(e *fakeEndpoint) { e.reply = resp.Reply{Kind: resp.KindDeferredHeader} }, 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s, e := startFakeEndpoint(t, fakeEndpointInfo)
			e.deferralDelay = 2 * time.Millisecond
			reads := s.runReads(time.Millisecond)
			test.injectFault(e)
			reads = append(reads, s.runReads(3*time.Second)...)
			e.isDown, e.reply = false, resp.Reply{Kind: resp.KindInteger}
			s.runReads(maxRedialDelay)
			require.LessOrEqual(t, s.getMaxLatency(reads...), test.maxLatency)
			for _, follower := range s.nodes[1:] {
				require.Zero(t, follower.requestCount)
			}
			e.expectAllReads()
		})
	}
}

func TestReadsOfPausedNodeBehindEndpointAreHedged(t *testing.T) {
	s, e := startFakeEndpoint(t, fakeEndpointInfo)
	s.pauseNode(s.leader, 2*time.Second)
	require.Less(t, s.getMaxLatency(s.runReads(3*time.Second)...), 50*time.Millisecond)
	e.expectAllReads()
	require.Equal(t, 1, e.dialCount)
}

func TestDeferredReadDelaysNoOtherAndIsHedged(t *testing.T) {
	s, e := startFakeEndpoint(t, fakeEndpointInfo)
	e.deferralDelay = time.Second
	reads := s.runReads(2 * time.Second)
	require.Equal(t, fakeRoundTrip, s.getMaxLatency(reads[1:10]...))
	require.Less(t, s.getMaxLatency(reads...), 50*time.Millisecond)
	e.expectAllReads()
}

func TestLargeRepliesLeaveTheEndpoint(t *testing.T) {
	s, e := startFakeEndpoint(t, fakeEndpointInfo)
	e.requestCount, e.reply = 0, resp.Reply{Kind: resp.KindBulk, Bytes: make([]byte, maxLinkedReplySize+1)}
	s.getMaxLatency(s.runReads(bypassDuration / 2)...)
	require.Equal(t, 1, e.requestCount)
}

func TestDeferredProbeFindsTheLeader(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	c := s.router.openConnection(s.leader.address)
	c.HandleOpen()
	var results []probeResult
	c.sendProbe(func(result probeResult) { results = append(results, result) })
	for _, reply := range []resp.Reply{
		{Kind: resp.KindError}, {Kind: resp.KindPlaceholder, Integer: 4}, {Kind: resp.KindBulk, Bytes: []byte("raft_role:leader")},
		{Kind: resp.KindDeferredHeader, Integer: 4}, {Kind: resp.KindInteger},
	} {
		c.HandleReply(&reply)
	}
	require.True(t, len(results) == 1 && results[0].isLeader && !c.isWaiting())
}

func TestShortPauseOfNodeKeepsReadsAtTheEndpoint(t *testing.T) {
	s, e := startFakeEndpoint(t, fakeEndpointInfo)
	for range minCheckInterval / time.Millisecond {
		s.pauseNode(s.leader, 2*minCheckInterval-time.Millisecond)
		s.runReads(2*minCheckInterval + time.Millisecond)
		e.expectAllReads()
	}
}
