package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func editMember(member Member, edit func(*replica.Inventory)) Member {
	edit(&member.Inventory)
	return member
}

func TestRecoveryAssessment(t *testing.T) {
	type inventory = replica.Inventory
	intact := editMember(newMember(2, 10, false), func(i *inventory) { i.HasData = true })
	empty, unreachable := newMember(0, 0, true), Member{Err: errors.New("connection refused")}
	deposed := editMember(newMember(1, 9, false), func(i *inventory) { i.Members = newLayout(1, 1, 2, 3, 4).GetMembership() })
	moved := newLayout(3, 1, 2, 4).GetMembership()
	informed := editMember(empty, func(i *inventory) { i.PeerMemberships = []replica.PeerMembership{{Members: moved}} })
	restored := editMember(newMember(5e9+1, 5e9+1, false), func(i *inventory) { i.Status.Epoch, i.Status.History = 5, &raft.History{EpochID: 1} })
	recovered := editMember(restored, func(i *inventory) {
		i.Status.History, i.Generations = &raft.History{EpochID: 1, AncestorLimit: 1}, map[raft.NodeID]raft.Generation{2: {Term: 5e9}}
	})
	fencedByRestore := editMember(newMember(1, 2, false), func(i *inventory) {
		i.Status.Epoch, i.Status.IsLogObsolete, i.Status.History = 5, true, &raft.History{EpochID: 1}
	})
	superseding := editMember(newMember(2, 12, false), func(i *inventory) {
		i.Generations = map[raft.NodeID]raft.Generation{2: {Index: 11, Term: 2}, 3: {Index: 12, Term: 2}}
	})
	suspected := editMember(intact, func(i *inventory) { i.Status.IsRollbackSuspected = true })
	newCopy := func(digest replica.EntryDigest) Member {
		digest.Position.Index = 8
		return editMember(newMember(2, 10, true), func(i *inventory) { i.Status.CommitIndex, i.Digests = 9, []replica.EntryDigest{digest} })
	}
	correct, diverged := newCopy(replica.EntryDigest{StateHash: new(uint64(1)), Checksum: 1}), newCopy(replica.EntryDigest{StateHash: new(uint64(2))})
	markReplacing := func(member Member) Member {
		member.Node.Replaces = 1
		return member
	}
	for name, test := range map[string]struct {
		members       []Member
		unlistedCount int
		options       RecoveryOptions
		expected      string
	}{
		"uncommitted removal of the holder":  {members: []Member{deposed, empty, empty, empty, intact}, expected: "log of node 5"},
		"uncommitted removal, holder down":   {members: []Member{deposed, newMember(1, 8, false), empty, empty, unreachable}, expected: "do not respond (5)"},
		"uncommitted promotion":              {members: []Member{deposed, empty, empty, deposed}, unlistedCount: 1, expected: "MAY BE LOST"},
		"successor of a single voter":        {members: []Member{intact, markReplacing(empty)}, expected: "Nodes 2 may have acknowledged"},
		"single voter with a successor":      {members: []Member{empty, markReplacing(intact)}, expected: "Nodes 1 may have acknowledged"},
		"two permanent voters":               {members: []Member{intact, empty}, expected: "No acknowledged write is lost"},
		"holder known only to an empty node": {members: []Member{informed, empty, unreachable, intact}, unlistedCount: 1, expected: "log of node 4"},
		"only a removed node has a log":      {members: []Member{informed, empty, intact, empty}, unlistedCount: 1, expected: "node 3 has the most up-to-date log, but is not a member"},
		"empty start beside a missing voter": {members: []Member{empty, empty, unreachable}, options: RecoveryOptions{StartsEmpty: true}, expected: "--remove-unreachable"},
		"missing voter is declared down":     {members: []Member{intact, empty, unreachable}, options: RecoveryOptions{RemovesUnreachable: true}, expected: "MAY BE LOST: every write after index 10"},
		"abandoned restore":                  {members: []Member{restored, intact, empty}, expected: "node 1 (epoch 5) does not continue that of node 2 (epoch 0)"},
		"directory from before a recover":    {members: []Member{recovered, intact, empty}, expected: "only the logs of an earlier epoch hold (nodes 2)"},
		"conflict with the last leader":      {members: []Member{intact, editMember(intact, func(i *inventory) { i.Status.HasConflict, i.Status.ExclusionCause = true, "conflict" }), empty}, expected: "does not continue that of node 2"},
		"one history, partly stopped":        {members: []Member{intact, editMember(intact, stopMember), empty}, expected: "continues the log of node 1"},
		"stopped history and a holder":       {members: []Member{intact, editMember(intact, func(i *inventory) { stopMember(i); i.LastTerm += 5000 }), empty}, expected: "does not continue that of node 1"},
		"interrupted restore":                {members: []Member{empty, fencedByRestore, fencedByRestore}, expected: "use leasekv restore"},
		"superseded majority":                {members: []Member{superseding, superseding, superseding}, expected: "MAY BE LOST: every write after index 12"},
		"suspected rollback, a voter down":   {members: []Member{suspected, suspected, unreachable}, options: RecoveryOptions{RemovesUnreachable: true}, expected: "MAY BE LOST"},
		"suspected rollback, all respond":    {members: []Member{suspected, intact, intact}, expected: "not needed"},
		"suspected majority":                 {members: []Member{suspected, suspected, intact}, expected: "MAY BE LOST"},
		"state of a minority":                {members: []Member{diverged, correct, correct}, expected: "log of node 2"},
		"entry of a minority":                {members: []Member{newCopy(replica.EntryDigest{Checksum: 2}), correct, correct}, expected: "log of node 2"},
		"states differ without a majority":   {members: []Member{diverged, correct, empty}, expected: "state hash at index 8 differs between nodes [1] and [2]"},
		"commits conflict":                   {members: []Member{newCopy(replica.EntryDigest{Position: raft.Position{Term: 1}}), correct, correct}, expected: "committed term at index 8"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Contains(t, describePlan(planMembers(test.members, len(test.members)-test.unlistedCount, test.options)), test.expected)
		})
	}
}

func stopMember(i *replica.Inventory) {
	i.Status.HasConflict, i.Status.LacksCommit, i.Status.ExclusionCause = true, true, "conflict"
}

func TestEmptyNodeThatReceivesASnapshotHoldsNoEarlierEpoch(t *testing.T) {
	restored := editMember(newMember(5e9+1, 5e9+1, false), func(i *replica.Inventory) { i.Status.Epoch, i.Status.History = 5, &raft.History{EpochID: 1} })
	receiver := editMember(newMember(0, 0, true), func(i *replica.Inventory) { i.HasData = true })
	actual := describePlan(planMembers([]Member{restored, receiver, receiver}, 3, RecoveryOptions{}))
	require.Contains(t, actual, "continues the log of node 1")
	require.NotContains(t, actual, "logs of an earlier epoch")
}

func TestRevisionAfterPossibleLossExceedsThoseOfEarlierEpochs(t *testing.T) {
	plan := planMembers([]Member{newMember(2, 10, false), newMember(0, 0, true), newMember(0, 0, true)}, 3, RecoveryOptions{})
	require.Greater(t, plan.computeNextLayout(8).Revision.Number, plan.computeNextLayout(7).Revision.Number+1000)
}

// newShardStatus has an unreachable member for each nil element of statuses.
func newShardStatus(leader raft.NodeID, processID int, statuses ...*replica.Status) adminclient.ShardStatus {
	shard := adminclient.ShardStatus{Leader: leader, IsServing: leader != raft.None}
	for index, status := range statuses {
		shard.Members = append(shard.Members, adminclient.MemberStatus{ID: raft.NodeID(index + 1)})
		if status != nil {
			shard.Members[index].Status = &adminapi.NodeStatus{ProcessID: processID, Replica: *status}
		}
	}
	return shard
}

func TestOnlyTheOwnEpochCompletesACommand(t *testing.T) {
	holder, fenced := &replica.Status{Epoch: 5, History: &raft.History{EpochID: 1}}, &replica.Status{Epoch: 5, History: &raft.History{EpochID: 1}, IsLogObsolete: true}
	later, sibling := &replica.Status{Epoch: 6, History: &raft.History{EpochID: 2}}, &replica.Status{Epoch: 5, History: &raft.History{EpochID: 2}}
	for name, test := range map[string]struct {
		status                adminclient.ShardStatus
		isComplete, hasFailed bool
	}{
		"complete":           {status: newShardStatus(2, 1, nil, holder, holder), isComplete: true},
		"seed is working":    {status: newShardStatus(0, 1, fenced, fenced, fenced)},
		"restart with data":  {status: newShardStatus(0, 2, holder, fenced, fenced)},
		"restart without it": {status: newShardStatus(0, 2, fenced, fenced, fenced), hasFailed: true},
		"seed is down":       {status: newShardStatus(0, 1, nil, fenced, fenced), hasFailed: true},
		"later epoch":        {status: newShardStatus(2, 1, nil, later, later), hasFailed: true},
		"other epoch ID":     {status: newShardStatus(1, 1, sibling, sibling, sibling), hasFailed: true},
	} {
		monitor := epochMonitor{epoch: epochIdentity{5, 1}, seed: 1}
		_, err := monitor.checkProgress(newShardStatus(0, 1, fenced, fenced, fenced), epochOrigin)
		require.NoError(t, err)
		isComplete, err := monitor.checkProgress(test.status, epochOrigin.Add(time.Minute))
		require.Equal(t, test.isComplete, isComplete, name)
		require.Equal(t, test.hasFailed, err != nil, name)
	}
}

func TestNewOriginNeedsEveryNode(t *testing.T) {
	empty := &replica.Status{IsEmpty: true, History: &raft.History{}}
	choose := func(last *replica.Status) (originChoice, error) {
		other := newShardStatus(0, 1, empty, empty, last)
		other.Shard = 1
		return chooseOrigin(adminclient.ClusterStatus{Shards: []adminclient.ShardStatus{newShardStatus(0, 1, empty, empty, empty), other}}, []int{0}, false)
	}
	_, err := choose(nil)
	require.ErrorContains(t, err, "start node 3 of shard 1")
	choice, err := choose(empty)
	require.NoError(t, err)
	require.Equal(t, originChoice{arbiter: 1, isNew: true}, choice)
	choice, err = choose(&replica.Status{Term: 1, History: &raft.History{Origin: 7}})
	require.NoError(t, err)
	require.Equal(t, originChoice{existing: 7}, choice)
}
