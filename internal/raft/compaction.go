package raft

// catchUpRetentionFactor is how many times the usual size of the log a leader keeps in memory
// for a follower that is catching up.
const catchUpRetentionFactor = 16

// CompactLog drops applied entries from memory until about retainedSize bytes remain. The caller
// must have sent the messages of the last TakeMessages.
func (c *Core) CompactLog(retainedSize int) {
	log := &c.log
	limit := min(log.applied, log.submitted)
	index := log.base.Index
	for index < limit {
		size := log.measureSize(index, log.getLastIndex())
		if size <= retainedSize || size <= catchUpRetentionFactor*retainedSize && c.isNeededByFollower(index+1) {
			break
		}
		index++
	}
	if index > log.base.Index {
		log.dropEntriesUpTo(index)
	}
}

func (c *Core) isNeededByFollower(index Index) bool {
	if c.leader != nil {
		for _, progress := range c.leader.followers {
			if progress.match < index && c.isResponsive(progress) {
				return true
			}
		}
	}
	return false
}

// GetLogBase returns the index of the last entry that is no longer in memory. Only a snapshot
// at or after it lets a follower continue from the log.
func (c *Core) GetLogBase() Index { return c.log.base.Index }

// NeedsSnapshot reports whether this node leads and peer, which is responsive, needs entries
// that are no longer in memory.
func (c *Core) NeedsSnapshot(peer NodeID) bool {
	if c.leader == nil {
		return false
	}
	progress := c.leader.findProgress(peer)
	return progress != nil && progress.sent < c.log.base.Index && c.isResponsive(progress)
}

// HasPeerSynced reports whether this node leads and peer has synced the log up to index.
func (c *Core) HasPeerSynced(peer NodeID, index Index) bool {
	if c.leader == nil {
		return false
	}
	progress := c.leader.findProgress(peer)
	return progress != nil && progress.match >= index
}

// DescribeApplied returns the metadata for a snapshot of the applied state.
func (c *Core) DescribeApplied() SnapshotMetadata {
	log := &c.log
	return SnapshotMetadata{
		Position:   log.getPosition(log.applied),
		Time:       log.getEntry(log.applied).Time,
		Membership: log.memberships[log.findMembership(log.applied)].membership,
	}
}

// AdoptSnapshot makes a complete snapshot of this node's own state the base of the stored log.
func (c *Core) AdoptSnapshot(snapshot SnapshotMetadata) {
	c.log.pendingSnapshot = &snapshot
	c.emitEvent(EventSnapshotTaken, None)
}

// InstallSnapshot replaces the log with a complete snapshot that a leader sent. If it returns
// true, the caller replaces its state too. It returns false if the log has reached the snapshot.
func (c *Core) InstallSnapshot(snapshot SnapshotMetadata) bool {
	if c.leader != nil || c.election.isCandidate || c.log.containsPosition(snapshot.Position) {
		return false
	}
	previous := c.log
	c.log = newLog(snapshot, nil)
	// Until the snapshot is durable, only the committed part of the old log matches it.
	c.log.stable, c.log.writing = min(previous.stable, previous.commit), min(previous.writing, previous.commit)
	c.log.pendingSnapshot, c.log.discardsLog = &snapshot, true
	c.follower.isResponseDue = true
	c.emitEvent(EventSnapshotInstalled, None)
	return true
}
