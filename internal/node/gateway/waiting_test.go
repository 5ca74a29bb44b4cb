package gateway

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func (s *simulation) queueOperation(c *simulatedClient, class routing.Class, keySlot int) *request {
	r := c.session.newRequest(keySlot, resp.Version3)
	r.class, r.data = class, strconv.AppendInt(r.data, int64(len(s.operations)), 10)
	s.operations = append(s.operations, &operation{class: class, slot: keySlot})
	c.session.pushRequest(r)
	return r
}

// runFor injects no fault.
func (s *simulation) runFor(duration time.Duration) { s.runStepsFor(duration, 50) }

// runStepsFor gives the sockets stepCount steps in each routing.MonitorInterval.
func (s *simulation) runStepsFor(duration time.Duration, stepCount int) {
	for end := s.now + duration; s.now < end; {
		for range stepCount {
			s.stepSocket(false)
			s.backend.runSessions()
		}
		s.advanceTime(routing.MonitorInterval)
		s.backend.coarseTime = s.now
		s.backend.visitRouters(func(_ int, router *router) { router.CheckTimeouts() })
		s.backend.recordOutages()
		s.backend.checkWatchedSessions()
	}
	s.backend.runSessions()
}

// listOutcomes returns the first word of each reply.
func (c *simulatedClient) listOutcomes() (outcomes []string) {
	for line := range strings.Lines(string(c.session.socket.Output)) {
		outcomes = append(outcomes, strings.Fields(line)[0])
	}
	return outcomes
}

func TestInputThatWaitsInASocketKeepsItsArrivalTime(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		s := newSimulation(t, 1)
		c := s.clients[0]
		c.waitingOffset = 100
		c.session.WatchInput()
		s.runFor(20 * time.Second)
		if isReplaced {
			state := c.session.ExportState()
			c = s.clients[1]
			c.waitingOffset = 100
			c.session.ImportState(state)
		}
		c.waitingOffset = 200
		s.runFor(MaxRetryTimeout - 15*time.Second)
		s.queueOperation(c, routing.DeduplicatedWrite, 0)
		s.queueOperation(c, routing.Read, 1)
		c.inputOffset, c.waitingOffset = 100, 0
		s.queueOperation(c, routing.DeduplicatedWrite, 1)
		c.session.RunQueue()
		s.runFor(3 * time.Second)
		require.Equal(t, []string{"-TRYAGAIN", "+1", "+2"}, c.listOutcomes())
		require.Empty(t, s.operations[0].executionSteps)
		require.NotContains(t, s.backend.watchedSessions, c.session)
	}
}

func TestOrphanStaysOneInASuccessor(t *testing.T) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	c.session.ImportState(server.SessionState{IsOrphaned: true})
	s.queueOperation(c, routing.PlainWrite, 0)
	c.session.RunQueue()
	s.runFor(time.Second)
	require.Equal(t, []string{"-TRYAGAIN"}, c.listOutcomes())
}

func TestFailedShardTakesNoTimeFromAnother(t *testing.T) {
	for _, class := range []routing.Class{routing.Read, routing.PlainWrite, routing.DeduplicatedWrite} {
		s := newSimulation(t, 1)
		reply, _, _ := resp.ParseReply([]byte("*2\r\n*3\r\n:0\r\n:99\r\n*2\r\n+node\r\n:2\r\n*3\r\n:100\r\n:16383\r\n*2\r\n+node\r\n:1\r\n"))
		table, err := routing.ParseTable(reply, "")
		require.NoError(t, err)
		s.backend.shards, s.paused = nil, "node:2"
		s.backend.adoptTable(table)
		const failingCount = 50
		c := s.clients[0]
		for index := range failingCount {
			s.queueOperation(c, class, index)
		}
		s.queueOperation(c, class, 100)
		c.session.RunQueue()
		s.runFor(5 * s.backend.options.RetryTimeout)
		require.Len(t, c.listOutcomes(), failingCount+1, "the requests to the failed shard must share their timeout")
		require.Equal(t, fmt.Sprint("+", failingCount), c.listOutcomes()[failingCount])
	}
}

func TestRefusalReachesTheWritesThatHaveArrivedBehindIt(t *testing.T) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	c.session.expectedReplySize, c.waitingOffset = windowSize, 200
	s.queueOperation(c, routing.PlainWrite, 0).cancelCause = errLateWrite
	s.queueOperation(c, routing.PlainWrite, 0)
	c.session.RunQueue()
	s.runFor(time.Second)
	for _, c.inputOffset = range []int64{100, 200} {
		s.queueOperation(c, routing.PlainWrite, 0)
		s.queueOperation(c, routing.PlainWrite, 1)
	}
	c.session.RunQueue()
	s.runFor(time.Second)
	require.Equal(t, []string{"-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "+3", "+4", "+5"}, c.listOutcomes())
}

func TestWriteBehindAPostponedReadIsNotInFlight(t *testing.T) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	s.queueOperation(c, routing.Read, 0)
	s.queueOperation(c, routing.PlainWrite, 0)
	s.operations[0].paddingSize = 2 * minReadWeight
	c.session.RunQueue()
	c.session.socket.Output = make([]byte, c.GetUnsentLimit())
	s.runFor(time.Second)
	require.True(t, c.session.head.isPostponed)
	require.False(t, c.session.HasWritesInFlight())
}

func TestOrphanWaitsForALeaderUnlessConnectionsAreScarce(t *testing.T) {
	s := newSimulation(t, 1)
	c := s.clients[0]
	c.waitingOffset = 1
	c.session.isOrphaned = true
	s.queueOperation(c, routing.Read, 0)
	c.session.WatchInput()
	s.runFor(time.Second)
	require.False(t, c.session.IsClosed())
	c.areConnectionsScarce = true
	s.runFor(routing.MonitorInterval)
	require.True(t, c.session.IsClosed())
	require.Empty(t, s.backend.watchedSessions)
}

func TestRefusalReachesTheWritesThatPassToASuccessor(t *testing.T) {
	s := newSimulation(t, 1)
	previous, next := s.clients[0], s.clients[1]
	previous.waitingOffset, next.waitingOffset = 200, 100
	s.queueOperation(previous, routing.PlainWrite, 0).cancelCause = errLateWrite
	previous.session.RunQueue()
	s.runFor(time.Second)
	next.session.ImportState(previous.session.ExportState())
	for _, next.inputOffset = range []int64{0, 100} {
		s.queueOperation(next, routing.PlainWrite, 0)
		s.queueOperation(next, routing.PlainWrite, 1)
	}
	next.session.RunQueue()
	s.runFor(time.Second)
	require.Equal(t, []string{"-TRYAGAIN", "+2", "+3", "+4"}, next.listOutcomes())
}

// A write that leaves the router waits for all replies of its slot, and then follows the writes of the other slots.
func TestWritesKeepTheirPositionInTheRouterOfABusyShard(t *testing.T) {
	const requestCount, slotCount = 200, 5
	s := newSimulation(t, 1)
	s.backend.options.RetryTimeout, s.backend.shards = MaxRetryTimeout, nil
	s.backend.adoptTable(s.backend.table)
	c := s.clients[0]
	c.session.expectedReplySize = 0
	for index := range requestCount {
		s.queueOperation(c, routing.PlainWrite, index%slotCount)
	}
	c.session.RunQueue()
	s.runStepsFor(MaxRetryTimeout, 4)
	require.Equal(t, requestCount, s.countExecutedWrites())
	for index := 1; index < requestCount; index++ {
		require.Greater(t, s.operations[index].executionSteps[0], s.operations[index-1].executionSteps[0], "write %d", index)
	}
}
