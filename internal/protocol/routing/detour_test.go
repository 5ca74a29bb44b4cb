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

// journal/bugs/new-leader-gets-late-detour.md describes the bug.
func TestSilentNodeThatTheMembersNameMayLead(t *testing.T) {
	for name, endTerm := range map[string]func(*fakeShard){"handover": func(*fakeShard) {}, "crash": func(s *fakeShard) { s.killNode(s.leader) }} {
		s := newFakeShard(t, readDeadline)
		s.runReads(MonitorInterval)
		endTerm(s)
		s.leader = s.nodes[1]
		s.pauseNode(s.leader, time.Second)
		s.submitRequest(DeduplicatedWrite)
		s.advanceClock(SuspicionTimeout)
		require.True(t, s.router.MayLead(s.nodes[1].address), name)
		require.False(t, s.router.MayLead(s.nodes[2].address), name)

		s.leader = s.nodes[2]
		s.advanceClock(readDeadline)
		require.False(t, s.router.MayLead(s.nodes[1].address), name)
	}
}
