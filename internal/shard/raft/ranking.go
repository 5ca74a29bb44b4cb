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
func (n *localNode) IsAvoided(id NodeID) bool { return slices.Contains(n.ranking.avoided, id) }

// IsRemote reports whether SetRemoteNodes has listed id.
func (n *localNode) IsRemote(id NodeID) bool { return slices.Contains(n.ranking.remote, id) }

// computePriority orders candidates with equal logs; lower is better. The hash spreads the
// leaders of a failed machine over the others.
func (n *localNode) computePriority(id NodeID) uint64 {
	hash := uint64(id) * 0x9e3779b97f4a7c15
	priority := (hash^hash>>29)*0xbf58476d1ce4e5b9>>2 | 1
	switch {
	case n.IsAvoided(id) || n.hasAbandonedTerm(id):
		return priority | 1<<63
	case id == n.config.PreferredLeader:
		return 0
	case n.IsRemote(id):
		return priority | 1<<62
	}
	return priority
}

// hasAbandonedTerm reports whether id has released the current term without naming a successor.
// It is then loading its data or cut off, so the others must not wait for its campaign.
func (n *localNode) hasAbandonedTerm(id NodeID) bool {
	return n.release.newest == Release{Leader: id, Term: n.state.Term}
}

func (n *localNode) computeRank() int {
	rank := 0
	for _, member := range n.log.getMembership() {
		if !member.IsLearner && n.computePriority(member.ID) < n.computePriority(n.config.ID) {
			rank++
		}
	}
	return rank
}
