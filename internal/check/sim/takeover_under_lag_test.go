package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Node 1 needs node 4, which needs a snapshot, and only node 3 reaches node 2. The lag determines whether
// the snapshot ends before, at or after the timeout for a missing lease.
func TestLeaderKeepsTermOnceItsMajorityHasTheSnapshot(t *testing.T) {
	installCount := 0
	for lag := 300 * time.Millisecond; lag <= 540*time.Millisecond; lag += 10 * time.Millisecond {
		c := newCluster(1, settings{
			NodeCount: 5, PreferredLeader: 5, Timing: raft.NewDefaultTiming(), RequestTimeout: 1500 * time.Millisecond,
			LinkLatency: time.Millisecond, DiskLatency: 100 * time.Microsecond,
			SegmentSize: 32 << 10, SnapshotLogSize: 4 << 20, RetainedLogSize: 1, SnapshotChunkSize: 500,
		}, Options{})
		violation := c.catchViolation(func() {
			successor, behind := c.nodes[0], c.nodes[3]
			c.initializeShard()
			c.checkConvergence()
			c.partitionSide([]*node{behind}, never)
			c.runFor(c.scaleTimeout(2))
			c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", make([]byte, 1))), node: c.findLeader()})
			c.runFor(c.scaleTimeout(1))
			c.nodes[4].endProcess(exitPowerLoss, never)
			c.setRanking(successor.id)
			c.healLinks()
			c.cutPair(successor, c.nodes[1])
			c.lagAllNodes(lag)
			// Under this lag, any node could win the first election, so the pre-votes of the others are dropped until then.
			firstTerm := c.newestTerm
			c.forEachLink(func(_, _ *node, route *link) {
				route.filteredUntil, route.isDropped = never, func(message *raft.Message) bool {
					return message.From != successor.id && message.Type == raft.MessagePreVote && c.newestTerm == firstTerm
				}
			})
			require.True(t, c.runUntil(c.scaleTimeout(2), successor.isLeader), c.describeNodes())
			term := c.newestTerm
			hasSnapshot := func() bool {
				return slices.ContainsFunc(successor.process.replica.GetStatus().Peers, func(peer raft.PeerStatus) bool {
					return peer.ID == behind.id && peer.MatchIndex >= c.getCommitIndex()
				})
			}
			if c.runUntil(c.scaleTimeout(1), hasSnapshot) {
				installCount++
				c.runFor(c.scaleTimeout(0.6))
				assert.True(t, successor.isServing() && c.newestTerm == term, "lag %v:%s", lag, c.describeNodes())
			}
		})
		c.closeNodes()
		require.Nil(t, violation, "%v", violation)
	}
	require.NotZero(t, installCount)
}
