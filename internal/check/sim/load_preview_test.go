package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadedMajorityDoesNotWaitForNodesThatAwaitTheirTurn(t *testing.T) {
	t.Parallel()
	const loadDuration = 8 * time.Second
	forEachRestartShard(t, 5, func(c *cluster) {
		c.settings.SnapshotChunkSize = 1
		majority, waiting := c.nodes[2:], c.nodes[:2]
		// Only a waiting node has the last entry.
		c.partitionSide(waiting[:1], never)
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", []byte("tail"))), node: waiting[0], onReply: func(outcome, error) {}})
		c.runFor(c.scaleTimeout(0.01))
		restartWithLoad(0, waiting...)
		restartWithLoad(loadDuration, majority...)
		c.healLinks()
		// The promises end after an election timeout. Without answers, the majority would wait that long after its load.
		c.occupyHosts(waiting, c.scaleTimeout(1.2), func() {})
		require.False(t, slices.ContainsFunc(waiting, (*node).isLoaded), "seed %d", c.seed)
		require.True(t, c.hasServingNode(), "seed %d:%s", c.seed, c.describeNodes())
		c.checkConvergence()
	})
}
