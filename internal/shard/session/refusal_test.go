package session

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// startRefusal returns a harness whose session has just refused a write under route.
func startRefusal(t *testing.T, route replica.Route, expectedReply string) *harness {
	h := newHarness(t)
	h.changeRoute(route)
	if h.sendPipeline("W"); !h.session.IsEmpty() {
		h.advanceTime(testRequestTimeout)
	}
	h.expectReplies(expectedReply)
	return h
}

func TestNoWriteExecutesAfterARefusedOne(t *testing.T) {
	for _, delay := range []time.Duration{0, 50 * time.Millisecond, time.Hour} {
		for reply, route := range map[string]replica.Route{"-MOVED 0 node:2": {Leader: 2, Term: 2}, "-CLUSTERDOWN": {Term: 2}} {
			h := startRefusal(t, route, reply)
			h.changeRoute(replica.Route{Leader: selfID, Term: 3})
			h.advanceTime(delay)
			h.sendPipeline("WRW")
			h.advanceTime(redirectedIdleTime)
			require.Empty(t, h.proposals)
			h.expectReplies("-MOVED 0 node:1", "-MOVED 0 node:1", "-MOVED 0 node:1")
			require.True(t, h.session.IsCloseDue())
		}
	}
}

func TestRouterGetsFurtherRefusalsOfALeaderAtOnce(t *testing.T) {
	h := startRefusal(t, replica.Route{Leader: 2, Term: 2}, "-MOVED 0 node:2")
	h.session.ReportThrottling()
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.sendPipeline("WW")
	h.expectReplies("-MOVED", "-MOVED")
	require.Empty(t, h.proposals)
}

func TestLongPipelineGetsOneKindOfRefusal(t *testing.T) {
	for _, laterRoute := range []replica.Route{{Leader: selfID, Term: 3}, {Leader: 3, Term: 3}, {Term: 3}} {
		for expected, route := range map[string]replica.Route{"-MOVED 0 node:2": {Leader: 2, Term: 2}, "-TRYAGAIN": {Leader: selfID, Term: 1}} {
			h := newHarness(t)
			h.changeRoute(route)
			h.admissionErr = replica.ErrOverloaded
			h.session.FinishInput(backlogInputSize, 0, false)
			h.sendPipeline("W")
			h.expectReplies(expected)
			h.admissionErr = nil
			h.changeRoute(laterRoute)
			h.advanceTime(0)
			h.advanceTime(pipelineGap - time.Nanosecond)
			require.False(t, h.session.IsCloseDue())
			h.increment = 2
			h.sendPipeline("RWRW")
			h.expectReplies(expected, expected, expected, expected)
		}
	}
}

func TestRetryIsHeldWhileTheShardHasNoLeader(t *testing.T) {
	h := startRefusal(t, replica.Route{Term: 2}, "-CLUSTERDOWN")
	h.session.FinishInput(backlogInputSize, backlogInputSize, false)
	h.sendPipeline("W")
	h.advanceTime(testRequestTimeout - time.Nanosecond)
	h.sendPipeline("W")
	h.expectReplies()
	h.advanceTime(time.Nanosecond)
	h.expectReplies("-CLUSTERDOWN", "-CLUSTERDOWN an earlier write")
	require.False(t, h.session.IsCloseDue())
}

func TestCloseAfterARefusalWaitsForAGapInTheInput(t *testing.T) {
	for name, testCase := range map[string]struct {
		route         replica.Route
		sendInput     func(*harness)
		expectedDelay time.Duration
	}{
		"follower":         {replica.Route{Leader: 2, Term: 2}, func(*harness) {}, unusedTimeout},
		"idle":             {replica.Route{Leader: selfID, Term: 3}, func(*harness) {}, closeIdleTime},
		"steady reads":     {replica.Route{Leader: selfID, Term: 3}, func(h *harness) { h.sendPipeline("R") }, busyCloseDelay},
		"steady writes":    {replica.Route{Leader: selfID, Term: 3}, func(h *harness) { h.sendPipeline("W") }, redirectedBusyDelay},
		"endless pipeline": {replica.Route{Leader: selfID, Term: 3}, func(h *harness) { h.session.FinishInput(5, 5, false) }, maxCloseDelay},
	} {
		h := startRefusal(t, replica.Route{Leader: 2, Term: 2}, "-MOVED")
		h.changeRoute(testCase.route)
		for h.advanceTime(0); h.now.Sub(0) < testCase.expectedDelay; h.advanceTime(time.Millisecond) {
			require.False(t, h.session.IsCloseDue(), name)
			testCase.sendInput(h)
		}
		require.True(t, h.session.IsCloseDue() && h.session.IsEmpty(), name)
	}
}

func TestOnlyAnExactResendChangesTheTargetOfAPipeline(t *testing.T) {
	const writeCount = 2 * MaxQueuedRequests
	for period, expected := range map[int64]string{writeCount: "-MOVED 0 node:1", 1: "-MOVED 0 node:2", 2: "-MOVED 0 node:2"} {
		h := newHarness(t)
		sendWrites := func(leader raft.NodeID) {
			h.changeRoute(replica.Route{Leader: leader, Term: h.route.Term + 1})
			for index := range int64(writeCount) {
				h.increment = index % period
				h.sendPipeline("W")
			}
		}
		h.session.FinishInput(backlogInputSize, 0, false)
		sendWrites(2)
		h.output = nil
		sendWrites(selfID)
		h.advanceTime(redirectedIdleTime - time.Nanosecond)
		h.expectReplies()
		h.advanceTime(time.Nanosecond)
		h.expectReplies(slices.Repeat([]string{expected}, writeCount)...)
		require.Equal(t, period == writeCount, h.session.IsCloseDue())
	}
}

func TestPipelinedReadOfARefusedKeyIsRefusedAtAnyTime(t *testing.T) {
	h := newHarness(t)
	h.canReadWithoutLeader = true
	h.changeRoute(replica.Route{Term: 2, Outage: raft.Outage{Substitute: selfID}})
	h.sendPipeline("WR")
	h.advanceTime(time.Second)
	h.sendPipeline("R")
	h.expectReplies("-TRYAGAIN the leader", "-TRYAGAIN an earlier write", "-TRYAGAIN an earlier write")
}

func TestRestOfAPausedPipelineIsRefusedWithItsStart(t *testing.T) {
	h := newHarness(t)
	h.changeRoute(replica.Route{Term: 2})
	h.sendPipeline("W")
	h.session.FinishInput(5, 5, true)
	h.advanceTime(testRequestTimeout)
	h.increment = 2
	h.sendPipeline("W") // the kept input
	h.sendPipeline("W") // the input in the socket
	h.expectReplies("-CLUSTERDOWN", "-CLUSTERDOWN", "-CLUSTERDOWN")
}

func TestWriteDoesNotOvertakeARedirectedReadOfItsPipeline(t *testing.T) {
	h := newHarness(t)
	h.sendPipeline("WR")
	h.changeRoute(replica.Route{Leader: 2, Term: 2})
	h.completeWrites(1, nil)
	h.expectReplies(":1", "-MOVED")
	h.changeRoute(replica.Route{Leader: selfID, Term: 3})
	h.sendPipeline("W")
	require.Empty(t, h.proposals)
}

func TestKeylessReadDoesNotChangeTheRefusalOfItsPipeline(t *testing.T) {
	h := newHarness(t)
	h.changeRoute(replica.Route{Term: 2})
	h.sendPipeline("W")
	h.session.QueueRead(&Command{IsKeyless: true, AppendRead: getCommand.AppendRead}, resp.Version2, 0, nil)
	h.changeRoute(replica.Route{Leader: 2, Term: 2})
	h.sendPipeline("W")
	h.expectReplies("-MOVED", "-CLUSTERDOWN", "-MOVED")
}

func TestKeylessReadIsNotRedirectedToTheOwnerOfSlotZero(t *testing.T) {
	h := newHarness(t)
	h.session.group.RequiresSlotTable, h.slotOwner = true, "other-shard:1"
	h.changeRoute(replica.Route{Term: 2})
	h.sendPipeline("W")
	h.session.QueueRead(&Command{IsKeyless: true, AppendRead: getCommand.AppendRead}, resp.Version2, 0, nil)
	h.changeRoute(replica.Route{Leader: 2, Term: 2})
	h.sendPipeline("W")
	h.expectReplies("-MOVED", "-CLUSTERDOWN", "-MOVED")
}

func TestReadOfARefusedKeyIsHeldDuringAHandover(t *testing.T) {
	h := startFollower(t, Library{})
	h.sendPipeline("WR")
	h.expectReplies("-MOVED", "-MOVED")
	h.changeRoute(replica.Route{Term: 3})
	h.sendPipeline("R")
	h.expectReplies()
	h.changeRoute(replica.Route{Leader: 3, Term: 3})
	h.advanceTime(0)
	h.expectReplies("-MOVED 0 node:3")
}

func TestWriteDoesNotOvertakeReadsThatWereRefusedBeforeItWasParsed(t *testing.T) {
	h := startFollower(t, Library{})
	h.session.FinishInput(backlogInputSize, 0, false)
	h.sendPipeline("RR")
	h.expectReplies("-MOVED 0 node:2", "-MOVED 0 node:2")
	for _, route := range []replica.Route{{Leader: 3, Term: 3}, {Term: 3, IsCutOff: true}} {
		h.changeRoute(route)
		h.sendPipeline("R")
		h.expectReplies("-MOVED 0 node:2")
	}
	h.changeRoute(replica.Route{Leader: selfID, Term: 4})
	h.sendPipeline("R")
	h.expectReplies("+")
	h.sendPipeline("W")
	h.expectReplies("-MOVED 0 node:2")
	h.advanceTime(time.Hour)
	h.sendPipeline("W")
	require.Empty(t, h.proposals)
}

func TestSingleOrIndependentReadsStopNoWrite(t *testing.T) {
	h := startFollower(t, Library{})
	h.sendPipeline("R")
	h.session.MarkReadsIndependent()
	h.session.FinishInput(backlogInputSize, 0, false)
	h.sendPipeline("RR")
	h.expectReplies("-MOVED", "-MOVED", "-MOVED")
	require.False(t, h.session.HasRefusedWrite())
}

func TestRedirectedReadDoesNotChangeTheErrorOfItsPipeline(t *testing.T) {
	h := startRefusal(t, replica.Route{Term: 2}, "-CLUSTERDOWN")
	h.session.backlogTime = h.now
	h.changeRoute(replica.Route{Leader: 2, Term: 2})
	h.session.QueueRead(&getCommand, resp.Version2, 0, [][]byte{[]byte("other")})
	h.increment = 2
	h.sendPipeline("W")
	h.expectReplies("-MOVED", "-CLUSTERDOWN")
}

func TestCutOffNodeRedirectsTheResentReadOfARefusedKey(t *testing.T) {
	h := newHarness(t)
	h.changeRoute(replica.Route{Term: 2, IsCutOff: true, Outage: raft.Outage{IsLeaderSilent: true}})
	h.sendPipeline("RW")
	h.advanceTime(GuessDelay)
	h.sendPipeline("R")
	h.advanceTime(GuessDelay)
	h.expectReplies("-MOVED 0 peer:1", "-MOVED 0 peer:1", "-MOVED 0 peer:1")
}
