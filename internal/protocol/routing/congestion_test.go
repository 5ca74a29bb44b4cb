package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// deliverFrame passes a frame that is outside the order of the requests.
func (s *fakeSocket) deliverFrame(kind resp.Kind, text string) {
	if request, hasResult := s.connection.HandleReply(&resp.Reply{Kind: kind, Bytes: []byte(text)}); hasResult {
		s.shard.endRequest(request.Payload, s.node)
	}
	s.connection.HandleProgress()
}

// runThrottledWrites submits writeCount writes every 10 ms to a leader that throttles from 100 ms of backlog.
func (s *fakeShard) runThrottledWrites(writeCount int, duration time.Duration) (writes []*fakeRequest) {
	for range duration / (10 * time.Millisecond) {
		for range writeCount {
			writes = append(writes, s.submitRequest(DeduplicatedWrite))
		}
		if s.advanceClock(10 * time.Millisecond); s.leader.busyUntil-s.now > 100*time.Millisecond {
			s.leader.sockets[0].deliverFrame(resp.KindError, "THROTTLED")
		}
	}
	return writes
}

func TestBurstIsRefusedInTimeAndLeavesNoBacklog(t *testing.T) {
	s := newFakeShard(t, readDeadline)
	s.leader.serviceTime = time.Millisecond
	s.runThrottledWrites(5, time.Second)
	burst := s.runThrottledWrites(50, 3*time.Second)
	s.runThrottledWrites(5, 2*time.Second)
	later := s.runThrottledWrites(5, time.Second)
	require.Less(t, s.getMaxLatency(later...), 10*time.Millisecond)
	executedCount := 0
	for _, write := range burst {
		require.Less(t, write.latency, readDeadline*3/4)
		if write.answeringNode == nil {
			require.Zero(t, write.attemptCount)
		} else {
			executedCount++
		}
	}
	require.Greater(t, executedCount, 3000)
}

func TestWindowGrowsBackOnASlowLink(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.leader.roundTrip = 150 * time.Millisecond
	s.runThrottledWrites(10, 2*time.Second)
	s.leader.sockets[0].deliverFrame(resp.KindError, "THROTTLED")
	writes := s.runThrottledWrites(10, 3*time.Second)
	s.advanceClock(time.Second)
	require.Less(t, s.getMaxLatency(writes...), 500*time.Millisecond)
	require.Equal(t, s.leader.roundTrip, writes[len(writes)-1].latency)
}

func TestBurstOfOtherSendersNeitherRefusesNorQueuesASteadyWrite(t *testing.T) {
	s := newFakeShard(t, readDeadline)
	s.leader.serviceTime = time.Millisecond
	submitWrite := func(sender uint32) *fakeRequest {
		s.requests = append(s.requests, &fakeRequest{startTime: s.now})
		s.router.SubmitRequest(Request[int]{Payload: len(s.requests) - 1, StartTime: s.now, Class: DeduplicatedWrite, Sender: sender})
		return s.requests[len(s.requests)-1]
	}
	var steady []*fakeRequest
	for range 400 {
		for index := range uint32(20) {
			submitWrite(2 + index%4)
		}
		steady = append(steady, submitWrite(1))
		s.runThrottledWrites(0, 10*time.Millisecond)
	}
	s.advanceClock(readDeadline)
	require.Less(t, s.getMaxLatency(steady...), 250*time.Millisecond)
	for _, write := range s.requests {
		require.True(t, write.isEnded)
	}
	require.Empty(t, s.router.writes.backlog.bySender)
}
