package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestMachineServiceKeepsPromises(t *testing.T) {
	options := Options{UsesService: true}
	report := Sweep{FirstSeed: 1, SeedCount: 300, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context())
	report.Merge(Sweep{FirstSeed: FirstAdaptiveSeed, SeedCount: 100, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context()))
	for _, violation := range report.Violations {
		t.Errorf("%v\nreplay: go run ./cmd/leasekv-sim trace --service %d", violation, violation.Seed)
	}
	paths := []Path{
		pathServiceAck, pathServiceRound, pathServiceRefusal, pathGrantsReopened, pathReaderRound, pathQuorumSharedRead,
		pathSharedBatchSynced, "storage/replaying-entries-of-the-shared-log", "storage/the-machine-service-has-not-synced-a-write-in-time",
	}
	for _, injected := range serviceFaults {
		paths = append(paths, getFaultPath(injected))
	}
	for _, path := range paths {
		assert.Contains(t, report.Paths, path)
	}
	require.Equal(t, Run(1, options), Run(1, options))
}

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
