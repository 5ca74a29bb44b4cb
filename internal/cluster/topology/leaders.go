package topology

import (
	"fmt"
	"maps"
	"slices"
)

// CanLead reports whether the node, which may be nil, can be a preferred leader.
func CanLead(node *Node) bool { return node != nil && !node.IsLearner && !node.IsDrained }

// IsOutsideLeaderZone reports whether the cluster has a leader_zone, and node is not in the zone of its preferred leader.
// That leader is replicated, so nodes whose files name different zones still agree.
func (c *Cluster) IsOutsideLeaderZone(node Node) bool {
	return c.LeaderZone != "" && slices.ContainsFunc(c.GetShardNodes(node.Shard), func(other Node) bool {
		return other.ID == c.GetPreferredLeader(node.Shard) && other.Zone != node.Zone
	})
}

// leaderSpread assigns the preferred leaders of layouts to machines.
type leaderSpread struct {
	layouts    []Layout
	leaderZone string
	// shards lists, for each machine, the shards that prefer it.
	shards map[string][]int
}

// SpreadLeaders makes the preferred leaders as even over the machines of leaderZone, or over all machines, as the
// placement of the nodes permits. It keeps every present choice that it can, and with keepsLeaders every valid one.
func SpreadLeaders(layouts []Layout, leaderZone string, keepsLeaders bool) error {
	s := leaderSpread{layouts: layouts, leaderZone: leaderZone, shards: map[string][]int{}}
	var unassigned []int
	for shard, layout := range layouts {
		if node := layout.FindNode(layout.PreferredLeader); CanLead(node) && (keepsLeaders || slices.Contains(s.listCandidates(shard), *node)) {
			s.assignLeader(*node)
		} else {
			unassigned = append(unassigned, shard)
		}
	}
	for _, shard := range unassigned {
		candidates := s.listCandidates(shard)
		if len(candidates) == 0 {
			return fmt.Errorf("shard %d would have no voter that may lead: all would be drained or removed", shard)
		}
		s.assignLeader(slices.MinFunc(candidates, func(a, b Node) int { return len(s.shards[a.Machine]) - len(s.shards[b.Machine]) }))
	}
	for isImproved := !keepsLeaders; isImproved; {
		machines := slices.Sorted(maps.Keys(s.shards))
		slices.SortStableFunc(machines, func(a, b string) int { return len(s.shards[b]) - len(s.shards[a]) })
		isImproved = slices.ContainsFunc(machines, s.shiftLeader)
	}
	return nil
}

// listCandidates returns the nodes that can lead shard: those in the leader zone, if there are any.
func (s *leaderSpread) listCandidates(shard int) []Node {
	nodes := slices.DeleteFunc(slices.Clone(s.layouts[shard].Nodes), func(node Node) bool { return !CanLead(&node) })
	if s.leaderZone != "" && slices.ContainsFunc(nodes, func(node Node) bool { return node.Zone == s.leaderZone }) {
		return slices.DeleteFunc(nodes, func(node Node) bool { return node.Zone != s.leaderZone })
	}
	return nodes
}

func (s *leaderSpread) assignLeader(node Node) {
	s.layouts[node.Shard].PreferredLeader = node.ID
	s.shards[node.Machine] = append(s.shards[node.Machine], node.Shard)
}

// shiftLeader moves one leader from source to a machine that has at least two fewer, and reports
// whether it could. The two may share no shard, so it searches for the shortest chain of moves.
func (s *leaderSpread) shiftLeader(source string) bool {
	type move struct {
		from string
		to   Node
	}
	moves := map[string]move{source: {}}
	for queue := []string{source}; len(queue) > 0 && len(s.shards[source]) >= 2; queue = queue[1:] {
		machine := queue[0]
		if len(s.shards[machine]) <= len(s.shards[source])-2 {
			for ; machine != source; machine = moves[machine].from {
				from, to := moves[machine].from, moves[machine].to
				s.shards[from] = slices.DeleteFunc(s.shards[from], func(shard int) bool { return shard == to.Shard })
				s.assignLeader(to)
			}
			return true
		}
		for _, shard := range s.shards[machine] {
			for _, node := range s.listCandidates(shard) {
				if _, isVisited := moves[node.Machine]; !isVisited {
					moves[node.Machine], queue = move{from: machine, to: node}, append(queue, node.Machine)
				}
			}
		}
	}
	return false
}
