package slot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHighestClaimOwnsEachSlotInAnyOrder(t *testing.T) {
	claims := []Claim{
		{0, 1, Set{{0, 99}}}, {1, 1, Set{{100, Count - 1}}}, {1, 7, Set{{50, 99}}}, {0, 9, Set{{0, 49}, {60, 60}}}, {2, 11, Set{{0, 0}}},
	}
	expected := []Run{{Range{0, 49}, 0, 9}, {Range{50, 59}, 1, 7}, {Range{60, 60}, 0, 9}, {Range{61, 99}, 1, 7}, {Range{100, Count - 1}, 1, 1}}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		random.Shuffle(len(claims), func(a, b int) { claims[a], claims[b] = claims[b], claims[a] })
		require.Equal(t, expected, NewClaimedMap(2, claims).ListRuns())
		merged := NewClaimedMap(2, slices.Concat(NewClaimedMap(2, claims[:2]).ListClaims(), NewClaimedMap(2, claims[2:]).ListClaims()))
		require.Equal(t, expected, merged.ListRuns())
		require.Equal(t, Set{{50, 59}, {61, Count - 1}}, merged.GetSlots(1))
	}
}

func TestClaimedMapGivesEachSlotToItsLastHighestClaim(t *testing.T) {
	const shardCount = 4
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		claims := make([]Claim, random.IntN(8))
		for index := range claims {
			claims[index] = Claim{Shard: random.IntN(shardCount + 1), Version: random.Uint64N(3)}
			for first := random.IntN(3) * random.IntN(Count/2); first < Count; first += 2 + random.IntN(Count/2) {
				last := min(first+random.IntN(3)*random.IntN(Count/4), Count-1)
				claims[index].Slots, first = append(claims[index].Slots, Range{first, last}), last
			}
		}
		actual := NewClaimedMap(shardCount, claims)
		var expected []Run
		for number := range Count {
			var winner Claim
			for _, claim := range claims {
				if claim.Shard < shardCount && claim.Version >= winner.Version && claim.Slots.Contains(number) {
					winner = claim
				}
			}
			if expected = appendRun(expected, Run{Range{number, number}, winner.Shard, winner.Version}); actual.FindShard(number) != winner.Shard {
				t.Fatalf("slot %d of %v has owner %d, expected %d", number, claims, actual.FindShard(number), winner.Shard)
			}
		}
		require.Equal(t, expected, actual.ListRuns())
	}
}
