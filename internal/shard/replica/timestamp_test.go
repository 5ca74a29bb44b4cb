package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	testWallTime = 1_800_000_000_000
	testYear     = 365 * 24 * time.Hour
)

// startTimestampedShard returns a shard whose first node leads. The wall clock of each node is ahead by its element of offsets.
func startTimestampedShard(t *testing.T, offsets []time.Duration) []*testNode {
	shard := startTestNodes(t, len(offsets))
	for index, n := range shard {
		n.options.FeedCapacity = kv.DefaultFeedCapacity
		n.options.GetWallTime = func() kv.WallTime {
			return testWallTime + kv.WallTime((time.Duration(n.time) + offsets[index]).Milliseconds())
		}
	}
	runShard(shard, 30*time.Second)
	require.True(t, shard[0].core.IsLeader())
	return shard
}

// measureTimestampError writes, and returns by how much the timestamp is ahead of the true time of that write.
func measureTimestampError(t *testing.T, shard []*testNode) time.Duration {
	leader := shard[0]
	previous, trueTime := leader.state.GetTimestamp(), time.UnixMilli(testWallTime).Add(time.Duration(leader.time))
	require.NoError(t, leader.proposeValue())
	runShard(shard, 2*time.Second)
	require.Greater(t, leader.state.GetTimestamp(), previous)
	for _, follower := range shard[1:] {
		require.Equal(t, leader.state.GetTimestamp(), follower.state.GetTimestamp())
	}
	return leader.state.GetTimestamp().GetTime().Sub(trueTime)
}

func TestTimestampsFollowTheLeadersClockWithinASecondOfTheMedian(t *testing.T) {
	for name, test := range map[string]struct {
		offsets          []time.Duration
		minimum, maximum time.Duration
	}{
		"exact clocks":           {[]time.Duration{0, 0, 0}, 0, 2 * time.Millisecond},
		"leader slightly ahead":  {[]time.Duration{300 * time.Millisecond, 0, 0}, 300 * time.Millisecond, 302 * time.Millisecond},
		"leader a year ahead":    {[]time.Duration{testYear, 0, 0}, 0, time.Second},
		"leader a year behind":   {[]time.Duration{-testYear, 0, 0}, -1100 * time.Millisecond, 0},
		"follower a year ahead":  {[]time.Duration{0, testYear, 0}, 0, 2 * time.Millisecond},
		"follower a year behind": {[]time.Duration{0, -testYear, 0}, 0, 2 * time.Millisecond},
		"two of five ahead":      {[]time.Duration{testYear, testYear, 0, 0, 0}, 0, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			shard := startTimestampedShard(t, test.offsets)
			for range 3 {
				actual := measureTimestampError(t, shard)
				require.GreaterOrEqual(t, actual, test.minimum)
				require.LessOrEqual(t, actual, test.maximum)
			}
		})
	}
}

func TestTimestampsIncreaseAcrossStepsOfAllClocks(t *testing.T) {
	offsets := make([]time.Duration, 3)
	shard := startTimestampedShard(t, offsets)
	measureTimestampError(t, shard)
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		offsets[0], offsets[1], offsets[2] = offset, offset, offset
		runShard(shard, 3*time.Second)
		require.InDelta(t, time.Hour, measureTimestampError(t, shard), float64(10*time.Second))
	}
}

// measureSequencedTimestampError returns by how much the timestamp is ahead of the true time after an entry that is stamped a year ahead.
// The machine service stamps an entry with its own reading of the wall clock, which may have stepped since the leader's last.
func measureSequencedTimestampError(t *testing.T) time.Duration {
	shard := startTimestampedShard(t, make([]time.Duration, 3))
	leader := shard[0]
	measureTimestampError(t, shard)
	wallTime := leader.options.GetWallTime()
	_, err := leader.core.ProposeEntry(leader.Now(), kv.AppendWallTime(nil, wallTime+kv.WallTime(testYear.Milliseconds())))
	require.NoError(t, err)
	runShard(shard, time.Second)
	return time.Duration(leader.state.GetTimestamp().GetMilliseconds()-int64(wallTime)) * time.Millisecond
}

func TestStateLimitsTheWallTimeOfASequencedEntry(t *testing.T) {
	actual := measureSequencedTimestampError(t)
	require.GreaterOrEqual(t, actual, time.Duration(0))
	require.LessOrEqual(t, actual, time.Second)
}

func TestIdleLeaderCommitsAnEntryOnlyWhenAReaderAsks(t *testing.T) {
	shard := startTimestampedShard(t, make([]time.Duration, 3))
	leader := shard[0]
	measureTimestampError(t, shard)
	lastIndex := leader.core.GetLastPosition().Index
	runShard(shard, 10*time.Second)
	require.Equal(t, lastIndex, leader.core.GetLastPosition().Index)

	for range 100 {
		leader.RefreshTimestamp()
		runShard(shard, 10*time.Millisecond)
	}
	require.Equal(t, lastIndex+5, leader.core.GetLastPosition().Index)
	require.InDelta(t, int64(leader.options.GetWallTime()), leader.state.GetTimestamp().GetMilliseconds(), float64(resolveInterval.Milliseconds()))

	carried := leader.state.GetTimestamp() + kv.Timestamp(testYear.Microseconds())
	leader.ResolveTimestamp(carried)
	runShard(shard, 100*time.Millisecond)
	require.Equal(t, carried+1, leader.state.GetTimestamp())
}

func TestTimestampOutlastsASnapshotAndANewEpoch(t *testing.T) {
	offsets := []time.Duration{time.Hour}
	shard := startTimestampedShard(t, offsets)
	n := shard[0]
	measureTimestampError(t, shard)
	previous := n.state.GetTimestamp()
	offsets[0] = 0
	require.NoError(t, n.requestFence(Leadership{}))
	require.NoError(t, n.StartEpoch(1, raft.Membership{{ID: 1}}, nil, 0, nil))
	runShard(shard, 30*time.Second)
	n.Close()
	n.options.Store.Close()
	n.startProcess()
	runShard(shard, 30*time.Second)
	require.Equal(t, previous+1, n.state.GetTimestamp(), "the start of the new history is the only entry with a stamp")
}

func TestDelayedResponsesDoNotHoldTheTimestampsBack(t *testing.T) {
	shard := startTimestampedShard(t, make([]time.Duration, 3))
	leader := shard[0]
	measureTimestampError(t, shard)
	require.NoError(t, leader.proposeValue())
	for len(leader.inbox) == 0 {
		runShard(shard, time.Millisecond)
	}
	leader.iterationDuration = 2 * time.Second
	runShard(shard, leader.iterationDuration)
	leader.iterationDuration = 0
	require.InDelta(t, 0, measureTimestampError(t, shard), float64(2*time.Millisecond))
}
