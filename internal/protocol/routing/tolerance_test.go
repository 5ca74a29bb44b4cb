package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newFakeCluster(t *testing.T) (*Tolerance, []*fakeShard) {
	tolerance, shards := new(Tolerance), make([]*fakeShard, 32)
	for index := range shards {
		shards[index] = newFakeShard(t, readDeadline)
		shards[index].router.tolerance = tolerance
		tolerance.addRouter()
	}
	return tolerance, shards
}

func runAllReads(shards []*fakeShard, duration time.Duration) {
	for range duration / time.Millisecond {
		for _, s := range shards {
			s.runReads(time.Millisecond)
		}
	}
}

func TestSaturatedClusterSendsNoReadToAnIdleReplica(t *testing.T) {
	_, shards := newFakeCluster(t)
	for _, s := range shards[1:] {
		for _, node := range s.nodes {
			node.serviceTime = 6 * time.Millisecond
		}
	}
	runAllReads(shards, 2*time.Second)
	shards[0].leader.serviceTime = 2 * time.Millisecond
	runAllReads(shards, 2*time.Second)
	require.Empty(t, shards[0].router.fallback.candidates)
}

func TestReadsLeaveTwoSlowMachinesOfFive(t *testing.T) {
	_, shards := newFakeCluster(t)
	runAllReads(shards, time.Second)
	slowShards := shards[:2*len(shards)/5]
	for _, s := range slowShards {
		s.leader.roundTrip = 150 * time.Millisecond
	}
	runAllReads(shards, 2*time.Second)
	for _, s := range slowShards {
		require.Less(t, s.getMaxLatency(s.requests...), maxReadGap)
	}
}

func TestShardsThatAreAllLateAtTimesKeepReadsAtTheirLeaders(t *testing.T) {
	tolerance, shards := newFakeCluster(t)
	random := rand.New(rand.NewPCG(1, 0))
	// runShards starts a pause of each leader with pauseProbability in each millisecond.
	runShards := func(duration time.Duration, pauseProbability float64) {
		for range duration / time.Millisecond {
			for _, s := range shards {
				if random.Float64() < pauseProbability {
					s.pauseNode(s.leader, 40*time.Millisecond)
				}
				s.runReads(time.Millisecond)
			}
		}
	}
	runShards(5*time.Second, 0.003)
	readCount, replicaReadCount := 0, 0
	for _, s := range shards {
		readCount += len(s.requests)
		for _, replica := range s.nodes[1:] {
			replicaReadCount += replica.requestCount
		}
	}
	require.Less(t, replicaReadCount, readCount/50)

	// Afterwards, detection is as quick as before, even for all leaders at once.
	runShards(10*time.Second, 0)
	for _, s := range shards {
		s.pauseNode(s.leader, time.Hour)
	}
	runShards(time.Second, 0)
	for _, s := range shards {
		require.Less(t, s.getMaxLatency(s.requests[len(s.requests)-1000:]...), maxReadGap/2)
	}
	require.Zero(t, tolerance.excess)
}
