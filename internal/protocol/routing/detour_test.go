package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkThroughARelayKeepsItsReadsThroughStalls(t *testing.T) {
	s, g := newLinkedShard(t, 0)
	s.router.SetDetour(true)
	s.runReads(2 * MonitorInterval)
	previousCount := s.countNodeRequests()
	for range 10 {
		s.pauseNode(&g.fakeNode, 200*time.Millisecond)
		s.runReads(300 * time.Millisecond)
	}
	require.Equal(t, previousCount, s.countNodeRequests())

	s.router.SetDetour(false)
	s.runReads(time.Second)
	s.pauseNode(&g.fakeNode, time.Second)
	require.Less(t, s.getMaxLatency(s.runReads(500*time.Millisecond)...), 4*minCheckInterval)
}
