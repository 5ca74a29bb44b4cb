package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPaymentsToALaggingLeaderTakeOneRoundTrip(t *testing.T) {
	const roundTrip = 800 * time.Millisecond
	s := newFakeShard(t, DefaultRetryTimeout)
	s.submitRequest(DeduplicatedWrite)
	s.advanceClock(time.Second)
	s.leader.roundTrip = roundTrip
	for range 20 {
		s.submitRequest(DeduplicatedWrite)
		s.advanceClock(300 * time.Millisecond)
	}
	s.advanceClock(2 * roundTrip)
	require.Equal(t, roundTrip, s.getMaxLatency(s.requests[5:]...))

	s.submitRequest(DeduplicatedWrite)
	s.advanceClock(300 * time.Millisecond)
	plainWrite := s.submitRequest(PlainWrite)
	s.advanceClock(300 * time.Millisecond)
	require.Zero(t, plainWrite.attemptCount, "a write that cannot be resent must not take a silent connection")
}
