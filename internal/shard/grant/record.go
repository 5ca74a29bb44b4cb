package grant

import (
	"encoding/binary"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A submission, a message and a record each end with the same encoding of entries, so the service only copies that.

// MaxRecordSize bounds each of those encodings.
const MaxRecordSize = 64 << 10

// Record extends the log of a node. Its fields are those of raft.Write.
type Record struct {
	Commit, CommitAck raft.Index
	Entries           []raft.Entry
}

// sealFields appends the checksum of buffer[start:]. It also covers id, so the bytes are valid only under that grant.
func sealFields(buffer []byte, start int, id ID) []byte {
	return wire.AppendChecksum(buffer, wire.ComputeChecksum(wire.Checksum(id), buffer[start:]))
}

// openFields returns a reader of a result of sealFields, which has failed if the checksum differs.
func openFields(data []byte, id ID) wire.Reader {
	size := max(len(data)-wire.ChecksumSize, 0)
	fields, trailer := wire.NewReader(data[:size]), wire.NewReader(data[size:])
	if expected, actual := trailer.ReadChecksum(), wire.ComputeChecksum(wire.Checksum(id), data[:size]); actual != expected {
		fields.Fail("%d bytes of grant %x have checksum %#08x, expected %#08x", size, id, actual, expected)
	}
	return fields
}

const idSize = 8

func appendID(buffer []byte, id ID) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(id))
}

func readID(fields *wire.Reader) ID {
	var encoded [idSize]byte
	copy(encoded[:], fields.ReadFixed(idSize))
	return ID(binary.LittleEndian.Uint64(encoded[:]))
}

func readIndex(fields *wire.Reader) raft.Index { return raft.Index(fields.ReadBounded(math.MaxInt64)) }

func readRound(fields *wire.Reader) raft.Round { return raft.Round(fields.ReadBounded(math.MaxInt64)) }

func readSlot(fields *wire.Reader) int { return int(fields.ReadBounded(raft.MaxMemberCount - 1)) }

// AppendRecord appends the encoding that the published ring and the shared log hold.
func AppendRecord(buffer []byte, id ID, commit, commitAck raft.Index, encodedEntries []byte) []byte {
	return sealFields(append(wire.AppendUint(wire.AppendUint(buffer, commit), commitAck), encodedEntries...), len(buffer), id)
}

// DecodeCommitAck returns the Record.CommitAck of data, which need not hold entries.
func (t *Terms) DecodeCommitAck(data []byte) (raft.Index, error) {
	fields := openFields(data, t.ID)
	_, commitAck := readIndex(&fields), readIndex(&fields)
	return commitAck, fields.Err()
}

// DecodeNextRecord parses data into record, whose Entries it reuses, and verifies that the grant covers it and that it
// extends lastIndex. The result holds only the entries after lastIndex, and does not alias data.
func (t *Terms) DecodeNextRecord(data []byte, lastIndex raft.Index, record *Record) error {
	fields := openFields(data, t.ID)
	record.Commit, record.CommitAck = readIndex(&fields), readIndex(&fields)
	entries := raft.ReadEntries(&fields, record.Entries[:0])
	raft.ReadChecksums(&fields, entries)
	if !t.CoversEntries(lastIndex, entries) || entries[len(entries)-1].Index <= lastIndex {
		fields.Fail("a record of grant %x does not continue index %d with commands of term %d", t.ID, lastIndex, t.Term)
	} else {
		record.Entries = entries[:copy(entries, entries[lastIndex+1-entries[0].Index:])]
	}
	return fields.Finish()
}

// ViewEntries verifies encodedEntries, and appends them to entries. Their data aliases encodedEntries.
func ViewEntries(encodedEntries []byte, entries []raft.Entry) ([]raft.Entry, error) {
	fields := wire.NewReader(encodedEntries)
	entries = raft.ViewEntries(&fields, entries)
	raft.ReadChecksums(&fields, entries)
	return entries, fields.Finish()
}

// AppendSubmission appends the encoding that the submitted ring holds.
func AppendSubmission(buffer []byte, id ID, submission *raft.Submission) []byte {
	start := len(buffer)
	buffer = wire.AppendBool(appendPermit(buffer, &submission.Permit), submission.IsRenewal)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, submission.Commit), submission.Confirmed), submission.Round)
	buffer = wire.AppendUint(wire.AppendUint(buffer, submission.Quorum), len(submission.Targets))
	for _, target := range submission.Targets {
		buffer = appendID(wire.AppendUint(wire.AppendUint(buffer, target.Slot), target.Node), target.Grant)
	}
	if len(submission.Entries) > 0 {
		buffer = raft.AppendChecksums(raft.AppendEntries(buffer, submission.Entries), submission.Entries)
	}
	return sealFields(buffer, start, id)
}

// DecodeSubmission parses data into submission, whose Targets it reuses. It returns the entries still encoded, as a part of data.
func DecodeSubmission(data []byte, id ID, submission *raft.Submission) (encodedEntries []byte, err error) {
	fields := openFields(data, id)
	submission.Permit, submission.IsRenewal = readPermit(&fields), fields.ReadBool()
	submission.Commit, submission.Confirmed, submission.Round = readIndex(&fields), readIndex(&fields), readRound(&fields)
	submission.Quorum, submission.Targets = int(fields.ReadBounded(raft.MaxMemberCount)), submission.Targets[:0]
	for range fields.ReadBounded(raft.MaxMemberCount) {
		submission.Targets = append(submission.Targets, raft.Target{Slot: readSlot(&fields), Node: raft.ReadNodeID(&fields), Grant: readID(&fields)})
	}
	return fields.ReadFixed(fields.Len()), fields.Finish()
}
