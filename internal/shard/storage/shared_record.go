package storage

import (
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MaxSharedRecordSize bounds a record. A larger write would delay those of the other nodes.
const MaxSharedRecordSize = 64 << 10

// sharedRecord is one write of a node in a shared log.
type sharedRecord struct {
	node raft.NodeID
	// nonce is that of the reliance which the record extends. A node changes it only after its own log holds
	// every earlier record, so those are obsolete from then on.
	nonce   uint64
	commit  raft.Index
	entries []raft.Entry
}

// AppendReleaseRecord appends a record without entries, with which node declares that its own log is complete.
// nonce belongs to no reliance.
func AppendReleaseRecord(buffer []byte, node raft.NodeID, nonce uint64) []byte {
	return appendSharedRecord(buffer, &sharedRecord{node: node, nonce: nonce})
}

// appendSharedRecord ends with a checksum, which covers the record while it is in another process's memory.
func appendSharedRecord(buffer []byte, record *sharedRecord) []byte {
	start := len(buffer)
	buffer = wire.AppendUint(wire.AppendUint(buffer, record.node), record.nonce)
	buffer = raft.AppendChecksums(raft.AppendEntries(wire.AppendUint(buffer, record.commit), record.entries), record.entries)
	return wire.AppendChecksum(buffer, wire.ComputeChecksum(0, buffer[start:]))
}

// readSharedHeader verifies data, and returns the record without its entries, and a reader of those.
func readSharedHeader(data []byte) (sharedRecord, wire.Reader) {
	size := max(len(data)-wire.ChecksumSize, 0)
	fields, trailer := wire.NewReader(data[:size]), wire.NewReader(data[size:])
	if expected, actual := trailer.ReadChecksum(), wire.ComputeChecksum(0, data[:size]); actual != expected {
		fields.Fail("record has checksum %#08x, expected %#08x", actual, expected)
	}
	header := sharedRecord{node: raft.ReadNodeID(&fields), nonce: fields.ReadUint(), commit: raft.Index(fields.ReadUint())}
	return header, fields
}

func decodeSharedRecord(data []byte) (sharedRecord, error) {
	record, fields := readSharedHeader(data)
	record.entries = raft.ReadEntries(&fields, nil)
	raft.ReadChecksums(&fields, record.entries)
	return record, fields.Finish()
}

func isReleaseRecord(data []byte) bool {
	record, err := decodeSharedRecord(data)
	return err == nil && len(record.entries) == 0
}

// A chunk of a shared log's snapshot is one record after its index.

func appendSharedChunk(buffer []byte, entry *raft.Entry) []byte {
	return wire.AppendBytes(wire.AppendUint(buffer, entry.Index), entry.Data)
}

func decodeSharedChunk(chunk []byte) (raft.Entry, error) {
	fields := wire.NewReader(chunk)
	entry := newSharedEntry(raft.Index(fields.ReadBounded(math.MaxInt64)), fields.ReadBytes())
	return entry, fields.Finish()
}

// SharedPosition identifies a synced record of a shared log.
type SharedPosition struct {
	Index raft.Index
	// Segment is the sequence number of the segment that holds the record.
	Segment uint64
}

// reliance, in the last batch of a node's own log, says that the log continues in a shared log: with the node's
// records after start, which must all have nonce. The zero value says that the own log is complete.
type reliance struct {
	nonce uint64
	log   SharedLogReference
	// start and startNonce identify the node's previous record. A log that has neither that one nor a later one is old.
	start      SharedPosition
	startNonce uint64
}

// SharedLogReference names a shared log.
type SharedLogReference struct {
	ID DirectoryID
	// Path is relative to the node's directory, so that a volume can be mounted elsewhere.
	Path string
}

func (r *reliance) isSet() bool { return r.nonce != 0 }

func appendReliance(buffer []byte, r *reliance) []byte {
	if !r.isSet() {
		return buffer
	}
	buffer = wire.AppendBytes(append(wire.AppendUint(buffer, r.nonce), r.log.ID[:]...), r.log.Path)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, r.start.Index), r.start.Segment), r.startNonce)
}

func readReliance(fields *wire.Reader) reliance {
	r := reliance{
		nonce: fields.ReadUint(),
		log:   SharedLogReference{readDirectoryID(fields), string(fields.ReadBytes())},
		start: SharedPosition{raft.Index(fields.ReadBounded(math.MaxInt64)), fields.ReadUint()},
	}
	if r.startNonce = fields.ReadUint(); !r.isSet() {
		fields.Fail("reliance has the nonce %d", r.nonce)
	}
	return r
}
