package raft

// GetCommittedMembership returns the newest membership that is known to be committed. A leader appends
// a membership only once the previous one is, which a commit index from before a restart may not show.
func (c *Core) GetCommittedMembership() Membership {
	if newest, isCommitted := c.GetMembership(); isCommitted {
		return newest
	}
	return c.log.memberships.getValueAt(c.log.getMembershipIndex() - 1)
}

// GetLastPromise returns the term of the last leader or fence that this node has accepted, and the
// longest duration that it has promised in that term or would request as a leader.
func (c *Core) GetLastPromise() PromiseRecord {
	return PromiseRecord{Term: c.state.Promise.Term, Duration: max(c.state.Promise.Duration, c.config.Timing.ElectionTimeout)}
}

// ListEntriesNearApplied returns the entries in memory that are less than distance from the applied index.
// The base of the log has neither data nor a checksum.
func (c *Core) ListEntriesNearApplied(distance Index) (entries []Entry) {
	for index := max(c.log.base.Index, max(c.log.applied, distance)-distance+1); index <= c.log.getLastIndex() && index < c.log.applied+distance; index++ {
		entry := *c.log.getEntry(index)
		if index == c.log.base.Index {
			entry = Entry{Index: index, Term: entry.Term}
		}
		entries = append(entries, entry)
	}
	return entries
}

// GetDirectoryRecords returns the generations that the log records, which may supersede this node's own directory.
func (c *Core) GetDirectoryRecords() []DirectoryRecord { return c.log.getRegistry().Directories }
