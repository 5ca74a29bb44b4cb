package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestBoundedQueryCoversOnlyUnaffectedReads(t *testing.T) {
	h := newHarness(t)
	h.canReadWithoutLeader = true
	h.changeRoute(replica.Route{Leader: 2, Term: 1, Outage: raft.Outage{IsLeaderSilent: true}})
	readWithPendingKey := func(key string) replica.ReadWaiter {
		h.pendingKey, h.readWaiters = key, nil
		h.sendPipeline("R")
		waiter, isLeaderless := h.readWaiters[0].(replica.LeaderlessReadWaiter)
		require.True(t, isLeaderless)
		return waiter.CompleteUnaffectedReads()
	}
	require.Nil(t, readWithPendingKey("other"))
	h.expectReplies("+")

	remaining := readWithPendingKey(string(testKey))
	h.advanceTime(0)
	h.expectReplies()
	require.Len(t, h.readWaiters, 1, "the affected read needs no second query")
	h.sendPipeline("R")
	h.pendingKey = ""
	remaining.CompleteRead(nil)
	h.advanceTime(0)
	h.expectReplies("+")
}
