package grant

import (
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ID is random, and never 0.
type ID uint64

// Terms are the constants of a grant, which accompany its memory.
type Terms struct {
	ID ID
	// LogID names the shared log, and so the one service process, that the grant is for.
	LogID uint64
	Shard int
	Node  raft.NodeID
	// DirectoryID holds the bytes of the ID of the node's data directory.
	DirectoryID string
	// OpeningBatch is the number of the synced batch of that directory that first names the grant.
	OpeningBatch uint64
	// The grant covers the commands of Term that follow StartIndex.
	Term       raft.Term
	StartIndex raft.Index
}

var termsFields = wire.TaggedFields[Terms]{
	wire.NewUintField(1, math.MaxUint64, func(t *Terms) *ID { return &t.ID }),
	wire.NewUintField(2, math.MaxUint64, func(t *Terms) *uint64 { return &t.LogID }),
	wire.NewUintField(3, math.MaxInt32, func(t *Terms) *int { return &t.Shard }),
	wire.NewUintField(4, math.MaxUint32, func(t *Terms) *raft.NodeID { return &t.Node }),
	wire.NewStringField(5, func(t *Terms) *string { return &t.DirectoryID }),
	wire.NewUintField(6, math.MaxInt64, func(t *Terms) *uint64 { return &t.OpeningBatch }),
	wire.NewUintField(7, math.MaxUint64, func(t *Terms) *raft.Term { return &t.Term }),
	wire.NewUintField(8, math.MaxInt64, func(t *Terms) *raft.Index { return &t.StartIndex }),
}

// EncodeTerms returns the argument of DecodeTerms.
func EncodeTerms(terms Terms) []byte { return termsFields.AppendFields(nil, &terms) }

// DecodeTerms parses a result of EncodeTerms.
func DecodeTerms(data []byte) (terms Terms, err error) {
	reader := wire.NewReader(data)
	termsFields.ReadFields(&reader, &terms)
	return terms, reader.Finish()
}

// CoversEntries reports whether entries, which are consecutive, are commands of the granted term that directly follow lastIndex.
func (t *Terms) CoversEntries(lastIndex raft.Index, entries []raft.Entry) bool {
	for index := range entries {
		if entries[index].Term != t.Term || entries[index].Type != raft.EntryCommands {
			return false
		}
	}
	return len(entries) > 0 && entries[0].Index == lastIndex+1
}

// The layout of a segment. The words of each writer share a cache line.
const (
	publishedEndOffset    = 0
	submittedStartOffset  = 8
	submittedEndOffset    = 64
	publishedStartOffset  = 72
	checkpointIndexOffset = 80
	checkpointBatchOffset = 88
	headerSize            = 128
	ringSize              = 2 * MaxRecordSize

	// SegmentSize is the size of the memory of a grant.
	SegmentSize = headerSize + 2*ringSize
)

// Segment is one process's view of the memory of a grant.
type Segment struct {
	// Submitted carries the records that the node wants synced.
	Submitted Ring
	// Published carries the synced records to the node. Its end is the grant word.
	Published                        Ring
	checkpointIndex, checkpointBatch *Word
}

// NewSegment interprets memory, which is zero when the grant opens.
func NewSegment(memory []byte) (*Segment, error) {
	if len(memory) != SegmentSize {
		return nil, fmt.Errorf("the segment of a grant has %d bytes, expected %d", len(memory), SegmentSize)
	}
	return &Segment{
		Submitted:       Ring{memory[headerSize:][:ringSize], GetWord(memory, submittedEndOffset), GetWord(memory, submittedStartOffset)},
		Published:       Ring{memory[headerSize+ringSize:], GetWord(memory, publishedEndOffset), GetWord(memory, publishedStartOffset)},
		checkpointIndex: GetWord(memory, checkpointIndexOffset),
		checkpointBatch: GetWord(memory, checkpointBatchOffset),
	}, nil
}

// Close ends the grant. The node then consumes the rest of Published.
func (s *Segment) Close() { s.Published.end.Close() }

// IsClosed reports whether either side has called Close.
func (s *Segment) IsClosed() bool { return s.Published.end.IsClosed() }

// Checkpoint states that the node's directory has synced Batch, and holds the log up to Index.
type Checkpoint struct {
	Index raft.Index
	Batch uint64
}

// SetCheckpoint is called by the node.
func (s *Segment) SetCheckpoint(next Checkpoint) {
	previous := s.GetCheckpoint()
	s.checkpointBatch.Publish(previous.Batch, next.Batch)
	s.checkpointIndex.Publish(uint64(previous.Index), uint64(next.Index))
}

// GetCheckpoint is zero before the first SetCheckpoint. Its Batch may be newer than its Index, but never older.
func (s *Segment) GetCheckpoint() Checkpoint {
	index, _ := s.checkpointIndex.Load()
	batch, _ := s.checkpointBatch.Load()
	return Checkpoint{raft.Index(index), batch}
}
