package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRawFeedReportsTheIncarnationAfterARestore(t *testing.T) {
	nodes := startMockCluster(t, 1, 1)[0]
	assignOrigin(originalOrigin, nodes...)
	client := dialMock(t, nodes[0], Options{})
	for _, expected := range []string{originalOrigin, restoredOrigin} {
		assignOrigin(expected, nodes...)
		checkGet(t, client, expected)
		nodes[0].mutex.Lock()
		nodes[0].script = scriptCommand("FEEDREAD", "*3\r\n$3\r\n0-1\r\n$3\r\n0-1\r\n*0\r\n")
		nodes[0].mutex.Unlock()
		for batch, err := range client.FollowRawShardFeed(t.Context(), 0, FeedEnd) {
			require.NoError(t, err)
			require.Equal(t, expected, batch.Raw.Incarnation)
			break
		}
	}
}
