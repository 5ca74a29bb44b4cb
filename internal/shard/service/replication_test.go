package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const testStartIndex = 10

// testGrant stands for the node with the ID of its grant.
type testGrant struct {
	id        grant.ID
	segment   *grant.Segment
	wakeCount int
}

func (*testGrant) IsAlive() bool  { return true }
func (g *testGrant) WakeNode()    { g.wakeCount++ }
func (*testGrant) ReleaseMemory() {}

func (m *testMachine) openGrant(id grant.ID, shard int) *testGrant {
	segment, err := grant.NewSegment(make([]byte, grant.SegmentSize))
	require.NoError(m, err)
	g := &testGrant{id: id, segment: segment}
	m.service.AcceptGrant(grant.Terms{
		ID: id, LogID: m.log.GetReference().ID, Shard: shard, Node: raft.NodeID(id), DirectoryID: string(rune(id)), OpeningBatch: 1, Term: 1, StartIndex: testStartIndex,
	}, segment, g)
	return g
}

// testNetwork queues the messages of one service.
type testNetwork []testMessage

type testMessage struct {
	from, to raft.NodeID
	data     []byte
}

func (n *testNetwork) Send(from, to raft.NodeID, data []byte) {
	*n = append(*n, testMessage{from, to, append([]byte(nil), data...)})
}

const unreachableNode = 99

func (*testNetwork) IsConnected(to raft.NodeID) bool { return to != unreachableNode }

// exchangeMessages delivers input, completes one sync and returns the output.
func (m *testMachine) exchangeMessages(input testNetwork) (output testNetwork) {
	m.service.options.Network = &output
	for _, message := range input {
		require.NoError(m, m.service.ReceiveMessage(message.from, message.to, message.data))
	}
	require.NoError(m, m.runService())
	m.service.FlushOutput()
	return output
}

func TestShardsShareOneSyncAndWakeOnlyTheirLeaders(t *testing.T) {
	const shardCount = 3
	leading, following := newTestMachine(t, 1), newTestMachine(t, 2)
	var leaders, followers []*testGrant
	for shard := range shardCount {
		leader, follower := leading.openGrant(grant.ID(11+2*shard), shard), following.openGrant(grant.ID(21+2*shard), shard)
		leader.segment.SetWakeMode(raft.WakeOnConfirmation)
		submission := raft.Submission{Quorum: 2, Targets: []raft.Target{{Slot: 1, Node: raft.NodeID(follower.id), Grant: follower.id}}}
		for offset := range raft.Index(shard + 1) {
			submission.Entries = append(submission.Entries, newTestEntry(testStartIndex+1+offset, []byte{1}))
		}
		require.True(t, leader.segment.Submitted.PublishRecord(grant.AppendSubmission(nil, leader.id, &submission)))
		leaders, followers = append(leaders, leader), append(followers, follower)
	}
	volume := following.disk.GetServiceVolume()
	operationCount := volume.CountOperations()
	commitNotices := leading.exchangeMessages(following.exchangeMessages(leading.exchangeMessages(nil)))
	require.Zero(t, leaders[0].wakeCount, "a commit that is not confirmed")
	require.Empty(t, leading.exchangeMessages(following.exchangeMessages(commitNotices)))
	require.Equal(t, operationCount+2, volume.CountOperations(), "one write and its sync")
	for shard := range shardCount {
		expected := raft.Index(testStartIndex + 1 + shard)
		require.Equal(t, raft.ServiceProgress{Match: expected, CommitAck: expected}, leaders[shard].segment.GetFollower(1))
		require.EqualValues(t, expected, followers[shard].segment.Commit.GetPosition())
		require.Equal(t, []int{1, 0}, []int{leaders[shard].wakeCount, followers[shard].wakeCount})
	}
}

func TestFollowerWithoutALinkIsRefusedAtOnce(t *testing.T) {
	m := newTestMachine(t, 1)
	leader := m.openGrant(11, 0)
	leader.segment.SetWakeMode(raft.WakeOnConfirmation)
	submission := raft.Submission{
		Quorum: 2, Targets: []raft.Target{{Slot: 1, Node: 21, Grant: 21}, {Slot: 2, Node: unreachableNode, Grant: 31}},
		Entries: []raft.Entry{newTestEntry(testStartIndex+1, []byte{1})},
	}
	require.True(t, leader.segment.Submitted.PublishRecord(grant.AppendSubmission(nil, leader.id, &submission)))
	require.Len(t, m.exchangeMessages(nil), 1)
	require.Zero(t, leader.segment.GetFollower(1))
	require.Equal(t, raft.ServiceProgress{RefusalCount: 1}, leader.segment.GetFollower(2))
	require.Equal(t, 1, leader.wakeCount)
}

func TestUnexpectedAppendsAreRefused(t *testing.T) {
	const id = 21
	next := raft.Entry{Index: testStartIndex + 1, Term: 1, Type: raft.EntryCommands}
	for name, test := range map[string]struct {
		grantID     grant.ID
		to          raft.NodeID
		entry       raft.Entry
		closesGrant bool
	}{
		"unknown grant": {id + 2, id, next, false},
		"another node":  {id, id + 1, next, false},
		"gap":           {id, id, raft.Entry{Index: next.Index + 1, Term: 1, Type: raft.EntryCommands}, false},
		"another term":  {id, id, raft.Entry{Index: next.Index, Term: 2, Type: raft.EntryCommands}, true},
		"membership":    {id, id, raft.Entry{Index: next.Index, Term: 1, Type: raft.EntryMembership, Data: raft.EncodeMembership(nil)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m, entries := newTestMachine(t, 1), []raft.Entry{test.entry}
			follower := m.openGrant(id, 0)
			entries[0].EnsureChecksum()
			data := grant.AppendMessage(nil, &grant.Message{FollowerGrant: test.grantID, EncodedEntries: raft.AppendChecksums(raft.AppendEntries(nil, entries), entries)})
			for size := range data {
				require.Error(t, m.service.ReceiveMessage(1, test.to, data[:size]))
			}
			output := m.exchangeMessages(testNetwork{{1, test.to, data}})
			require.Len(t, output, 1)
			var actual grant.Message
			require.NoError(t, grant.DecodeMessage(output[0].data, &actual))
			require.Equal(t, grant.MessageRefusal, actual.Kind)
			require.True(t, follower.segment.Published.IsEmpty())
			require.Equal(t, test.closesGrant, follower.segment.IsClosed())
		})
	}
}

func TestGrantThatClosesBeforeItsAnswerIsRefused(t *testing.T) {
	const id = 21
	entries := []raft.Entry{newTestEntry(testStartIndex+1, []byte{1})}
	for name, message := range map[string]grant.Message{
		"round":   {FollowerGrant: id, Round: 1},
		"entries": {FollowerGrant: id, EncodedEntries: raft.AppendChecksums(raft.AppendEntries(nil, entries), entries)},
	} {
		m := newTestMachine(t, 1)
		follower := m.openGrant(id, 0)
		require.NoError(t, m.service.ReceiveMessage(1, id, grant.AppendMessage(nil, &message)))
		follower.segment.Close()
		output := m.exchangeMessages(nil)
		require.Len(t, output, 1, name)
		require.NoError(t, grant.DecodeMessage(output[0].data, &message))
		require.Equal(t, grant.MessageRefusal, message.Kind, name)
	}
}
