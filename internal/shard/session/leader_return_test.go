package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestRequestIsNotRedirectedToALeaderThatHasJustReturned(t *testing.T) {
	splittingLibrary, successorRoute := Library{SplitsAtSelfRedirect: true}, replica.Route{Leader: selfID, Term: 3}
	substituteRoute := replica.Route{Leader: 2, Term: 2, Outage: raft.Outage{IsLeaderSilent: true, Substitute: selfID}}
	for name, testCase := range map[string]struct {
		library         Library
		nodeCount       int
		interimRoute    replica.Route
		interimDuration time.Duration
		expected        string
	}{
		"successor":       {splittingLibrary, 3, successorRoute, time.Second, "-TRYAGAIN"},
		"third node":      {splittingLibrary, 3, replica.Route{Leader: 3, Term: 3}, time.Second, "-TRYAGAIN"},
		"late return":     {splittingLibrary, 3, successorRoute, 2 * time.Second, "-MOVED 0 node:2"},
		"320 nodes":       {splittingLibrary, 320, successorRoute, 9 * time.Second, "-TRYAGAIN"},
		"320 nodes, late": {splittingLibrary, 320, successorRoute, 10 * time.Second, "-MOVED 0 node:2"},
		"silent leader":   {splittingLibrary, 3, substituteRoute, time.Second, "-MOVED 0 node:2"},
		"failed transfer": {splittingLibrary, 3, replica.Route{Term: 3}, time.Second, "-MOVED 0 node:2"},
		"other library":   {Library{}, 3, successorRoute, time.Second, "-MOVED 0 node:2"},
	} {
		t.Run(name, func(t *testing.T) {
			h := startFollower(t, testCase.library)
			h.group.NodeCount = testCase.nodeCount
			h.advanceTime(time.Minute)
			h.changeRoute(testCase.interimRoute)
			h.advanceTime(testCase.interimDuration)
			h.changeRoute(replica.Route{Leader: 2, Term: 4})
			h.sendPipeline("RW")
			h.expectReplies(testCase.expected, testCase.expected)
			h.advanceTime(redirectTransitTime)
			h.sendPipeline("RW")
			h.expectReplies("-MOVED 0 node:2", "-MOVED 0 node:2")
		})
	}
}

func TestLeaderRedirectsOnlyTheReadsOfARefusedPipeline(t *testing.T) {
	h := startFollower(t, Library{SplitsAtSelfRedirect: true})
	h.session.FinishInput(backlogInputSize, 0, false)
	h.sendPipeline("WR")
	h.expectReplies("-MOVED 0 node:2", "-MOVED 0 node:2")
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.increment++
	h.sendPipeline("WRWR")
	h.expectReplies("-UNCERTAIN", "-MOVED 0 node:2", "-UNCERTAIN", "-MOVED 0 node:2")
}

func TestWriteBehindARedirectedReadGetsNoErrorThatALibraryRetries(t *testing.T) {
	h := startFollower(t, Library{SplitsAtSelfRedirect: true})
	h.changeRoute(replica.Route{Leader: 3, Term: 3})
	h.changeRoute(replica.Route{Leader: 2, Term: 4})
	h.session.FinishInput(1, 1, false)
	h.session.QueueRead(&getCommand, resp.Version2, 0, [][]byte{testKey})
	h.session.RunQueue()
	h.advanceTime(redirectTransitTime)
	h.sendPipeline("RW")
	h.expectReplies("-TRYAGAIN", "-MOVED 0 node:2", "-UNCERTAIN")

	h.advanceTime(pipelineGap)
	h.changeRoute(replica.Route{Leader: 3, Term: 5})
	h.sendPipeline("WW")
	h.expectReplies("-TRYAGAIN", "-TRYAGAIN")
}

func TestRepeatedWriteKeepsTheTargetOfItsPipeline(t *testing.T) {
	h := startFollower(t, Library{SplitsAtSelfRedirect: true})
	h.session.FinishInput(backlogInputSize, 0, false)
	h.sendPipeline("WW")
	h.changeRoute(replica.Route{Leader: 3, Term: 3})
	h.sendPipeline("W")
	h.now = h.now.Add(pipelineGap)
	h.sendPipeline("W")
	h.advanceTime(maxCloseDelay)
	h.expectReplies("-MOVED 0 node:2", "-MOVED 0 node:2", "-MOVED 0 node:2", "-MOVED 0 node:3")
}

func TestReturnAfterTheMinimumLeaderAgeIsRedirected(t *testing.T) {
	for _, nodeCount := range []int{3, 320} {
		h := startFollower(t, Library{SplitsAtSelfRedirect: true})
		h.group.NodeCount = nodeCount
		h.advanceTime(time.Minute)
		require.Zero(t, h.group.GetLeaderAge())
		h.changeRoute(replica.Route{Leader: selfID, Term: 3})
		h.advanceTime(ComputeMinLeaderAgeForRestart(nodeCount))
		require.Equal(t, ComputeMinLeaderAgeForRestart(nodeCount), h.group.GetLeaderAge())
		h.changeRoute(replica.Route{Leader: 2, Term: 4})
		h.sendPipeline("W")
		h.expectReplies("-MOVED 0 node:2")
	}
}

func TestLateRefreshClientCountsUntilItsSessionCloses(t *testing.T) {
	h := newHarness(t)
	for _, expected := range []bool{true, true, false, false, true} {
		h.session.SetLibrary(Library{RefreshesMapLate: expected})
		require.Equal(t, expected, h.group.HasLateRefreshClient())
	}
	h.session.Close()
	require.False(t, h.group.HasLateRefreshClient())
}
