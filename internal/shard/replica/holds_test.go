package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const testLimit = 1_000_000

// openHolds opens holdCount holds of 1 on the key "card", which are all due after duration.
func (n *testNode) openHolds(holdCount int, duration time.Duration) {
	deadline := n.core.GetLogTime(n.Now()).AddDuration(duration)
	for index := range holdCount {
		command := kv.Command{
			Op: kv.OpAuthorize, Keys: [][]byte{[]byte("card")}, KeyOptions: []kv.KeyOption{{HasInitial: true, InitialValue: testLimit}},
			Amount: 1, RequestID: fmt.Append(nil, index), Retention: time.Hour, TTL: time.Duration(deadline - n.core.GetLogTime(n.Now())),
		}
		require.NoError(n.t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
		if index%100 == 0 {
			runShard(n.shard, 10*time.Millisecond)
		}
	}
	runShard(n.shard, 100*time.Millisecond)
	require.Equal(n.t, holdCount, n.state.CountOpenHolds())
}

func (n *testNode) requireBalance(expected int) {
	actual, _ := n.state.GetValue([]byte("card"))
	require.Equal(n.t, fmt.Sprint(expected), string(actual))
}

func TestIdleLeaderReleasesEachDueHoldOnceInBoundedSteps(t *testing.T) {
	const holdCount, duration, maxReleaseCommandSize = 20_000, 10 * time.Second, 32
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	n.openHolds(holdCount, duration)
	n.runFor(duration - 3*time.Second)
	n.requireBalance(testLimit - holdCount)

	logSize, openCount := 0, holdCount
	n.options.OnApply = func(entry *raft.Entry) { logSize += len(entry.Data) }
	n.runUntil(2*time.Second, func() bool {
		require.Less(t, openCount-n.state.CountOpenHolds(), holdCount/10, "releases in one step")
		openCount = n.state.CountOpenHolds()
		return openCount == 0
	})
	n.requireBalance(testLimit)
	n.runFor(time.Minute)
	require.LessOrEqual(t, logSize, holdCount*maxReleaseCommandSize)
}

func TestShardReleasesItsShareOfTheClusterRateAndThenCatchesUp(t *testing.T) {
	const holdCount, shardCount, duration = 20_000, 100, 10 * time.Second
	const shardRate = clusterReleaseRate / shardCount
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	n.openHolds(holdCount, duration)
	n.options.Settings.ShardCount = shardCount
	n.runUntil(2*duration, func() bool { return n.state.CountOpenHolds() < holdCount })
	n.runFor(2 * time.Second)
	require.InEpsilon(t, 2*shardRate, holdCount-n.state.CountOpenHolds(), 0.25)
	n.runFor(holdCount / shardRate * time.Second * 2 / 3)
	n.requireBalance(testLimit)
}

func TestRestartedLeaderReleasesHoldsOnTime(t *testing.T) {
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	n.openHolds(1, 50*time.Second)
	n.runFor(45 * time.Second)
	n.Close()
	n.memory.Kill()
	n.startProcess()
	n.runUntil(time.Minute, n.core.IsAcceptingWrites)
	n.runFor(4 * time.Second)
	n.requireBalance(testLimit - 1)
	n.runFor(3 * time.Second)
	n.requireBalance(testLimit)
}

func TestImportOfHoldsRaisesTheFeatureVersion(t *testing.T) {
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	n.openHolds(1, time.Hour)
	snapshot := n.state.BeginSnapshot()
	defer snapshot.Close()
	chunk, _ := snapshot.AppendChunk(nil)
	target := &Import{store: n.options.Store, metadata: n.core.DescribeApplied(), state: n.newState()}
	defer target.Close()
	target.metadata.Registry.FeatureVersion = raft.FeatureVersionBase
	require.NoError(t, target.AddChunk(chunk))
	require.Equal(t, kv.AuthorizationVersion, target.metadata.Registry.FeatureVersion)
}
