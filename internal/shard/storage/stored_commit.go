package storage

import (
	"encoding/binary"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The newest commit is in the boot record at once, in the manifest after a clean stop, and in the next batch. Only a
// power loss before that batch erases it. The entries that it may have covered are then uncertain (truncated.go).

// RecordCommit keeps position, which is synced and committed, for the next process of this boot. It does no I/O.
func (s *Store) RecordCommit(position raft.Position) {
	if position.Index != 0 {
		binary.LittleEndian.PutUint64(s.bootRecord[commitIndexOffset:], uint64(position.Index))
		binary.LittleEndian.PutUint64(s.bootRecord[commitTermOffset:], uint64(position.Term))
	}
}

// RecordConfirmed raises the raft.Write.Commit of the checkpoint of the consumed records to position. The records of a
// follower carry no confirmed index, so a restart would otherwise leave all their entries to the event loop.
func (s *Store) RecordConfirmed(position raft.Position) {
	if g := &s.grants; g.segment != nil && len(g.consumed) > 0 && position.Term == g.terms.Term {
		g.commit = max(g.commit, min(position.Index, g.lastIndex))
	}
}

func (r bootRecord) getCommit() raft.Position {
	return raft.Position{Index: raft.Index(binary.LittleEndian.Uint64(r[commitIndexOffset:])), Term: raft.Term(binary.LittleEndian.Uint64(r[commitTermOffset:]))}
}

// GetCommitAck returns, after LoadContents, the last index of its log that is known to be committed.
func (s *Store) GetCommitAck() raft.Index { return s.commitAck }

// restoreCommit sets s.commitAck and s.uncertainEnd. batchCommit is that of the last batch of contents.
func (s *Store) restoreCommit(m *manifest, batchCommit raft.Index, contents *Contents) {
	s.commitAck, s.uncertainEnd = min(batchCommit, contents.getLastIndex()), contents.getPosition(contents.getLastIndex())
	recorded := s.bootRecord.getCommit()
	if m.isSealed {
		recorded = m.sealedCommit
	}
	if recorded.Index == 0 || recorded.Index < contents.Snapshot.Index || recorded.Index > contents.getLastIndex() || contents.getPosition(recorded.Index) != recorded {
		return
	}
	s.commitAck = max(s.commitAck, recorded.Index)
	if s.isLogEndKnown {
		s.uncertainEnd = m.uncertainEnd
	}
}

func (c *Contents) getPosition(index raft.Index) raft.Position {
	if index == c.Snapshot.Index {
		return c.Snapshot.Position
	}
	return raft.Position{Index: index, Term: c.Entries[index-c.Snapshot.Index-1].Term}
}
