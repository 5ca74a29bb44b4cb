package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// slowJobDuration is below the request_timeout of a testNode, and two such jobs in series are above it.
const slowJobDuration = 600 * time.Millisecond

// proposeLargeWrite proposes a value that fits no segment of a new log, and does not extend the timeout.
func proposeLargeWrite(leader *testNode) outcomeCounts {
	return proposeValue(leader, sizePerTimeout-1024)
}

func proposeValue(leader *testNode, size int) outcomeCounts {
	outcomes := outcomeCounts{}
	command := kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("key")}, Values: [][]byte{make([]byte, size)}}
	require.NoError(leader.t, leader.ProposeCommand(kv.AppendCommand(nil, &command), outcomes))
	return outcomes
}

func TestWriteWaitsWhileMajorityPreparesSegments(t *testing.T) {
	for name, jobDurations := range map[string][]time.Duration{
		"all slow":                   {slowJobDuration, slowJobDuration, slowJobDuration},
		"slow leader is necessary":   {slowJobDuration, 0, time.Hour},
		"slow follower is necessary": {0, slowJobDuration, time.Hour},
	} {
		shard, leader := startShardWithLeader(t)
		for index, n := range shard {
			n.jobDuration = jobDurations[index]
		}
		outcomes := proposeLargeWrite(leader)
		runShard(shard, leader.options.RequestTimeout+writeInterval)
		require.Empty(t, outcomes, name)
		runShard(shard, 5*slowJobDuration)
		require.Equal(t, outcomeCounts{nil: 1}, outcomes, name)
	}
}

func TestDiskProgressOfMinorityDoesNotExtendTimeout(t *testing.T) {
	for workingIndex := range 2 {
		shard, leader := startShardWithLeader(t)
		setJobDurations(shard, time.Hour)
		shard[workingIndex].jobDuration = slowJobDuration / 2
		outcomes := proposeLargeWrite(leader)
		runShard(shard, leader.options.RequestTimeout)
		require.Equal(t, outcomeCounts{ErrUncertain: 1}, outcomes)
	}
}

func TestWriteIsAnsweredWithinTimeoutOfStall(t *testing.T) {
	for stallDelay := time.Duration(0); stallDelay < 2*slowJobDuration; stallDelay += slowJobDuration / 4 {
		shard, leader := startShardWithLeader(t)
		setJobDurations(shard, slowJobDuration)
		outcomes := proposeLargeWrite(leader)
		runShard(shard, stallDelay)
		setJobDurations(shard, time.Hour)
		runShard(shard, leader.options.RequestTimeout+writeInterval)
		require.Equal(t, outcomeCounts{ErrUncertain: 1}, outcomes, "stall after %v", stallDelay)
	}
}

func TestTimeoutGrowsWithSizeOfWrite(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	setJobDurations(shard, time.Hour)
	outcomes := proposeValue(leader, kv.MaxValueSize)
	runShard(shard, 4*leader.options.RequestTimeout)
	require.Empty(t, outcomes)
	runShard(shard, leader.options.RequestTimeout+writeInterval)
	require.Equal(t, outcomeCounts{ErrUncertain: 1}, outcomes)
}

func TestLargestWriteIsAnsweredWithinItsTimeoutDespiteEarlierProgress(t *testing.T) {
	for stallDelay := time.Duration(0); stallDelay < 3*slowJobDuration; stallDelay += slowJobDuration / 4 {
		shard, leader := startShardWithLeader(t)
		setJobDurations(shard, slowJobDuration)
		outcomes := proposeValue(leader, kv.MaxValueSize)
		runShard(shard, stallDelay)
		setJobDurations(shard, time.Hour)
		runShard(shard, 5*leader.options.RequestTimeout+writeInterval-stallDelay)
		require.Equal(t, outcomeCounts{ErrUncertain: 1}, outcomes, "stall after %v", stallDelay)
	}
}

func TestWriteWaitsWhileEarlierWritesCommit(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	setJobDurations(shard, slowJobDuration)
	outcomes := outcomeCounts{}
	command := kv.AppendCommand(nil, &kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("key")}})
	for range 2 {
		require.NoError(t, leader.ProposeCommand(command, outcomes))
		runShard(shard, writeInterval)
	}
	runShard(shard, 3*slowJobDuration)
	require.Equal(t, outcomeCounts{nil: 2}, outcomes)
}

func TestProgressDoesNotKeepWriteOfDeposedLeaderWithStoppedClocks(t *testing.T) {
	shard, isClockRunning := startProbedShard(t, 3)
	leader := shard[0]
	leader.options.RequestTimeout = time.Hour
	outcomes := proposeLargeWrite(leader)
	runShard(shard[:1], leader.options.Timing.ElectionTimeout)
	require.Empty(t, outcomes)
	*isClockRunning = false
	leader.runIteration()
	require.Equal(t, outcomeCounts{ErrUncertain: 1}, outcomes)
}

func TestCommitBetweenTwoSlowRoundTripsIsProgress(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	for _, follower := range shard[1:] {
		follower.iterationDuration = 400 * time.Millisecond
	}
	outcomes := proposeValue(leader, 1)
	runShard(shard, 3*time.Second)
	require.Equal(t, outcomeCounts{nil: 1}, outcomes)
}

func TestWriteOutlastsAPauseOfTheLeader(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	for range 2 {
		outcomes := proposeValue(leader, 1)
		leader.time = leader.time.Add(2 * leader.options.RequestTimeout)
		runShard(shard[1:], 2*leader.options.RequestTimeout)
		runShard(shard, leader.options.RequestTimeout)
		require.Equal(t, outcomeCounts{nil: 1}, outcomes)
	}
}

func TestRepeatedPausesDoNotExtendTheTimeoutOfAStalledShard(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	setJobDurations(shard, time.Hour)
	leader.iterationDuration = leader.options.RequestTimeout
	outcomes := proposeValue(leader, 1)
	runShard(shard, 2*leader.options.RequestTimeout)
	require.Equal(t, outcomeCounts{ErrUncertain: 1}, outcomes)
}
