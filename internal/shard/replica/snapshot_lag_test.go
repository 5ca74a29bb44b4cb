package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// beginLaggingTakeover returns a bare majority, whose leader has just released term. Its stored log counts as damaged, so its
// follower needs a snapshot that is not written yet.
func beginLaggingTakeover(t *testing.T, lag time.Duration) (majority []*testNode, leader *testNode, term raft.Term) {
	shard, leader := startShardWithLeader(t)
	follower, cutID := shard[2], shard[2].id
	leader.options.Network = sendFunction(func(message *raft.Message) {
		if message.To != cutID {
			leader.Send(message)
		}
	})
	for leader.writeCount < testKeyCount || leader.snapshots.current != nil || leader.snapshots.adoptedIndex >= leader.core.GetLogBase() {
		offerWrites(leader, leader, 100*time.Millisecond)
	}
	runShard(shard, time.Second)
	leader.logSender.readableIndex = leader.core.GetLogBase()
	cutID, term = shard[1].id, leader.GetStatus().Term
	leader.iterationDuration, follower.iterationDuration = lag, lag
	leader.core.ReleaseLeadership(leader.id, raft.EventReleaseOnHigherTerm)
	return []*testNode{leader, follower}, leader, term
}

func TestLaggingTakeoverCompletesItsSnapshotInOneTerm(t *testing.T) {
	for _, lag := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			shard, leader, term := beginLaggingTakeover(t, lag)
			start := leader.time
			for leader.GetStatus().LeaseRemaining == 0 {
				require.Less(t, leader.time.Sub(start), 2*leader.options.Timing.ElectionTimeout, "time without a lease")
				runShard(shard, lag)
			}
			t.Log(leader.time.Sub(start))
			require.Equal(t, term+1, leader.GetStatus().Term)
		})
	}
}

// The disk completes a job in each iteration, but the state is too large for one election timeout.
func TestEncodingOfASnapshotExtendsATakeoverUnderLag(t *testing.T) {
	shard, leader, term := beginLaggingTakeover(t, 300*time.Millisecond)
	// With such chunks, each job writes one step of the encoder.
	leader.options.SnapshotChunkSize = 1
	runShard(shard, 2*leader.options.Timing.ElectionTimeout)
	require.NotNil(t, leader.snapshots.current)
	require.True(t, leader.core.IsLeader())
	require.Equal(t, term+1, leader.GetStatus().Term)
}
