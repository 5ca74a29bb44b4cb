package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (c *cluster) listOtherNodes(excluded *node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == excluded })
}

func (c *cluster) cutPair(a, b *node) {
	c.cutLinks(never, func(from, to *node) bool { return from == a && to == b || from == b && to == a })
}

// requireSuccessor returns the node other than previous that holds a lease within timeout.
func (c *cluster) requireSuccessor(t *testing.T, previous *node, timeout time.Duration) *node {
	t.Helper()
	hasSuccessor := func() bool {
		leader := c.findLeader()
		return leader != nil && leader != previous && leader.process.replica.GetStatus().LeaseRemaining > 0
	}
	require.True(t, c.runUntil(timeout, hasSuccessor), "seed %d", c.seed)
	return c.findLeader()
}

func TestLeaderWhoseMajorityCannotCommitReleases(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		followers := c.listOtherNodes(leader)
		for _, n := range followers[len(followers)/2:] {
			c.cutPair(leader, n)
		}
		drawElement(c.random, append(followers[:len(followers)/2-1], leader)...).stallDiskFor(never)
		c.startIncrements(100 * time.Millisecond)
		c.requireSuccessor(t, leader, c.scaleTimeout(1))
	})
}

func TestLeaderKeepsLeaseIfNoMajorityHasWorkingDisks(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		followers, term := c.listOtherNodes(leader), c.newestTerm
		for _, n := range followers[len(followers)/2:] {
			c.cutPair(leader, n)
			n.stallDiskFor(never)
		}
		leader.stallDiskFor(never)
		c.startIncrements(100 * time.Millisecond)
		c.runFor(c.scaleTimeout(4))
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
		require.Positive(t, leader.process.replica.GetStatus().LeaseRemaining, "seed %d", c.seed)
	})
}

func TestDrainedLeaderStaysUntilAnotherNodeIsElectable(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		if len(c.nodes) < 5 {
			return
		}
		term := c.newestTerm
		c.cutLinks(never, func(from, to *node) bool { return from != leader && to != leader })
		c.setRanking(raft.None, leader.id)
		c.runFor(c.scaleTimeout(3))
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
		require.False(t, leader.process.replica.IsTransferring(), "seed %d", c.seed)
		c.healLinks()
		c.requireSuccessor(t, leader, time.Second)
	})
}

func TestHandoverReplacesTargetThatReachesNoMajority(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		target := c.nodes[leader.process.replica.ListSuccessors()[0]-1]
		c.cutLinks(never, func(from, to *node) bool { return (from == target || to == target) && from != leader && to != leader })
		leader.postTask(func() { require.NoError(t, leader.process.replica.HandOver(raft.None)) })
		require.True(t, c.runUntil(1500*time.Millisecond, func() bool { return !leader.isLeader() }), "seed %d", c.seed)
		c.requireSuccessor(t, leader, 200*time.Millisecond)
	})
}

func TestResignedOrRemovedLeaderReleasesItsPromises(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		forEachFastShard(t, func(c *cluster, leader *node) {
			if isRemoved {
				leader.postTask(leader.process.replica.MarkRemoved)
			} else {
				leader.postTask(leader.process.replica.ResignLeadership)
			}
			c.requireSuccessor(t, leader, c.scaleTimeout(0.1))
		})
	}
}

func TestDrainedNodeLosesElectionAlthoughItsPromiseEndsFirst(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		drained := c.listOtherNodes(leader)[0]
		c.setRanking(leader.id, drained.id)
		c.cutPair(leader, drained)
		c.runFor(c.settings.Timing.HeartbeatInterval)
		leader.endProcess(exitPowerLoss, never)
		require.NotEqual(t, drained.id, c.requireSuccessor(t, leader, c.scaleTimeout(1.1)).id, "seed %d", c.seed)
	})
}

func TestLeaderThatLosesMostMessagesHandsOver(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.startIncrements(100 * time.Millisecond)
		leader.slowDownFor(slowdown{lossProbability: 0.7}, never)
		c.requireSuccessor(t, leader, c.scaleTimeout(2))
	})
}

func TestUncommittedBacklogExcludesNoSuccessor(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		leader.slowDownFor(slowdown{linkDelay: 20 * time.Millisecond}, never)
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", make([]byte, 600<<10))), node: leader})
		c.runFor(30 * time.Millisecond)
		status := leader.process.replica.GetStatus()
		require.Greater(t, status.LastIndex, status.CommitIndex, "seed %d", c.seed)
		require.Len(t, leader.process.replica.ListSuccessors(), len(c.nodes)-1, "seed %d", c.seed)
	})
}

func TestEverySuccessorContinuesTheBackoffOfReturns(t *testing.T) {
	forEachFastShard(t, func(c *cluster, preferred *node) {
		followers := c.listOtherNodes(preferred)
		for index := range 3 {
			preferred.postTask(func() {
				require.NoError(t, preferred.process.replica.TransferLeadership(followers[index%len(followers)].id))
			})
			c.requireSuccessor(t, preferred, time.Second)
			startTime, expected := c.now, c.settings.RebalanceDelay<<index
			require.True(t, c.pollUntil(expected+2*time.Second, preferred.isLeader), "seed %d", c.seed)
			require.GreaterOrEqual(t, c.now-startTime, expected, "seed %d", c.seed)
			c.runFor(time.Second)
		}
	})
}

func TestLeadershipDoesNotReturnToStoppedClocks(t *testing.T) {
	forEachFastShard(t, func(c *cluster, preferred *node) {
		preferred.clock.freezeObservablyFor(time.Hour)
		c.requireSuccessor(t, preferred, c.scaleTimeout(1))
		term := c.newestTerm
		c.runFor(2 * c.settings.RebalanceDelay)
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
	})
}

func TestLaggingLeaderWithStoppedClocksHandsOver(t *testing.T) {
	for _, lag := range []time.Duration{10 * time.Millisecond, reportedLoopLag} {
		forEachFastShard(t, func(c *cluster, leader *node) {
			c.startIncrements(100 * time.Millisecond)
			leader.clock.freezeObservablyFor(time.Hour)
			leader.slowDownFor(slowdown{loopLag: lag}, never)
			c.requireSuccessor(t, leader, c.scaleTimeout(1.5))
		})
	}
}

func TestSlowLeaderHandsOverAlthoughItHearsNoMajorityOfFollowers(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		followers := c.listOtherNodes(leader)
		for _, n := range followers[len(followers)/2:] {
			c.cutPair(leader, n)
		}
		c.startIncrements(100 * time.Millisecond)
		leader.slowDownFor(slowdown{diskDelay: time.Second}, never)
		c.requireSuccessor(t, leader, maxSlowLeaderDuration)
	})
}

func TestFollowersAnswerReadsAfterHandoverIntoStalledDisks(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.startIncrements(10 * time.Millisecond)
		leader.slowDownFor(slowdown{linkDelay: 200 * time.Millisecond}, never)
		var successor *node
		c.onEvent = func(_ *node, event raft.Event) {
			if event.Kind == raft.EventReleaseForTransfer {
				successor = c.nodes[event.Peer-1]
			}
		}
		require.True(t, c.runUntil(maxSlowLeaderDuration, func() bool { return successor != nil }), "seed %d", c.seed)
		for _, n := range c.listOtherNodes(leader) {
			if n != successor || len(c.nodes) == 3 {
				n.stallDiskFor(never)
			}
		}
		c.runFor(2 * time.Second)
		isAnswered := false
		c.sendRead(&read{node: successor, acceptsAnyNode: true, onReply: func(_ modelState, err error) { isAnswered = err == nil }})
		require.True(t, c.runUntil(c.settings.RequestTimeout, func() bool { return isAnswered }), "seed %d", c.seed)
	})
}

func TestReleaseDoesNotOvertakeTheLastEntries(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		if len(c.nodes) < 5 {
			return
		}
		followers := c.listOtherNodes(leader)
		target, near := followers[0], followers[1]
		followers[2].endProcess(exitPowerLoss, never)
		c.startIncrements(100 * time.Millisecond)
		leader.slowDownFor(slowdown{linkDelay: 220 * time.Millisecond}, never)
		c.links[leader.id][near.id], c.links[near.id][leader.id] = link{}, link{}
		c.runFor(time.Second)
		leader.postTask(func() { require.NoError(t, leader.process.replica.TransferLeadership(target.id)) })
		require.Equal(t, target.id, c.requireSuccessor(t, leader, c.scaleTimeout(1)).id, "seed %d", c.seed)
	})
}

func TestLeadersThatDeliverNoLargeEntryRelease(t *testing.T) {
	const maxPacketSize = 1400
	forEachFastShard(t, func(c *cluster, leader *node) {
		if len(c.nodes) < 5 {
			return
		}
		faultyIDs := []raft.NodeID{leader.id, leader.process.replica.ListSuccessors()[0]}
		c.interceptMessage = func(message *raft.Message, encoded []byte) bool {
			return slices.Contains(faultyIDs, message.From) && len(encoded) > maxPacketSize
		}
		isWritten := false
		for deadline := c.now + c.scaleTimeout(2); !isWritten; c.runFor(time.Second) {
			require.Less(t, c.now, deadline, "seed %d", c.seed)
			if current := c.findLeader(); current != nil {
				request := c.registerWrite(newSetCommand("x", make([]byte, maxPacketSize+len(c.writes))))
				c.sendWrite(&writeAttempt{write: request, node: current, onReply: func(_ outcome, err error) { isWritten = isWritten || err == nil }})
			}
		}
	})
}
