package grant

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MaxRecordSize bounds an encoded Record. A larger write would delay those of the machine's other nodes.
const MaxRecordSize = 64 << 10

// Record extends the log of a node. Its fields are those of raft.Write.
type Record struct {
	Commit, CommitAck raft.Index
	Entries           []raft.Entry
}

// AppendRecord appends the encoding that the rings and the shared log hold. Its checksum also covers id,
// so a record is valid only under its own grant.
func AppendRecord(buffer []byte, id ID, record *Record) []byte {
	start := len(buffer)
	buffer = wire.AppendUint(wire.AppendUint(buffer, record.Commit), record.CommitAck)
	buffer = raft.AppendChecksums(raft.AppendEntries(buffer, record.Entries), record.Entries)
	return wire.AppendChecksum(buffer, wire.ComputeChecksum(wire.Checksum(id), buffer[start:]))
}

// DecodeNextRecord parses data into record, whose Entries it reuses, and verifies that the grant covers it
// after lastIndex. The result does not alias data.
func (t *Terms) DecodeNextRecord(data []byte, lastIndex raft.Index, record *Record) error {
	id, size := t.ID, max(len(data)-wire.ChecksumSize, 0)
	fields, trailer := wire.NewReader(data[:size]), wire.NewReader(data[size:])
	if expected, actual := trailer.ReadChecksum(), wire.ComputeChecksum(wire.Checksum(id), data[:size]); actual != expected {
		fields.Fail("a record of grant %x has checksum %#08x, expected %#08x", id, actual, expected)
	}
	record.Commit, record.CommitAck = raft.Index(fields.ReadUint()), raft.Index(fields.ReadUint())
	record.Entries = raft.ReadEntries(&fields, record.Entries[:0])
	raft.ReadChecksums(&fields, record.Entries)
	if !t.CoversEntries(lastIndex, record.Entries) {
		fields.Fail("a record of grant %x does not continue index %d with commands of term %d", id, lastIndex, t.Term)
	}
	return fields.Finish()
}
