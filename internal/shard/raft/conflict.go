package raft

import (
	"errors"
	"fmt"
	"slices"
)

// A rollback that no check has noticed can let a majority elect a leader that lacks committed entries. Both
// histories may then hold acknowledged writes, so only the operator can choose. A node that finds its committed
// entries contradicted by a leader keeps them, and exchanges no message until it restarts or an epoch begins.

// EventCommitConflict reports the leader whose log lacks an entry that this node knows to be committed.
const EventCommitConflict EventKind = "commit-conflict"

// ErrConflict means that the committed entries of this node and the log of its leader differ.
var ErrConflict = errors.New("conflicting histories")

// conflict is zero unless the log of leader, in term, has an entry at remote that excludes this node's commit, local.
type conflict struct {
	leader        NodeID
	term          Term
	local, remote Position
}

func (c *Core) hasConflict() bool {
	return c.conflict.leader != None && c.conflict.term.GetEpoch() == c.state.Term.GetEpoch()
}

// CheckConflict returns ErrConflict while this node stays out of its shard to keep its committed entries.
func (c *Core) CheckConflict() error {
	if !c.hasConflict() {
		return nil
	}
	local, remote := c.conflict.local, c.conflict.remote
	return fmt.Errorf("%w: node %d has committed index %d of term %d, but leader %d has index %d of term %d; "+
		"a volume was probably rolled back, and both nodes may hold acknowledged writes that the other lacks: see docs/backup.md#conflicting-histories",
		ErrConflict, c.config.ID, local.Index, local.Term, c.conflict.leader, remote.Index, remote.Term)
}

// contradictsCommit reports whether no log that contains position can contain the entry at the commit index.
// Terms never fall along a log, which extends the comparison to entries that are not in memory.
func (l *raftLog) contradictsCommit(position Position) bool {
	switch {
	case position.Index < l.base.Index:
		return position.Term > l.base.Term
	case position.Index > l.commit:
		return position.Term < l.getEntry(l.commit).Term
	}
	return !l.containsPosition(position)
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

// acceptLeaderLog reports whether previous and entries, from the log of leader, agree with the committed entries.
func (c *Core) acceptLeaderLog(leader NodeID, previous Position, entries []Entry) bool {
	remote, found := c.log.findContradiction(previous, entries)
	if found {
		c.conflict = conflict{leader: leader, term: c.state.Term, local: c.log.getPosition(c.log.commit), remote: remote}
		c.follower = followerState{}
		c.election.cancelCampaign()
		c.emitEvent(EventCommitConflict, leader)
	}
	return !found
}

// AcceptSnapshot reports whether a snapshot from leader may replace the log, which requires that it includes the committed entries.
func (c *Core) AcceptSnapshot(leader NodeID, snapshot SnapshotMetadata) bool {
	isRefused := func(position Position) bool { return !c.acceptLeaderLog(leader, position, nil) }
	return c.IsLogObsolete() || !c.hasConflict() && !isRefused(snapshot.Position) && !slices.ContainsFunc(snapshot.Registry.TermBoundaries, isRefused)
}

// HasLogMismatch reports whether the leader's last append did not connect to this node's log.
func (c *Core) HasLogMismatch() bool { return c.follower.hasHint }
