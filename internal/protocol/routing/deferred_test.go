package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func newShardWithDeferredRead(t *testing.T) (*fakeShard, *fakeRequest) {
	s := newFakeShard(t, readDeadline)
	s.runReads(time.Second)
	s.leader.defersReads = true
	read := s.submitRequest(Read)
	s.leader.defersReads = false
	s.advanceClock(maxDeferralTime / 2)
	return s, read
}

func TestDeferredReadDelaysNoOtherAndStaysWithTheLeader(t *testing.T) {
	s, read := newShardWithDeferredRead(t)
	require.Equal(t, fakeRoundTrip, s.getMaxLatency(s.runReads(maxDeferralTime/4)...))
	inFlight := s.submitRequest(Read)
	s.leader.sockets[0].deliverFrame(resp.KindError, "RESUMED 1")
	s.leader.sockets[0].deliverFrame(resp.KindBulk, "value")
	require.Same(t, s.leader, read.answeringNode)
	require.False(t, inFlight.isEnded)
	require.Empty(t, s.router.fallback.candidates)
}

func TestReplicaAnswersADeferredReadThatTheLeaderCannotResume(t *testing.T) {
	for name, applyFault := range map[string]func(*fakeShard){
		"cut off, but answers other reads": func(*fakeShard) {},
		"killed":                           func(s *fakeShard) { s.killNode(s.leader) },
		"paused":                           func(s *fakeShard) { s.pauseNode(s.leader, time.Hour) },
	} {
		s, read := newShardWithDeferredRead(t)
		applyFault(s)
		s.runReads(time.Second)
		require.Less(t, s.getMaxLatency(read), maxDeferralTime+3*minCheckInterval, name)
	}
}
