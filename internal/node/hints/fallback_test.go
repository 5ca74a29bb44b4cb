package hints

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestFallbackFindsTheSurvivorOfAShard(t *testing.T) {
	cluster := newNetwork(t, 2, 5).cluster
	overlay := ListOverlayPeers(cluster, 1)
	for _, survivor := range cluster.GetShardNodes(1) {
		var fallbacks Fallbacks
		now, peers := time.Unix(1, 0), overlay
		runWithNodes := func(running ...raft.NodeID) {
			isConnected := func(id raft.NodeID) bool { return slices.Contains(running, id) && slices.Contains(peers, id) }
			for range 10 {
				isChanged, sleep := fallbacks.UpdateLinks(cluster, 1, now, isConnected)
				if now = now.Add(sleep); isChanged {
					peers = fallbacks.ListPeers(cluster, 1)
				}
			}
		}
		runWithNodes(survivor.ID)
		require.Contains(t, peers, survivor.ID)
		runWithNodes(overlay...)
		require.Equal(t, overlay, peers)
		require.True(t, fallbacks.IsSettled())
	}
}
