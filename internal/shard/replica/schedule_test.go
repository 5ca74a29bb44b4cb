package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// sharedHostTest is a shard of five nodes whose last two need a snapshot, and share a host.
type sharedHostTest struct {
	*testing.T
	shard, followers []*testNode
	host             *schedule.Host
	// freeSize is the memory for transfers while the followers hold initialSize.
	freeSize, initialSize int64
	events                map[raft.EventKind]int
}

func startSharedHostTest(t *testing.T) *sharedHostTest {
	shard := startTestNodes(t, 5)
	s := &sharedHostTest{T: t, shard: shard, followers: shard[3:], events: map[raft.EventKind]int{}}
	s.host = &schedule.Host{Table: new(schedule.Table), Clock: shard[0], CPUCount: 8}
	for _, n := range shard {
		n.options.SnapshotChunkSize = testStateSize / 2 / bulkChunkCount
	}
	runShard(shard, 30*time.Second)
	writeValues(t, shard, testKeyCount)
	runShard(shard[:3], 11*time.Second)
	writeValues(t, shard[:3], 3*testKeyCount)
	shard[0].RequestSnapshot(shard[0].GetStatus().AppliedIndex)
	runShard(shard[:3], time.Second)
	for _, n := range s.followers {
		n.inbox, n.time, n.options.Host = nil, shard[0].time, s.host
		n.options.OnEvent = func(event raft.Event) { s.events[event.Kind]++ }
	}
	s.initialSize = s.measureUsage()
	return s
}

func (s *sharedHostTest) measureUsage() (size int64) {
	for _, n := range s.followers {
		if size += n.state.GetMemoryUsage(); n.receiver.current != nil {
			size += n.receiver.current.state.GetMemoryUsage()
		}
	}
	return size
}

// runUntil reports the host's memory in each millisecond, and requires that the followers stay within it.
func (s *sharedHostTest) runUntil(timeout time.Duration, isDone func() bool) bool {
	// A limit of 16 GiB lets a transfer use what exceeds 640 MiB.
	const totalSize, reservedSize = 16 << 30, 640 << 20
	for range timeout / time.Millisecond {
		freeSize := s.freeSize + s.initialSize - s.measureUsage()
		require.GreaterOrEqual(s, freeSize, int64(0))
		for _, n := range s.followers {
			n.SetMemoryLimits([]MemoryLimit{{"host", totalSize, reservedSize + freeSize}})
		}
		if runShard(s.shard, time.Millisecond); isDone() {
			return true
		}
	}
	return false
}

func (s *sharedHostTest) areFollowersCurrent() bool {
	return !slices.ContainsFunc(s.followers, func(n *testNode) bool { return n.isStateDropped || n.state.GetHash() != s.shard[0].state.GetHash() })
}

func TestTransfersOfAHostStayWithinItsMemory(t *testing.T) {
	t.Parallel()
	s := startSharedHostTest(t)
	s.freeSize = testStateSize * 7 / 4
	require.True(t, s.runUntil(10*time.Second, func() bool { return s.events[raft.EventSnapshotInstalled] == 2 }))
	require.Zero(t, s.events[EventStateDropped])
	require.True(t, s.areFollowersCurrent())
}

func TestNodeWithoutMemoryForASecondCopyDropsTheFirst(t *testing.T) {
	t.Parallel()
	s := startSharedHostTest(t)
	s.freeSize = testStateSize / 2
	require.True(t, s.runUntil(10*time.Second, func() bool { return s.events[EventStateDropped] > 0 }))
	dropper := s.followers[slices.IndexFunc(s.followers, func(n *testNode) bool { return n.isStateDropped })]
	_, err := dropper.GetInventory()
	require.ErrorIs(t, err, ErrLoading)
	require.ErrorIs(t, dropper.applyFence(FenceRequest{Epoch: 1, DirectoryID: dropper.options.Store.GetDirectoryID()}), ErrLoading)
	require.False(t, dropper.CanReadWithoutLeader())
	require.True(t, s.runUntil(10*time.Second, func() bool { return s.events[raft.EventSnapshotInstalled] == 2 }))
	require.True(t, s.areFollowersCurrent())
}

func TestTransferThatCannotFitNeverStarts(t *testing.T) {
	t.Parallel()
	s := startSharedHostTest(t)
	require.False(t, s.runUntil(3*time.Second, func() bool { return s.measureUsage() != s.initialSize }))
	s.freeSize = 4 * testStateSize
	require.True(t, s.runUntil(time.Second, func() bool { return s.events[raft.EventSnapshotInstalled] == 2 }))
}

func TestOnlyAShardWithoutAMajorityPassesTheTransfersOfABusyHost(t *testing.T) {
	t.Parallel()
	s := startSharedHostTest(t)
	s.freeSize = 4 * testStateSize
	others := make([]schedule.Ticket, 2)
	hasInstalled := func() bool {
		for index := range others {
			others[index].Submit(s.host, schedule.Request{Priority: classTransfer, Concurrency: math.MaxInt})
		}
		return s.events[raft.EventSnapshotInstalled] > 0
	}
	hasInstalled()
	require.False(t, s.runUntil(2*time.Second, hasInstalled))
	s.shard = slices.Delete(slices.Clone(s.shard), 1, 2)
	require.True(t, s.runUntil(s.shard[0].options.Timing.ElectionTimeout, hasInstalled))
}

func TestLoadsThatAMajorityNeedsComeFirst(t *testing.T) {
	members := raft.Membership{{ID: 1, IsLearner: true}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6}}
	getPriority := func(id, reportedLeader raft.NodeID) uint32 {
		r := &Replica{options: Options{ID: id, Members: members, PreferredLeader: 5, Host: &schedule.Host{}}}
		r.route.ReportedLeader = reportedLeader
		return r.describeLoad(1).Priority
	}
	for id, expected := range map[raft.NodeID]uint32{1: classLeaderlessLoad, 2: classMajorityLoad, 3: classLeaderlessLoad, 4: classLeaderlessLoad, 5: classMajorityLoad, 6: classMajorityLoad} {
		require.Equal(t, expected, getPriority(id, raft.None), "node %d", id)
		require.EqualValues(t, classLoad, getPriority(id, 6), "node %d", id)
	}
}

func TestHostWithoutALeaderReceivesOnAllCPUs(t *testing.T) {
	for _, test := range []struct {
		hasNoLeader bool
		resource    schedule.Resource
		expected    int
	}{{false, schedule.ResourceRestore, 2}, {true, schedule.ResourceRestore, 6}, {true, schedule.ResourceDisk, 2}} {
		r := &Replica{options: Options{Host: &schedule.Host{CPUCount: 3, HasNoLeader: func() bool { return test.hasNoLeader }}}}
		require.Equal(t, test.expected, r.describeTransfer(test.resource, &raft.SnapshotChunk{}).Concurrency, "%+v", test)
	}
}

func TestLoadOutsideTheFirstMajorityWaitsForTheOtherStarts(t *testing.T) {
	t.Parallel()
	const startSpread = 300 * time.Millisecond
	shard := startTestNodes(t, 3)
	runShard(shard, 30*time.Second)
	for _, n := range shard {
		n.memory.Kill()
		n.Close()
		n.inbox = nil
		n.startProcess()
		// This repeats the start with another host.
		options := n.options
		options.Clock, options.Network, options.SnapshotChunkSize = n, n, 1
		options.Host = &schedule.Host{Table: new(schedule.Table), Clock: n, CPUCount: 1, StartSpread: startSpread}
		n.jobs = nil
		n.Replica = New(options)
	}
	runShard(shard[2:], startSpread-time.Millisecond)
	require.False(t, shard[2].IsLoaded())
	runShard(shard[2:], 10*time.Millisecond)
	require.True(t, shard[2].IsLoaded())
	runShard(shard[1:2], 10*time.Millisecond)
	require.True(t, shard[1].IsLoaded())
}
