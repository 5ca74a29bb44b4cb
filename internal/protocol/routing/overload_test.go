package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// repeatEvent calls task after each interval.
func (s *fakeShard) repeatEvent(interval time.Duration, task func()) {
	s.scheduleEvent(s.now+interval, func() {
		task()
		s.repeatEvent(interval, task)
	})
}

// addOtherShard makes the link answer another shard's read in each millisecond.
func (g *fakeGateway) addOtherShard() {
	g.shard.repeatEvent(time.Millisecond, func() { g.channel.meter.replyCount.Add(1) })
}

// addOtherLinks gives the host three more links.
func (g *fakeGateway) addOtherLinks(computeRoundTrip func() time.Duration) {
	for _, address := range []string{"node1:2", "node2:2", "node3:2"} {
		meter := g.meters.findMeter(address)
		g.shard.repeatEvent(5*time.Millisecond, func() { meter.recordLatency(&meter.reads, g.shard.now-computeRoundTrip(), g.shard.now) })
	}
}

func (s *fakeShard) countNodeRequests() (requestCount int) {
	for _, node := range s.nodes {
		requestCount += node.requestCount
	}
	return requestCount
}

func TestOverloadedLinkKeepsItsReads(t *testing.T) {
	for name, overload := range map[string]func(*fakeGateway){
		"late": func(g *fakeGateway) { g.computeDelay = func() time.Duration { return 150 * time.Millisecond } },
		"full": func(g *fakeGateway) { g.isFull = true },
		"busy": func(g *fakeGateway) { g.status = readlink.StatusBusy },
	} {
		t.Run(name, func(t *testing.T) {
			s, g := newLinkedShard(t, 0)
			g.addOtherShard()
			previousCount, reads := s.countNodeRequests(), []*fakeRequest(nil)
			for range 10 {
				overload(g)
				reads = append(reads, s.runReads(200*time.Millisecond)...)
				require.Equal(t, name != "late", s.router.CountUnsent(Read) > 0)
				g.computeDelay, g.isFull, g.status = nil, false, readlink.StatusAnswered
				reads = append(reads, s.runReads(100*time.Millisecond)...)
			}
			s.advanceClock(time.Second)
			require.Less(t, s.getMaxLatency(reads...), 250*time.Millisecond)
			require.LessOrEqual(t, s.countNodeRequests()-previousCount, len(s.requests)/fallbackCost)
		})
	}
}

func TestFewLateReadsLeaveALinkThatAnswers(t *testing.T) {
	s, g := newLinkedShard(t, 0)
	g.computeDelay = func() time.Duration { return time.Hour }
	read := s.submitRequest(Read)
	g.computeDelay = nil
	reads := s.runReads(time.Second)
	require.Less(t, s.getMaxLatency(read), 2*maxWaitCheckCount*minCheckInterval)
	require.Equal(t, len(reads), g.countAnswers(reads))
}

func TestReadsThatWaitForALinkExpireOrLeaveWhenItIsSilent(t *testing.T) {
	s, g := newLinkedShard(t, 0)
	g.isFull = true
	s.pauseNode(&g.fakeNode, time.Second)
	require.Less(t, s.getMaxLatency(s.runReads(500*time.Millisecond)...), 4*minCheckInterval)

	s, g = newLinkedShard(t, 0)
	g.addOtherShard()
	g.isFull, s.router.reads.RetryTimeout = true, time.Second
	read := s.submitRequest(Read)
	s.advanceClock(time.Second + 2*minCheckInterval)
	require.True(t, read.isEnded)
	require.Nil(t, read.answeringNode)
}

func TestThresholdsFollowTheRoundTripsOfMostLinks(t *testing.T) {
	for _, areOthersSlow := range []bool{true, false} {
		s, g := newLinkedShard(t, 0)
		random := rand.New(rand.NewPCG(1, 2))
		// The network delivers in bursts, 5 to 45 ms apart.
		var deliveryTime time.Duration
		g.computeDelay = func() time.Duration {
			if s.now >= deliveryTime {
				deliveryTime = s.now + 5*time.Millisecond + time.Duration(random.Int64N(int64(40*time.Millisecond)))
			}
			return deliveryTime - s.now
		}
		g.addOtherLinks(func() time.Duration {
			if areOthersSlow {
				return time.Duration(random.Int64N(int64(45 * time.Millisecond)))
			}
			return fakeRoundTrip
		})
		s.runReads(2 * time.Second)
		previousCount := s.countNodeRequests()
		s.runReads(5 * time.Second)
		require.Equal(t, areOthersSlow, s.countNodeRequests() == previousCount)
		require.Equal(t, areOthersSlow, s.router.fallback.detector.minInterval > minCheckInterval)

		// One fast link suffices to detect its own pause at once.
		g.computeDelay = nil
		s.runReads(time.Second)
		s.pauseNode(&g.fakeNode, time.Second)
		require.Less(t, s.getMaxLatency(s.runReads(500*time.Millisecond)...), 4*minCheckInterval)
	}
}

// fakeService is the WriteLinkHost of a fakeShard. It answers a write after requestDelay.
type fakeService struct {
	fakeNode
	shard   *fakeShard
	channel LinkChannel[int]
}

func newSequencedShard(t *testing.T) (*fakeShard, *fakeService) {
	s := newFakeShard(t, time.Minute)
	service := &fakeService{shard: s, fakeNode: fakeNode{roundTrip: fakeRoundTrip}}
	s.router.UseWriteLinks(service)
	service.runWrites(10 * time.Millisecond)
	announceGateway(s.leader.sockets[0].connection)
	service.runWrites(time.Second)
	return s, service
}

// runWrites submits one write in each 10 ms.
func (f *fakeService) runWrites(duration time.Duration) (writes []*fakeRequest) {
	for range duration / (10 * time.Millisecond) {
		writes = append(writes, f.shard.submitRequest(DeduplicatedWrite))
		f.shard.advanceClock(10 * time.Millisecond)
	}
	return writes
}

func (f *fakeService) OpenChannel(channel LinkChannel[int]) ChannelSocket {
	f.channel = channel
	return f
}

func (*fakeService) BeginWrite(*WriteChannel[int], *Request[int]) (command []byte, user string) {
	return []byte("DEBIT"), ""
}

func (*fakeService) CloseLink() {}
func (*fakeService) Close()     {}

func (f *fakeService) SendRequest(request readlink.Request) bool {
	s, channel, delay := f.shard, f.channel, f.roundTrip
	if request.Number != readlink.ProbeNumber {
		delay += f.requestDelay
	}
	s.scheduleEvent(max(s.now, f.busyUntil)+delay, func() {
		if write, hasResult := channel.HandleReply(&readlink.Reply{Tag: request.Tag, Payload: []byte(":1\r\n")}, s.now, new(resp.Reply)); hasResult {
			s.endRequest(write.Payload, &f.fakeNode)
		}
	})
	return true
}

func TestSlowCommitsStayOnTheWriteChannel(t *testing.T) {
	s, service := newSequencedShard(t)
	previousCount := s.countNodeRequests()
	for ; service.requestDelay < 300*time.Millisecond; service.requestDelay += 20 * time.Millisecond {
		service.runWrites(100 * time.Millisecond)
	}
	require.Equal(t, previousCount, s.countNodeRequests(), "a growing queue")

	s, service = newSequencedShard(t)
	service.requestDelay = 300 * time.Millisecond
	service.runWrites(3 * time.Second)
	previousCount = s.countNodeRequests()
	for range 10 {
		service.runWrites(10 * time.Millisecond)
		s.advanceClock(time.Second)
	}
	require.Equal(t, previousCount, s.countNodeRequests(), "a sudden delay")
}

func TestWritesLeaveAPausedOrLaggingService(t *testing.T) {
	s, service := newSequencedShard(t)
	s.pauseNode(&service.fakeNode, 10*time.Second)
	require.LessOrEqual(t, s.getMaxLatency(service.runWrites(5*time.Second)...), minChannelSilence+time.Millisecond)

	s, service = newSequencedShard(t)
	service.roundTrip = 300 * time.Millisecond
	require.LessOrEqual(t, s.getMaxLatency(service.runWrites(20*time.Second)...), minChannelSilence+time.Millisecond)
}
