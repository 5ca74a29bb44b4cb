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
		Type: MessageAppend, From: 1, To: 2, Term: 3, Position: Position{4, 2}, Nonce: 1 << 63, Round: 5, Match: 3, Duration: time.Second,
		Commit: 4, RecoveryIndex: 2, Latency: 7, LeaderAck: LeaderAck{4, 1, Generation{5, 6}}, ReceiverGeneration: Generation{2, 3}, Entries: []Entry{
			{Index: 5, Term: 3, Time: 9, Type: EntryCommands, Data: []byte("data")},
			{Index: 6, Term: 3, Time: 9, Type: EntryMembership, Data: appendMembership(nil, sampleMembership)},
		},
	},
	{Type: MessageAppendResponse, From: 2, To: 1, Term: 3, IsRejected: true, Round: 5, Match: 3, Received: 4, IsRecovering: true, SenderTime: -8, DiskProgressAge: 6, Latency: 9, RoundTrip: 8, FeatureVersion: 4, Generation: PendingGeneration},
	{Type: MessageProbeResponse, From: 2, To: 1, Term: 3, Release: Release{1, 2, 3}, RequestTerm: 2, IsStalled: true, Promise: PromiseRecord{Leader: 1, Term: 2, Duration: 3}, Committed: Position{5, 2}},
	{Type: MessageSnapshot, From: 1, To: 2, Snapshot: SnapshotMetadata{Position: Position{9, 3}, Time: 7, Membership: sampleMembership, Registry: sampleRegistry}, Sequence: 2, Chunk: []byte("chunk"), IsLast: true},
	{Type: MessagePreVote, From: 2, To: 1, Term: 3, Position: Position{4, 2}, Precedence: successorPrecedence},
	{Type: MessageProbe, From: 2, To: 1, Term: 3, Position: Position{4, 2}, Previous: Position{3, 2}, RequestsEntries: true},
	{Type: MessageProbeResponse, From: 1, To: 2, Term: 3, Position: Position{5, 3}, Previous: Position{4, 2}, Entries: []Entry{{Index: 5, Term: 3}}},
	{Type: MessageQuery, From: 2, To: 3, Term: 3, Query: 7, Committed: Position{5, 3}, CommitAck: 4, LeaderAck: LeaderAck{5, 1, Generation{5, 6}}},
}

func TestMessageRoundTrip(t *testing.T) {
	for _, expected := range sampleMessages {
		encoded := AppendMessage(nil, &expected, NewestProtocolVersion)
		var actual Message
		require.NoError(t, DecodeMessage(encoded, &actual, NewestProtocolVersion))
		if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
			t.Errorf("%v (-expected +actual):\n%s", expected.Type, difference)
		}
		for size := range encoded {
			if err := DecodeMessage(encoded[:size], &actual, NewestProtocolVersion); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("%v cut to %d bytes: expected ErrMalformed, actual %v", expected.Type, size, err)
			}
		}
	}
}

// Nodes of different releases share a shard during an upgrade, so these encodings never change.
func TestMessagesOfProtocolVersion5KeepTheirEncoding(t *testing.T) {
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
		require.Equal(t, expected, hex.EncodeToString(AppendMessage(nil, &sampleMessages[index], 5)))
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range sampleMessages {
		f.Add(AppendMessage(nil, &message, NewestProtocolVersion))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual Message
		if DecodeMessage(data, &expected, NewestProtocolVersion) != nil {
			return
		}
		require.NoError(t, DecodeMessage(AppendMessage(nil, &expected, NewestProtocolVersion), &actual, NewestProtocolVersion))
		if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
			t.Fatalf("(-expected +actual):\n%s", difference)
		}
	})
}
