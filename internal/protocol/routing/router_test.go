package routing

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	readDeadline = 2 * time.Second
	maxReadGap   = 100 * time.Millisecond
)

func TestReadsContinueWhileTwoNodesAreLost(t *testing.T) {
	for name, loseNode := range map[string]func(*fakeShard, *fakeNode){
		"kill":  (*fakeShard).killNode,
		"pause": func(s *fakeShard, node *fakeNode) { s.pauseNode(node, time.Hour) },
		"delay": func(_ *fakeShard, node *fakeNode) { node.roundTrip = 150 * time.Millisecond },
	} {
		for second := 1; second < 5; second++ {
			for _, secondDelay := range []time.Duration{0, time.Second} {
				t.Run(fmt.Sprint(name, second, secondDelay), func(t *testing.T) {
					s := newFakeShard(t, readDeadline)
					s.runReads(time.Second)
					loseNode(s, s.leader)
					reads := s.runReads(secondDelay)
					loseNode(s, s.nodes[second])
					reads = append(reads, s.runReads(maxReadGap)...)
					require.Equal(t, fakeRoundTrip, s.getMaxLatency(s.runReads(10*time.Second)...))
					require.Less(t, s.getMaxLatency(reads...), maxReadGap/2)
				})
			}
		}
	}
}

func TestReadsLeaveKilledNodesWithoutWaitingForACheck(t *testing.T) {
	for second := 1; second < 5; second++ {
		s := newFakeShard(t, readDeadline)
		s.runReads(time.Second)
		s.killNode(s.nodes[second])
		s.killNode(s.leader)
		require.Less(t, s.getMaxLatency(s.runReads(time.Second)...), minCheckInterval)
	}
}

func TestReadsReturnToAResumedLeaderOrMoveToANewOne(t *testing.T) {
	for _, leaderIndex := range []int{0, 1, 2} {
		s := newFakeShard(t, readDeadline)
		s.runReads(time.Second)
		s.pauseNode(s.leader, 2*time.Second)
		reads := s.runReads(1900 * time.Millisecond)
		s.leader = s.nodes[leaderIndex]
		reads = append(reads, s.runReads(time.Second)...)
		require.Less(t, s.getMaxLatency(reads...), maxReadGap)
		require.Same(t, s.leader, reads[len(reads)-1].answeringNode)
		require.Nil(t, s.router.reads.replica)

		s.advanceClock(idleTimeout)
		require.Len(t, s.router.connections, 1)
	}
}

func TestBurstAfterIdleTimeIsHedgedOnceTheLeaderIsSilent(t *testing.T) {
	s := newFakeShard(t, readDeadline)
	s.submitRequest(Read)
	s.advanceClock(time.Minute)
	s.pauseNode(s.leader, time.Hour)
	for range 3 * MaxWindow {
		s.submitRequest(Read)
	}
	s.advanceClock(time.Second)
	require.Less(t, s.getMaxLatency(s.requests[:10]...), maxReadGap)
	require.Less(t, s.getMaxLatency(s.requests...), SuspicionTimeout+maxReadGap)
}

func TestClientsPreferTheSameReplicaAndDialNoOther(t *testing.T) {
	var chosen []string
	for _, members := range [][]string{{"node0:1", "node1:1", "node2:1", "node3:1", "node4:1"}, {"node4:1", "node3:1", "node2:1", "node1:1"}} {
		s := newFakeShard(t, readDeadline)
		s.router.locator.SetMembers(members)
		s.runReads(time.Second)
		require.Len(t, s.router.connections, 1)
		s.pauseNode(s.leader, time.Hour)
		chosen = append(chosen, s.runReads(time.Second)[0].answeringNode.address)
		require.Len(t, s.router.fallback.candidates, 1)
	}
	require.Equal(t, chosen[0], chosen[1])
}

func TestReadsLeaveAReplicaThatStopsAnswering(t *testing.T) {
	s := newFakeShard(t, readDeadline)
	s.runReads(time.Second)
	s.killNode(s.leader)
	s.runReads(time.Second)[0].answeringNode.isUnready = true
	require.Less(t, s.getMaxLatency(s.runReads(time.Second)...), maxReadGap)
}

func TestReplicasOfAnotherServerReceiveNoRead(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.isRedis = true
	s.runReads(time.Second)
	s.pauseNode(s.leader, time.Second)
	s.getMaxLatency(s.runReads(2 * time.Second)...)
	for _, replica := range s.nodes[1:] {
		require.Zero(t, replica.requestCount)
	}
}

func TestNodeThatAnswersReadsReceivesNoWriteOrScan(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.answersEveryRead = true
	s.killNode(s.leader)
	held := []*fakeRequest{s.submitRequest(PlainWrite), s.submitRequest(Scan)}
	require.Less(t, s.getMaxLatency(s.runReads(10*time.Second)...), maxReadGap)
	s.leader = s.nodes[3]
	s.runReads(maxRelaxedProbeDelay + maxRetryDelay)
	for _, request := range held {
		require.Same(t, s.leader, request.answeringNode)
		require.Equal(t, 1, request.attemptCount)
	}
}

func TestHedgesAddAtMostATenthToAnOverload(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	for _, node := range s.nodes {
		node.serviceTime = 6 * time.Millisecond // all five together serve 833 of 1,000 reads a second
	}
	const seconds = 10
	reads, attemptCount := s.runReads(seconds*time.Second), 0
	for _, read := range reads {
		attemptCount += read.attemptCount
	}
	require.LessOrEqual(t, attemptCount, len(reads)+len(reads)/hedgeCost+(seconds+1)*budgetLifetime)
}

func TestReadsReturnFromOverloadedReplicasToATimelyLeader(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	for _, replica := range s.nodes[1:] {
		replica.serviceTime = 8 * time.Millisecond // all four together serve half of the reads
	}
	s.runReads(time.Second)
	// Each relapse doubles the number of timely probes that the leader needs.
	for range 8 {
		s.pauseNode(s.leader, 50*time.Millisecond)
		s.runReads(400 * time.Millisecond)
	}
	reads := s.runReads(100 * time.Millisecond)
	s.advanceClock(10 * time.Second)
	require.Equal(t, fakeRoundTrip, s.getMaxLatency(reads...))
}

func TestUniformlySlowShardKeepsReadsAtItsLeader(t *testing.T) {
	for _, readInterval := range []time.Duration{time.Millisecond, 700 * time.Millisecond} {
		s := newFakeShard(t, DefaultRetryTimeout)
		for _, node := range s.nodes {
			node.roundTrip = 150 * time.Millisecond
		}
		for range 20_000 {
			s.submitRequest(Read)
			s.advanceClock(readInterval)
		}
		for _, read := range s.requests[10_000:19_000] {
			require.Same(t, s.leader, read.answeringNode)
			require.Equal(t, 1, read.attemptCount)
		}

		for _, node := range s.nodes {
			node.roundTrip = fakeRoundTrip
		}
		s.runReads(2 * time.Second)
		s.pauseNode(s.leader, time.Hour)
		require.Less(t, s.getMaxLatency(s.runReads(time.Second)...), maxReadGap)
	}
}

func TestClientThatLacksCPUTimeSuspectsNoLeader(t *testing.T) {
	s := newFakeShard(t, readDeadline)
	s.timerDelay = 30 * time.Millisecond
	s.runReads(time.Second)
	s.pauseNode(s.leader, 150*time.Millisecond)
	s.runReads(time.Second)
	require.Empty(t, s.router.fallback.candidates)
}

func TestThrottledLeaderRarelyGetsTheReadsBack(t *testing.T) {
	s := newFakeShard(t, readDeadline)
	for range 100 {
		s.runReads(100 * time.Millisecond)
		s.pauseNode(s.leader, 60*time.Millisecond)
	}
	delayed := slices.DeleteFunc(slices.Clone(s.requests), func(read *fakeRequest) bool { return read.latency == fakeRoundTrip })
	require.Less(t, len(delayed), len(s.requests)/50)
}

func TestSlowShardAnswersEveryRequest(t *testing.T) {
	for name, slowNode := range map[string]func(*fakeNode){
		"round trip of 1s":  func(node *fakeNode) { node.roundTrip = time.Second },
		"round trip of 3s":  func(node *fakeNode) { node.roundTrip = 3 * time.Second },
		"only requests, 6s": func(node *fakeNode) { node.requestDelay = 6 * time.Second },
	} {
		for _, leaderIndex := range []int{0, 1} {
			t.Run(fmt.Sprint(name, leaderIndex), func(t *testing.T) {
				s := newFakeShard(t, time.Minute)
				s.leader = s.nodes[leaderIndex]
				for _, node := range s.nodes {
					node.isUnready = true
				}
				slowNode(s.leader)
				requests := []*fakeRequest{s.submitRequest(Read), s.submitRequest(Scan), s.submitRequest(DeduplicatedWrite)}
				s.advanceClock(30 * time.Second)
				s.getMaxLatency(requests...)
			})
		}
	}
}

func TestPausedLeaderKeepsItsPlainWrite(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	s.pauseNode(s.leader, 8*time.Second)
	write := s.submitRequest(PlainWrite)
	s.advanceClock(9 * time.Second)
	s.getMaxLatency(write)
}

func TestBrokenConnectionToALiveLeaderIsReplaced(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.submitRequest(DeduplicatedWrite)
	s.advanceClock(time.Second)
	s.leader.sockets[0].isBroken = true
	write := s.submitRequest(DeduplicatedWrite)
	s.advanceClock(WriteTimeout + SuspicionTimeout)
	s.getMaxLatency(write)
}

// fakeShard also fails the test if a request ends twice, or is used after its end.
func TestEveryRequestEndsOnceUnderRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newFakeShard(t, readDeadline)
		drawDuration := func() time.Duration { return time.Millisecond << random.IntN(12) }
		for range 60 {
			switch node := s.nodes[random.IntN(len(s.nodes))]; random.IntN(8) {
			case 0:
				s.killNode(node)
			case 1:
				s.pauseNode(node, drawDuration())
			case 2:
				s.pauseNode(s.leader, drawDuration())
			case 3:
				node.roundTrip = drawDuration()
			case 4:
				node.isUnready = true
			case 5:
				s.leader = node
			default:
				node.isDown, node.isUnready, node.roundTrip = false, false, fakeRoundTrip
			}
			s.submitRequest(Class(random.IntN(int(PlainWrite) + 1)))
			s.runReads(drawDuration() / 10)
			s.advanceClock(drawDuration() / 10)
		}
		if seed%2 == 0 {
			for _, node := range s.nodes {
				node.isDown, node.isUnready, node.roundTrip = false, false, fakeRoundTrip
			}
			s.advanceClock(DefaultRetryTimeout)
			write, reads := s.submitRequest(PlainWrite), s.runReads(3*time.Second)
			require.Same(t, s.leader, write.answeringNode, "seed %d", seed)
			require.Same(t, s.leader, reads[len(reads)-1].answeringNode, "seed %d", seed)
		}
		s.router.Close(errors.New("closed"))
		s.advanceClock(DefaultRetryTimeout)
		require.False(t, slices.ContainsFunc(s.requests, func(request *fakeRequest) bool { return !request.isEnded }), "seed %d", seed)
		require.Empty(t, s.router.reads.hedges.pending, "seed %d", seed)
		for _, node := range s.nodes {
			require.False(t, slices.ContainsFunc(node.sockets, func(socket *fakeSocket) bool { return !socket.isClosed }), "seed %d", seed)
		}
	}
}

func TestRetiredConnectionsAnswerTheirWritesAndTakeNoMore(t *testing.T) {
	s := newFakeShard(t, readDeadline)
	s.runReads(time.Second)
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	formerSockets, requests := slices.Clone(s.leader.sockets), []*fakeRequest{s.submitRequest(PlainWrite), s.submitRequest(Read)}
	s.router.RetireConnections()
	requests = append(requests, s.submitRequest(PlainWrite), s.submitRequest(Read))
	s.advanceClock(time.Second)
	for _, request := range requests {
		require.Same(t, s.leader, request.answeringNode)
		require.Equal(t, 1, request.attemptCount)
	}
	require.Len(t, formerSockets, 2)
	for _, socket := range formerSockets {
		require.True(t, socket.isClosed)
	}
}
