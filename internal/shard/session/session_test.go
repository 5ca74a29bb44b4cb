package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestPipelineKeepsItsOrderUnderThrottlingAndDroppedWrites(t *testing.T) {
	for seed := range uint64(200) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		h.admissionErr = replica.ErrThrottled
		h.sendPipeline("W")
		expected, writeCount := []string{":1\r"}, 1
		for step := 0; step < 300 || !h.session.IsEmpty(); step++ {
			require.Less(t, step, 100_000, "seed %d", seed)
			h.hasLease, h.maxProposalCount = random.IntN(2) == 0, random.IntN(6)
			switch choice := random.IntN(10); {
			case choice < 2 && step < 300:
				writeCount++
				expected = append(expected, fmt.Sprint(":", writeCount, "\r"))
				h.sendPipeline("W")
			case choice < 4 && step < 300:
				expected = append(expected, fmt.Sprint("+", writeCount, "\r"))
				h.sendPipeline("R")
			case choice == 4:
				h.changeRoute(replica.Route{Leader: selfID, Term: h.route.Term + 1})
				h.advanceTime(0)
				h.completeWrites(len(h.proposals), replica.ErrNotLeader)
			case choice < 7 && len(h.readWaiters) > 0:
				h.readWaiters[0].CompleteRead(nil)
				h.readWaiters = h.readWaiters[1:]
			default:
				h.completeWrites(random.IntN(len(h.proposals)+1), nil)
			}
		}
		h.expectReplies(expected...)
		require.Zero(t, h.session.proposedSize)
	}
}

func TestReadWithoutLeaseIsConfirmedOnlyByTheNextCommit(t *testing.T) {
	for outcome, expected := range map[error][]string{
		nil:                  {"+1", ":2"},
		replica.ErrNotLeader: nil,
		replica.ErrUncertain: {"-TRYAGAIN the read", "-UNCERTAIN"},
	} {
		h := newHarness(t)
		h.hasLease = false
		h.sendPipeline("WRW")
		h.completeWrites(1, nil)
		h.expectReplies(":1")
		h.completeWrites(1, outcome)
		h.expectReplies(expected...)
	}
}

func TestHeldWriteHasOneRequestTimeout(t *testing.T) {
	h := newHarness(t)
	h.changeRoute(replica.Route{Term: 2})
	h.sendPipeline("W")
	h.changeRoute(replica.Route{Leader: selfID, Term: 2})
	h.advanceTime(testRequestTimeout / 2)
	h.advanceTime(testRequestTimeout/2 - time.Nanosecond)
	h.expectReplies()
	h.advanceTime(time.Nanosecond)
	h.expectReplies("-UNCERTAIN")
}

func TestThrottledWriteIsRefusedOnlyWithoutProgress(t *testing.T) {
	h := newHarness(t)
	h.admissionErr, h.maxProposalCount = replica.ErrThrottled, 1
	h.sendPipeline("WWWW")
	for _, h.maxProposalCount = range []int{1, 0} {
		h.advanceTime(testRequestTimeout - time.Nanosecond)
		h.completeWrites(1, nil)
	}
	h.advanceTime(testRequestTimeout - time.Nanosecond)
	h.expectReplies(":1", ":2")
	require.True(t, h.session.IsFull())
	h.advanceTime(time.Nanosecond)
	h.expectReplies("-TRYAGAIN overloaded", "-TRYAGAIN an earlier write")
	require.False(t, h.session.IsFull())
}

func TestThrottledWriteWaitsWhileTheShardCommitsOtherWrites(t *testing.T) {
	h := newHarness(t)
	h.admissionErr = replica.ErrThrottled
	h.sendPipeline("W")
	for range 3 {
		h.progressTime = h.now
		h.advanceTime(testRequestTimeout - time.Nanosecond)
	}
	h.expectReplies()
	h.advanceTime(time.Nanosecond)
	h.expectReplies("-TRYAGAIN overloaded")
}

func TestWaitForPendingEntryDoesNotAllocate(t *testing.T) {
	h, keys := newHarness(t), [][]byte{testKey}
	h.pendingKey = string(testKey)
	command := Command{ReadsOnlyValues: true, AppendRead: func(output []byte, _ *kv.State, _ *Request) []byte { return append(output, '+') }}
	h.session.QueueRead(&command, resp.Version2, 0, keys)
	// The race detector empties pools at random, so one request waits repeatedly.
	require.Zero(t, testing.AllocsPerRun(100, func() {
		h.session.RunQueue()
		h.readWaiters[0].CompleteRead(replica.ErrNoLease)
		h.readWaiters = h.readWaiters[:0]
	}))
}

func TestReadTimeoutExcludesTheTimeBehindSuccessfulRequests(t *testing.T) {
	h := newHarness(t)
	h.hasLease = false
	h.sendPipeline("WR")
	h.advanceTime(2 * testRequestTimeout)
	h.completeWrites(1, nil)
	h.expectReplies(":1")
	h.readWaiters[0].CompleteRead(nil)
	h.expectReplies("+1")
}

func TestConfirmationOfAQueuedReadEndsWithItsTerm(t *testing.T) {
	for term, expected := range map[raft.Term][]string{1: {"+", ":1", "+1"}, 2: {"+", ":1"}} {
		h := newHarness(t)
		h.hasLease = false
		h.sendPipeline("RWR")
		h.readWaiters[0].CompleteRead(nil)
		h.advanceTime(0)
		h.changeRoute(replica.Route{Leader: selfID, Term: term})
		h.completeWrites(1, nil)
		h.expectReplies(expected...)
	}
}
