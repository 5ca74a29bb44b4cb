package raft

import (
	"encoding/hex"
	"errors"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

var sampleMembership = Membership{{ID: 1, Location: "a"}, {ID: 7, IsLearner: true}}

var sampleRegistry = Registry{FeatureVersion: 4, Directories: []DirectoryRecord{{7, Generation{8, 2}}}}

var sampleMessages = []Message{
	{
		Type: MessageAppend, From: 1, To: 2, Term: 3, Entries: []Entry{
			{Index: 5, Term: 3, Time: 9, Type: EntryCommands, Data: []byte("data")},
			{Index: 6, Term: 3, Time: 9, Type: EntryMembership, Data: appendMembership(nil, sampleMembership)},
		},
		Append: &Append{Previous: Position{4, 2}, Nonce: 1 << 63, Round: 5, Match: 3, MaxPromise: time.Second, Commit: 4, RecoveryIndex: 2, Latency: 7, LeaderAck: LeaderAck{4, 1, Generation{5, 6}}, ReceiverGeneration: Generation{2, 3}},
	},
	{
		Type: MessageAppendResponse, From: 2, To: 1, Term: 3, Generation: PendingGeneration,
		AppendResponse: &AppendResponse{IsRejected: true, Round: 5, Match: 3, Received: 4, IsRecovering: true, SenderTime: -8, DiskProgressAge: 6, Latency: 9, RoundTrip: 8, FeatureVersion: 4},
	},
	{
		Type: MessageProbeResponse, From: 2, To: 1, Term: 3, Release: Release{1, 2, 3},
		ProbeResponse: &ProbeResponse{SendTime: 2, CannotVote: true, Promise: PromiseRecord{Leader: 1, Term: 2, Duration: 3}, Committed: Position{5, 2}},
	},
	{
		Type: MessageSnapshot, From: 1, To: 2,
		Snapshot: &SnapshotChunk{Metadata: SnapshotMetadata{Position: Position{9, 3}, Time: 7, Membership: sampleMembership, Registry: sampleRegistry}, Sequence: 2, Data: []byte("chunk"), IsLast: true},
	},
	{Type: MessagePreVote, From: 2, To: 1, Term: 3, Vote: &VoteRequest{Last: Position{4, 2}, Precedence: successorPrecedence}},
	{Type: MessageProbe, From: 2, To: 1, Term: 3, Probe: &Probe{Last: Position{4, 2}, Committed: Position{3, 2}, RequestsEntries: true}},
	{
		Type: MessageProbeResponse, From: 1, To: 2, Term: 3, Entries: []Entry{{Index: 5, Term: 3}},
		ProbeResponse: &ProbeResponse{Last: Position{5, 3}, Previous: Position{4, 2}},
	},
	{
		Type: MessageQuery, From: 2, To: 3, Term: 3,
		Report: &CommitReport{Query: 7, Committed: Position{5, 3}, CommitAck: 4, LeaderAck: LeaderAck{5, 1, Generation{5, 6}}},
	},
	{Type: MessagePreVoteResponse, VoteResponse: &VoteResponse{RequestTerm: 3, Last: Position{4, 2}, IsRejected: true, TermGap: 5}},
	{Type: MessageRelease, Release: Release{1, 2, 3}},
	{Type: MessageReleaseResponse, ReleaseResponse: &ReleaseResponse{ReleasedTerm: 2}},
	{Type: MessageProbe, Probe: &Probe{Nonce: 7, SendTime: 8}},
	{Type: MessageProbeResponse, ProbeResponse: &ProbeResponse{Nonce: 7, FeatureVersion: 4, IsRecovering: true}},
	{Type: MessageSnapshotResponse, SnapshotResponse: &SnapshotResponse{TransferNumber: 1, Sequence: 2, IsRejected: true}},
	{Type: MessageQueryResponse, Report: &CommitReport{Nonce: 7, Previous: Position{4, 2}, CommitTerm: 3, Confirmed: 1, FeatureVersion: 4, IsAbstaining: true}},
	{Type: MessageLeaderHeard, Silence: &SilenceReport{Kind: silenceAnswer, CannotServeReads: true, Leader: 3, LeaderTerm: 4}},
	{Type: MessagePing, Ping: &Ping{Nonce: 7}},
}

// transcodeMessage returns message as a peer receives it.
func transcodeMessage(t *testing.T, message *Message) *Message {
	decoded, err := new(MessageDecoder).DecodeMessage(AppendMessage(nil, message))
	require.NoError(t, err, "decode %v", message)
	return decoded
}

func TestHeartbeatRoundAllocatesNothing(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "upgrade", "propose 1", "advance 1m")
	var decoder MessageDecoder
	var buffer []byte
	leader := network.nodes[0].core
	firstRound := leader.GetConfirmedRound()
	const roundCount = 100
	require.Zero(t, testing.AllocsPerRun(roundCount, func() {
		network.now += network.timing.HeartbeatInterval
		for _, node := range network.nodes[:3] {
			node.core.AdvanceTimers(network.readClock(node))
			for i, messages := 0, node.core.TakeMessages(); i < len(messages); i++ {
				buffer = AppendMessage(buffer[:0], &messages[i])
				if message, err := decoder.DecodeMessage(buffer); err == nil {
					network.deliverMessage(message)
				}
			}
		}
	}))
	require.Greater(t, leader.GetConfirmedRound(), firstRound+roundCount)
}

func TestMessageRoundTrip(t *testing.T) {
	for _, expected := range sampleMessages {
		encoded := AppendMessage(nil, &expected)
		if difference := cmp.Diff(&expected, transcodeMessage(t, &expected), cmpopts.EquateEmpty()); difference != "" {
			t.Errorf("%v (-expected +actual):\n%s", expected.Type, difference)
		}
		for size := range encoded {
			if _, err := new(MessageDecoder).DecodeMessage(encoded[:size]); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("%v cut to %d bytes: expected ErrMalformed, actual %v", expected.Type, size, err)
			}
		}
	}
}

func TestTaggedFieldsRoundTrip(t *testing.T) {
	for _, expected := range []*Message{
		{Type: MessageAppend, Append: &Append{RequestedPromise: time.Second}},
		{Type: MessageAppendResponse, AppendResponse: &AppendResponse{Grant: 9, Hint: Position{4, 2}, Nonce: 7}},
	} {
		expected.SenderCommit = &CommitSummary{Term: 2, Commit: Position{4, 2}}
		require.Equal(t, expected, transcodeMessage(t, expected))
	}
}

// Nodes of different releases share a shard during an upgrade, so these encodings never change.
func TestMessagesKeepTheirEncoding(t *testing.T) {
	for index, expected := range []string{
		"000102030000000203000402808080808080808080010000000000000005038094ebdc030402000007040105060205030901046461746103090208020100016107010000000000000000000000",
		"0102010304ffffffffffffffff7fffffffffffffffff7f0000010000000000000000000005030401f8ffffffffffffffff0100000908060000",
		"09020103000000000000000000000000000000000102030201010203050200000000",
		"0a0102000000000000000000000000000000000009030702010001610701000504010708020201056368756e6b",
		"02020103000000000000040200000000000000000000000000000000ff01",
		"0802010300000000000004020000000000000000000000000000000001030200",
		"09010203000000000000050300000000000000000000000000000000000000040201050300000000000000",
		"0c020303000000000000000000000000000000000005010506070503040000",
	} {
		require.Equal(t, expected, hex.EncodeToString(AppendMessage(nil, &sampleMessages[index])))
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range sampleMessages {
		f.Add(AppendMessage(nil, &message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := new(MessageDecoder).DecodeMessage(data)
		if err != nil {
			return
		}
		actual := transcodeMessage(t, expected)
		if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
			t.Fatalf("(-expected +actual):\n%s", difference)
		}
	})
}
