package routing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// smallClientInterval is the time between the requests of one of 2,000 clients to one shard, at peak load.
const smallClientInterval = 300 * time.Millisecond

func (s *fakeSocket) pollLeaderWait(suspected string, deadline time.Duration) {
	switch leader := s.shard.leader; {
	case s.node == leader:
		s.sendReply(resp.Reply{Kind: resp.KindSimpleString, Bytes: []byte("OK")}, 0)
	case leader.address != suspected:
		s.sendReply(resp.Reply{Kind: resp.KindBulk, Bytes: []byte(leader.address)}, 0)
	case s.shard.now >= deadline:
		s.sendReply(resp.Reply{Kind: resp.KindError, Bytes: []byte("TRYAGAIN no other leader")}, 0)
	default:
		s.shard.scheduleEvent(s.shard.now+time.Millisecond, func() { s.pollLeaderWait(suspected, deadline) })
	}
}

func (s *fakeShard) runSmallClient(requestCount int) {
	for range requestCount {
		s.submitRequest(Read)
		s.advanceClock(smallClientInterval)
	}
}

func (s *fakeShard) countCommands(prefix string) (commandCount int) {
	for _, node := range s.nodes {
		for _, socket := range node.sockets {
			for _, name := range socket.commandNames {
				if strings.HasPrefix(name, prefix) {
					commandCount++
				}
			}
		}
	}
	return commandCount
}

func TestSmallClientAddsFewProbesToAnOverload(t *testing.T) {
	const requestCount = 200
	s := newFakeShard(t, DefaultRetryTimeout)
	s.hasLeaderWait = true
	s.runSmallClient(10)
	for _, node := range s.nodes {
		node.roundTrip, node.requestDelay = 5*time.Millisecond, 250*time.Millisecond
	}
	s.runSmallClient(requestCount)
	require.Less(t, s.countCommands("READONLY")+s.countCommands("CLUSTER"), requestCount/3)
	require.Less(t, s.countCommands("EXISTS"), requestCount)
}

func TestSearchAwaitsTheElectionWithoutPolling(t *testing.T) {
	for name, loseNode := range map[string]func(*fakeShard, *fakeNode){
		"kill":  (*fakeShard).killNode,
		"pause": func(s *fakeShard, node *fakeNode) { s.pauseNode(node, time.Hour) },
	} {
		for second := 1; second < 5; second++ {
			for _, electionTime := range []time.Duration{time.Second, 1400 * time.Millisecond, 10 * time.Second} {
				t.Run(fmt.Sprint(name, second, electionTime), func(t *testing.T) {
					s := newFakeShard(t, DefaultRetryTimeout)
					s.hasLeaderWait = true
					s.submitRequest(DeduplicatedWrite)
					s.runSmallClient(3)
					for _, budget := range []*attemptBudget{&s.router.fallback.replicaBudget, &s.router.search.suspectedBudget} {
						budget.computeDelay(s.now, s.router.countResults())
						budget.exhaustBalance(s.now)
					}
					loseNode(s, s.nodes[second])
					loseNode(s, s.leader)
					read, write := s.submitRequest(Read), s.submitRequest(DeduplicatedWrite)
					s.advanceClock(electionTime)
					s.leader = s.nodes[second%4+1]
					s.advanceClock(maxRetryDelay)
					require.Less(t, s.getMaxLatency(read), outageDelay+maxReadGap)
					require.Same(t, s.leader, write.answeringNode)
					require.LessOrEqual(t, s.countCommands("EXISTS"), 3)
					require.LessOrEqual(t, s.countCommands("CLUSTER"), 2+4*int(electionTime.Seconds()))
				})
			}
		}
	}
}

func TestRefusedRequestIsResentWithinTheBudget(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.hasLeaderWait, s.leader.isOverloaded = true, true
	write := s.submitRequest(DeduplicatedWrite)
	s.advanceClock(4 * time.Second)
	require.Less(t, write.attemptCount, 50)
	s.leader.isOverloaded = false
	s.advanceClock(maxBudgetRetryDelay + maxRetryDelay)
	require.Same(t, s.leader, write.answeringNode)
}

func TestJitterSeparatesClientsThatFailTogether(t *testing.T) {
	var bucketCounts [5]int
	for now := time.Hour; now < time.Hour+time.Millisecond; now += time.Microsecond {
		bucketCounts[(time.Second-addJitter(time.Second, now))/(100*time.Millisecond)]++
	}
	for _, actual := range bucketCounts {
		require.InDelta(t, 200, actual, 50)
	}
}

func TestReadsLeaveSlowReplicasForASlowerLeader(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.runSmallClient(10)
	s.pauseNode(s.leader, 2*time.Second)
	s.runSmallClient(3)
	for _, node := range s.nodes {
		node.roundTrip = 15 * time.Millisecond
	}
	s.leader.roundTrip = 100 * time.Millisecond
	s.runSmallClient(100)
	replicaReadCount := 0
	for _, read := range s.requests[20:] {
		if read.answeringNode != s.leader {
			replicaReadCount++
		}
	}
	require.Less(t, replicaReadCount, 15)
}

// A shard gets these counts from each of 2,000 clients. They exclude the renewals of leases and deadlines, which fakeShard does not offer.
func TestSmallClientBoundsItsConnectionsAndCommands(t *testing.T) {
	const periodCount, readsPerWrite = 10, 16
	s := newFakeShard(t, DefaultRetryTimeout)
	s.hasLeaderWait = true
	runPeriods := func() (socketCount, commandCount int) {
		for range periodCount {
			s.submitRequest(DeduplicatedWrite)
			s.runSmallClient(readsPerWrite)
		}
		for _, node := range s.nodes {
			socketCount += len(node.sockets)
		}
		return socketCount, s.countCommands("") - len(s.requests)
	}
	healthySocketCount, healthyCommandCount := runPeriods()
	require.Equal(t, 2, healthySocketCount)
	require.LessOrEqual(t, healthyCommandCount, 1)

	s.pauseNode(s.leader, 2*time.Second)
	pausedSocketCount, pausedCommandCount := runPeriods()
	require.LessOrEqual(t, pausedSocketCount-healthySocketCount, 5)
	require.LessOrEqual(t, pausedCommandCount-healthyCommandCount, 25)

	socketCount, commandCount := runPeriods()
	require.Equal(t, pausedSocketCount, socketCount)
	require.Equal(t, pausedCommandCount, commandCount)
	require.Less(t, s.getMaxLatency(s.requests...), 2*time.Second+MonitorInterval)
}
