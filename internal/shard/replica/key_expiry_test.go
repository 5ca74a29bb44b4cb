package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// startFeedLeader returns the only node of one of 64 shards, which has that share of the cluster's pace.
func startFeedLeader(t *testing.T) *testNode {
	n := startTestNodes(t, 1)[0]
	n.options.FeedCapacity, n.options.Settings.ShardCount = kv.MinFeedCapacity, 64
	n.runFor(time.Minute)
	return n
}

// writeExpiringKeys writes 100 new keys in each millisecond.
func (n *testNode) writeExpiringKeys(keyCount int, ttl time.Duration) {
	for index := range keyCount {
		command := kv.Command{Op: kv.OpSet, Keys: [][]byte{fmt.Append(nil, "session:", index)}, Values: [][]byte{nil}, TTL: ttl}
		require.NoError(n.t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
		if index%100 == 0 {
			n.runFor(time.Millisecond)
		}
	}
}

func TestIdleLeaderReportsEachExpiryOnceAndThenWritesNothing(t *testing.T) {
	const keyCount = 30_000
	n := startFeedLeader(t)
	n.writeExpiringKeys(keyCount, time.Second)
	elapsed := n.runUntil(time.Minute, func() bool { return n.state.CountKeys()+n.state.CountUnreportedExpiries() == 0 })
	require.InDelta(t, 5, elapsed.Seconds(), 2)
	lastIndex := n.core.GetStatus().LastIndex
	n.runFor(time.Minute)
	require.Equal(t, lastIndex, n.core.GetStatus().LastIndex)
	require.EqualValues(t, 2*keyCount, n.state.GetFeedStatus().RecordCount)
}

func TestWritesCannotOutrunTheRemovalOfExpiredKeys(t *testing.T) {
	const keyCount = 100_000
	n := startFeedLeader(t)
	n.writeExpiringKeys(keyCount, time.Millisecond)
	require.Less(t, n.state.CountKeys()+n.state.CountUnreportedExpiries(), keyCount/10)
}
