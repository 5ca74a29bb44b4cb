package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func newFencedMember(origin raft.HistoryID, epoch raft.Epoch) Member {
	return editMember(newMember(1, 2, false), func(i *replica.Inventory) {
		i.Status.Term, i.Status.Epoch, i.Status.IsLogObsolete = epoch.GetMinTerm(), epoch, true
		i.Status.History = &raft.History{Origin: origin, EpochID: raft.HistoryID(epoch)}
	})
}

func TestRepeatedRestoreKeepsTheOriginOfItsFences(t *testing.T) {
	unfenced := editMember(newMember(1, 2, false), func(i *replica.Inventory) { i.Status.Term = 1 })
	foreign := editMember(unfenced, func(i *replica.Inventory) { i.Status.History = &raft.History{Origin: 7} })
	for name, test := range map[string]struct {
		first, second []Member
		expected      raft.HistoryID
	}{
		"fenced minority":     {[]Member{newFencedMember(7, 5), unfenced}, []Member{unfenced}, 7},
		"foreign directory":   {[]Member{foreign, unfenced}, []Member{unfenced}, 0},
		"two restores":        {[]Member{newFencedMember(7, 5)}, []Member{newFencedMember(8, 5)}, 0},
		"other shard remains": {[]Member{newFencedMember(7, 5), unfenced}, nil, 0},
	} {
		require.Equal(t, test.expected, findFencedOrigin([]restoreTarget{{members: test.first}, {members: test.second}}), name)
	}
}

func TestRefusedRestoreNamesTheShardsThatHoldDataButCannotServe(t *testing.T) {
	seed := editMember(newFencedMember(7, 5), func(i *replica.Inventory) {
		i.HasData, i.Status.IsLogObsolete, i.LastTerm, i.Status.LastIndex = true, false, i.Status.Term, i.Status.Epoch.GetMinIndex()
	})
	describeRefusal := func(epoch raft.Epoch) string {
		plan := planMembers([]Member{seed, newFencedMember(7, epoch), newFencedMember(7, epoch)}, 3, RecoveryOptions{})
		require.NoError(t, plan.Obstacle)
		return checkNoData([]restoreTarget{{shardSurvey: plan.survey, members: plan.Members}}, []int{0}).Error()
	}
	require.NotContains(t, describeRefusal(5), "recover")
	require.Contains(t, describeRefusal(6), "leasekv recover --shard 0")
}

func TestEpochExceedsTheOneThatAnEmptyNodeRemembers(t *testing.T) {
	member := Member{Inventory: replica.Inventory{LeaderEpochs: map[int]raft.Epoch{0: 9}}}
	require.Equal(t, raft.Epoch(10), chooseEpoch([]Member{member}, epochOrigin.Add(9*time.Minute)))
}
