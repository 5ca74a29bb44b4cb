package topology

import (
	"cmp"
	"maps"
	"slices"
)

// SpreadLeaderLoad moves and exchanges preferred leaders until no such change gives a machine clearly less load. loads is
// indexed by shard, in reads per second. The numbers of leaders become no less even, so SpreadLeaders keeps the result.
func SpreadLeaderLoad(layouts []Layout, leaderZone string, loads []float64) {
	// A smaller gain is within the error of the samples, or too small to be worth a handover.
	const minRelativeGain, minGain = 0.1, 1000
	s := leaderSpread{layouts: layouts, leaderZone: leaderZone}
	for isImproved := true; isImproved; {
		s.shards = map[string][]int{}
		machineLoads := map[string]float64{}
		for shard, layout := range layouts {
			leader := *layout.FindNode(layout.PreferredLeader)
			s.assignLeader(leader)
			machineLoads[leader.Machine] += loads[shard]
		}
		machines := slices.Sorted(maps.Keys(machineLoads))
		slices.SortStableFunc(machines, func(a, b string) int { return cmp.Compare(machineLoads[b], machineLoads[a]) })
		isImproved = slices.ContainsFunc(machines, func(source string) bool {
			var best []Node
			bestGain := max(minGain, minRelativeGain*machineLoads[source])
			for _, leaders := range s.listExchanges(source) {
				shifted := loads[leaders[0].Shard]
				if len(leaders) > 1 {
					shifted -= loads[leaders[1].Shard]
				}
				if gain := min(shifted, machineLoads[source]-machineLoads[leaders[0].Machine]-shifted); gain > bestGain {
					best, bestGain = leaders, gain
				}
			}
			for _, leader := range best {
				s.assignLeader(leader)
			}
			return best != nil
		})
	}
}

// listExchanges returns each new leader for a shard of source, followed by one that source gets in return unless it has more leaders.
func (s *leaderSpread) listExchanges(source string) (exchanges [][]Node) {
	for _, shard := range s.shards[source] {
		for _, leader := range s.listCandidates(shard) {
			if len(s.shards[leader.Machine]) < len(s.shards[source]) {
				exchanges = append(exchanges, []Node{leader})
			}
			for _, other := range s.shards[leader.Machine] {
				for _, returned := range s.listCandidates(other) {
					if returned.Machine == source && leader.Machine != source {
						exchanges = append(exchanges, []Node{leader, returned})
					}
				}
			}
		}
	}
	return exchanges
}
