package service

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// FuzzReceiveMessage delivers two messages with valid checksums to a service that has a leader and a follower.
// The follower must acknowledge only the entries that its node can read.
func FuzzReceiveMessage(f *testing.F) {
	const leaderID, followerID = 11, 21
	entries := []raft.Entry{newTestEntry(testStartIndex+1, []byte{1}), newTestEntry(testStartIndex+2, []byte{2})}
	encodeFields := func(message grant.Message) []byte {
		sealed := grant.AppendMessage(nil, &message)
		return sealed[:len(sealed)-wire.ChecksumSize]
	}
	appendFields := encodeFields(grant.Message{LeaderGrant: 31, FollowerGrant: followerID, EncodedEntries: raft.AppendChecksums(raft.AppendEntries(nil, entries), entries)})
	f.Add(appendFields, encodeFields(grant.Message{LeaderGrant: 31, FollowerGrant: followerID, Commit: testStartIndex + 1}))
	f.Add(appendFields, encodeFields(grant.Message{LeaderGrant: 31, FollowerGrant: leaderID, Commit: testStartIndex + 3}))
	for _, kind := range []grant.MessageKind{grant.MessageAck, grant.MessageRefusal} {
		f.Add(appendFields, encodeFields(grant.Message{Kind: kind, LeaderGrant: leaderID, FollowerGrant: 41, Slot: 1, Match: testStartIndex + 2}))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		m := newTestMachine(t, 1)
		leader, follower := m.openGrant(leaderID, 0), m.openGrant(followerID, 1)
		submission := raft.Submission{Quorum: 2, Targets: []raft.Target{{Slot: 1, Node: 41, Grant: 41}}, Entries: entries}
		require.True(t, leader.segment.Submitted.PublishRecord(grant.AppendSubmission(nil, leader.id, &submission)))
		m.exchangeMessages(nil)
		var output testNetwork
		for _, fields := range [][]byte{first, second} {
			m.service.options.Network = &output
			sealed := wire.AppendChecksum(bytes.Clone(fields), wire.ComputeChecksum(0, fields))
			_ = m.service.ReceiveMessage(31, followerID, sealed)
			_ = m.service.ReceiveMessage(41, leaderID, sealed)
			output = append(output, m.exchangeMessages(nil)...)
		}
		terms, lastIndex := grant.Terms{ID: followerID, Term: 1}, raft.Index(testStartIndex)
		for !follower.segment.Published.IsEmpty() {
			data, err := follower.segment.Published.ConsumeRecord(nil)
			require.NoError(t, err)
			var record grant.Record
			require.NoError(t, terms.DecodeNextRecord(data, lastIndex, &record))
			lastIndex += raft.Index(len(record.Entries))
		}
		for _, sent := range output {
			var message grant.Message
			require.NoError(t, grant.DecodeMessage(sent.data, &message))
			if message.Kind == grant.MessageAck && sent.from == followerID {
				require.LessOrEqual(t, max(message.Match, message.CommitAck), lastIndex)
			}
		}
		require.LessOrEqual(t, raft.Index(leader.segment.Commit.GetPosition()), entries[1].Index)
	})
}
