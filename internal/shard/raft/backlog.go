package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// GetBacklogSize returns the size of the entries that wait for a majority's sync, or for this node to apply
// them. Those that wait only for their confirmation need neither disk nor CPU meanwhile.
func (c *Core) GetBacklogSize() int {
	return c.log.measureSize(c.log.commit, c.log.getLastIndex()) + c.GetUnappliedSize()
}

// GetConfirmedSendTime returns when this leader sent the newest round that a majority has acknowledged.
func (c *Core) GetConfirmedSendTime() (sendTime clock.Instant, found bool) {
	if c.leader == nil {
		return 0, false
	}
	return c.leader.getConfirmedSendTime()
}

func (l *leaderState) getConfirmedSendTime() (sendTime clock.Instant, found bool) {
	reading, found := l.findSendTime(l.confirmedRound)
	return reading.Raw, found
}

// IsCommitAdvancing reports whether this node leads, and each voter of a majority has synced the first uncommitted
// entry, or needs no earlier one and hasDiskProgress. A voter that is further behind may need any time.
func (c *Core) IsCommitAdvancing(hasDiskProgress func(NodeID) bool) bool {
	if c.leader == nil || c.log.commit < c.leader.firstIndex {
		return false
	}
	isAdvancing := func(voter NodeID, synced Index) bool {
		return synced > c.log.commit || synced == c.log.commit && hasDiskProgress(voter)
	}
	return c.leader.isMajority(isAdvancing(c.config.ID, c.log.getDurableIndex()), func(follower *progress) bool {
		return isAdvancing(follower.id, follower.match)
	})
}
