package raft

import "github.com/bellhaven-pay/leasekv/internal/shard/defect"

// An index is confirmed once a majority has synced it and knows that it is committed. From
// FeatureVersionConfirmedCommits on, no node applies an entry before that. So every majority holds a
// node that knows of each entry that a client may have seen, which lets query.go read without a leader.

// confirmationTimeoutDivisor gives, from the election timeout, the limit of isConfirmationStalled.
const confirmationTimeoutDivisor = 4

// getUnconfirmedLimit returns the last index that needs no confirmation, because it does not follow
// the entry that raised the feature version.
func (l *raftLog) getUnconfirmedLimit() Index {
	for _, registry := range l.registries {
		if registry.value.FeatureVersion >= FeatureVersionConfirmedCommits && !defect.ApplyBeforeConfirmation {
			return registry.index
		}
	}
	return l.getLastIndex()
}

func (l *raftLog) advanceConfirmed(index Index) { l.confirmed = max(l.confirmed, min(index, l.commit)) }

// getCommitTerm returns a term by which the entry at the commit index was committed. No leader of that or a
// later term overwrites it.
func (n *localNode) getCommitTerm() Term {
	if bound := n.commitBound; n.log.commit <= bound.Index && bound.Term.GetEpoch() == n.state.Term.GetEpoch() {
		return bound.Term
	}
	return n.state.Term
}

func (n *localNode) recordCommitTerm(term Term) {
	if !n.IsLogObsolete() {
		n.commitBound = Position{Index: n.log.commit, Term: term}
	}
}

// getCommitAck returns the last index that this node has synced and knows to be committed. Only the term of
// that commit must be durable, so a failed campaign does not silence a node with a stalled disk.
func (n *localNode) getCommitAck() Index {
	switch {
	case n.state.IsRecovering || n.stableState.IsRecovering || n.stableState.Term < n.getCommitTerm() || n.IsLogObsolete():
		return 0
	case defect.UnsyncedCommitAck:
		return n.log.commit
	}
	return min(n.log.commit, n.log.getDurableIndex())
}

// GetEntry returns the entry at index, which must be between the applied and the last index.
func (c *Core) GetEntry(index Index) *Entry { return c.log.getEntry(index) }

// GetUnappliedRange returns the applied index, and the last index that another node may have revealed.
// Only a leader knows of the newest commit of its term until it sends a message.
func (c *Core) GetUnappliedRange() (applied, commit Index) {
	if c.leader == nil {
		return c.log.applied, c.log.commit
	}
	return c.log.applied, max(c.log.applied, c.disclosedCommit, c.delegation.getServiceCommit(), min(c.log.commit, c.leader.firstIndex-1))
}

func (l *leaderState) updateConfirmed() {
	previous := l.log.confirmed
	l.log.advanceConfirmed(computeQuorumValue(l, l.getCommitAck(), func(follower *progress) Index { return follower.commitAck }))
	if l.log.confirmed > previous {
		l.confirmationStart = l.now.Raw
	}
}

// isConfirmationStalled reports whether the majority that acknowledges this leader's rounds makes no progress toward
// a confirmation. Reads of the pending keys would fail without end, although another majority may have working disks.
func (l *leaderState) isConfirmationStalled() bool {
	if l.log.confirmed == l.log.commit || l.log.commit < l.firstIndex {
		return false
	}
	sendTime, found := l.getConfirmedSendTime()
	return found && sendTime.Sub(max(l.confirmationStart, l.progressTime)) >= l.scaleCurrentTimeout(confirmationTimeoutDivisor)
}

// isCommitAnnouncementDue reports whether follower can help to confirm a commit that it was not told of.
func (l *leaderState) isCommitAnnouncementDue(follower *progress) bool {
	return follower.isImmediate && follower.isCounted() && min(follower.sent, l.log.commit) > max(l.log.confirmed, follower.announcedCommit)
}
