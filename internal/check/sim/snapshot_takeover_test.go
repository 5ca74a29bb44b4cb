package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// fixedTiming is that of the profile fixed-1s.
var fixedTiming = raft.Timing{ElectionTimeout: time.Second, LeaseDuration: 900 * time.Millisecond, MaxClockDrift: 0.005, MaxClockPause: 700 * time.Millisecond, HeartbeatInterval: 25 * time.Millisecond}

// runSnapshotTakeover runs check once nodes 1 and 2 hold the data, node 3 is down, and nodes 4 and 5 need a snapshot at linkRate.
func runSnapshotTakeover(t *testing.T, timing raft.Timing, dataSize int, linkRate float64, check func(c *cluster)) {
	t.Helper()
	runWithOutdatedMinority(t, timing, dataSize, func(c *cluster) {
		c.nodes[2].endProcess(exitPowerLoss, never)
		c.runFor(c.scaleTimeout(2))
		c.healLinks()
		c.limitLinks(linkRate, time.Millisecond)
		check(c)
	})
}

// runWithOutdatedMinority runs check once node 1 leads, and nodes 4 and 5 are cut off and need a snapshot.
func runWithOutdatedMinority(t *testing.T, timing raft.Timing, dataSize int, check func(c *cluster)) {
	t.Helper()
	const valueSize = 32 << 10
	c := newCluster(1, settings{
		NodeCount: 5, PreferredLeader: 1, Timing: timing, RequestTimeout: 1500 * time.Millisecond, RebalanceDelay: timing.ElectionTimeout,
		LinkLatency: 100 * time.Microsecond, DiskLatency: 100 * time.Microsecond,
		SegmentSize: 1 << 20, SnapshotLogSize: 2 << 20, RetainedLogSize: 64 << 10, SnapshotChunkSize: 256 << 10,
	}, Options{})
	defer c.closeNodes()
	require.Nil(t, c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		c.partitionSide(c.nodes[3:], never)
		c.runFor(c.scaleTimeout(2))
		c.storeFullSnapshot(catchUpCase{keyCount: dataSize / valueSize, valueSize: valueSize, writeRate: 8e6})
		for _, holder := range c.nodes[1:3] {
			holder.requestSnapshot()
		}
		c.runFor(time.Second)
		check(c)
	}))
}

func (c *cluster) requireService(t *testing.T, timeout time.Duration) {
	t.Helper()
	require.True(t, c.pollUntil(timeout, func() bool { return slices.ContainsFunc(c.nodes, (*node).isServing) }), c.describeNodes())
}

func TestSuccessorReleasesIfDiskDelaysItsSnapshot(t *testing.T) {
	for name, injectFault := range map[string]func(c *cluster, successor *node){
		"slow sender": func(_ *cluster, successor *node) { successor.diskDelay, successor.slowUntil = 3*time.Second, never },
		"stalled receivers": func(c *cluster, successor *node) {
			c.runFor(c.scaleTimeout(0.2))
			c.nodes[3].stallDiskFor(never)
			c.nodes[4].stallDiskFor(never)
			c.cutPair(successor, c.nodes[2])
			c.nodes[2].startTime = c.now
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSnapshotTakeover(t, raft.NewDefaultTiming(), 24<<20, 200e3, func(c *cluster) {
				require.True(t, c.pollUntil(c.scaleTimeout(2), func() bool { return c.findLeader() != nil }))
				successor := c.listOtherNodes(c.findLeader())[0]
				require.True(t, c.runUntil(c.scaleTimeout(2), successor.isLeader), c.describeNodes())
				injectFault(c, successor)
				c.limitLinks(100e6, time.Millisecond)
				c.requireService(t, c.scaleTimeout(2))
			})
		})
	}
}

// The chunks delay the leader's rounds, so the other holder seems to reach receivers that the leader does not.
func TestSuccessorKeepsSnapshotOnNarrowLinksWithSlowDisks(t *testing.T) {
	const dataSize, linkRate = 6 << 20, 100e3
	for name, slowIDs := range map[string][]raft.NodeID{"holders": {1, 2}, "receivers": {4, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSnapshotTakeover(t, raft.NewDefaultTiming(), dataSize, linkRate, func(c *cluster) {
				require.True(t, c.pollUntil(c.scaleTimeout(2), func() bool { return c.findLeader() != nil }))
				for _, id := range slowIDs {
					c.nodes[id-1].diskDelay, c.nodes[id-1].slowUntil = 700*time.Millisecond, never
				}
				c.requireService(t, c.scaleTimeout(2)+2*computeTransferTime(dataSize, linkRate))
			})
		})
	}
}

// The chunks delay every round beyond the quorum timeout.
func TestTakeoverKeepsItsTermWhileAMajorityStoresChunks(t *testing.T) {
	t.Parallel()
	for _, timing := range []raft.Timing{raft.NewDefaultTiming(), newAdaptiveTiming()} {
		runSnapshotTakeover(t, timing, 6<<20, 100e3, func(c *cluster) {
			require.True(t, c.pollUntil(c.scaleTimeout(2), func() bool { return c.findLeader() != nil }))
			for _, receiver := range c.nodes[3:] {
				receiver.diskDelay, receiver.slowUntil = 3500*time.Millisecond, never
			}
			c.requireService(t, c.scaleTimeout(30))
		})
	}
}

// One chunk outlasts the promise, the quorum timeout or the whole election timeout.
func TestRepeatedTakeoverWaitsLongerForAChunk(t *testing.T) {
	const dataSize = 4 << 20
	for linkRate, timing := range map[float64]raft.Timing{400e3: fixedTiming, 100e3: fixedTiming, 30e3: raft.NewDefaultTiming()} {
		t.Run(fmt.Sprint(linkRate), func(t *testing.T) {
			t.Parallel()
			runSnapshotTakeover(t, timing, dataSize, linkRate, func(c *cluster) {
				c.requireService(t, c.scaleTimeout(2)+2*computeTransferTime(dataSize, linkRate))
			})
		})
	}
}

func TestLaggingMajorityCopiesItsSnapshotWithinTwoTimeouts(t *testing.T) {
	t.Parallel()
	runSnapshotTakeover(t, raft.NewDefaultTiming(), 32<<20, 1e9, func(c *cluster) {
		c.lagAllNodes(reportedLoopLag)
		c.requireService(t, c.scaleTimeout(2))
	})
}

// loseLeaderUnderLag follows runWithOutdatedMinority. Every remaining majority includes node 4.
func loseLeaderUnderLag(c *cluster) {
	c.nodes[0].endProcess(exitPowerLoss, never)
	c.nodes[4].endProcess(exitPowerLoss, never)
	c.healLinks()
	c.lagAllNodes(reportedLoopLag)
}

func TestTakeoverSendsTheStoredSnapshotAndLog(t *testing.T) {
	t.Parallel()
	for _, isOutdated := range []bool{true, false} {
		runWithOutdatedMinority(t, raft.NewDefaultTiming(), 2<<20, func(c *cluster) {
			if !isOutdated {
				c.checkConvergence()
				c.runFor(c.scaleTimeout(2))
			}
			loseLeaderUnderLag(c)
			path := getEventPath(raft.EventSnapshotTaken)
			previousCount := c.paths[path]
			c.requireService(t, c.scaleTimeout(2))
			require.Equal(t, previousCount, c.paths[path], "snapshots that were written")
		})
	}
}

// measureOutageOfLeaderWithoutInput lets failedCount takeovers fail on narrow links. It then restores the
// bandwidth, drops the messages to the next leader, and returns the time until another node serves.
func measureOutageOfLeaderWithoutInput(t *testing.T, timing raft.Timing, failedCount int) (duration time.Duration) {
	runSnapshotTakeover(t, timing, 1<<20, 1e9, func(c *cluster) {
		c.interceptMessage = func(message *raft.Message, _ []byte) bool { return message.Type == raft.MessageSnapshot }
		electionCount := len(c.leaders) + failedCount + 1
		require.True(t, c.runUntil(time.Hour, func() bool { return len(c.leaders) == electionCount }), c.describeNodes())
		c.runFor(c.scaleTimeout(0.1))
		leader, start := c.findLeader(), c.now
		c.cutLinks(never, func(_, to *node) bool { return to == leader })
		c.interceptMessage = nil
		require.True(t, c.runUntil(time.Minute, c.hasServingNode), c.describeNodes())
		duration = c.now - start
	})
	return duration
}

func TestLeaderWithoutInputReleasesInTimeAfterFailedTakeovers(t *testing.T) {
	t.Parallel()
	for _, timing := range []raft.Timing{raft.NewDefaultTiming(), newAdaptiveTiming()} {
		for failedCount := range 7 {
			duration := measureOutageOfLeaderWithoutInput(t, timing, failedCount)
			require.Less(t, duration, 2*timing.ElectionTimeout, "min_election_timeout %v, failedCount %d", timing.GetMinElectionTimeout(), failedCount)
		}
	}
}
