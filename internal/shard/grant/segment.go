package grant

import (
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ID is random, and never 0.
type ID = raft.GrantID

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
	// The grant covers the delegable entries of Term that follow StartIndex.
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

// CoversEntries reports whether entries, which are consecutive, are delegable entries of the granted term
// that leave no gap after lastIndex. They may begin before it.
func (t *Terms) CoversEntries(lastIndex raft.Index, entries []raft.Entry) bool {
	for index := range entries {
		if entries[index].Term != t.Term || !entries[index].IsDelegable() {
			return false
		}
	}
	return len(entries) > 0 && entries[0].Index <= lastIndex+1
}

// The layout of a segment. The words of each writer share cache lines.
const (
	publishedEndOffset    = 0
	submittedStartOffset  = 8
	commitOffset          = 16
	leaderAckOffset       = 24
	sequencedEndOffset    = 32
	resultsStartOffset    = 40
	submittedEndOffset    = 64
	publishedStartOffset  = 72
	checkpointIndexOffset = 80
	checkpointBatchOffset = 88
	wakeModeOffset        = 96
	sequencedStartOffset  = 104
	resultsEndOffset      = 112
	followersOffset       = 128
	followerSize          = 4 * WordSize
	headerSize            = followersOffset + raft.MaxMemberCount*followerSize
	ringSize              = 4 * MaxRecordSize
	sequencedRingSize     = 2 * MaxRecordSize

	// SegmentSize is the size of the memory of a grant. Both sides require it, so it must change with the layout.
	SegmentSize = headerSize + 3*ringSize + sequencedRingSize
)

// Segment is one process's view of the memory of a grant.
type Segment struct {
	// Submitted carries the node's submissions.
	Submitted Ring
	// Published carries the synced records to the node. Its end is the grant word.
	Published Ring
	// Sequenced carries each entry that the service appends to the node, before anyone else sees it. Results carries the outcomes back.
	Sequenced, Results Ring
	// Commit is at least every commit index that the service has announced or acknowledged for the node.
	Commit *Word
	// LeaderAck is the highest raft.LeaderAck.Index that a follower's service has received.
	LeaderAck *Word

	checkpointIndex, checkpointBatch, wakeMode *Word
	followers                                  []byte
}

// NewSegment interprets memory, which is zero when the grant opens.
func NewSegment(memory []byte) (*Segment, error) {
	if len(memory) != SegmentSize {
		return nil, fmt.Errorf("the segment of a grant has %d bytes, expected %d", len(memory), SegmentSize)
	}
	return &Segment{
		Submitted:       Ring{memory[headerSize:][:ringSize], GetWord(memory, submittedEndOffset), GetWord(memory, submittedStartOffset)},
		Published:       Ring{memory[headerSize+ringSize:][:ringSize], GetWord(memory, publishedEndOffset), GetWord(memory, publishedStartOffset)},
		Results:         Ring{memory[headerSize+2*ringSize:][:ringSize], GetWord(memory, resultsEndOffset), GetWord(memory, resultsStartOffset)},
		Sequenced:       Ring{memory[headerSize+3*ringSize:], GetWord(memory, sequencedEndOffset), GetWord(memory, sequencedStartOffset)},
		Commit:          GetWord(memory, commitOffset),
		LeaderAck:       GetWord(memory, leaderAckOffset),
		checkpointIndex: GetWord(memory, checkpointIndexOffset),
		checkpointBatch: GetWord(memory, checkpointBatchOffset),
		wakeMode:        GetWord(memory, wakeModeOffset),
		followers:       memory[followersOffset:headerSize],
	}, nil
}

// Close ends the grant. The node then consumes Commit and the rest of Published.
func (s *Segment) Close() {
	s.Commit.Close()
	s.Published.end.Close()
}

// IsClosed reports whether either side has completed Close.
func (s *Segment) IsClosed() bool { return s.Published.end.IsClosed() }

// SetWakeMode is that of raft.Grant.
func (s *Segment) SetWakeMode(mode raft.WakeMode) {
	s.wakeMode.Publish(s.wakeMode.GetPosition(), uint64(mode))
}

// GetWakeMode returns the last argument of SetWakeMode.
func (s *Segment) GetWakeMode() raft.WakeMode { return raft.WakeMode(s.wakeMode.GetPosition()) }

func (s *Segment) getFollowerWord(slot, number int) *Word {
	return GetWord(s.followers, slot*followerSize+number*WordSize)
}

// RaiseFollower is called by a leader's service. Each field is a fact of its own, so a reader may see only some of them rise.
func (s *Segment) RaiseFollower(slot int, progress *raft.ServiceProgress) {
	s.getFollowerWord(slot, 0).RaisePosition(uint64(progress.Match))
	s.getFollowerWord(slot, 1).RaisePosition(uint64(progress.CommitAck))
	s.getFollowerWord(slot, 2).RaisePosition(uint64(progress.Round))
	s.getFollowerWord(slot, 3).RaisePosition(progress.RefusalCount)
}

// GetFollower returns what RaiseFollower has stored.
func (s *Segment) GetFollower(slot int) raft.ServiceProgress {
	return raft.ServiceProgress{
		Match: raft.Index(s.getFollowerWord(slot, 0).GetPosition()), CommitAck: raft.Index(s.getFollowerWord(slot, 1).GetPosition()),
		Round: raft.Round(s.getFollowerWord(slot, 2).GetPosition()), RefusalCount: s.getFollowerWord(slot, 3).GetPosition(),
	}
}

// Checkpoint states that the node's directory has synced Batch, and holds the log up to Index.
type Checkpoint struct {
	Index raft.Index
	Batch uint64
}

// SetCheckpoint is called by the node.
func (s *Segment) SetCheckpoint(next Checkpoint) {
	s.checkpointBatch.RaisePosition(next.Batch)
	s.checkpointIndex.RaisePosition(uint64(next.Index))
}

// GetCheckpoint is zero before the first SetCheckpoint. Its Batch may be newer than its Index, but never older.
func (s *Segment) GetCheckpoint() Checkpoint {
	index := s.checkpointIndex.GetPosition()
	return Checkpoint{raft.Index(index), s.checkpointBatch.GetPosition()}
}
