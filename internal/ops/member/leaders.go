package member

import (
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func canLead(node *topology.Node) bool { return node != nil && !node.IsLearner && !node.IsDrained }

// leaderSpread assigns the preferred leaders of layouts to machines.
type leaderSpread struct {
	layouts []topology.Layout
	// shards lists, for each machine, the shards that prefer it.
	shards map[string][]int
}

// spreadLeaders makes the preferred leaders as even over the machines as the placement of the nodes
// permits. It keeps every present choice that it can, and with keepsLeaders every valid one.
func spreadLeaders(layouts []topology.Layout, keepsLeaders bool) error {
	s := leaderSpread{layouts: layouts, shards: map[string][]int{}}
	var unassigned []int
	for shard, layout := range layouts {
		if node := layout.FindNode(layout.PreferredLeader); canLead(node) {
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
		s.assignLeader(slices.MinFunc(candidates, func(a, b topology.Node) int { return len(s.shards[a.Machine]) - len(s.shards[b.Machine]) }))
	}
	for isImproved := !keepsLeaders; isImproved; {
		machines := slices.Sorted(maps.Keys(s.shards))
		slices.SortStableFunc(machines, func(a, b string) int { return len(s.shards[b]) - len(s.shards[a]) })
		isImproved = slices.ContainsFunc(machines, s.shiftLeader)
	}
	return nil
}

func (s *leaderSpread) listCandidates(shard int) []topology.Node {
	return slices.DeleteFunc(slices.Clone(s.layouts[shard].Nodes), func(node topology.Node) bool { return !canLead(&node) })
}

func (s *leaderSpread) assignLeader(node topology.Node) {
	s.layouts[node.Shard].PreferredLeader = node.ID
	s.shards[node.Machine] = append(s.shards[node.Machine], node.Shard)
}

// shiftLeader moves one leader from source to a machine that has at least two fewer, and reports
// whether it could. The two may share no shard, so it searches for the shortest chain of moves.
func (s *leaderSpread) shiftLeader(source string) bool {
	type move struct {
		from string
		to   topology.Node
	}
	moves := map[string]move{source: {}}
	for queue := []string{source}; len(queue) > 0; queue = queue[1:] {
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
