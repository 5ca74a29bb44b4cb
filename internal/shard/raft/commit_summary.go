package raft

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// CommitSummary describes the committed entries of a node well enough for another node to tell whether its own log
// contradicts them, even if both logs are compacted. It is immutable.
type CommitSummary struct {
	// Term is the node's term. Commit was committed in that term or earlier.
	Term   Term
	Commit Position
	// TermBoundaries holds the pairs of Registry.TermBoundaries up to Commit.
	TermBoundaries []Position
}

func appendCommitSummary(buffer []byte, summary *CommitSummary) []byte {
	buffer = wire.AppendUint(appendPosition(wire.AppendUint(buffer, summary.Term), summary.Commit), len(summary.TermBoundaries)/2)
	for _, position := range summary.TermBoundaries {
		buffer = appendPosition(buffer, position)
	}
	return buffer
}

func readCommitSummary(reader *wire.Reader) *CommitSummary {
	summary := &CommitSummary{Term: readTerm(reader), Commit: readPosition(reader)}
	for range reader.ReadBounded(maxTermBoundaryCount / 2) {
		summary.TermBoundaries = append(summary.TermBoundaries, readPosition(reader), readPosition(reader))
	}
	return summary
}

// summarizeLog describes the entries up to index.
func (c *Core) summarizeLog(index Index) CommitSummary {
	boundaries := c.log.getRegistry().TermBoundaries
	count := len(boundaries) &^ 1
	for count > 0 && boundaries[count-1].Index > index {
		count -= 2
	}
	return CommitSummary{Term: c.state.Term, Commit: c.log.getPosition(index), TermBoundaries: boundaries[:count]}
}

// attachCommitSummary spares the messages between a leader and a follower whose logs are known to match.
func (c *Core) attachCommitSummary(message *Message) {
	switch message.Type {
	case MessageAppend:
		if follower := c.findFollower(message.To); follower != nil && follower.match > 0 && c.leader.isResponsive(follower) {
			return
		}
	case MessageAppendResponse:
		if !message.AppendResponse.IsRejected && message.AppendResponse.Match > 0 {
			return
		}
	case MessagePing, MessagePingResponse:
		return
	}
	if c.log.commit > 0 && !c.IsLogObsolete() {
		message.SenderCommit = new(c.summarizeLog(c.log.commit))
	}
	if c.hasConflict() {
		message.ConflictingCommit = c.conflict.evidence
	}
}

// findMissingTerm returns the entries before and at the start of the first unverified term of s that other lacks.
func (s *CommitSummary) findMissingTerm(other *CommitSummary) (previous, first Position, found bool) {
	for pair := range slices.Chunk(s.TermBoundaries, 2) {
		// A full list may have lost its oldest pairs. It looks shorter if its newest pairs are uncommitted.
		mayBeEvicted := len(other.TermBoundaries) >= maxTermBoundaryCount/2 && pair[1].Index < other.TermBoundaries[1].Index
		if !mayBeEvicted && !slices.Contains(other.TermBoundaries, pair[1]) {
			return pair[0], pair[1], true
		}
	}
	return Position{}, Position{}, false
}

// findElectionCommit returns the commit index of the leader that appended first, or 0 if that was of release 0.3.0.
func (s *CommitSummary) findElectionCommit(first Position) Index {
	if rest := s.TermBoundaries[slices.Index(s.TermBoundaries, first)+1:]; len(rest) >= 2 && rest[1] == first {
		return rest[0].Index
	}
	return 0
}

// isExcludedBy reports whether no log can contain both p and other, because terms never fall along a log.
func (p Position) isExcludedBy(other Position) bool {
	return p.Index <= other.Index && p.Term > other.Term || p.Index >= other.Index && p.Term < other.Term
}

// ExcludesEntry reports whether the log of s provably lacks entry.
func (s *SnapshotMetadata) ExcludesEntry(entry *Entry) bool {
	position := Position{entry.Index, entry.Term}
	return position.isExcludedBy(s.Position) || slices.ContainsFunc(s.Registry.TermBoundaries, position.isExcludedBy)
}

// contradictsPosition reports whether no log that contains position can contain the entries of local, which summarizes l.
func (l *raftLog) contradictsPosition(local *CommitSummary, position Position) bool {
	return l.contradictsPrefix(local.Commit.Index, position) || slices.ContainsFunc(local.TermBoundaries, position.isExcludedBy)
}

// contradictsSummary reports whether no log can contain the entries of both local, which summarizes l, and remote.
func (l *raftLog) contradictsSummary(local, remote *CommitSummary) bool {
	isContradicted := func(position Position) bool { return l.contradictsPosition(local, position) }
	return isContradicted(remote.Commit) || slices.ContainsFunc(remote.TermBoundaries, isContradicted)
}

// isOriginalHistory reports whether remote, which contradicts local, is provably the one that left their common
// prefix: with an unverified term, at an index that local had committed before any such term of its own. An entry
// that local only held proves nothing, because remote was entitled to replace it. It is never true for both of two histories.
func (l *raftLog) isOriginalHistory(local, remote *CommitSummary) bool {
	previous, remoteFirst, isRemoteUnverified := remote.findMissingTerm(local)
	_, localFirst, isLocalUnverified := local.findMissingTerm(remote)
	isCommitVerified := !isLocalUnverified || remoteFirst.Index <= local.findElectionCommit(localFirst) ||
		defect.UncommittedTailTrusted && remoteFirst.Index < localFirst.Index
	return isRemoteUnverified && !l.contradictsPosition(local, previous) && isCommitVerified
}

// contradictsPrefix reports whether no log that contains position can contain the entry at lastIndex.
func (l *raftLog) contradictsPrefix(lastIndex Index, position Position) bool {
	return position.isExcludedBy(l.getPosition(min(max(position.Index, l.base.Index), lastIndex)))
}

func (l *raftLog) contradictsCommit(position Position) bool {
	return l.contradictsPrefix(l.commit, position)
}

// findContradiction returns the first position, among previous and the entries that follow it, that contradicts the commit.
func (l *raftLog) findContradiction(previous Position, entries []Entry) (position Position, found bool) {
	for position = previous; !l.contradictsCommit(position); entries = entries[1:] {
		if len(entries) == 0 || position.Index >= l.commit {
			return Position{}, false
		}
		position = Position{entries[0].Index, entries[0].Term}
	}
	return position, true
}
