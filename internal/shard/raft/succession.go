package raft

import (
	"cmp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// readyHeartbeatCount is the number of heartbeat intervals within which a successor has responded.
const readyHeartbeatCount = 3

// SetRanking replaces Config.PreferredLeader, and ranks the nodes in avoided last. The ranking only
// orders candidates and transfer targets, so nodes that disagree about it are still safe.
func (c *Core) SetRanking(preferred NodeID, avoided []NodeID) {
	c.config.PreferredLeader, c.avoided = preferred, slices.Clone(avoided)
}

// ListSuccessors returns the voters that could take over from this leader without a delay, best
// rank first: they have responded recently, sync their logs, and lack at most two messages of entries.
func (c *Core) ListSuccessors(now clock.Reading) []NodeID {
	c.now = now
	if c.leader == nil || !c.hasSyncingMajority() {
		return nil
	}
	var successors []NodeID
	since := now.Raw.Add(-readyHeartbeatCount * c.config.Timing.HeartbeatInterval)
	for _, follower := range c.leader.followers {
		hasShortBacklog := follower.match >= max(c.leader.firstIndex, c.log.base.Index) && c.log.measureSize(follower.match, c.log.getLastIndex()) <= 2*maxAppendSize
		if c.isSyncing(follower) && follower.lastResponse > since && c.isCaughtUp(follower) && hasShortBacklog {
			successors = append(successors, follower.id)
		}
	}
	slices.SortFunc(successors, func(a, b NodeID) int { return cmp.Compare(c.computePriority(a), c.computePriority(b)) })
	return successors
}

// isBetterTarget orders the targets of a transfer that names none.
func (c *Core) isBetterTarget(follower, best *progress) bool {
	if isAvoided := slices.Contains(c.avoided, follower.id); isAvoided != slices.Contains(c.avoided, best.id) {
		return !isAvoided
	}
	return follower.match > best.match
}
