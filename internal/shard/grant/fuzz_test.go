package grant

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// FuzzSealedFields gives its input a valid checksum, which mutations alone would never pass, and decodes it as each kind.
func FuzzSealedFields(f *testing.F) {
	terms := Terms{ID: 5, LogID: 6, Node: 1, DirectoryID: "node", Term: 1, StartIndex: 10}
	entries := []raft.Entry{{Index: 10, Term: 1, Type: raft.EntryCommands, Data: []byte("a")}, {Index: 11, Term: 1, Type: raft.EntryCommands}}
	for index := range entries {
		entries[index].EnsureChecksum()
	}
	encodedEntries := raft.AppendChecksums(raft.AppendEntries(nil, entries), entries)
	for _, sealed := range [][]byte{
		AppendMessage(nil, &Message{LeaderGrant: 1, FollowerGrant: 2, Slot: 1, Commit: 9, EncodedEntries: encodedEntries}),
		AppendRecord(nil, terms.ID, 9, 8, encodedEntries),
		AppendSubmission(nil, terms.ID, &raft.Submission{Permit: raft.Permit{Number: 1}, Quorum: 2, Targets: []raft.Target{{Slot: 1, Node: 2, Grant: 3}}, Entries: entries}),
	} {
		f.Add(sealed[:len(sealed)-wire.ChecksumSize])
	}
	f.Add(EncodeTerms(terms))
	f.Fuzz(func(t *testing.T, fields []byte) {
		var expected, actual Message
		if DecodeMessage(sealFields(bytes.Clone(fields), 0, 0), &expected) == nil {
			require.NoError(t, DecodeMessage(AppendMessage(nil, &expected), &actual))
			require.Equal(t, expected, actual)
		}
		sealed := sealFields(bytes.Clone(fields), 0, terms.ID)
		if record := new(Record); terms.DecodeNextRecord(sealed, terms.StartIndex, record) == nil {
			require.NotEmpty(t, record.Entries)
			for offset, entry := range record.Entries {
				require.Equal(t, terms.StartIndex+1+raft.Index(offset), entry.Index)
				require.Equal(t, terms.Term, entry.Term)
			}
		}
		var submission raft.Submission
		if encodedEntries, err := DecodeSubmission(sealed, terms.ID, &submission); err == nil {
			require.LessOrEqual(t, len(submission.Targets), raft.MaxMemberCount)
			_, _ = ViewEntries(encodedEntries, nil) // It must not panic.
		}
		if expected, err := DecodeTerms(fields); err == nil {
			actual, err := DecodeTerms(EncodeTerms(expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
