package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestBulkTransfersAvoidTheMainRouter(t *testing.T) {
	for name, test := range map[string]struct {
		class                                                    routing.Class
		lastReplySize, requestCount, dataSize                    int
		expectedMainCount, expectedBulkCount, expectedPacedCount int
	}{
		"first read":           {routing.Read, 0, 1, 20, 1, 0, 0},
		"first pipeline":       {routing.Read, 0, 300, 20, 0, 2, 0},
		"after a small reply":  {routing.Read, 10, 50, 20, 50, 0, 0},
		"after a large reply":  {routing.Read, windowSize, 300, 20, 0, 1, 0},
		"a few writes":         {routing.PlainWrite, 10, 50, 100, 50, 0, 0},
		"many bytes of writes": {routing.PlainWrite, 10, 50, 4000, 0, 0, 50},
		"many payments":        {routing.DeduplicatedWrite, 10, 50, 4000, 0, 50, 0},
		"after a payment":      {routing.PlainWrite, 10, 50, 4000, 0, 50, 0},
	} {
		simulated := newSimulation(t, 1)
		s, shard := simulated.clients[0].session, simulated.backend.shards[0]
		if test.lastReplySize > 0 {
			s.recordReply(test.lastReplySize)
		}
		if name == "after a payment" {
			s.paymentEndTime = simulated.backend.coarseTime + 1
		}
		for range test.requestCount {
			r := s.newRequest(0, resp.Version2)
			r.class, r.data = test.class, make([]byte, test.dataSize)
			s.pushRequest(r)
		}
		s.RunQueue()
		require.Equal(t, test.expectedMainCount, shard.main.router.CountUnsent(test.class), name)
		require.Equal(t, test.expectedBulkCount, shard.bulk.router.CountUnsent(test.class), name)
		require.Equal(t, test.expectedPacedCount, shard.paced.router.CountUnsent(test.class), name)
	}
}

func TestLargeReadsWaitWhilePaymentsAreLate(t *testing.T) {
	simulated := newSimulation(t, 1)
	b, shard := simulated.backend, simulated.backend.shards[0]
	sendRead := func(s *session, lastReplySize int) {
		s.recordReply(lastReplySize)
		s.pushRequest(s.newRequest(0, resp.Version2))
		s.RunQueue()
	}
	for range 1000 {
		b.bulkReads.recordPayment(b.coarseTime, time.Millisecond)
	}
	sendRead(simulated.clients[0].session, windowSize)
	sendRead(simulated.clients[1].session, windowSize)
	sendRead(simulated.clients[2].session, 10)
	for range 10 {
		b.bulkReads.recordPayment(b.coarseTime, 100*time.Millisecond)
	}
	simulated.advanceTime(100 * time.Millisecond)
	require.Equal(t, 1, shard.main.router.CountUnsent(routing.Read))
	require.Equal(t, 1, shard.bulk.router.CountUnsent(routing.Read))
	simulated.advanceTime(300 * time.Millisecond)
	require.Equal(t, 2, shard.bulk.router.CountUnsent(routing.Read))
}
