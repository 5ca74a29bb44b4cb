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

// startDelegationTest gives the third node the newest snapshot, and counts the events of the leader too.
func startDelegationTest(t *testing.T) (s *sharedHostTest, leader, source *testNode) {
	s = startSharedHostTest(t)
	leader, source = s.shard[0], s.shard[2]
	s.freeSize, leader.options.OnEvent = 4*testStateSize, s.followers[0].options.OnEvent
	writeValues(t, s.shard[:3], 1)
	runShard(s.shard[:3], time.Second)
	source.RequestSnapshot(source.GetStatus().AppliedIndex)
	runShard(s.shard[:3], time.Second)
	for _, n := range s.followers {
		n.inbox, n.time = nil, leader.time
	}
	return s, leader, source
}

func (s *sharedHostTest) areSnapshotsInstalled() bool {
	return s.events[raft.EventSnapshotInstalled] == len(s.followers)
}

func TestFollowerWithTheNewestSnapshotSendsIt(t *testing.T) {
	t.Parallel()
	s, leader, source := startDelegationTest(t)
	require.True(t, s.runUntil(10*time.Second, func() bool {
		require.Empty(t, leader.senders)
		return s.areSnapshotsInstalled()
	}))
	require.Equal(t, source.snapshots.adoptedIndex, s.followers[0].snapshots.newestIndex)
	s.runUntil(100*time.Millisecond, func() bool { return false })
	resendTime := source.senders[0].resendTime
	s.runUntil(3*source.getRenewalInterval(), func() bool { return false })
	require.Equal(t, resendTime, source.senders[0].resendTime, "the source has repeated its last chunk")
	require.True(t, s.runUntil(10*time.Second, func() bool { return len(source.senders)+len(leader.delegator.transfers) == 0 }))
	require.True(t, s.areFollowersCurrent())
	require.Zero(t, s.events[EventDelegationFailed])
}

func TestLeaderSendsItsOwnSnapshotIfTheSourceFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(s *sharedHostTest, source *testNode){
		"stops": func(s *sharedHostTest, _ *testNode) { s.shard = slices.Delete(slices.Clone(s.shard), 2, 3) },
		"restarts": func(_ *sharedHostTest, source *testNode) {
			source.memory.Kill()
			source.Close()
			source.startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, source := startDelegationTest(t)
			require.True(t, s.runUntil(10*time.Second, func() bool { return len(source.senders) > 0 && source.senders[0].isPipelined }))
			fail(s, source)
			require.True(t, s.runUntil(leader.options.Timing.ElectionTimeout, s.areSnapshotsInstalled))
			require.Positive(t, s.events[EventDelegationFailed])
			require.True(t, leader.IsLeader())
		})
	}
}

func TestDelegationOutlastsTheWaitForABusyHost(t *testing.T) {
	t.Parallel()
	s, leader, _ := startDelegationTest(t)
	others := make([]schedule.Ticket, 2)
	require.False(t, s.runUntil(leader.options.Timing.ElectionTimeout, func() bool {
		for index := range others {
			others[index].Submit(s.host, schedule.Request{Priority: classTransfer, Concurrency: math.MaxInt})
		}
		return s.events[raft.EventSnapshotInstalled] > 0
	}))
	require.True(t, s.runUntil(10*time.Second, s.areSnapshotsInstalled))
	require.Zero(t, s.events[EventDelegationFailed])
}
