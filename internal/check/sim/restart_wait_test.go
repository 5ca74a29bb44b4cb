package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// forEachRestartShard runs a converged shard with the default timing, which node 1 leads.
func forEachRestartShard(t *testing.T, nodeCount int, run func(c *cluster)) {
	const seedCount = 20
	for seed := range uint64(seedCount) {
		c := newCluster(seed, settings{
			NodeCount: nodeCount, PreferredLeader: 1, Timing: raft.NewDefaultTiming(), RequestTimeout: 1500 * time.Millisecond, RebalanceDelay: time.Minute,
			LinkLatency: time.Millisecond, DiskLatency: time.Millisecond, SegmentSize: 1 << 20,
		}, Options{})
		violation := c.catchViolation(func() {
			c.initializeShard()
			c.checkConvergence()
			c.runFor(c.scaleTimeout(2))
			require.True(t, c.nodes[0].isServing(), "seed %d", seed)
			run(c)
		})
		c.closeNodes()
		require.Nil(t, violation, "%v", violation)
	}
}

func (c *cluster) hasServingNode() bool { return slices.ContainsFunc(c.nodes, (*node).isServing) }

func restartWithLoad(duration time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.endProcess(exitPowerLoss, 0)
		n.stallDiskFor(duration)
	}
}

// restartLaggingMajority restarts three nodes of five, to which the others stay silent.
func restartLaggingMajority(c *cluster, loadDuration time.Duration) {
	c.partitionSide(c.nodes[1:4], never)
	c.nodes[0].endProcess(exitPowerLoss, never)
	c.lagAllNodes(reportedLoopLag)
	restartWithLoad(loadDuration, c.nodes[1:4]...)
}

func TestLaggingMajorityServesWithinTwoTimeoutsAfterAShortLoad(t *testing.T) {
	t.Parallel()
	for _, loadDuration := range []time.Duration{0, 4 * time.Second} {
		t.Run(fmt.Sprint(loadDuration), func(t *testing.T) {
			forEachRestartShard(t, 5, func(c *cluster) {
				restartLaggingMajority(c, loadDuration)
				require.True(t, c.runUntil(c.scaleTimeout(2), c.hasServingNode), "seed %d:%s", c.seed, c.describeNodes())
			})
		})
	}
}

// rollBackBesideHolder leaves an acknowledged write only on node 2. Node 3 has lost it in a rollback, and node 1 is down.
func rollBackBesideHolder(c *cluster) (holder, rolledBack *node) {
	leader, holder, rolledBack := c.nodes[0], c.nodes[1], c.nodes[2]
	image, isAcknowledged := rolledBack.captureMachineImage(), false
	c.partitionSide(c.nodes[3:], never)
	c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", []byte("held"))), node: leader, onReply: func(_ outcome, err error) { isAcknowledged = err == nil }})
	c.runUntil(c.settings.RequestTimeout, func() bool { return isAcknowledged })
	leader.endProcess(exitPowerLoss, never)
	rolledBack.endProcess(exitPowerLoss, 0)
	rolledBack.isDamaged = true
	rolledBack.rollBackMachine(image)
	c.healLinks()
	return holder, rolledBack
}

// The simulator reports a leader that lacks the write.
func TestRolledBackNodeWaitsForAHolderForATimeoutAfterItsLoad(t *testing.T) {
	t.Parallel()
	const loadDuration = 20 * time.Second
	for name, delayHolder := range map[string]func(c *cluster, holder *node){
		"starts late and loads for as long": func(c *cluster, holder *node) {
			holder.endProcess(exitPowerLoss, c.scaleTimeout(0.9))
			holder.stallDiskFor(c.scaleTimeout(0.9) + loadDuration)
		},
		"is connected at the start and is cut off": func(c *cluster, holder *node) {
			c.runFor(c.scaleTimeout(0.1))
			c.partitionSide([]*node{holder}, c.scaleTimeout(0.8)+loadDuration)
		},
		"is cut off until long after the load": func(c *cluster, holder *node) {
			c.partitionSide([]*node{holder}, c.scaleTimeout(0.8)+loadDuration)
		},
		"starts long after the load": func(c *cluster, holder *node) {
			holder.endProcess(exitPowerLoss, c.scaleTimeout(0.8)+loadDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachRestartShard(t, 5, func(c *cluster) {
				holder, rolledBack := rollBackBesideHolder(c)
				rolledBack.stallDiskFor(loadDuration)
				delayHolder(c, holder)
				require.True(t, c.runUntil(loadDuration+c.scaleTimeout(2), c.hasServingNode), "seed %d:%s", c.seed, c.describeNodes())
				require.Equal(t, "held", readModelKeys(c.findLeader().process.replica.GetState())[0], "seed %d", c.seed)
			})
		})
	}
}

// omitCopiedEntries lets no node copy a newer log.
func (c *cluster) omitCopiedEntries() {
	c.interceptMessage = func(message *raft.Message, _ []byte) bool {
		if message.Type != raft.MessageProbeResponse || len(message.Entries) == 0 {
			return false
		}
		answer := *message
		answer.Entries = nil
		c.transmitMessage(&c.links[answer.From][answer.To], c.nodes[answer.To-1], raft.AppendMessage(nil, &answer))
		return true
	}
}

func TestLaggingMajorityPreparesItsElectionWhileItWaitsForANewerLog(t *testing.T) {
	t.Parallel()
	for _, informedIndex := range []int{1, 2, 3} {
		forEachRestartShard(t, 5, func(c *cluster) {
			holder, informed := c.nodes[0], c.nodes[informedIndex]
			c.partitionSide(c.nodes[1:4], never)
			c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", []byte("tail"))), node: holder, onReply: func(outcome, error) {}})
			c.runFor(c.scaleTimeout(0.1))
			c.links[holder.id][informed.id].cutUntil, c.links[informed.id][holder.id].cutUntil = 0, 0
			c.omitCopiedEntries()
			c.lagAllNodes(reportedLoopLag)
			start := c.now
			restartWithLoad(time.Second, c.nodes[:4]...)
			c.runFor(c.scaleTimeout(0.4))
			holder.endProcess(exitPowerLoss, never)
			require.False(t, c.runUntil(start+time.Second+c.scaleTimeout(1.5)-c.now, func() bool { return c.findLeader() != nil }), "seed %d", c.seed)
			require.True(t, c.runUntil(start+c.scaleTimeout(2)-c.now, c.hasServingNode), "seed %d:%s", c.seed, c.describeNodes())
		})
	}
}

// The holder's first answer precedes its knowledge of the commit, so only the timeout protects the write.
func TestWithheldVoteYieldsToAHolderThatReturnsInTime(t *testing.T) {
	t.Parallel()
	for _, candidate := range []raft.NodeID{3, 4} {
		for _, returnTime := range []float64{1.2, 1.3, 1.4, 1.45} {
			forEachRestartShard(t, 5, func(c *cluster) {
				c.setRanking(raft.None)
				c.interceptMessage = func(message *raft.Message, _ []byte) bool {
					return message.Type == raft.MessageAppend && message.To == 2 && message.Append.Commit > c.nodes[1].process.replica.GetStatus().CommitIndex
				}
				holder, _ := rollBackBesideHolder(c)
				c.omitCopiedEntries()
				c.setRanking(candidate)
				c.runFor(c.scaleTimeout(0.05))
				c.partitionSide([]*node{holder}, c.scaleTimeout(returnTime-0.05))
				require.True(t, c.runUntil(c.scaleTimeout(2), c.hasServingNode), "seed %d:%s", c.seed, c.describeNodes())
				require.True(t, holder.isLeader(), "seed %d", c.seed)
			})
		}
	}
}

func TestRestartCheckEndsWhenAMissingVoterReturns(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		forEachRestartShard(t, 3, func(c *cluster) {
			restarted, missing := c.nodes[1], c.nodes[2]
			missing.endProcess(exitPowerLoss, c.scaleTimeout(2))
			if isWiped {
				// It answers the first probes while it recovers.
				missing.isDamaged, missing.startTime = true, c.now
				missing.disk.Wipe(dataDirectory)
			}
			restarted.endProcess(exitKill, 0)
			// A leader ends its restart check.
			c.interceptMessage = func(message *raft.Message, _ []byte) bool {
				return message.From == restarted.id && message.Type == raft.MessagePreVote
			}
			c.runFor(c.scaleTimeout(2))
			c.checkConvergence()
			c.runFor(2 * c.settings.Timing.HeartbeatInterval)
			// The restarted node misses a write, and learns of its commit from the probes before an election.
			leader := c.findLeader()
			c.cutPair(leader, restarted)
			c.omitCopiedEntries()
			c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", []byte("missed"))), node: leader})
			c.runFor(c.scaleTimeout(0.1))
			c.partitionSide([]*node{leader}, never)
			c.runFor(c.scaleTimeout(0.8))
			require.True(t, c.tryReadOnNode(restarted), "seed %d, wiped %t", c.seed, isWiped)
		})
	}
}

func TestLoadingPeerDoesNotInterruptTheLeaseOfARestartedMajority(t *testing.T) {
	t.Parallel()
	const loadDuration = 8 * time.Second
	forEachRestartShard(t, 5, func(c *cluster) {
		late := c.nodes[4]
		c.nodes[0].endProcess(exitPowerLoss, never)
		late.endProcess(exitPowerLoss, never)
		restartWithLoad(loadDuration, c.nodes[1:4]...)
		require.True(t, c.runUntil(c.scaleTimeout(2), c.hasServingNode), "seed %d", c.seed)
		late.startTime = c.now
		late.stallDiskFor(loadDuration)
		require.False(t, c.runUntil(loadDuration, func() bool { return !c.hasServingNode() }), "seed %d", c.seed)
	})
}

// readsAfterMissedWrites starts with node 2 cut off from node 3. It commits writes without node 2, silences the leader,
// connects the two others, and reports whether node 3 answers a read before the election.
func readsAfterMissedWrites(t *testing.T, c *cluster, writeCount, valueSize int) bool {
	leader := c.nodes[0]
	c.runFor(c.scaleTimeout(2))
	require.True(t, leader.isServing(), "seed %d", c.seed)
	c.cutPair(leader, c.nodes[1])
	for index := range writeCount {
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand(fmt.Sprint("bulk-", index), make([]byte, valueSize))), node: leader})
		c.runFor(c.scaleTimeout(0.02))
	}
	c.healLinks()
	c.partitionSide([]*node{leader}, never)
	c.runFor(c.scaleTimeout(0.5))
	return c.tryReadOnNode(c.nodes[2])
}

func TestRestartedNodeCopiesEntriesOfAPeerThatWasRecovering(t *testing.T) {
	t.Parallel()
	forEachRestartShard(t, 3, func(c *cluster) {
		restarted, wiped := c.nodes[1], c.nodes[2]
		wiped.endProcess(exitPowerLoss, 0)
		wiped.isDamaged = true
		wiped.disk.Wipe(dataDirectory)
		restarted.endProcess(exitKill, 0)
		c.interceptMessage = func(message *raft.Message, _ []byte) bool {
			return message.From == wiped.id && message.To == restarted.id && message.Type == raft.MessageProbeResponse && !message.ProbeResponse.IsRecovering
		}
		c.runFor(c.scaleTimeout(1))
		c.cutPair(restarted, wiped)
		c.interceptMessage = nil
		require.True(t, readsAfterMissedWrites(t, c, 1, 1), "seed %d", c.seed)
	})
}
