package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func startFollower(t *testing.T, library Library) *harness {
	h := newHarness(t)
	h.session.SetLibrary(library)
	h.changeRoute(replica.Route{Leader: 2, Term: 2})
	return h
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

func TestLeaderRefusesAndClosesInsteadOfASelfRedirect(t *testing.T) {
	h := startFollower(t, Library{SplitsAtSelfRedirect: true})
	h.sendPipeline("WW")
	h.expectReplies("-MOVED 0 node:2", "-MOVED 0 node:2")
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.sendPipeline("WRW")
	h.advanceTime(closeIdleTime)
	h.expectReplies("-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN")
	require.True(t, h.session.IsCloseDue())
}

func TestLibraryThatSharesAConnectionIsNeverSentToTheSameNode(t *testing.T) {
	h := startFollower(t, Library{SharesConnectionAtRetry: true})
	h.changeRoute(replica.Route{Term: 2, Outage: raft.Outage{Substitute: selfID}})
	h.sendPipeline("WW")
	h.advanceTime(testRequestTimeout)
	h.expectReplies("-UNCERTAIN", "-UNCERTAIN")
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.sendPipeline("WW")
	h.advanceTime(closeIdleTime)
	h.expectReplies("-UNCERTAIN", "-UNCERTAIN")
	require.Empty(t, h.proposals)
	require.True(t, h.session.IsCloseDue())
}

func TestWritesResumeOnAPooledConnectionAfterTheRefusedPipeline(t *testing.T) {
	h := startFollower(t, Library{ResumesWrites: true})
	require.NoError(t, h.session.QueueWrite(&incrementCommand, resp.Version2, 0, &kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{testKey}}))
	h.session.FinishInput(2, 1, false) // The next request has arrived in part.
	h.advanceTime(0)
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.advanceTime(time.Hour)
	h.sendPipeline("W")
	h.expectReplies("-MOVED 0 node:2", "-MOVED 0 node:2")
	h.advanceTime(time.Hour)
	require.False(t, h.session.IsCloseDue())
	h.sendPipeline("W")
	require.Len(t, h.proposals, 1)
}

func TestReturnedLeaderKeepsAConnectionThatResumesWrites(t *testing.T) {
	h := startFollower(t, Library{ResumesWrites: true})
	h.sendPipeline("W")
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.advanceTime(closeIdleTime)
	require.False(t, h.session.IsCloseDue())
}
