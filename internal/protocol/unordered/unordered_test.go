package unordered

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func parseResumed(t *testing.T, number int) *resp.Reply {
	marker, _, err := resp.ParseReply(AppendResumed(nil, number))
	require.NoError(t, err)
	require.True(t, IsResumed(&marker))
	return &marker
}

func TestTrackerMatchesRepliesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var tracker Tracker[int]
	var expected []int
	for number := 1; number <= 2000; number++ {
		tracker.DeferRequest(number)
		for expected = append(expected, number); len(expected) > 0 && random.IntN(2) == 0; {
			index := random.IntN(len(expected))
			require.NoError(t, tracker.ResumeRequest(parseResumed(t, expected[index])))
			require.Equal(t, expected[index], tracker.TakeResumed())
			for _, invalid := range []int{expected[index], -1, 0, number + 1} {
				require.ErrorIs(t, tracker.ResumeRequest(parseResumed(t, invalid)), resp.ErrProtocol)
			}
			require.False(t, tracker.IsResuming())
			expected = slices.Delete(expected, index, index+1)
		}
		actual := []int{}
		for request := range tracker.IterateRequests() {
			actual = append(actual, *request)
		}
		require.Equal(t, expected, actual)
		require.Equal(t, len(expected), tracker.CountRequests())
	}
}

func TestValuesAreNoMarkers(t *testing.T) {
	require.False(t, IsDeferred(&resp.Reply{Kind: resp.KindBulk, Bytes: []byte("DEFERRED")}))
	require.False(t, IsResumed(&resp.Reply{Kind: resp.KindBulk, Bytes: []byte("RESUMED 1")}))
}
