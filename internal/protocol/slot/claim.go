package slot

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
	claims = append([]Claim{{}}, claims...)
	var winners [Count]int32
	for index, claim := range claims {
		for _, slots := range claim.Slots {
			for slot := slots.First; slot <= slots.Last && claim.Shard < shardCount; slot++ {
				if claim.Version >= claims[winners[slot]].Version {
					winners[slot] = int32(index)
				}
			}
		}
	}
	return newVersionedMap(shardCount, func(slot int) (int, uint64) { return claims[winners[slot]].Shard, claims[winners[slot]].Version })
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
