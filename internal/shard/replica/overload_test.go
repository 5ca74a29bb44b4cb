package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	writeInterval = 10 * time.Millisecond
	// slowIterationDuration lets a node apply half of the writes, because it applies one in each iteration.
	slowIterationDuration = 2 * writeInterval
)

func startShardWithLeader(t *testing.T) (shard []*testNode, leader *testNode) {
	shard = startTestNodes(t, 3)
	runShard(shard, 20*time.Second)
	require.True(t, shard[0].core.IsAcceptingWrites())
	return shard, shard[0]
}

// offerWrites proposes one value in each writeInterval. It returns the number of refusals, and the
// largest size of the values that observed had not applied although it knew them to be committed.
func offerWrites(leader, observed *testNode, duration time.Duration) (refusalCount, maxBacklogSize int) {
	for range duration / writeInterval {
		if err := leader.proposeValue(); err != nil {
			require.ErrorIs(leader.t, err, ErrThrottled)
			refusalCount++
		}
		runShard(leader.shard, writeInterval)
		status := observed.core.GetStatus()
		maxBacklogSize = max(maxBacklogSize, int(status.CommitIndex-status.AppliedIndex)*testValueSize)
	}
	return refusalCount, maxBacklogSize
}

func TestLeaderAdmitsWritesAtApplyRateOfMajority(t *testing.T) {
	const duration = 20 * time.Second
	shard, leader := startShardWithLeader(t)
	shard[1].iterationDuration, shard[2].iterationDuration = slowIterationDuration, slowIterationDuration
	refusalCount, maxBacklogSize := offerWrites(leader, shard[1], duration)
	require.Less(t, maxBacklogSize, int(time.Second/writeInterval)*testValueSize)
	require.InEpsilon(t, int(duration/slowIterationDuration), int(duration/writeInterval)-refusalCount, 0.1, "admitted writes")

	shard[1].iterationDuration, shard[2].iterationDuration = 0, 0
	runShard(shard, 2*leader.options.Timing.HeartbeatInterval)
	refusalCount, _ = offerWrites(leader, shard[1], 2*time.Second)
	require.Zero(t, refusalCount)
}

func TestSlowMinorityCausesNoRefusalAndHasBoundedBacklog(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	shard[2].iterationDuration = 10 * writeInterval
	refusalCount, maxBacklogSize := offerWrites(leader, shard[2], 10*time.Second)
	require.Zero(t, refusalCount)
	require.InEpsilon(t, maxApplyBacklogSize, maxBacklogSize, 0.05)
}

func TestSuccessorWithBacklogServesWithinFewIterations(t *testing.T) {
	const maxIterationCount = 15
	shard, leader := startShardWithLeader(t)
	successor := shard[2]
	successor.iterationDuration = 10 * writeInterval
	offerWrites(leader, successor, 2*time.Second)
	require.Greater(t, successor.core.GetUnappliedSize(), 10*maxIterationCount*applyStepSize)
	require.NoError(t, leader.TransferLeadership(successor.id))
	runShard(shard, maxIterationCount*successor.iterationDuration)
	require.True(t, successor.CheckLease())
}

// TestCommitLatencyIsNoApplyLag keeps more than minApplyLagSize uncommitted for longer than maxApplyDelay.
// request_timeout is long enough for the window to allow that latency.
func TestCommitLatencyIsNoApplyLag(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	leader.options.RequestTimeout = queueDelayDivisor * time.Second
	offerWrites(leader, leader, 5*time.Second)
	setJobDurations(shard, 250*time.Millisecond)
	refusalCount, _ := offerWrites(leader, leader, 5*time.Second)
	require.Zero(t, refusalCount)
}

// TestDiskIsComparedByOperation makes the writes wait for new segments. With jobs of 3 s, such a
// write of the leader takes at least 6 s, which is over five times a job of a follower.
func TestDiskIsComparedByOperation(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	setJobDurations(shard, 650*time.Millisecond)
	leader.jobDuration, leader.options.RequestTimeout = 3*time.Second, time.Hour
	for range 400 {
		if err := leader.proposeValue(); err != nil {
			require.ErrorIs(t, err, ErrThrottled)
		}
		runShard(shard, 100*time.Millisecond)
	}
	require.True(t, leader.IsLeader())

	setJobDurations(shard, 0)
	leader.jobDuration = time.Hour
	runShard(shard, 6*time.Second)
	require.False(t, leader.IsLeader())
	require.True(t, shard[1].IsLeader() || shard[2].IsLeader())
}
