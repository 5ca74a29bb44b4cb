package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSearchFindsALeaderThatTheSlotMapOmits(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.hasLeaderWait = true
	s.submitRequest(DeduplicatedWrite)
	s.advanceClock(time.Second)
	s.killNode(s.leader)
	s.router.locator.SetMembers(s.router.locator.listFollowers())
	debit := s.submitRequest(DeduplicatedWrite)
	s.advanceClock(4 * time.Second)
	s.leader.isDown = false
	s.advanceClock(time.Second)
	s.getMaxLatency(debit)
}

func TestSearchCoversEveryMajorityThoughTheSlotMapOmitsMembers(t *testing.T) {
	locator := NewLocator([]string{"a", "b", "c", "d", "e", "f", "g"})
	locator.SetMembers([]string{"b", "c", "d", "e", "f"})
	require.Equal(t, 3, locator.countSufficientProbes())
}

func TestAcceptedDialIsNoEvidenceThatAPausedLeaderRuns(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.hasLeaderWait = true
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	paused := s.leader
	s.pauseNode(paused, time.Hour)
	s.submitRequest(PlainWrite)
	debit := s.submitRequest(DeduplicatedWrite)
	s.advanceClock(ReadTimeout - MonitorInterval)
	s.router.openConnection(paused.address).HandleDialEnd()
	s.advanceClock(time.Second - ReadTimeout + MonitorInterval)
	s.leader = s.nodes[1]
	s.advanceClock(SuspicionTimeout)
	s.getMaxLatency(debit)
}

func TestUnsentRequestsEndBehindOneThatContinues(t *testing.T) {
	const debitTimeout = 30 * time.Second
	for _, sender := range []uint32{0, 1} {
		s := newFakeShard(t, time.Hour)
		s.router.writes.DeduplicatedRetryTimeout = debitTimeout
		s.leader.isDown = true
		for index, class := range []Class{PlainWrite, PlainWrite, DeduplicatedWrite, PlainWrite} {
			s.requests = append(s.requests, &fakeRequest{})
			s.router.SubmitRequest(Request[int]{Payload: index, Class: class, Sender: sender})
		}
		s.advanceClock(debitTimeout + time.Second)
		for index, request := range s.requests {
			require.Equal(t, index == 2, request.isEnded, "request %d", index)
		}
		require.Equal(t, 3, s.router.writes.countUnsent())
	}
}
