package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const fakeLeaseDuration, fakeRoundInterval = 800 * time.Millisecond, 50 * time.Millisecond

// fakeGateway is the LinkHost of a fakeShard. Its node confirms a round in each fakeRoundInterval until freezeTime.
type fakeGateway struct {
	fakeNode
	shard      *fakeShard
	channel    *Channel[int]
	status     readlink.Status
	freezeTime time.Duration
	minWindow  time.Duration
	meters     LinkMeters
	// computeDelay, unless nil, adds to each round trip. A link with isFull takes only probes.
	computeDelay func() time.Duration
	isFull       bool
	// openCount counts the channels, and resetCount the calls of CloseLink.
	openCount, resetCount int
}

// newLinkedShard returns a shard whose reads take the link.
func newLinkedShard(t *testing.T, minWindow time.Duration) (*fakeShard, *fakeGateway) {
	s := newFakeShard(t, time.Minute)
	return s, s.addGateway(minWindow)
}

func (s *fakeShard) addGateway(minWindow time.Duration) *fakeGateway {
	g := &fakeGateway{shard: s, freezeTime: time.Hour, minWindow: minWindow}
	s.router.UseLinks(g)
	s.runReads(10 * time.Millisecond)
	announceGateway(s.leader.sockets[0].connection)
	s.runReads(time.Second)
	require.Equal(s.t, 100, g.countAnswers(s.runReads(100*time.Millisecond)))
	return g
}

func announceGateway(c *Connection[int]) {
	c.lease.support, c.gateway = leaseSupported, gatewayRoute{address: "node0:2", token: 7, isRequested: true}
}

func (g *fakeGateway) countAnswers(reads []*fakeRequest) (answerCount int) {
	for _, read := range reads {
		if read.answeringNode == &g.fakeNode {
			answerCount++
		}
	}
	return answerCount
}

func (g *fakeGateway) OpenChannel(opened LinkChannel[int]) ChannelSocket {
	channel := opened.(*Channel[int])
	if g.channel, g.openCount = channel, g.openCount+1; g.isDown {
		g.shard.scheduleEvent(g.shard.now+fakeRoundTrip/2, channel.HandleClose)
	}
	return g
}

func (*fakeGateway) EncodeRead(payload int) (readlink.Operation, []byte) {
	return readlink.OperationGet, resp.AppendInteger(nil, int64(payload))
}

func (g *fakeGateway) GetLinkMeters() *LinkMeters { return &g.meters }

func (g *fakeGateway) CloseLink() { g.resetCount++ }
func (*fakeGateway) Close()       {}

func (g *fakeGateway) SendRequest(request readlink.Request) bool {
	if g.isFull && request.Operation != readlink.OperationProbe {
		return false
	}
	s, channel := g.shard, g.channel
	frame, delay := readlink.Reply{Tag: request.Tag, Status: g.status, Payload: request.Command}, g.requestDelay*time.Duration(request.Number%2)
	if request.Operation == readlink.OperationProbe {
		round := uint64(min(s.now, g.freezeTime) / fakeRoundInterval)
		report := clientlease.Report{Term: 1, NextRound: round + 1, ConfirmedRound: round, Duration: fakeLeaseDuration, MinWindow: g.minWindow}
		frame.Payload = clientlease.AppendReport(nil, report)
	}
	if g.computeDelay != nil {
		delay = g.computeDelay()
	}
	s.scheduleEvent(max(s.now, g.busyUntil)+fakeRoundTrip+delay, func() {
		var reply resp.Reply
		if read, hasResult := channel.HandleReply(&frame, s.now, &reply); hasResult {
			require.EqualValues(s.t, read.Payload, reply.Integer)
			s.endRequest(read.Payload, &g.fakeNode)
		}
	})
	return true
}

func TestChannelMatchesRepliesInAnyOrder(t *testing.T) {
	s, g := newLinkedShard(t, 0)
	g.channel.removedCount, g.requestDelay = probeNumber-50, 7*time.Millisecond
	reads := s.runReads(time.Second)
	s.advanceClock(time.Second)
	require.Equal(t, len(reads), g.countAnswers(reads))
}

func TestReadsLeaveAFailedGatewayAndReturn(t *testing.T) {
	const duration = 5 * time.Second
	for name, injectFault := range map[string]func(s *fakeShard, g *fakeGateway){
		"paused":      func(s *fakeShard, g *fakeGateway) { s.pauseNode(&g.fakeNode, duration) },
		"killed":      func(_ *fakeShard, g *fakeGateway) { g.isDown = true; g.channel.HandleClose() },
		"unavailable": func(_ *fakeShard, g *fakeGateway) { g.status = readlink.StatusUnavailable },
		"declining":   func(_ *fakeShard, g *fakeGateway) { g.status = readlink.StatusDeclined },
		"machine": func(s *fakeShard, g *fakeGateway) {
			s.pauseNode(&g.fakeNode, duration)
			s.pauseNode(s.leader, ReadTimeout/2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, g := newLinkedShard(t, 0)
			reads := []*fakeRequest{s.submitRequest(Read)}
			injectFault(s, g)
			reads = append(reads, s.runReads(duration)...)
			g.isDown, g.status = false, readlink.StatusAnswered
			s.runReads(duration)
			require.Less(t, s.getMaxLatency(reads...), 70*time.Millisecond)
			require.Zero(t, g.countAnswers(reads[1:]))
			require.Less(t, g.openCount, 10)
			require.Equal(t, g.busyUntil != 0, g.resetCount > 0)
			require.Equal(t, 100, g.countAnswers(s.runReads(100*time.Millisecond)))
		})
	}
}

func TestChannelAcceptsNoReadAfterTheLeaseOfAFrozenMachine(t *testing.T) {
	for _, minWindow := range []time.Duration{0, fakeLeaseDuration} {
		s, g := newLinkedShard(t, minWindow)
		g.freezeTime = s.now
		require.Positive(t, g.countAnswers(s.runReads(fakeLeaseDuration)))
		reads := s.runReads(time.Second)
		require.Zero(t, g.countAnswers(reads))
		require.Less(t, s.getMaxLatency(reads...), time.Millisecond)
	}
}

func TestChannelDiscardsAReplyAfterItsWindow(t *testing.T) {
	s, g := newLinkedShard(t, fakeLeaseDuration)
	frame := readlink.Reply{Tag: readlink.Tag{Number: uint32(g.channel.removedCount)}, Payload: []byte(":0\r\n")}
	read := s.submitRequest(Read)
	_, hasResult := g.channel.HandleReply(&frame, s.now+fakeLeaseDuration, new(resp.Reply))
	require.False(t, hasResult)
	s.advanceClock(time.Millisecond)
	require.Same(t, s.leader, read.answeringNode)
}

func TestChannelEndsWithTheConnectionThatVerifiedItsNode(t *testing.T) {
	s, g := newLinkedShard(t, 0)
	reads := []*fakeRequest{s.submitRequest(Read)}
	s.router.CloseConnections(errUnused)
	require.Zero(t, g.countAnswers(append(reads, s.runReads(time.Second)...)))

	connection := s.leader.sockets[len(s.leader.sockets)-1].connection
	require.True(t, connection.IsActive())
	connection.DisableLease()
	announceGateway(connection)
	require.Zero(t, g.countAnswers(s.runReads(time.Second)))

	s, _ = newLinkedShard(t, 0)
	read := s.submitRequest(Read)
	s.router.Close(errUnused)
	require.True(t, read.isEnded)
}

func TestHeldReadsSendNoLoadToTheNodeWhileTheGatewayAnswers(t *testing.T) {
	s, g := newLinkedShard(t, 0)
	g.requestDelay = 80 * time.Millisecond
	expectedCount := s.leader.requestCount
	for range 200 {
		for range 100 {
			s.submitRequest(Read)
		}
		s.advanceClock(time.Millisecond)
	}
	require.Equal(t, expectedCount, s.leader.requestCount)
}
