package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Opening and ending a route each repeat the entries in flight. On a narrow link, that must not alternate.
func TestRouteOnNarrowLinkRepeatsFewEntries(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(seed, settings{
			NodeCount: 3, PreferredLeader: 1, Timing: raft.NewDefaultTiming(), RequestTimeout: 1500 * time.Millisecond,
			LinkLatency: 100 * time.Microsecond, DiskLatency: 100 * time.Microsecond, SegmentSize: 1 << 20,
		}, Options{UsesService: true})
		violation := c.catchViolation(func() {
			c.initializeShard()
			c.checkConvergence()
			for _, n := range c.nodes {
				n.startServiceWithLog(4 * largeLogBlockCount)
			}
			k := catchUpCase{keyCount: 47, valueSize: 4096, linkRate: 420e3, writeRate: 210e3, outage: time.Duration(6+seed) * 100 * time.Millisecond}
			follower, _ := c.beginCatchUp(k)
			sentSize, reserveLink := 0, c.reserveLink
			c.reserveLink = func(from, to raft.NodeID, size int) time.Duration {
				if to == follower.id {
					sentSize += size
				}
				return reserveLink(from, to, size)
			}
			const duration, maxOverhead = 4 * time.Second, 1.2
			c.runFor(duration)
			assert.Less(t, float64(sentSize), maxOverhead*k.writeRate*(k.outage+duration).Seconds(), "seed %d", seed)
		})
		c.closeNodes()
		require.Nil(t, violation)
	}
}
