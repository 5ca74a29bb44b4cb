package session

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const librarySeedCount = 2000

// exchange is a request for testKey and its reply.
type exchange struct {
	isWrite bool
	reply   string
}

func (e exchange) isRefused() bool {
	return e.reply[0] == '-' && !strings.HasPrefix(e.reply, "-UNCERTAIN") || e.reply == "-"+splitPipelineMessage+"\r\n"
}

// runRandomStep may change the route, and then lets time pass.
func (h *harness) runRandomStep(random *rand.Rand) {
	h.completeWrites(random.IntN(len(h.proposals)+1), nil)
	if random.IntN(3) == 0 {
		outage := raft.Outage{IsLeaderSilent: true}
		routes := []replica.Route{{Leader: selfID}, {Leader: selfID}, {Leader: 2}, {Leader: 3}, {}, {IsCutOff: true, Outage: outage}, {Outage: raft.Outage{IsLeaderSilent: true, Substitute: selfID}}}
		route := routes[random.IntN(len(routes))]
		route.Term = h.route.Term + 1
		h.changeRoute(route)
		h.completeWrites(len(h.proposals), replica.ErrNotLeader)
	}
	delays := []time.Duration{0, 0, closeIdleTime, GuessDelay, pipelineGap, testRequestTimeout, maxCloseDelay}
	h.advanceTime(delays[random.IntN(len(delays))])
}

// runRandomCalls sends calls that the network splits into several inputs, until the connection would close.
func runRandomCalls(t *testing.T, library Library, seed uint64) (exchanges []exchange) {
	h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
	defer h.state.Close()
	h.session.SetLibrary(library)
	isOpen := func() bool { return !h.session.IsClosed() && (!h.session.IsEmpty() || !h.session.IsCloseDue()) }
	for callIndex := 0; callIndex < 20 && isOpen(); callIndex++ {
		for inputCount := 1 + random.IntN(4); inputCount > 0 && isOpen(); inputCount-- {
			pipeline := []string{"W", "R", "WW", "RW", "WRW"}[random.IntN(5)]
			for _, kind := range pipeline {
				exchanges = append(exchanges, exchange{isWrite: kind == 'W'})
			}
			h.increment = 1 + random.Int64N(2)
			h.sendPipeline(pipeline)
			if random.IntN(4) == 0 {
				h.session.FinishInput(1, 1, false)
			}
			h.runRandomStep(random)
		}
	}
	for stepCount := 0; stepCount < 10_000 && !h.session.IsEmpty(); stepCount++ {
		h.runRandomStep(random)
	}
	replies := slices.Collect(strings.Lines(string(h.output)))
	if library.SplitsAtTimeout && h.session.IsTruncated() { // MalformedReply refuses all unanswered requests.
		answeredCount := len(replies) - 1
		require.Equal(t, MalformedReply, replies[answeredCount], "seed %d", seed)
		require.Empty(t, h.proposals, "seed %d", seed)
		replies, exchanges = replies[:answeredCount], exchanges[:answeredCount]
	}
	require.Len(t, replies, len(exchanges), "seed %d", seed)
	for index, reply := range replies {
		exchanges[index].reply = reply
	}
	return exchanges
}

func TestNoWriteOvertakesARefusedWriteWithAnyLibrary(t *testing.T) {
	for _, library := range []Library{{}, {ResendsSeparately: true}, {SplitsAtClose: true}, {SplitsAtClose: true, SplitsAtTimeout: true}, {SplitsAtSelfRedirect: true}} {
		laterWriteCount := 0
		for seed := range uint64(librarySeedCount) {
			hasRefusedWrite, exchanges := false, runRandomCalls(t, library, seed)
			for index, e := range exchanges {
				if e.isWrite && hasRefusedWrite {
					require.True(t, e.isRefused(), "%+v, seed %d: write %d executed after a refusal in %v", library, seed, index, exchanges)
					laterWriteCount++
				}
				hasRefusedWrite = hasRefusedWrite || e.isWrite && e.isRefused()
			}
		}
		require.Positive(t, laterWriteCount)
	}
}

func TestNoDependentRequestsAreBothRedirected(t *testing.T) {
	writeCount := 0
	for seed := range uint64(librarySeedCount) {
		exchanges := runRandomCalls(t, Library{ResendsSeparately: true}, seed)
		redirected := slices.DeleteFunc(exchanges, func(e exchange) bool { return !strings.HasPrefix(e.reply, "-MOVED") })
		if slices.ContainsFunc(redirected, func(e exchange) bool { return e.isWrite }) {
			require.Len(t, redirected, 1, "seed %d", seed)
			writeCount++
		}
	}
	require.Positive(t, writeCount)
}

func TestNoSelfRedirectReachesALibraryThatSplitsAtIt(t *testing.T) {
	countSelfRedirects := func(library Library) (redirectCount int) {
		for seed := range uint64(librarySeedCount) {
			for _, e := range runRandomCalls(t, library, seed) {
				if e.reply == "-MOVED 0 node:1\r\n" {
					redirectCount++
				}
			}
		}
		return redirectCount
	}
	require.Positive(t, countSelfRedirects(Library{}))
	require.Zero(t, countSelfRedirects(Library{SplitsAtSelfRedirect: true}))
}
