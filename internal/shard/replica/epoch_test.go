package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (n *testNode) requestFence(observed Leadership) error {
	return n.applyFence(FenceRequest{Epoch: 1, DirectoryID: n.options.Store.GetDirectoryID(), Observed: observed})
}

func TestFenceIsRefusedAfterAnElectionSinceTheInventory(t *testing.T) {
	shard := startTestNodes(t, 3)
	observed := shard[1].getLeadership()
	runShard(shard, 3*time.Second)
	require.ErrorIs(t, shard[1].requestFence(observed), ErrShardResumed)
	require.NoError(t, shard[1].requestFence(shard[0].getLeadership()))
}

func TestSeedWaitsForTheLongestPromise(t *testing.T) {
	promiseDuration := 3 * raft.NewDefaultTiming().ElectionTimeout
	for name, isStored := range map[string]bool{"stored by the seed": true, "reported by the command": false} {
		t.Run(name, func(t *testing.T) {
			shard := startTestNodes(t, 2)
			seed := shard[1]
			runShard(shard, 3*time.Second)
			observed := seed.getLeadership()
			if observed.PromiseDuration = promiseDuration; isStored {
				seed.ReceiveMessage(&raft.Message{Type: raft.MessageAppend, From: 1, To: 2, Term: observed.Term, History: seed.GetHistory(), Append: &raft.Append{MaxPromise: promiseDuration}})
				observed = Leadership{}
			}
			require.NoError(t, seed.requestFence(observed))
			require.NoError(t, seed.StartEpoch(1, raft.Membership{{ID: 2}}, nil, 0, nil))
			elapsed := seed.runUntil(2*promiseDuration, seed.IsLeader)
			require.True(t, seed.IsLeader())
			require.GreaterOrEqual(t, elapsed, promiseDuration)
		})
	}
}

func TestOnlyTheSeedOfTheFoundedEpochCampaignsAtOnce(t *testing.T) {
	timeout := raft.NewDefaultTiming().ElectionTimeout
	for foundingEpoch := range raft.Epoch(3) {
		seed := startTestNodes(t, 2)[1]
		seed.runUntil(time.Second, seed.IsLoaded)
		require.NoError(t, seed.requestFence(Leadership{}))
		seed.MarkFounding(foundingEpoch)
		require.NoError(t, seed.StartEpoch(1, raft.Membership{{ID: 2}}, nil, 0, nil))
		require.Equal(t, foundingEpoch == 1, seed.runUntil(2*timeout, seed.IsLeader) < timeout/10, "founding epoch %d", foundingEpoch)
	}
}

func TestInventoryHasTheHashesOfReplayedEntries(t *testing.T) {
	n := startTestNodes(t, 1)[0]
	for range 4 {
		n.runFor(time.Second)
		require.NoError(t, n.proposeValue())
	}
	expected := n.listDigests()
	n.runFor(time.Second)
	n.Close()
	require.NoError(t, n.options.Store.Close())
	n.startProcess()
	n.runUntil(time.Second, n.IsLoaded)
	require.Equal(t, expected[:len(expected)-1], n.listDigests()[:len(expected)-1])
}

func TestSeedRecordsDroppedMembers(t *testing.T) {
	shard := startTestNodes(t, 2)
	seed, dropped := shard[1], raft.Member{ID: 3, Location: "host-3"}
	runShard(shard, 3*time.Second)
	require.NoError(t, seed.requestFence(Leadership{}))
	require.NoError(t, seed.StartEpoch(1, raft.Membership{{ID: 2}}, nil, 0, raft.Membership{dropped}))
	seed.runUntil(3*raft.NewDefaultTiming().ElectionTimeout, seed.IsLeader)
	expected := seed.ListFormerVoters()
	require.Len(t, expected, 1)
	require.Equal(t, dropped, expected[0].Member)

	seed.Close()
	require.NoError(t, seed.options.Store.Close())
	seed.startProcess()
	seed.runUntil(time.Second, seed.IsLoaded)
	require.Equal(t, expected, seed.ListFormerVoters())
}

func TestEpochStartsWithDisabledSlotsUnlessTheLogHasASlotTable(t *testing.T) {
	requested, adopted := slot.Set{{Last: 99}}, slot.Set{{Last: 9}}
	for _, expected := range []slot.Set{requested, adopted} {
		n := startFeedLeader(t)
		if slices.Equal(expected, adopted) {
			require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepAdopt, ID: 1, Slots: adopted}))
		}
		require.NoError(t, n.requestFence(Leadership{}))
		require.NoError(t, n.StartEpoch(1, raft.Membership{{ID: 1}}, nil, 0, nil, requested...))
		for range 2 {
			n.runUntil(3*raft.NewDefaultTiming().ElectionTimeout, func() bool {
				require.False(t, n.IsLoaded() && n.ServesSlot(0))
				return n.IsLeader()
			})
			n.runFor(time.Second)
			require.True(t, n.IsLeader())
			status := n.state.GetSlotStatus()
			require.Equal(t, expected, status.ListSlots(kv.SlotDisabled))

			n.Close()
			require.NoError(t, n.options.Store.Close())
			n.startProcess()
			n.runUntil(time.Second, n.IsLoaded)
		}
	}
}
