package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Voter is one voter of a shard.
type Voter struct {
	adminapi.Location
	// IsAvailable is true if a quorum can rely on it now.
	IsAvailable bool
}

// Voters holds all voters of one shard.
type Voters []Voter

// ListVoters returns the voters as their leader sees them.
func ListVoters(leader *adminapi.NodeStatus) Voters {
	voters := Voters{{leader.Conditions.Locations[leader.Replica.ID], !leader.IsDiskStalled}}
	for _, peer := range leader.Replica.Peers {
		if !peer.IsLearner {
			voters = append(voters, Voter{leader.Conditions.Locations[peer.ID], peer.IsCaughtUp()})
		}
	}
	return voters
}

// CountToleratedFailures returns the further voters that the shard can lose. It is negative if the shard cannot commit writes in time.
func (v Voters) CountToleratedFailures() int {
	return v.countAvailable(func(Voter) bool { return true }) - raft.ComputeQuorum(len(v))
}

func (v Voters) countAvailable(isSelected func(Voter) bool) (count int) {
	for _, voter := range v {
		if voter.IsAvailable && isSelected(voter) {
			count++
		}
	}
	return count
}

// Tolerance holds, for each zone and machine, the number of shards that would have no available majority without it.
type Tolerance struct {
	Zones    map[string]int `json:"zones,omitempty"`
	Machines map[string]int `json:"machines"`
}

// ComputeTolerance takes the voters of each shard.
func ComputeTolerance(shards ...Voters) Tolerance {
	tolerance := Tolerance{Zones: map[string]int{}, Machines: map[string]int{}}
	hasZones := slices.ContainsFunc(slices.Concat(shards...), func(voter Voter) bool { return voter.Zone != "" })
	for _, voters := range shards {
		if hasZones { // The machines without a zone count as one further zone.
			voters.addDependencies(tolerance.Zones, func(voter Voter) string { return topology.FormatZone(voter.Zone) })
		}
		voters.addDependencies(tolerance.Machines, func(voter Voter) string { return voter.Machine })
	}
	return tolerance
}

func (v Voters) addDependencies(shardCounts map[string]int, getDomain func(Voter) string) {
	isVisited := map[string]bool{"": true}
	for _, voter := range v {
		if domain := getDomain(voter); !isVisited[domain] {
			shardCount := shardCounts[domain]
			if v.countAvailable(func(other Voter) bool { return getDomain(other) != domain }) < raft.ComputeQuorum(len(v)) {
				shardCount++
			}
			isVisited[domain], shardCounts[domain] = true, shardCount
		}
	}
}

// Describe returns one sentence for the zones, if there are any, and one for the machines.
func (t Tolerance) Describe() (sentences []string) {
	if len(t.Zones) > 0 {
		sentences = append(sentences, describeDomains("zone", t.Zones))
	}
	return append(sentences, describeDomains("machine", t.Machines))
}

func describeDomains(noun string, shardCounts map[string]int) string {
	var spare, needed []string
	for _, name := range slices.SortedFunc(maps.Keys(shardCounts), CompareNames) {
		switch count := shardCounts[name]; count {
		case 0:
			spare = append(spare, name)
		case 1:
			needed = append(needed, name+" (1 shard)")
		default:
			needed = append(needed, fmt.Sprintf("%s (%d shards)", name, count))
		}
	}
	switch {
	case len(needed) == 0:
		return fmt.Sprintf("The cluster can lose any one %s.", noun)
	case len(spare) == 0:
		return fmt.Sprintf("The cluster cannot lose any %s.", noun)
	}
	return fmt.Sprintf("The cluster cannot lose %s %s. It can lose %s.", noun, strings.Join(needed, ", "), strings.Join(spare, " or "))
}

// CompareNames puts shorter names first, so that m2 precedes m10.
func CompareNames(a, b string) int {
	if len(a) != len(b) {
		return len(a) - len(b)
	}
	return strings.Compare(a, b)
}
