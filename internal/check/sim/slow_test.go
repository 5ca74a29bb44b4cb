package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// forEachFastShard calls run for shards of three and five nodes with the default timing.
func forEachFastShard(t *testing.T, run func(c *cluster, leader *node)) {
	forEachShardWithTiming(t, raft.NewDefaultTiming(), run)
}

func forEachShardWithTiming(t *testing.T, timing raft.Timing, run func(c *cluster, leader *node)) {
	const seedCount = 12
	for seed := range uint64(seedCount) {
		settings := drawSettings(seed)
		settings.Timing, settings.RequestTimeout, settings.RebalanceDelay = timing, 1500*time.Millisecond, 30*time.Second
		settings.SegmentSize, settings.SnapshotLogSize, settings.RetainedLogSize, settings.SnapshotChunkSize = 1<<20, 0, 0, 0
		settings.IsQuorumRead = false
		c := newCluster(seed, settings, Options{})
		violation := c.catchViolation(func() {
			c.initializeShard()
			c.checkConvergence()
			run(c, c.prepareFastShard())
		})
		c.closeNodes()
		require.Nil(t, violation, "%v", violation)
	}
}

func forEachSlowdown(t *testing.T, run func(t *testing.T, fault slowdown)) {
	for _, fault := range slowdowns {
		t.Run(fmt.Sprintf("lag=%v,link=%v,disk=%v,pause=%v", fault.loopLag, fault.linkDelay, fault.diskDelay, fault.throttlePause), func(t *testing.T) { run(t, fault) })
	}
}

func TestSlowLeaderHandsOverOnceAndLeadsAgainWhenFast(t *testing.T) {
	forEachSlowdown(t, func(t *testing.T, fault slowdown) {
		var durations []time.Duration
		forEachFastShard(t, func(c *cluster, leader *node) {
			durations = append(durations, c.checkSlowLeader(fault).Round(time.Millisecond))
			c.setRanking(leader.id)
			require.True(t, c.pollUntil(2*c.settings.RebalanceDelay, leader.isLeader), "seed %d: return to the preferred leader", c.seed)
		})
		slices.Sort(durations)
		t.Log(durations)
		require.LessOrEqual(t, slices.Max(durations), maxSlowLeaderDuration)
	})
}

func TestShardThatIsSlowEverywhereKeepsItsLeader(t *testing.T) {
	forEachSlowdown(t, func(t *testing.T, fault slowdown) {
		forEachFastShard(t, func(c *cluster, _ *node) {
			term := c.newestTerm
			c.startIncrements(100 * time.Millisecond)
			for _, n := range c.nodes {
				n.slowDownFor(fault, never)
				c.runFor(c.random.drawUniform(0, 200*time.Millisecond))
			}
			c.runFor(time.Minute)
			require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
		})
	})
}

func TestRepeatedPausesOfTwoSecondsCauseNoElection(t *testing.T) {
	const pause = 2 * time.Second
	forEachFastShard(t, func(c *cluster, leader *node) {
		term := c.newestTerm
		c.startIncrements(drawElement(c.random, 50*time.Millisecond, 3*time.Second))
		cutLinks := func(duration time.Duration) { c.partitionSide([]*node{leader}, duration) }
		for range 15 {
			drawElement(c.random, leader.pauseFor, leader.stallDiskFor, cutLinks)(pause)
			c.runFor(c.random.drawUniform(2*pause, 3*pause))
		}
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
	})
}

// The lag follows the leadership, as that of an overload does. Without the load guard, each leader
// would hand over after 3 s.
func TestLoadThatSlowsEveryLeaderCausesFewHandovers(t *testing.T) {
	forEachFastShard(t, func(c *cluster, _ *node) {
		term := c.newestTerm
		c.pollUntil(10*time.Minute, func() bool {
			if leader := c.findLeader(); leader != nil {
				leader.loopLag, leader.laggingUntil = 100*time.Millisecond, c.now+time.Second
			}
			return false
		})
		require.LessOrEqual(t, int(c.newestTerm-term), 8, "seed %d", c.seed)
	})
}

// Neither predecessor is overloaded when its term ends, so neither may leave a load guard to its successor.
func TestSlowWinnerHandsOverUnlessItsPredecessorWasOverloaded(t *testing.T) {
	for name, endTerm := range map[string]func(c *cluster, leader *node){
		"recovered predecessor": func(c *cluster, leader *node) {
			const slowDuration, fastDuration = 1500 * time.Millisecond, 4 * time.Second
			leader.slowDownFor(slowdown{linkDelay: 200 * time.Millisecond}, slowDuration)
			c.runFor(slowDuration + fastDuration)
			c.partitionSide([]*node{leader}, never)
		},
		"predecessor without input": func(c *cluster, leader *node) {
			c.cutLinks(never, func(_, to *node) bool { return to == leader })
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachShardWithTiming(t, fixedTiming, func(c *cluster, leader *node) {
				findSuccessor := func(predecessor *node) (successor *node) {
					c.runUntil(maxSlowLeaderDuration, func() bool {
						successor = c.findLeader()
						return successor != nil && successor != predecessor
					})
					require.NotNil(t, successor, "seed %d", c.seed)
					require.NotEqual(t, predecessor.id, successor.id, "seed %d", c.seed)
					return successor
				}
				c.setRanking(raft.None)
				endTerm(c, leader)
				winner := findSuccessor(leader)
				c.healLinks()
				winner.slowDownFor(slowdown{linkDelay: 40 * time.Millisecond}, never)
				findSuccessor(winner)
			})
		})
	}
}

func TestTransferSucceedsOnShardThatIsSlowEverywhere(t *testing.T) {
	forEachSlowdown(t, func(t *testing.T, fault slowdown) {
		forEachFastShard(t, func(c *cluster, leader *node) {
			c.startIncrements(100 * time.Millisecond)
			for _, n := range c.nodes {
				n.slowDownFor(fault, never)
			}
			c.runFor(maxSlowLeaderDuration)
			leader.postTask(func() { require.NoError(t, leader.process.replica.TransferLeadership(raft.None)) })
			hasSuccessor := func() bool {
				return slices.ContainsFunc(c.nodes, func(n *node) bool { return n != leader && n.isLeader() })
			}
			require.True(t, c.pollUntil(c.scaleTimeout(1.5), hasSuccessor), "seed %d", c.seed)
		})
	})
}

func TestHandoverAvoidsSlowFollower(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		slow := c.nodes[leader.process.replica.ListSuccessors()[0]-1]
		slow.slowDownFor(slowdown{linkDelay: 100 * time.Millisecond}, never)
		c.runFor(time.Second)
		leader.postTask(func() { require.NoError(t, leader.process.replica.HandOver(raft.None)) })
		c.runFor(2 * time.Second)
		require.NotContains(t, []raft.NodeID{leader.id, slow.id}, c.findLeader().id, "seed %d", c.seed)
	})
}

func TestFastShardSendsNoPing(t *testing.T) {
	forEachFastShard(t, func(c *cluster, _ *node) {
		c.interceptMessage = func(message *raft.Message, _ []byte) bool {
			require.NotEqual(t, raft.MessagePing, message.Type)
			return false
		}
		c.startIncrements(time.Second)
		c.runFor(time.Minute)
	})
}

func TestSlowDisksEverywhereCauseNoReturnToSlowLinks(t *testing.T) {
	forEachFastShard(t, func(c *cluster, preferred *node) {
		c.startIncrements(100 * time.Millisecond)
		preferred.slowDownFor(slowdown{linkDelay: 150 * time.Millisecond}, never)
		c.runFor(maxSlowLeaderDuration)
		for _, n := range c.nodes {
			n.diskDelay, n.slowUntil = 200*time.Millisecond, never
		}
		require.False(t, c.pollUntil(2*c.settings.RebalanceDelay, preferred.isLeader), "seed %d", c.seed)
	})
}

func TestShardWithLongRoundTripsDoesNotRebalance(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		term := c.newestTerm
		c.setRanking(leader.process.replica.ListSuccessors()[0])
		c.lagAllNodes(reportedLoopLag)
		c.runFor(2 * c.settings.RebalanceDelay)
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
	})
}

// The first reports that arrive after the lag has begun were measured before it.
func TestLagOnAllNodesSoonAfterSlowLeaderCausesNoHandover(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		term := c.newestTerm
		c.startIncrements(50 * time.Millisecond)
		for range 5 {
			leader.slowDownFor(slowdown{linkDelay: 50 * time.Millisecond}, 2200*time.Millisecond)
			c.runFor(c.random.drawUniform(2550*time.Millisecond, 2800*time.Millisecond))
			for _, n := range c.nodes {
				n.slowDownFor(slowdown{loopLag: reportedLoopLag}, 3*time.Second)
			}
			c.runFor(2 * maxSlowLeaderDuration)
		}
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
	})
}

// The latencies that the followers have reported predate the stall of their disks.
func TestLeaderWithStalledDiskKeepsLeaseIfAllDisksStallAtHandover(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		hasHandoverStarted := false
		c.onEvent = func(_ *node, event raft.Event) {
			require.NotEqual(t, raft.EventReleaseForTransfer, event.Kind, "seed %d", c.seed)
			if event.Kind == raft.EventDiskStalled {
				hasHandoverStarted = true
				for _, n := range c.nodes {
					n.stallDiskFor(never)
				}
			}
		}
		c.startIncrements(time.Second)
		leader.stallDiskFor(never)
		c.runFor(c.scaleTimeout(2))
		require.True(t, hasHandoverStarted, "seed %d", c.seed)
		require.Positive(t, leader.process.replica.GetStatus().LeaseRemaining, "seed %d", c.seed)
	})
}
