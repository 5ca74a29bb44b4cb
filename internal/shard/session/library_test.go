package session

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func startFollower(t *testing.T, library Library) *harness {
	h := newHarness(t)
	h.session.SetLibrary(library)
	h.changeRoute(replica.Route{Leader: 2, Term: 2})
	return h
}

// startReturnedLeader returns a leader that redirected a write of a ResendsBatches library while it was a follower.
func startReturnedLeader(t *testing.T, isAsking bool) *harness {
	h := startFollower(t, Library{ResendsBatches: true})
	h.session.SetAsking(isAsking)
	h.sendPipeline("W")
	h.expectReplies("-ASK 0 node:2")
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	return h
}

func TestRefusalEndsOnlyAtACallBoundary(t *testing.T) {
	for isAsking, expected := range map[bool]string{false: "-ASK 0 node:1", true: "-MOVED 0 node:1"} {
		for _, delay := range []time.Duration{0, time.Second, time.Hour} {
			h := startReturnedLeader(t, isAsking)
			h.advanceTime(0)
			h.advanceTime(delay)
			require.False(t, h.session.IsCloseDue())
			for range 2 {
				h.sendPipeline("WRW")
				h.advanceTime(selfRedirectDelay)
				h.expectReplies(expected, expected, expected)
			}
			require.Empty(t, h.proposals)
			h.session.SetAsking(!isAsking)
			h.sendPipeline("WRW")
			h.completeWrites(2, nil)
			h.expectReplies(":1", "+1", ":2")
			h.advanceTime(time.Hour)
			require.False(t, h.session.IsCloseDue())
		}
	}
}

func TestOnlyTheFirstSelfRedirectIsDelayed(t *testing.T) {
	h := startReturnedLeader(t, false)
	h.sendPipeline("W")
	h.advanceTime(selfRedirectDelay - 1)
	h.expectReplies()
	h.advanceTime(1)
	h.sendPipeline("W")
	h.expectReplies("-ASK 0 node:1", "-ASK 0 node:1")
}

func TestResendEndsTheRefusalOfAReturnedLeader(t *testing.T) {
	follower, leader := startFollower(t, Library{ResendsBatches: true}), startReturnedLeader(t, false)
	follower.sendPipeline("WW")
	leader.session.SetAsking(bytes.HasPrefix(follower.output, []byte("-ASK")))
	leader.sendPipeline("WW")
	require.Len(t, leader.proposals, 2)
}

func TestGuessedRedirectIsNotAsk(t *testing.T) {
	h := startFollower(t, Library{ResendsBatches: true})
	h.changeRoute(replica.Route{Term: 2, IsCutOff: true})
	h.sendPipeline("W")
	h.advanceTime(GuessDelay)
	h.expectReplies("-MOVED 0 peer:1")
}

func TestKeepAliveEndsARefusalOutsideAPipeline(t *testing.T) {
	h := startReturnedLeader(t, false)
	h.session.FinishInput(backlogInputSize, 0, false)
	h.session.HandleKeepAlive()
	require.True(t, h.session.HasRefusedWrite())
	h.advanceTime(pipelineGap)
	h.session.HandleKeepAlive()
	h.sendPipeline("W")
	require.Len(t, h.proposals, 1)
}

func TestUnknownLibraryHasNoCallBoundary(t *testing.T) {
	h := startRefusal(t, replica.Route{Leader: 2, Term: 2}, "-MOVED")
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.session.SetLibrary(Library{ResendsBatches: true})
	h.session.HandleKeepAlive()
	h.session.SetAsking(true)
	h.sendPipeline("W")
	require.Empty(t, h.proposals)
}

func TestClientThatIgnoresAskIsClosed(t *testing.T) {
	h := startReturnedLeader(t, false)
	h.sendPipeline("W")
	h.advanceTime(selfRedirectDelay)
	h.expectReplies("-ASK")
	for range askingTimeout / time.Second {
		require.False(t, h.session.IsCloseDue())
		h.sendPipeline("W")
		h.expectReplies("-ASK")
		h.advanceTime(time.Second)
	}
	require.True(t, h.session.IsCloseDue())
}

func TestOnlyOneOfTwoDependentRequestsIsRedirected(t *testing.T) {
	for pipeline, expected := range map[string]string{"WW": "-TRYAGAIN", "WR": "-TRYAGAIN", "RW": "-TRYAGAIN", "RR": "-MOVED"} {
		h := startFollower(t, Library{ResendsSeparately: true})
		h.sendPipeline(pipeline[:1])
		h.advanceTime(time.Hour)
		h.sendPipeline(pipeline[1:])
		require.NoError(t, h.session.QueueWrite(&incrementCommand, resp.Version2, 0, &kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("other")}}))
		h.advanceTime(0)
		h.expectReplies("-MOVED", expected, "-MOVED")
	}
}

func TestConnectionThatCannotRedirectAKeyIsClosed(t *testing.T) {
	h := startFollower(t, Library{ResendsSeparately: true})
	for range maxCloseDelay / time.Second {
		require.False(t, h.session.IsCloseDue())
		h.sendPipeline("WW")
		h.advanceTime(time.Second)
	}
	require.True(t, h.session.IsCloseDue())
}
