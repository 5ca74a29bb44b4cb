package raft

import "slices"

// ranking follows Config.PreferredLeader. It only orders candidates and transfer targets, so nodes that
// disagree about it are still safe.
type ranking struct {
	// avoided lists the nodes that rank last, and remote those that precede only them.
	avoided, remote []NodeID
}

// SetRanking replaces Config.PreferredLeader, and ranks the nodes in avoided last.
func (c *Core) SetRanking(preferred NodeID, avoided []NodeID) {
	c.config.PreferredLeader, c.ranking.avoided = preferred, slices.Clone(avoided)
}

// SetRemoteNodes ranks the nodes outside leader_zone behind those in it.
func (c *Core) SetRemoteNodes(remote []NodeID) { c.ranking.remote = slices.Clone(remote) }

// GetPreferredLeader returns the node that ranks first, or None.
func (c *Core) GetPreferredLeader() NodeID { return c.config.PreferredLeader }

// IsAvoided reports whether SetRanking has ranked id last.
func (c *Core) IsAvoided(id NodeID) bool { return slices.Contains(c.ranking.avoided, id) }

// IsRemote reports whether SetRemoteNodes has listed id.
func (c *Core) IsRemote(id NodeID) bool { return slices.Contains(c.ranking.remote, id) }

// computePriority orders candidates with equal logs; lower is better. The hash spreads the
// leaders of a failed machine over the others.
func (c *Core) computePriority(id NodeID) uint64 {
	hash := uint64(id) * 0x9e3779b97f4a7c15
	priority := (hash^hash>>29)*0xbf58476d1ce4e5b9>>2 | 1
	switch {
	case c.IsAvoided(id) || c.hasAbandonedTerm(id):
		return priority | 1<<63
	case id == c.config.PreferredLeader:
		return 0
	case c.IsRemote(id):
		return priority | 1<<62
	}
	return priority
}

// hasAbandonedTerm reports whether id has released the current term without naming a successor.
// It is then loading its data or cut off, so the others must not wait for its campaign.
func (c *Core) hasAbandonedTerm(id NodeID) bool {
	return c.release.newest == Release{Leader: id, Term: c.state.Term}
}

func (c *Core) computeRank() int {
	rank := 0
	for _, member := range c.log.getMembership() {
		if !member.IsLearner && c.computePriority(member.ID) < c.computePriority(c.config.ID) {
			rank++
		}
	}
	return rank
}
