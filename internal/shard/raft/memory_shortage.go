package raft

// A member that is out of memory counts as failed while a majority of the voters has memory. It keeps following, so that
// it can still complete a quorum, until its shortage is critical. Then the leader withholds entries and snapshots from it,
// unless the majority needs it: the leader's caller then stops the growth instead. No safety rule depends on this.

// FeatureVersionSelfHealing means that every member reports a critical shortage of memory, and that its machine knows replace_after.
const FeatureVersionSelfHealing = FeatureVersionCuts

// memoryShortage is that of this node, or what a follower has last reported.
type memoryShortage struct {
	isOutOfMemory, isCritical bool
}

// recordMemoryShortage withholds entries at once from a release that reports no critical shortage.
func (p *progress) recordMemoryShortage(response *AppendResponse) {
	p.shortage = memoryShortage{response.IsOutOfMemory, response.IsMemoryCritical || response.IsOutOfMemory && response.FeatureVersion < FeatureVersionSelfHealing}
}

// SetMemoryShortage takes what this node reports in an AppendResponse.
func (c *Core) SetMemoryShortage(isOutOfMemory, isCritical bool) {
	c.shortage = memoryShortage{isOutOfMemory, isCritical}
}

func (l *leaderState) hasMajorityWithMemory() bool {
	return l.isMajority(!l.shortage.isOutOfMemory, func(follower *progress) bool { return !follower.shortage.isOutOfMemory && l.isResponsive(follower) })
}

func (l *leaderState) isFailedForMemory(follower *progress) bool {
	return follower.shortage.isOutOfMemory && l.hasMajorityWithMemory()
}

func (l *leaderState) isWithheld(follower *progress) bool {
	return follower.shortage.isCritical && (follower.isLearner || l.isMajority(!l.shortage.isCritical, func(other *progress) bool {
		return !other.shortage.isCritical && l.isResponsive(other)
	}))
}

// IsFailedForMemory reports whether this node leads and is out of memory, while a majority of the voters has memory.
func (c *Core) IsFailedForMemory() bool {
	return c.shortage.isOutOfMemory && c.leader != nil && c.leader.hasMajorityWithMemory()
}

// FindVoterThatStopsGrowth returns a voter that is out of memory if a majority is, or one whose shortage is critical if the
// responding majority needs it. Otherwise it returns None. A node that does not lead knows only of itself.
func (c *Core) FindVoterThatStopsGrowth() NodeID {
	l := c.leader
	if l == nil && c.shortage.isOutOfMemory {
		return c.config.ID
	} else if l == nil {
		return None
	}
	isOutOfMemory := func(follower *progress) bool { return follower.shortage.isOutOfMemory && l.isResponsive(follower) }
	if id := l.findVoter(c.shortage.isOutOfMemory, isOutOfMemory); id == None {
		return None
	} else if !l.isMajority(!c.shortage.isOutOfMemory, func(follower *progress) bool { return !isOutOfMemory(follower) }) {
		return id
	}
	if l.isMajority(!c.shortage.isCritical, func(follower *progress) bool {
		// A follower that has had no time to answer a new leader must not cause refusals.
		isAwaited := follower.lastResponse == beginning && follower.lastProgress > l.now.Raw.Add(-l.scaleTimeout(silenceDivisor))
		return !follower.shortage.isCritical && (l.isResponsive(follower) || isAwaited)
	}) {
		return None
	}
	return l.findVoter(c.shortage.isCritical, func(follower *progress) bool { return follower.shortage.isCritical && l.isResponsive(follower) })
}

// findVoter returns this node if includesSelf, or else the first voter that isIncluded accepts, or None.
func (l *leaderState) findVoter(includesSelf bool, isIncluded func(*progress) bool) NodeID {
	if includesSelf {
		return l.config.ID
	}
	for _, follower := range l.followers {
		if !follower.isLearner && isIncluded(follower) {
			return follower.id
		}
	}
	return None
}
