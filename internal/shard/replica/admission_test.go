package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

// outcomeCounts is a WriteWaiter that accepts errors.
type outcomeCounts map[error]int

func (outcomeCounts) PrepareApply() {}

func (c outcomeCounts) CompleteWrite(_ *kv.Result, err error) { c[err]++ }

// proposeUntilError proposes values of 1 KiB, and returns the size that was admitted.
func proposeUntilError(leader *testNode, precedingSize int, waiter WriteWaiter) (admittedSize int, err error) {
	command := kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("key")}, Values: [][]byte{make([]byte, 1<<10)}})
	for ; ; admittedSize += len(command) {
		if err := leader.ProposeWrite(&writepolicy.Write{Command: command, PrecedingSize: precedingSize}, waiter); err != nil {
			return admittedSize, err
		}
	}
}

// runBulkLoad keeps the window full, and returns the size that was admitted.
func runBulkLoad(leader *testNode, duration time.Duration) (totalSize int) {
	for range duration / writeInterval {
		size, err := proposeUntilError(leader, smallSenderSize, leader)
		require.ErrorIs(leader.t, err, ErrThrottled)
		totalSize += size
		runShard(leader.shard, writeInterval)
	}
	return totalSize
}

func setJobDurations(shard []*testNode, duration time.Duration) {
	for _, n := range shard {
		n.jobDuration = duration
	}
}

func TestWindowGrowsWithCommitsAndIsMinimalAfterIdlePeriod(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	setJobDurations(shard, 5*time.Millisecond)
	for range 2 {
		require.InEpsilon(t, minWindowSize, runBulkLoad(leader, writeInterval), 0.05)
		runBulkLoad(leader, time.Second)
		require.Greater(t, leader.core.GetBacklogSize(), 8*minWindowSize)
		runShard(shard, time.Second)
	}
}

func TestTimedOutWritesKeepTheWindowClosed(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	setJobDurations(shard, time.Hour)
	outcomes := outcomeCounts{}
	_, err := proposeUntilError(leader, smallSenderSize, outcomes)
	require.ErrorIs(t, err, ErrThrottled)
	size, err := proposeUntilError(leader, 0, outcomes)
	require.ErrorIs(t, err, ErrThrottled)
	require.InEpsilon(t, reserveSize, size, 0.05, "size admitted from small senders")

	runShard(shard, leader.options.RequestTimeout+writeInterval)
	require.Positive(t, outcomes[ErrUncertain])
	require.ErrorIs(t, leader.proposeValue(), ErrOverloaded)

	setJobDurations(shard, 0)
	runShard(shard, 100*time.Millisecond)
	require.Positive(t, runBulkLoad(leader, writeInterval))
}

func TestSteadyLoadIsNotThrottledAboveTargetLatency(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	leader.options.RequestTimeout = 1500 * time.Millisecond
	offerWrites(leader, leader, 5*time.Second)
	setJobDurations(shard, 100*time.Millisecond)
	throttledCount, _ := offerWrites(leader, leader, 5*time.Second)
	require.Zero(t, throttledCount)
}

func TestLateCommitOfLargeWriteDelaysOnlyTheNextLargeWrite(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	command := kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("key")}, Values: [][]byte{make([]byte, kv.MaxValueSize)}})
	commitLargeWrite := func() {
		require.NoError(t, leader.ProposeCommand(command, leader))
		require.ErrorIs(t, leader.ProposeCommand(command, leader), ErrThrottled)
		for leader.writes.waiters.GetLength() > 0 {
			runShard(shard, time.Millisecond)
		}
	}
	setJobDurations(shard, 100*time.Millisecond)
	commitLargeWrite()
	require.ErrorIs(t, leader.ProposeCommand(command, leader), ErrThrottled)
	require.NoError(t, leader.proposeValue())
	runShard(shard, leader.options.RequestTimeout-leader.getMaxLatency())
	commitLargeWrite()
}
