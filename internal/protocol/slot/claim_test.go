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
