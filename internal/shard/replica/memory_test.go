package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// These are available sizes under a limit of 16 GiB, whose reserve is 1 GiB.
const normalSize, lowSize, criticalSize, exhaustedSize = 2 << 30, 1 << 30, 400 << 20, 100 << 20

func (n *testNode) setAvailableMemory(size int64) {
	n.SetMemoryLimits([]MemoryLimit{{"host", 64 << 30, 32 << 30}, {"/cgroup", 16 << 30, size}})
}

// writeValues writes through the first node.
func writeValues(t *testing.T, shard []*testNode, valueCount int) {
	for range valueCount {
		require.NoError(t, shard[0].proposeValue())
		runShard(shard, 5*time.Millisecond)
	}
	runShard(shard, time.Second)
}

func startHalfFilledShard(t *testing.T) []*testNode {
	shard := startTestNodes(t, 3)
	runShard(shard, 30*time.Second)
	writeValues(t, shard, testKeyCount/2)
	return shard
}

func TestLowMemoryOfAMajorityStopsGrowth(t *testing.T) {
	for index, expected := range []string{"node 1 is low on memory: 1073741824 of 17179869184 bytes (/cgroup)", "a follower that this shard's majority needs"} {
		shard := startHalfFilledShard(t)
		leader := shard[0]
		setAvailableMemory := func(size int64) {
			shard[index].setAvailableMemory(size)
			shard[2].setAvailableMemory(size)
		}
		setAvailableMemory(lowSize)
		leader.writeCount = 0
		writeValues(t, shard, testKeyCount/2)
		require.NoError(t, leader.CheckMachineMemory(), "overwrites add no data")

		const addedCount = testKeyCount / growthDivisor
		for range addedCount {
			writeValues(t, shard, 1)
			setAvailableMemory(lowSize)
		}
		require.ErrorContains(t, leader.CheckMachineMemory(), expected)

		command := kv.Command{Op: kv.OpDel}
		for keyIndex := range addedCount {
			command.Keys = append(command.Keys, fmt.Append(nil, keyIndex))
		}
		require.NoError(t, leader.ProposeCommand(kv.AppendCommand(nil, &command), leader))
		runShard(shard, time.Second)
		require.NoError(t, leader.CheckMachineMemory(), "after deletes")

		setAvailableMemory(normalSize)
		writeValues(t, shard, 4*addedCount)
		require.NoError(t, leader.CheckMachineMemory(), "with enough memory")
	}
}

func TestMemoryReportOfDeadFollowerBlocksNoWrite(t *testing.T) {
	shard := startHalfFilledShard(t)
	shard[1].setAvailableMemory(exhaustedSize)
	shard[2].setAvailableMemory(exhaustedSize)
	runShard(shard, 10*time.Second)
	require.ErrorContains(t, shard[0].CheckMachineMemory(), "a follower")
	shard[1].setAvailableMemory(normalSize)
	runShard(shard[:2], time.Second)
	require.NoError(t, shard[0].CheckMachineMemory())
}

func TestSnapshotReceptionWaitsForMemory(t *testing.T) {
	shard := startHalfFilledShard(t)
	leader, follower := shard[0], shard[2]
	runShard(shard[:2], time.Minute)
	writeValues(t, shard[:2], 5*testKeyCount)
	follower.inbox, follower.time = nil, leader.time
	for stepCount := 0; follower.receiver.current == nil; stepCount++ {
		require.Less(t, stepCount, 10_000, "milliseconds until a transfer")
		runShard(shard, time.Millisecond)
	}
	follower.setAvailableMemory(criticalSize)
	runShard(shard, 10*time.Second)
	require.False(t, follower.receiver.current != nil && follower.receiver.current.isAdmitted)
	require.NotEqual(t, leader.state.GetHash(), follower.state.GetHash())
	require.NoError(t, leader.CheckMachineMemory(), "a follower that does not grow blocks no write")

	follower.setAvailableMemory(lowSize)
	runShard(shard, 10*time.Second)
	follower.setAvailableMemory(lowSize)
	runShard(shard, time.Second)
	require.Equal(t, leader.state.GetHash(), follower.state.GetHash())
	require.NoError(t, leader.CheckMachineMemory(), "growth counts from the installed state")
}

func TestSnapshotIsAbandonedIfItsIndexWouldNotFit(t *testing.T) {
	shard := startHalfFilledShard(t)
	leader, follower := shard[0], shard[2]
	runShard(shard[:2], time.Minute)
	writeValues(t, shard[:2], testKeyCount)
	follower.inbox, follower.time = nil, leader.time
	// The index takes 8 KiB.
	follower.SetMemoryLimits([]MemoryLimit{{"host", 16 << 10, 6 << 10}})
	require.Equal(t, memoryLow, follower.memoryGuard.level)
	runShard(shard, 3*time.Second)
	require.NotEqual(t, leader.state.GetHash(), follower.state.GetHash())

	follower.SetMemoryLimits([]MemoryLimit{{"host", 16 << 10, 10 << 10}})
	runShard(shard, 30*time.Second)
	require.Equal(t, leader.state.GetHash(), follower.state.GetHash())
}

func TestMemoryLevels(t *testing.T) {
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for name, test := range map[string]struct {
		totalSize, availableSize, stateSize int64
		expectedLevel                       memoryLevel
		expectedMargin                      int64
	}{
		"many small nodes":           {128 * gibibyte, 60 * gibibyte, 128 * mebibyte, memoryNormal, 52*gibibyte - 128*mebibyte},
		"no space for a second copy": {8 * gibibyte, 4 * gibibyte, 4 * gibibyte, memoryLow, 4*gibibyte - 256*mebibyte},
		"small container":            {256 * mebibyte, 200 * mebibyte, mebibyte, memoryNormal, 135 * mebibyte},
		"critical":                   {128 * gibibyte, 600 * mebibyte, 0, memoryCritical, 88 * mebibyte},
		"exhausted":                  {128 * gibibyte, 0, 0, memoryExhausted, 0},
	} {
		var guard memoryGuard
		require.Equal(t, test.expectedMargin, guard.updateLevel([]MemoryLimit{{"host", test.totalSize, test.availableSize}}, test.stateSize), name)
		require.Equal(t, test.expectedLevel, guard.level, name)
	}
}

func TestGarbageIsCollectedBeforeEachMeasure(t *testing.T) {
	shard := startTestNodes(t, 1)
	isCollectionDue := func(size int64) bool {
		defer shard[0].setAvailableMemory(size)
		return shard[0].IsCollectionDue([]MemoryLimit{{"/cgroup", 16 << 30, size}})
	}
	require.False(t, isCollectionDue(normalSize))
	for _, size := range []int64{lowSize - 1, criticalSize, exhaustedSize} {
		require.True(t, isCollectionDue(size), "at a higher level")
		require.False(t, isCollectionDue(size), "at the same level")
	}
	runShard(shard, collectionInterval)
	require.True(t, isCollectionDue(exhaustedSize), "after collectionInterval")
}

// journal/bugs/one-low-machine-stops-debits.md describes the bug.
func TestMinorityThatIsLowOnMemoryCountsAsFailed(t *testing.T) {
	for _, availableSize := range []int64{lowSize, exhaustedSize} {
		shard := startHalfFilledShard(t)
		leader, low := shard[0], shard[2]
		low.setAvailableMemory(availableSize)
		runShard(shard, time.Second)
		previousSize := low.state.GetMemoryUsage()
		for range testKeyCount / 4 {
			require.NoError(t, leader.CheckMachineMemory())
			require.NoError(t, leader.proposeValue())
			runShard(shard, 5*time.Millisecond)
		}
		runShard(shard, time.Second)
		require.Equal(t, "low on memory", leader.GetStatus().Peers[1].DescribeProblem())
		require.Equal(t, leader.state.GetHash(), shard[1].state.GetHash())
		require.Equal(t, availableSize == lowSize, leader.state.GetHash() == low.state.GetHash(), "it follows unless its shortage is critical")
		require.Equal(t, availableSize == exhaustedSize, low.state.GetMemoryUsage() == previousSize)

		// Once the majority needs it, it follows again, and a critical shortage stops the growth.
		remaining := []*testNode{leader, low}
		runShard(remaining, 8*time.Second)
		require.Equal(t, availableSize == exhaustedSize, leader.CheckMachineMemory() != nil)
		writeValues(t, remaining, 1)
		require.Equal(t, leader.core.GetStatus().LastIndex, low.core.GetStatus().LastIndex)
	}
}

func TestLeaderThatIsLowOnMemoryHandsOver(t *testing.T) {
	shard := startHalfFilledShard(t)
	shard[0].setAvailableMemory(exhaustedSize)
	require.NoError(t, shard[0].CheckMachineMemory(), "during the handover")
	runShard(shard, 2*time.Second)
	require.False(t, shard[0].IsLeader())
	successor := shard[slices.IndexFunc(shard, func(n *testNode) bool { return n.IsLeader() })]
	require.NoError(t, successor.CheckMachineMemory())
	require.NoError(t, successor.TransferLeadership(raft.None))
	runShard(shard, time.Second)
	require.False(t, shard[0].IsLeader() || successor.IsLeader(), "the third node is the best target")
}
