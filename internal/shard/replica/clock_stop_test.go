package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// startProbedShard returns a shard whose first node holds the lease, and the result of that node's clock probe.
func startProbedShard(t *testing.T, nodeCount int) (shard []*testNode, isClockRunning *bool) {
	shard, isClockRunning = startTestNodes(t, nodeCount), new(true)
	shard[0].options.IsClockRunning = func() bool { return *isClockRunning }
	runShard(shard, time.Second)
	require.True(t, shard[0].CheckLease())
	return shard, isClockRunning
}

func TestOneObservationOfStoppedClocksVoidsTheLease(t *testing.T) {
	for name, observeClock := range map[string]func(*testNode){
		"first read": func(n *testNode) { require.False(t, n.CheckLease()) },
		"timer":      func(n *testNode) { n.Process() },
	} {
		shard, isClockRunning := startProbedShard(t, 3)
		*isClockRunning = false
		observeClock(shard[0])
		*isClockRunning = true
		shard[0].Process()
		require.False(t, shard[0].CheckLease(), name)
		runShard(shard, time.Second)
		require.True(t, shard[0].CheckLease(), name)
	}
}

func TestRoundSentBeforeClocksResumeYieldsNoLease(t *testing.T) {
	for _, isRunningAtSend := range []bool{true, false} {
		shard, isClockRunning := startProbedShard(t, 3)
		leader := shard[0]
		runShard(shard, 100*time.Millisecond)
		round, err := leader.core.RequestRound()
		require.NoError(t, err)
		for _, *isClockRunning = range []bool{isRunningAtSend, false, true} {
			leader.Process()
		}
		shard[1].runIteration()
		leader.runIteration()
		require.Equal(t, round, leader.core.GetConfirmedRound())
		require.False(t, leader.CheckLease())
	}
}

type writeErrorRecorder struct{ err error }

func (*writeErrorRecorder) PrepareApply() {}

func (w *writeErrorRecorder) CompleteWrite(_ *kv.Result, err error) { w.err = err }

func TestWriteEndsWhenLeaderStepsDownWithStoppedClocks(t *testing.T) {
	shard, isClockRunning := startProbedShard(t, 3)
	leader, waiter := shard[0], &writeErrorRecorder{}
	runShard(shard[:1], 6500*time.Millisecond)
	*isClockRunning = false
	require.NoError(t, leader.ProposeCommand(kv.AppendCommand(nil, &kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{{'k'}}, Amount: 1}), waiter))
	for range 2 * time.Second / stoppedClockStep {
		leader.runIteration()
	}
	require.False(t, leader.core.IsLeader())
	require.ErrorIs(t, waiter.err, ErrUncertain)
}

func TestLogTimeOfASingleNodeIgnoresSteps(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Second, 25 * time.Hour, -time.Second} {
		shard, _ := startProbedShard(t, 1)
		leader := shard[0]
		start := leader.core.GetLogTime(leader.Now())
		leader.time = leader.time.Add(step)
		leader.runFor(0)
		require.Equal(t, start, leader.core.GetLogTime(leader.Now()), "step %v", step)
		leader.runFor(2 * time.Second)
		start = leader.core.GetLogTime(leader.Now())
		leader.runFor(time.Minute)
		require.InDelta(t, 60/1.005, time.Duration(leader.core.GetLogTime(leader.Now())-start).Seconds(), 0.001)
	}
}

func TestResponseThatAdvancesAStoppedClockCountsAsRecent(t *testing.T) {
	shard, isClockRunning := startProbedShard(t, 3)
	leader := shard[0]
	runShard(shard, 100*time.Millisecond)
	*isClockRunning = false
	startTime := leader.clock.Now().Raw
	for _, elapsed := range []time.Duration{0, 6 * time.Second} {
		_, err := leader.core.RequestRound()
		require.NoError(t, err)
		leader.Process()
		shard[1].time = shard[1].time.Add(elapsed)
		shard[1].runIteration()
		leader.runIteration()
	}
	now := leader.clock.Now()
	require.GreaterOrEqual(t, now.Raw.Sub(startTime), 6*time.Second)
	require.True(t, leader.core.AppendVoterViews(nil, now)[0].IsResponsive)
}
