package gateway

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const unreadSize = 16 << 10

func (s *simulation) countExecutedWrites() (count int) {
	for _, op := range s.operations {
		count += len(op.executionSteps)
	}
	return count
}

// holdPipeline queues requestCount writes in an outage of one second. The first has firstClass.
func holdPipeline(t *testing.T, firstClass routing.Class, requestCount int, waitingSize int64) (*simulation, *simulatedClient) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	s.backend.options.RetryTimeout, s.backend.shards = time.Minute, nil
	s.backend.adoptTable(s.backend.table)
	s.paused, c.waitingOffset, c.session.expectedReplySize = s.leader, waitingSize, 0
	s.queueOperation(c, firstClass, 0)
	for index := 1; index < requestCount; index++ {
		s.queueOperation(c, []routing.Class{routing.PlainWrite, routing.DeduplicatedWrite}[index%2], index%3)
	}
	c.session.RunQueue()
	s.runFor(time.Second)
	s.paused = ""
	return s, c
}

func TestOnlyTheFirstRequestOfAFullSocketExecutesBeforeItsResetCanArrive(t *testing.T) {
	const requestCount = 20
	for _, firstClass := range []routing.Class{routing.PlainWrite, routing.DeduplicatedWrite} {
		for _, isClosed := range []bool{true, false} {
			expectedCount := 1
			s, c := holdPipeline(t, firstClass, requestCount, unreadSize)
			for s.now < time.Minute && len(c.listOutcomes()) == 0 {
				s.runFor(routing.MonitorInterval)
			}
			s.runFor(resetTimeout / 2)
			require.Equal(t, expectedCount, s.countExecutedWrites(), "class %d", firstClass)
			if isClosed {
				c.session.Close()
			} else {
				expectedCount += requestCount - 1
			}
			s.runFor(2 * time.Second)
			require.Equal(t, expectedCount, s.countExecutedWrites(), "class %d", firstClass)
			require.Empty(t, s.backend.slotQueues)
			require.Zero(t, s.backend.forbiddenWriteCount)
		}
	}
}

func TestOnlyASocketWithUnreadInputGetsAProbe(t *testing.T) {
	for _, waitingSize := range []int64{0, 1} {
		_, c := holdPipeline(t, routing.PlainWrite, 20, waitingSize)
		require.Equal(t, waitingSize > 0, c.session.probe.isActive)
	}
}

func TestProbeLastsUntilItsReplyIsAcknowledged(t *testing.T) {
	s, c := holdPipeline(t, routing.PlainWrite, 20, unreadSize)
	c.hasUnacknowledged = true
	s.runFor(5 * time.Second)
	require.Equal(t, 1, s.countExecutedWrites())
	c.hasUnacknowledged = false
	s.runFor(2 * time.Second)
	require.Equal(t, 20, s.countExecutedWrites())
}

func TestWaitForTheFirstSlotMapStartsAProbe(t *testing.T) {
	s := newSimulation(t, 1)
	c, table := s.clients[0], s.backend.table
	s.backend.options.RetryTimeout, s.backend.table, s.backend.shards, c.waitingOffset = routing.DefaultRetryTimeout, nil, nil, unreadSize
	for keySlot := range 20 {
		s.queueOperation(c, routing.PlainWrite, keySlot)
	}
	c.session.RunQueue()
	s.runFor(time.Second)
	s.backend.adoptTable(table)
	s.runFor(resetTimeout)
	require.Equal(t, 1, s.countExecutedWrites())
	s.runFor(2 * time.Second)
	require.Equal(t, 20, s.countExecutedWrites())
}

func TestWaitForABusyShardStartsNoProbe(t *testing.T) {
	const clientCount, requestCount = 20, 10
	s := newSimulation(t, 1)
	s.backend.options.RetryTimeout, s.backend.shards = time.Minute, nil
	s.backend.adoptTable(s.backend.table)
	for len(s.clients) < clientCount {
		c := &simulatedClient{}
		c.session, s.clients = s.backend.OpenSession(c, &eventloop.Conn{}).(*session), append(s.clients, c)
	}
	for _, c := range s.clients {
		c.waitingOffset, c.session.expectedReplySize = unreadSize, 0
		for keySlot := range requestCount {
			s.queueOperation(c, routing.PlainWrite, keySlot)
		}
		c.session.RunQueue()
	}
	for s.now < time.Minute && s.countExecutedWrites() < clientCount*requestCount {
		s.runStepsFor(routing.MonitorInterval, 4)
		require.False(t, slices.ContainsFunc(s.clients, func(c *simulatedClient) bool { return c.session.probe.isActive }), "at %v", s.now)
	}
	require.Greater(t, s.now, 4*maxOrphanAge)
	require.Equal(t, clientCount*requestCount, s.countExecutedWrites())
}

// The slots below 100 belong to a shard that never answers. The other shard returns after a second.
func TestCloseProbeBehindAFailedShardTakesNoTimeFromAnother(t *testing.T) {
	for _, class := range []routing.Class{routing.PlainWrite, routing.DeduplicatedWrite} {
		for retryTimeout, expected := range map[time.Duration][]string{
			20 * time.Second: {"+1", "-TRYAGAIN", "+3"},
			MaxRetryTimeout:  {"-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN"},
		} {
			s := newSimulation(t, 1)
			reply, _, _ := resp.ParseReply([]byte("*2\r\n*3\r\n:0\r\n:99\r\n*2\r\n+node\r\n:2\r\n*3\r\n:100\r\n:16383\r\n*2\r\n+node\r\n:1\r\n"))
			table, err := routing.ParseTable(reply, "")
			require.NoError(t, err)
			s.backend.options.RetryTimeout, s.backend.shards, s.paused, s.failedAddress = retryTimeout, nil, "node:1", "node:2"
			s.backend.adoptTable(table)
			c := s.clients[0]
			c.waitingOffset, c.session.expectedReplySize = unreadSize, 0
			for _, keySlot := range []int{0, 100, 1, 100} {
				s.queueOperation(c, class, keySlot)
			}
			c.session.RunQueue()
			s.runFor(time.Second)
			s.paused = ""
			s.runFor(retryTimeout + 5*time.Second)
			require.Len(t, c.listOutcomes(), 4, "the writes to the failed shard must share their timeout")
			require.Equal(t, expected, c.listOutcomes()[1:], "class %d, retryTimeout %v", class, retryTimeout)
		}
	}
}

func TestCloseProbesKeepTheOrderAndAnswerEveryRequest(t *testing.T) {
	probeStepCount, outcomeCounts := 0, map[string]int{}
	for seed := range uint64(200) {
		s := newSimulation(t, seed)
		if router := s.backend.shards[0].main.router; seed%2 == 0 {
			s.writeLink = &simulatedWriteLink{writeLinkHost: writeLinkHost{backend: s.backend}, shard: &s.simulatedShard}
			s.link = &simulatedLink{backend: s.backend, shard: &s.simulatedShard}
			router.UseLinks(s.link)
			router.UseWriteLinks(s.writeLink)
		} else {
			router.UseWriteLinks(nil)
		}
		isWaiting := func(c *simulatedClient) bool { return !c.session.IsEmpty() || len(c.session.timeout.expired) > 0 }
		for step := 0; step < 8000 || slices.ContainsFunc(s.clients, isWaiting) && s.now < time.Minute; step++ {
			for _, c := range s.clients {
				if c.waitingOffset = c.inputOffset + unreadSize*int64(step/500%2); c.session.probe.isActive {
					probeStepCount++
				}
			}
			if step == 8000 {
				s.paused = ""
			}
			s.backend.recordOutages()
			s.backend.checkWatchedSessions()
			s.runStep(step < 8000)
		}
		for _, c := range s.clients {
			require.NoError(t, s.checkReplies(c, outcomeCounts), "seed %d", seed)
		}
		require.Empty(t, s.backend.slotQueues, "seed %d", seed)
	}
	t.Log(probeStepCount, outcomeCounts)
	require.Positive(t, probeStepCount)
}

// The shard's replies are a second apart, which the router cannot distinguish from an outage.
func TestSlowShardStartsOneProbeInEachInterval(t *testing.T) {
	const requestCount = 100
	s := newSimulation(t, 1)
	s.backend.options.RetryTimeout, s.backend.shards = MaxRetryTimeout, nil
	s.backend.adoptTable(s.backend.table)
	c := s.clients[0]
	c.waitingOffset, c.session.expectedReplySize = unreadSize, 0
	for keySlot := range requestCount {
		s.queueOperation(c, routing.PlainWrite, keySlot)
	}
	c.session.RunQueue()
	probeCount := 0
	for tick := 1; s.now < MaxRetryTimeout && !c.session.IsEmpty(); tick++ {
		stepCount, wasActive := 0, c.session.probe.isActive
		if tick%int(time.Second/routing.MonitorInterval) == 0 {
			stepCount = 50
		}
		if s.runStepsFor(routing.MonitorInterval, stepCount); c.session.probe.isActive && !wasActive {
			probeCount++
		}
	}
	require.Equal(t, 1, probeCount)
	require.Equal(t, requestCount, s.countExecutedWrites())
}

func TestSecondOutageStartsAProbe(t *testing.T) {
	for _, hasFailed := range []bool{true, false} {
		s, c := holdPipeline(t, routing.PlainWrite, 20, unreadSize)
		c.waitingOffset = 0
		s.runFor(3 * time.Second)
		require.True(t, c.session.IsEmpty())
		if hasFailed {
			s.backend.visitRouters(func(_ int, router *router) { router.CloseConnections(io.EOF) })
		}
		s.paused, c.waitingOffset = s.leader, c.inputOffset+2*unreadSize
		for keySlot := range 20 {
			s.queueOperation(c, routing.PlainWrite, keySlot)
		}
		c.session.RunQueue()
		s.runFor(time.Second)
		require.True(t, c.session.probe.isActive, "hasFailed %v", hasFailed)
	}
}
