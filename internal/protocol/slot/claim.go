package slot

import "slices"

// Claim states that Shard has served Slots at or after the move with the ID Version. Version 0 precedes all moves.
// Of the claims that contain a slot, the one with the highest Version names its newest owner.
type Claim struct {
	Shard   int
	Version uint64
	Slots   Set
}

// Run is a maximal range with one owner and one Claim.Version.
type Run struct {
	Range
	Shard   int
	Version uint64
}

// NewClaimedMap gives each slot to the last of its claims with the highest Version. It ignores the claims
// of shards from shardCount on. A slot without a claim belongs to shard 0.
func NewClaimedMap(shardCount int, claims []Claim) *Map {
	// Every node calls this several times for each move, so it visits the intervals between the bounds of ranges, and not each slot.
	bounds := []int{0, Count}
	for _, claim := range claims {
		for _, slots := range claim.Slots {
			bounds = append(bounds, slots.First, slots.Last+1)
		}
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	intervals := make([]Run, len(bounds)-1)
	for _, claim := range claims {
		for _, slots := range claim.Slots {
			for index, _ := slices.BinarySearch(bounds, slots.First); bounds[index] <= slots.Last && claim.Shard < shardCount; index++ {
				if claim.Version >= intervals[index].Version {
					intervals[index].Shard, intervals[index].Version = claim.Shard, claim.Version
				}
			}
		}
	}
	var runs []Run
	for index, interval := range intervals {
		interval.Range = Range{First: bounds[index], Last: bounds[index+1] - 1}
		runs = appendRun(runs, interval)
	}
	return newMapOfRuns(shardCount, runs)
}

// appendRun extends the last of runs if next has its owner and version.
func appendRun(runs []Run, next Run) []Run {
	if last := len(runs) - 1; last >= 0 && runs[last].Shard == next.Shard && runs[last].Version == next.Version {
		runs[last].Last = next.Last
		return runs
	}
	return append(runs, next)
}

// ListRuns returns all runs in slot order. The caller must not modify them.
func (m *Map) ListRuns() []Run { return m.runs }

// ListClaims returns one claim for each run. With those of another map, NewClaimedMap merges the two.
func (m *Map) ListClaims() []Claim {
	claims := make([]Claim, len(m.runs))
	for index, run := range m.runs {
		claims[index] = Claim{run.Shard, run.Version, Set{run.Range}}
	}
	return claims
}
