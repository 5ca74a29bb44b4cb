package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const testRoundTrip = 50 * time.Millisecond

// runOnLargeShard calls run on three converged nodes whose chunks and segments have realistic sizes.
func runOnLargeShard(t *testing.T, run func(c *cluster)) { runSeedOnLargeShard(t, 1, run) }

func runSeedOnLargeShard(t *testing.T, seed uint64, run func(c *cluster)) {
	c := newCluster(seed, settings{
		NodeCount: 3, PreferredLeader: 1, Timing: raft.NewDefaultTiming(), RequestTimeout: 1500 * time.Millisecond,
		LinkLatency: 100 * time.Microsecond, DiskLatency: 100 * time.Microsecond,
		SegmentSize: 1 << 20, SnapshotLogSize: 2 << 20, RetainedLogSize: 64 << 10, SnapshotChunkSize: 64 << 10,
	}, Options{})
	defer c.closeNodes()
	if violation := c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		run(c)
	}); violation != nil {
		t.Fatal(violation)
	}
}

// storeFullSnapshot gives the leader a snapshot of all keys, whose size bounds the log that it keeps for a follower.
func (c *cluster) storeFullSnapshot(k catchUpCase) {
	writer, leader := c.startContinuousWrites(k), c.findLeader()
	c.runFor(computeTransferTime(k.keyCount*k.valueSize, k.writeRate))
	writer.isStopped = true
	leader.postTask(func() { leader.process.replica.RequestSnapshot(c.getCommitIndex()) })
	c.runFor(time.Second)
}

func TestFollowerCatchesUpUnderContinuousWrites(t *testing.T) {
	for name, test := range map[string]struct {
		catchUpCase
		expectedSnapshotCount int
	}{
		"from the log":              {catchUpCase{keyCount: 500, linkRate: 2e6, writeRate: 1e6, outage: 8 * time.Second}, 0},
		"from the stored log":       {catchUpCase{keyCount: 500, linkRate: 8e6, writeRate: 4e6, outage: 6 * time.Second}, 0},
		"from one snapshot":         {catchUpCase{keyCount: 500, linkRate: 8e6, writeRate: 4e6, outage: 12 * time.Second, endsWithSnapshot: true}, 1},
		"writes at 90% of the link": {catchUpCase{keyCount: 200, linkRate: 2e6, writeRate: 1.8e6, outage: 12 * time.Second, endsWithSnapshot: true}, 1},
		"highest admitted rate":     {catchUpCase{keyCount: 1500, linkRate: 120e6, writeRate: 50e6, outage: 300 * time.Millisecond}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			test.valueSize, test.roundTrip = 16<<10, testRoundTrip
			runOnLargeShard(t, func(c *cluster) {
				if test.expectedSnapshotCount == 0 {
					c.storeFullSnapshot(test.catchUpCase)
				}
				c.checkCatchUp(test.catchUpCase)
				require.Equal(t, test.expectedSnapshotCount, c.paths[getEventPath(raft.EventSnapshotInstalled)])
			})
		})
	}
}

// TestCatchUpOnSlowLinkKeepsLease makes the lease depend on the heartbeats that share a link with the catch-up.
func TestCatchUpOnSlowLinkKeepsLease(t *testing.T) {
	for name, outage := range map[string]time.Duration{"from the log": 9 * time.Second, "from a snapshot": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runOnLargeShard(t, func(c *cluster) {
				k := catchUpCase{keyCount: 200, valueSize: 16 << 10, linkRate: 300e3, writeRate: 250e3, roundTrip: testRoundTrip, outage: outage, endsWithSnapshot: name == "from a snapshot"}
				follower, writer := c.beginCatchUp(k)
				leader, commitIndex := c.findLeader(), c.getCommitIndex()
				writer.isStopped = true
				c.partitionSide([]*node{leader, follower}, never)
				require.True(t, c.runUntil(k.computeTimeout(), func() bool {
					require.True(t, leader.isServing(), "lease at %v", c.now)
					return follower.process.replica.GetStatus().AppliedIndex >= commitIndex
				}))
			})
		})
	}
}

// The writes of the outage exceed the data, and leave a tenth of the link for the catch-up.
func TestShortOutageCostsAtMostOneSnapshot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		runSeedOnLargeShard(t, seed, func(c *cluster) {
			c.checkCatchUp(catchUpCase{
				keyCount: 200, valueSize: 16 << 10, linkRate: 2e6, writeRate: 1.8e6, roundTrip: testRoundTrip, outage: 6 * time.Second,
			})
			require.LessOrEqual(t, c.paths[getEventPath(raft.EventSnapshotInstalled)], 1)
		})
	}
}

// compactLeaderLog makes the leader drop its earlier entries from its disk, so that a follower which lacks any needs a snapshot.
func (c *cluster) compactLeaderLog() {
	leader := c.findLeader()
	writeValue := func(size int64) {
		value := make([]byte, size)
		copy(value, strconv.Itoa(len(c.writes)))
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("bulk-0", value)), node: leader})
		c.runFor(c.scaleTimeout(0.03))
	}
	for range 3 {
		writeValue(c.settings.SegmentSize)
	}
	writeValue(16)
	leader.requestSnapshot()
	c.runFor(c.scaleTimeout(0.05))
}
