package raft

// A follower that needs entries which are no longer in memory gets them from the leader's stored log, in ordinary
// appends. The caller reads them, and supplies them piece by piece. They are all committed.

// GetStoredLogRequest returns the index after which peer needs entries next. isDue is false while those that were supplied
// earlier fill its window. IsBehindLog must be true for peer. A follower whose log may hold snapshotIndex is
// tried there first, because it would refuse that snapshot.
func (c *Core) GetStoredLogRequest(peer NodeID, snapshotIndex Index) (previousIndex Index, isDue bool) {
	follower := c.findFollower(peer)
	if !follower.canExtendStored() {
		if snapshotIndex <= follower.sent {
			return max(follower.getKnownMatch(), snapshotIndex), true
		}
		return follower.getKnownMatch(), true
	}
	last := follower.stored.getLastIndex()
	return last, last < c.log.base.Index && follower.stored.measureSize(min(follower.sent, last), last) < c.leader.computeWindowSize(follower)
}

// SupplyStoredEntries takes entries for a GetStoredLogRequest of peer, and the position before them.
// It ignores them if the follower has changed since.
func (c *Core) SupplyStoredEntries(peer NodeID, previous Position, entries []Entry) {
	follower := c.findFollower(peer)
	if follower == nil || !c.leader.isBehindLog(follower) {
		return
	}
	if !follower.canExtendStored() && previous.Index <= follower.sent {
		follower.stored, follower.windowStart = new(newLog(SnapshotMetadata{Position: previous}, nil)), max(follower.windowStart, previous.Index)
	}
	if follower.stored != nil && follower.stored.getLastPosition() == previous {
		follower.stored.appendEntries(entries...)
		follower.lastProgress = c.now.Raw
	}
}

func (p *progress) canExtendStored() bool { return p.stored != nil && p.stored.base.Index <= p.sent }

// GetPinnedIndex returns the lowest index that the stored log must keep for a follower that is catching up, or 0.
func (c *Core) GetPinnedIndex() (index Index) {
	if c.leader == nil {
		return 0
	}
	for _, follower := range c.leader.followers {
		if needed := max(follower.getKnownMatch(), follower.snapshotIndex, 1); c.leader.isBehindLog(follower) && c.leader.isProgressing(follower) && (index == 0 || needed < index) {
			index = needed
		}
	}
	return index
}

// getKnownMatch returns an index at which the follower's log matches the leader's, unless its epoch is obsolete. Such an
// index precedes the whole stored log. An applied entry is committed, so no search for the first difference is needed.
func (p *progress) getKnownMatch() Index { return max(p.match, min(p.applied, p.sent)) }

func (p *progress) hasStoredIndex(index Index) bool {
	return p.stored != nil && p.stored.base.Index <= index && index <= p.stored.getLastIndex()
}

// selectLog returns the log that has the position at index, or else the leader's.
func (l *leaderState) selectLog(follower *progress, index Index) *raftLog {
	if index < l.log.base.Index && follower.hasStoredIndex(index) {
		return follower.stored
	}
	return &l.log
}

// measureFollowerSize is raftLog.measureSize over the leader's log and the stored entries of follower.
func (l *leaderState) measureFollowerSize(follower *progress, from, to Index) int {
	size := l.log.measureSize(from, to)
	if stored := follower.stored; stored != nil {
		last := min(stored.getLastIndex(), l.log.base.Index)
		size += stored.measureSize(min(from, last), min(to, last))
	}
	return size
}

// findResendIndex returns the index after which to send again, for a follower that has rejected an append with hint.
func (l *leaderState) findResendIndex(follower *progress, hint Position) Index {
	index := l.log.findLastPossibleMatch(hint)
	if index < l.log.base.Index && follower.stored != nil {
		index = follower.stored.findLastPossibleMatch(Position{Index: index, Term: hint.Term})
	}
	return max(index, follower.match)
}

// dropStoredEntries frees the stored entries that their followers have synced, or are too silent to get.
func (l *leaderState) dropStoredEntries() (hasDropped bool) {
	for _, follower := range l.followers {
		switch stored := follower.stored; {
		case stored == nil:
		case follower.match >= stored.getLastIndex() || !l.isProgressing(follower):
			follower.stored, hasDropped = nil, true
		case follower.match > stored.base.Index:
			stored.dropEntriesUpTo(follower.match)
			hasDropped = true
		}
	}
	return hasDropped
}
