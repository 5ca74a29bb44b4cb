package session

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func startCutOffNode(t *testing.T, library Library) *harness {
	h := startFollower(t, library)
	h.changeRoute(replica.Route{Term: 2, IsCutOff: true})
	return h
}

func (h *harness) expectRedirects(count int) {
	h.t.Helper()
	h.expectReplies(slices.Repeat([]string{"-MOVED"}, count)...)
	require.False(h.t, h.session.IsClosed())
}

func TestPipelineThatMayWriteIsTruncatedAtAGuess(t *testing.T) {
	for _, pipeline := range []string{"WW", "WR", "RW", strings.Repeat("R", MaxQueuedRequests)} {
		h := startCutOffNode(t, Library{SplitsAtClose: true, SplitsAtTimeout: true})
		h.sendPipeline(pipeline)
		h.advanceTime(GuessDelay)
		h.expectReplies("-MOVED 0 peer:1", MalformedReply)
		require.True(t, h.session.IsTruncated())
		require.Empty(t, h.proposals)

		h = startCutOffNode(t, Library{})
		h.sendPipeline(pipeline)
		h.advanceTime(GuessDelay)
		h.expectRedirects(len(pipeline))
	}
}

func TestIncompletePipelineIsTruncatedAtAGuess(t *testing.T) {
	h := startCutOffNode(t, Library{SplitsAtClose: true, SplitsAtTimeout: true})
	h.sendPipeline("RR")
	h.session.FinishInput(1, 1, false)
	h.advanceTime(GuessDelay)
	h.expectReplies("-MOVED 0 peer:1", MalformedReply)
}

func TestSingleWriteAndReadOnlyPipelineAreRedirectedToAGuess(t *testing.T) {
	for _, pipeline := range []string{"W", strings.Repeat("R", 100)} {
		h := startCutOffNode(t, Library{SplitsAtClose: true, SplitsAtTimeout: true})
		h.sendPipeline(pipeline)
		h.advanceTime(GuessDelay)
		h.expectRedirects(len(pipeline))
	}
}

func TestPipelineIsRedirectedToAKnownLeaderCompletely(t *testing.T) {
	h := startFollower(t, Library{SplitsAtClose: true, SplitsAtTimeout: true})
	h.session.guessedAddress = "node:2" // An earlier guess was correct.
	h.sendPipeline(strings.Repeat("WR", MaxQueuedRequests/2))
	h.expectRedirects(MaxQueuedRequests)
}
