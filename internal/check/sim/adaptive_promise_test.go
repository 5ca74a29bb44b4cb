package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newAdaptiveTiming() raft.Timing {
	timing := raft.NewDefaultTiming()
	timing.MinElectionTimeout, timing.HeartbeatInterval = time.Second, 50*time.Millisecond
	return timing
}

func TestAdaptiveSeedRangeKeepsPromisesAndReachesItsPaths(t *testing.T) {
	report := runSweep(t, FirstAdaptiveSeed, 500)
	require.Empty(t, report.Violations, "%v", report.Violations)
	paths := []Path{pathWindowCovered, pathWindowRefused}
	for _, injected := range adaptiveFaults {
		paths = append(paths, getFaultPath(injected))
	}
	for _, path := range paths {
		require.Positive(t, report.Paths[path].HitCount, path)
	}
}

// measureReplacement returns the time until a node other than previous acknowledges a write, or timeout.
func (c *cluster) measureReplacement(previous *node, timeout time.Duration) time.Duration {
	startTime, duration := c.now, timeout
	for ; c.now-startTime < duration; c.runFor(20 * time.Millisecond) {
		if successor := c.findLeader(); successor != nil && successor != previous {
			request := c.registerWrite(newSetCommand("x", fmt.Append(nil, len(c.writes))))
			c.sendWrite(&writeAttempt{write: request, node: successor, onReply: func(_ outcome, err error) {
				if err == nil {
					duration = min(duration, c.now-startTime)
				}
			}})
		}
	}
	return duration.Round(time.Millisecond)
}

// replacementCase is a fault after which another node must acknowledge writes within limit.
type replacementCase struct {
	limit  time.Duration
	inject func(c *cluster, leader *node)
}

func (r replacementCase) checkReplacement(t *testing.T, timing raft.Timing) {
	var durations []time.Duration
	forEachShardWithTiming(t, timing, func(c *cluster, leader *node) {
		c.startIncrements(drawElement(c.random, 20*time.Millisecond, time.Second))
		c.runFor(c.random.drawUniform(0, time.Second))
		r.inject(c, leader)
		durations = append(durations, c.measureReplacement(leader, time.Minute))
	})
	t.Log(slices.Sorted(slices.Values(durations)))
	require.LessOrEqual(t, slices.Max(durations), r.limit)
}

type ignoredRead struct{}

func (ignoredRead) CompleteRead(error) {}

func losePower(_ *cluster, n *node) { n.endProcess(exitPowerLoss, never) }

// failWithFollower applies inject to a follower if the shard tolerates two failures, and ends the leader.
func failWithFollower(inject func(c *cluster, follower *node)) func(*cluster, *node) {
	return func(c *cluster, leader *node) {
		if len(c.nodes) >= 5 {
			inject(c, drawElement(c.random, c.listOtherNodes(leader)...))
		}
		losePower(c, leader)
	}
}

func TestAdaptivePromiseBoundsTheWriteGap(t *testing.T) {
	const limit = 1500 * time.Millisecond
	for name, test := range map[string]replacementCase{
		"power loss":            {limit, losePower},
		"pause":                 {limit, func(_ *cluster, leader *node) { leader.pauseFor(time.Hour) }},
		"two nodes":             {limit, failWithFollower(losePower)},
		"stalled follower disk": {limit, failWithFollower(func(_ *cluster, follower *node) { follower.stallDiskFor(never) })},
		"inbound cut":           {limit, func(c *cluster, leader *node) { c.cutLinks(never, func(_, to *node) bool { return to == leader }) }},
		"outbound cut":          {limit, func(c *cluster, leader *node) { c.cutLinks(never, func(from, _ *node) bool { return from == leader }) }},
		"stopped clocks":        {limit, func(_ *cluster, leader *node) { leader.clock.freezeObservablyFor(time.Hour) }},
		"majority that cannot commit": {limit, func(c *cluster, leader *node) {
			followers := c.listOtherNodes(leader)
			for _, n := range followers[len(followers)/2:] {
				c.cutPair(leader, n)
			}
			drawElement(c.random, append(followers[:len(followers)/2-1], leader)...).stallDiskFor(never)
			c.startIncrements(100 * time.Millisecond)
		}},
		"after a restart": {limit, func(c *cluster, leader *node) {
			c.listOtherNodes(leader)[0].endProcess(exitKill, 0)
			c.runFor(time.Second)
			failWithFollower(losePower)(c, leader)
		}},
		"after one delay": {limit, func(c *cluster, leader *node) {
			leader.pauseFor(500 * time.Millisecond)
			c.runFor(700 * time.Millisecond)
			losePower(c, leader)
		}},
		"after lag": {limit, func(c *cluster, leader *node) {
			c.lagAllNodes(reportedLoopLag)
			c.runFor(5 * time.Second)
			c.endFaults()
			c.runFor(5 * time.Second)
			losePower(c, leader)
		}},
		"after lag, with quorum reads that preempt every heartbeat": {limit, func(c *cluster, leader *node) {
			runWithQuorumReads := func() {
				for range 500 {
					leader.postTask(func() { _ = leader.process.replica.WaitForQuorumRead(ignoredRead{}) })
					c.runFor(10 * time.Millisecond)
				}
			}
			c.lagAllNodes(reportedLoopLag)
			runWithQuorumReads()
			c.endFaults()
			runWithQuorumReads()
			losePower(c, leader)
		}},
		"during lag": {15 * time.Second, func(c *cluster, leader *node) {
			c.lagAllNodes(100 * time.Millisecond)
			c.runFor(drawElement(c.random, 0, 5*time.Second))
			losePower(c, leader)
		}},
	} {
		t.Run(name, func(t *testing.T) { test.checkReplacement(t, newAdaptiveTiming()) })
	}
}

func TestAdaptivePromiseKeepsTermAndLeaseUnderLag(t *testing.T) {
	forEachShardWithTiming(t, newAdaptiveTiming(), func(c *cluster, leader *node) {
		term := c.newestTerm
		c.startIncrements(drawElement(c.random, 5*time.Millisecond, time.Second))
		c.runFor(c.random.drawUniform(0, time.Second))
		c.lagAllNodes(reportedLoopLag)
		c.runFor(2500 * time.Millisecond)
		require.False(t, c.runUntil(15*time.Second, func() bool { return !leader.isServing() }), "seed %d", c.seed)
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
	})
}

func TestRunningShardSwitchesItsTimingNodeByNode(t *testing.T) {
	forEachFastShard(t, func(c *cluster, _ *node) {
		c.startIncrements(100 * time.Millisecond)
		for _, timing := range []raft.Timing{newAdaptiveTiming(), raft.NewDefaultTiming()} {
			var gap time.Duration
			for _, n := range drawPermutation(c.random, c.nodes) {
				n.timing = timing
				n.endProcess(exitKill, 0)
				c.runFor(3 * time.Second)
				leader := c.findLeader()
				c.partitionSide([]*node{leader}, never)
				gap = c.measureReplacement(leader, time.Minute)
				require.Less(t, gap, 11*time.Second, "seed %d", c.seed)
				c.healLinks()
				c.runFor(3 * time.Second)
			}
			require.InDelta(t, timing.GetMinElectionTimeout().Seconds(), gap.Seconds(), 0.5, "seed %d", c.seed)
		}
	})
}

// A release ends the assumed promises, and the answers of all peers end the restart checks.
func TestRestartedMajorityWritesSoonIfAllNodesRunAndTheLeaderReleases(t *testing.T) {
	forEachShardWithTiming(t, newAdaptiveTiming(), func(c *cluster, leader *node) {
		const downtime = 3 * time.Second
		for _, n := range c.listOtherNodes(leader) {
			n.endProcess(exitPowerLoss, downtime)
		}
		if c.random.drawBool(0.5) {
			leader.endProcess(exitKill, downtime)
		}
		c.runFor(downtime)
		require.Less(t, c.measureReplacement(nil, time.Minute), 2*time.Second, "seed %d", c.seed)
	})
}

// The assumed promises take one of the two election timeouts of P5, so the first election must succeed.
func TestRestartedMajorityUnderLagElectsAtTheFirstCampaign(t *testing.T) {
	forEachShardWithTiming(t, newAdaptiveTiming(), func(c *cluster, leader *node) {
		losePower(c, leader)
		for _, n := range c.listOtherNodes(leader) {
			n.endProcess(exitPowerLoss, c.random.drawUniform(0, 3*reportedLoopLag))
		}
		c.lagAllNodes(reportedLoopLag)
		campaignPath := getEventPath(raft.EventCampaignStarted)
		previousCount := c.paths[campaignPath]
		require.True(t, c.runUntil(2*c.scaleTimeout(1), func() bool { return slices.ContainsFunc(c.nodes, (*node).isServing) }), "seed %d", c.seed)
		require.Equal(t, 1, c.paths[campaignPath]-previousCount, "seed %d", c.seed)
	})
}

// A follower campaigns when its promise expires, just before the late heartbeat renews the promises of the others.
func TestLaggingLeaderIsNotElectedAgainAfterAHigherTerm(t *testing.T) {
	const loopLag = 400 * time.Millisecond
	forEachShardWithTiming(t, newAdaptiveTiming(), func(c *cluster, leader *node) {
		term := c.newestTerm
		leader.slowDownFor(slowdown{loopLag: loopLag}, never)
		c.runFor(2 * loopLag)
		drawElement(c.random, c.listOtherNodes(leader)...).receiveMessage(raft.Message{
			Type: raft.MessageVoteResponse, From: leader.id, Term: term + 1, VoteResponse: &raft.VoteResponse{IsRejected: true},
		})
		hasNewLeader := func() bool {
			current := c.findLeader()
			return current != nil && current.process.replica.GetStatus().Term > term
		}
		require.True(t, c.runUntil(time.Minute, hasNewLeader), "seed %d", c.seed)
		require.NotEqual(t, leader.id, c.findLeader().id, "seed %d", c.seed)
	})
}
