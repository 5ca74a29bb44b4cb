package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// These are expected failures. Once one is fixed, require the opposite, and remove its row from docs/known-issues.md.

// electWinnerOnNarrowLinks cuts the leader off after a write. The next in rank needs delay to send 1,000 bytes to two followers that lack it.
func electWinnerOnNarrowLinks(seed uint64, delay time.Duration) *Violation {
	c := newCluster(seed, settings{
		NodeCount: 5, PreferredLeader: 1, RebalanceDelay: 3 * time.Second, IsQuorumRead: true, RequestTimeout: 150 * time.Millisecond,
		Timing:      fixedTiming,
		LinkLatency: 140 * time.Microsecond, DiskLatency: 2700 * time.Microsecond, Jitter: 2,
		SegmentSize: 16 << 10, SnapshotLogSize: 4 << 20, RetainedLogSize: 1, SnapshotChunkSize: 64 << 10,
	}, Options{})
	defer c.closeNodes()
	return c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		c.runFor(c.scaleTimeout(2))
		leader := c.findLeader()
		successors := leader.process.replica.ListSuccessors()
		slow := c.nodes[successors[0]-1]
		for _, id := range successors[2:] {
			peer := c.nodes[id-1]
			c.cutPair(leader, peer)
			route := &c.links[slow.id][peer.id]
			route.byteDuration, route.maxQueueDelay = delay/1000, delay
		}
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", make([]byte, 800))), node: leader})
		c.runFor(150 * time.Millisecond)
		c.partitionSide([]*node{leader}, never)
		c.checkServiceResumes(map[*node]time.Duration{slow: delay})
	})
}

// electAdaptiveWinnerOnNarrowLinks interrupts a leader with short adaptive promises. Each link of the next in rank needs delay for 1,000 bytes.
func electAdaptiveWinnerOnNarrowLinks(seed uint64, delay time.Duration) *Violation {
	timing := fixedTiming
	timing.MinElectionTimeout, timing.HeartbeatInterval = 100*time.Millisecond, time.Second/130
	c := newCluster(seed, settings{
		NodeCount: 3, PreferredLeader: 3, RebalanceDelay: 3 * time.Second, RequestTimeout: 150 * time.Millisecond, Timing: timing,
		LinkLatency: 250 * time.Microsecond, DiskLatency: 120 * time.Microsecond, Jitter: 0.1,
		SegmentSize: 32 << 10, SnapshotLogSize: 4 << 20, RetainedLogSize: 1, SnapshotChunkSize: 1,
	}, Options{})
	defer c.closeNodes()
	return c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		c.runFor(c.scaleTimeout(2))
		leader := c.findLeader()
		slow := c.nodes[leader.process.replica.ListSuccessors()[0]-1]
		c.forEachLink(func(from, to *node, route *link) {
			if from == slow || to == slow {
				route.byteDuration, route.maxQueueDelay = delay/1000, delay
			}
		})
		duration := c.random.drawUniform(c.scaleTimeout(0.65), c.scaleTimeout(0.8))
		c.partitionSide([]*node{leader}, duration)
		c.runFor(duration)
		c.checkServiceResumes(map[*node]time.Duration{slow: delay})
	})
}

// journal/bugs/winner-on-narrow-links-delays-writes.md
func TestKnownIssueWinnerOnVeryNarrowLinksResumesLate(t *testing.T) {
	t.Parallel()
	for name, electWinner := range map[string]func(uint64, time.Duration) *Violation{
		"fixed timeout": electWinnerOnNarrowLinks, "adaptive promises": electAdaptiveWinnerOnNarrowLinks,
	} {
		t.Run(name, func(t *testing.T) {
			countLateRuns := func(delay time.Duration) (lateCount int) {
				for seed := range uint64(40) {
					if violation := electWinner(seed, delay); violation != nil {
						require.Contains(t, violation.Detail, "a healthy majority has been connected")
						lateCount++
					}
				}
				t.Logf("%d late runs with %v for 1,000 bytes", lateCount, delay)
				return lateCount
			}
			require.Zero(t, countLateRuns(10*time.Millisecond), "at 100 KB/s")
			require.Positive(t, countLateRuns(160*time.Millisecond), "at 6 KB/s")
		})
	}
}

// journal/bugs/restart-wait-delays-lease.md
func TestKnownIssueLongLoadDelaysTheLeaseOfALaggingMajority(t *testing.T) {
	t.Parallel()
	for _, loadDuration := range []time.Duration{6 * time.Second, 8 * time.Second, 11 * time.Second} {
		forEachRestartShard(t, 5, func(c *cluster) {
			restartLaggingMajority(c, loadDuration)
			require.False(t, c.runUntil(c.scaleTimeout(2), c.hasServingNode), "seed %d", c.seed)
			require.True(t, c.runUntil(loadDuration, c.hasServingNode), "seed %d:%s", c.seed, c.describeNodes())
		})
	}
}

// journal/bugs/holders-of-a-long-tail-hand-over-forever.md
func TestKnownIssueLongTailIsCommittedLateOnVeryNarrowLinks(t *testing.T) {
	t.Parallel()
	timing := newAdaptiveTiming()
	require.False(t, commitsLongTail(t, timing, 30e3, 2*timing.ElectionTimeout))
}

// journal/bugs/holders-of-a-long-tail-hand-over-forever.md
func TestKnownIssueLeaderWithoutInputReleasesLateWithAShortTimeout(t *testing.T) {
	t.Parallel()
	require.Less(t, measureOutageOfLeaderWithoutInput(t, fixedTiming, 0), 2*fixedTiming.ElectionTimeout)
	duration := measureOutageOfLeaderWithoutInput(t, fixedTiming, 7)
	require.Greater(t, duration, 2*fixedTiming.ElectionTimeout)
	require.Less(t, duration, 11*time.Second)
}

// journal/bugs/unfinished-restart-check-stops-leaderless-reads.md
func TestKnownIssueUnfinishedRestartCheckStopsLeaderlessReads(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		forEachRestartShard(t, 3, func(c *cluster) {
			c.cutPair(c.nodes[1], c.nodes[2])
			if isRestarted {
				c.nodes[1].endProcess(exitKill, 0)
			}
			// One answer to a probe cannot hold these writes.
			require.Equal(t, !isRestarted, readsAfterMissedWrites(t, c, 3, 200<<10), "seed %d, isRestarted %t", c.seed, isRestarted)
		})
	}
}

// journal/bugs/lag-bounds-snapshot-rate.md
func TestKnownIssueSnapshotDelaysTheLeaseOfALaggingMajority(t *testing.T) {
	t.Parallel()
	runWithOutdatedMinority(t, raft.NewDefaultTiming(), 32<<20, func(c *cluster) {
		loseLeaderUnderLag(c)
		require.False(t, c.runUntil(c.scaleTimeout(2), c.hasServingNode))
		c.requireService(t, c.scaleTimeout(2))
	})
}

// journal/bugs/fast-clock-verdict-delays-lease.md
func TestKnownIssueEarlierFastClockDelaysLeaseUnderLag(t *testing.T) {
	t.Parallel()
	for _, clockRate := range []float64{1, 2} {
		forEachFastShard(t, func(c *cluster, leader *node) {
			followers := c.listOtherNodes(leader)
			restarted := followers[0]
			restarted.setClockRate(clockRate)
			c.runFor(c.scaleTimeout(0.3))
			c.lagAllNodes(reportedLoopLag)
			restarted.setClockRate(1)
			restarted.endProcess(exitKill, 0)
			// Its restart check needs the other followers. After their cut, the majority needs it.
			c.runFor(c.scaleTimeout(0.3))
			c.partitionSide(followers[len(followers)/2:], never)
			c.runFor(c.scaleTimeout(0.6))
			require.Equal(t, clockRate == 1, leader.isServing(), "seed %d, clock rate %v", c.seed, clockRate)
			require.True(t, c.runUntil(c.scaleTimeout(0.6), leader.isServing), "seed %d", c.seed)
		})
	}
}

// journal/bugs/unmounted-majority-beside-leader.md
func TestKnownIssueUnmountedMajorityIsSuperseded(t *testing.T) {
	t.Parallel()
	for unmountedCount, expectsService := range map[int]bool{1: true, 2: false} {
		require.Nil(t, forkScenario{nodeCount: 3, run: func(f *fork) {
			var volumes []*vfs.Memory
			for _, n := range f.followers[:unmountedCount] {
				n.endProcess(exitPowerLoss, time.Millisecond)
				volumes = append(volumes, n.disk)
				n.disk = vfs.NewMemory(f.seed)
			}
			f.runFor(f.scaleTimeout(0.3))
			for index, n := range f.followers[:unmountedCount] {
				n.endProcess(exitPowerLoss, time.Millisecond)
				n.disk = volumes[index]
			}
			f.runFor(f.scaleTimeout(3))
			require.Equal(t, expectsService, f.findLeader() != nil, "seed %d", f.seed)
		}}.findViolation())
	}
}

// journal/conflicting-histories.md
func TestKnownIssueDirectoryOfACloneStopsItsShard(t *testing.T) {
	t.Parallel()
	require.Nil(t, forkScenario{nodeCount: 3, run: func(f *fork) {
		var common []machineImage
		for _, n := range f.nodes {
			common = append(common, n.captureMachineImage())
		}
		f.writeErasedKey()
		f.runFor(time.Second)
		clone := f.leader.captureMachineImage()
		for index, n := range f.nodes {
			n.endProcess(exitPowerLoss, f.scaleTimeout(0.1))
			n.rollBackMachine(common[index])
		}
		f.runFor(f.scaleTimeout(3))
		require.NotNil(t, f.findLeader(), "seed %d", f.seed)
		f.leader.endProcess(exitPowerLoss, time.Millisecond)
		f.leader.rollBackMachine(clone)
		f.runFor(f.scaleTimeout(3))
		require.Nil(t, f.findLeader(), "seed %d", f.seed)
	}}.findViolation())
}

// journal/adaptive-promise.md
func TestKnownIssueOnsetOfLagInterruptsTheLeaseOfTheFastProfile(t *testing.T) {
	t.Parallel()
	for _, timing := range []raft.Timing{raft.NewDefaultTiming(), newAdaptiveTiming()} {
		forEachShardWithTiming(t, timing, func(c *cluster, leader *node) {
			c.lagAllNodes(reportedLoopLag)
			hasLostLease := c.runUntil(2500*time.Millisecond, func() bool { return !leader.isServing() })
			require.Equal(t, timing.IsAdaptive(), hasLostLease, "seed %d", c.seed)
		})
	}
}
