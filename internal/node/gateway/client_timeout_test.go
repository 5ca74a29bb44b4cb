package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// newTwoShardSimulation gives the slots below 100 to node:2, and the others to node:1. Both have answered a write.
func newTwoShardSimulation(t *testing.T, retryTimeout time.Duration) (*simulation, *simulatedClient) {
	s := newSimulation(t, 1)
	reply, _, _ := resp.ParseReply([]byte("*2\r\n*3\r\n:0\r\n:99\r\n*2\r\n+node\r\n:2\r\n*3\r\n:100\r\n:16383\r\n*2\r\n+node\r\n:1\r\n"))
	table, err := routing.ParseTable(reply, "")
	require.NoError(t, err)
	s.backend.options.RetryTimeout, s.backend.shards = retryTimeout, nil
	s.backend.adoptTable(table)
	c := s.clients[0]
	for keySlot, leader := range map[int]string{0: "node:2", 100: "node:1"} {
		s.leader, c.session.expectedReplySize = leader, 0
		s.queueOperation(c, routing.PlainWrite, keySlot)
		c.session.RunQueue()
		s.runFor(time.Second)
	}
	s.leader, c.session.socket.Output = "node:1", nil
	return s, c
}

func TestClientTimeoutReleasesTheRepliesBehindALostLeader(t *testing.T) {
	const timeout = 300 * time.Millisecond
	s, c := newTwoShardSimulation(t, routing.DefaultRetryTimeout)
	s.paused = "node:2"
	c.session.SetTimeout(timeout)
	s.queueOperation(c, routing.DeduplicatedWrite, 0)
	s.queueOperation(c, routing.Read, 0)
	s.queueOperation(c, routing.PlainWrite, 0)
	s.queueOperation(c, routing.PlainWrite, 100)
	c.session.RunQueue()
	s.runFor(timeout - routing.MonitorInterval)
	require.Empty(t, c.listOutcomes())
	s.runFor(routing.MonitorInterval)
	require.Equal(t, []string{"-UNCERTAIN", "-TRYAGAIN", "-TRYAGAIN", "+5"}, c.listOutcomes())
	require.True(t, c.session.IsEmpty())

	// The uncertain write is still in the leader's socket, and executes first.
	c.inputOffset++
	s.queueOperation(c, routing.PlainWrite, 0)
	c.session.RunQueue()
	s.paused, s.leader = "", "node:2"
	s.runFor(timeout)
	require.Equal(t, "+6", c.listOutcomes()[4])
	require.Less(t, s.operations[2].executionSteps[0], s.operations[6].executionSteps[0])
	require.Empty(t, s.operations[4].executionSteps)
	require.Empty(t, s.backend.slotQueues)
}

func TestRetryTimeoutBoundsTheWaitForAPausedLeader(t *testing.T) {
	for _, class := range []routing.Class{routing.PlainWrite, routing.DeduplicatedWrite} {
		s, c := newTwoShardSimulation(t, time.Second)
		s.paused = "node:2"
		for index, expected := range []string{"-UNCERTAIN", "-TRYAGAIN"} {
			c.inputOffset++
			s.queueOperation(c, class, 0)
			c.session.RunQueue()
			s.runFor(time.Second + routing.MonitorInterval)
			require.Equal(t, []string{expected}, c.listOutcomes()[index:], "class %d", class)
		}
	}
}

func TestRepliesOfOtherShardsDoNotProlongTheRetryTimeout(t *testing.T) {
	s, c := newTwoShardSimulation(t, time.Second)
	s.paused = "node:2"
	const stepCount, lateStepCount = 100, 22
	for step := range stepCount {
		c.inputOffset++
		s.queueOperation(c, []routing.Class{routing.Read, routing.PlainWrite}[step%2], step%5)
		s.queueOperation(c, routing.Read, 100)
		c.session.RunQueue()
		if s.runFor(routing.MonitorInterval); step >= stepCount/2 {
			require.GreaterOrEqual(t, len(c.listOutcomes()), 2*(step-lateStepCount), "step %d", step)
		}
	}
}

func TestClientTimeoutEndsARequestToAllShards(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		s, c := newTwoShardSimulation(t, time.Second)
		s.paused = "node:2"
		c.session.SetTimeout(100 * time.Millisecond)
		whole := s.queueOperation(c, routing.PlainWrite, 1<<14)
		whole.fanOut = &fanOut{whole: whole, splitRequest: func() ([]part, mergeFunc) {
			return s.backend.listShardParts([][]byte{[]byte("FLUSH")}), func([]resp.Reply) []byte { return []byte("+OK\r\n") }
		}}
		c.session.RunQueue()
		s.runFor(100 * time.Millisecond)
		require.Equal(t, []string{"-UNCERTAIN"}, c.listOutcomes())
		if isClosed {
			c.session.Close()
		}
		s.paused = ""
		s.runFor(time.Second)
		require.Len(t, c.listOutcomes(), 1)
		require.Empty(t, s.backend.slotQueues)
		require.Empty(t, c.session.timeout.expired)
		require.Zero(t, s.backend.forbiddenWriteCount+c.session.admittedWeight+c.session.keylessCount)
	}
}

func TestClientTimeoutsKeepTheOrderAndExecuteNoRefusedWrite(t *testing.T) {
	outcomeCounts := map[string]int{}
	var tables [4]*routing.Table
	for seed := range uint64(450) {
		s := newSimulation(t, seed)
		if seed%3 == 1 {
			s.moves = &simulatedMoves{t: t, tables: &tables}
			s.backend.requestSlotMap, s.backend.shards = func(string) { s.moves.isMapRequested = true }, nil
			s.backend.adoptTable(s.moves.getTable(0))
		}
		router := s.backend.shards[0].main.router
		if router.UseWriteLinks(nil); seed%3 == 2 {
			s.writeLink = &simulatedWriteLink{writeLinkHost: writeLinkHost{backend: s.backend}, shard: &s.simulatedShard}
			s.link = &simulatedLink{backend: s.backend, shard: &s.simulatedShard}
			router.UseLinks(s.link)
			router.UseWriteLinks(s.writeLink)
		}
		for step := range 8000 {
			if c := s.clients[step/100%len(s.clients)]; step%100 == 0 && !c.session.IsClosed() {
				c.session.SetTimeout(time.Duration(s.random.IntN(8)) * 40 * time.Millisecond)
			}
			s.backend.recordOutages()
			s.runStep(true)
		}
		s.paused = ""
		isWaiting := func(c *simulatedClient) bool { return !c.session.IsEmpty() || len(c.session.timeout.expired) > 0 }
		for (slices.ContainsFunc(s.clients, isWaiting) || s.backend.HasForbiddenWrites()) && s.now < time.Minute {
			s.runStep(false)
		}
		require.Empty(t, s.backend.slotQueues, "seed %d", seed)
		require.Zero(t, s.backend.forbiddenWriteCount, "seed %d", seed)
		for _, c := range s.clients {
			require.NoError(t, s.checkReplies(c, outcomeCounts), "seed %d", seed)
			require.Zero(t, c.session.GetQueuedSize()+c.session.admittedWeight+c.session.writeCount+c.session.routedWriteCount, "seed %d", seed)
		}
	}
	t.Log(outcomeCounts)
	for _, outcome := range []string{"-UNCERTAIN", "-TRYAGAIN", "result"} {
		require.Greater(t, outcomeCounts[outcome], 1000, outcome)
	}
}
