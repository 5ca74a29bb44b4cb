package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// measureWrites sends count writes to leader, one at a time, and returns their latencies.
func (c *cluster) measureWrites(t *testing.T, leader *node, count int) (latencies []time.Duration) {
	for range count {
		startTime, isAnswered := c.now, false
		request := c.registerWrite(newSetCommand("x", []byte(strconv.Itoa(len(c.writes)))))
		c.sendWrite(&writeAttempt{write: request, node: leader, onReply: func(_ outcome, err error) { isAnswered = err == nil }})
		require.True(t, c.runUntil(time.Second, func() bool { return isAnswered }), "seed %d", c.seed)
		latencies = append(latencies, c.now-startTime)
	}
	return latencies
}

func TestSlowNodeLeavesCommitPathWithinMilliseconds(t *testing.T) {
	var maxLatency time.Duration
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.settings.LinkLatency, c.settings.DiskLatency, c.settings.Jitter = 100*time.Microsecond, 500*time.Microsecond, 0.5
		for _, n := range c.nodes {
			c.measureWrites(t, leader, 40)
			if n == leader || c.random.drawBool(0.5) {
				n.stallDiskFor(300 * time.Millisecond)
			} else {
				n.pauseFor(300 * time.Millisecond)
			}
			maxLatency = max(maxLatency, slices.Max(c.measureWrites(t, leader, 5)))
			c.runFor(500 * time.Millisecond)
		}
	})
	t.Log(maxLatency)
	require.Less(t, maxLatency, 10*time.Millisecond)
}

// The disks and links are as slow and as variable as those of a loaded host.
func TestHealthyShardRarelyHedges(t *testing.T) {
	const writeCount = 300
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.settings.LinkLatency, c.settings.DiskLatency, c.settings.Jitter = 500*time.Microsecond, 2*time.Millisecond, 4
		c.measureWrites(t, leader, 50)
		appendCount := 0
		c.interceptMessage = func(message *raft.Message, _ []byte) bool {
			appendCount += min(len(message.Entries), 1)
			return false
		}
		c.measureWrites(t, leader, writeCount)
		ratio := float64(appendCount) / float64(writeCount*(len(c.nodes)/2))
		t.Log(ratio)
		require.Less(t, ratio, 1.3, "seed %d: appends with entries for each that the quorum needs", c.seed)
	})
}

func TestFormerLeaderThatStaysSlowDelaysNoWrite(t *testing.T) {
	forEachSlowdown(t, func(t *testing.T, fault slowdown) {
		forEachFastShard(t, func(c *cluster, slow *node) {
			c.settings.LinkLatency, c.settings.DiskLatency, c.settings.Jitter = 100*time.Microsecond, 500*time.Microsecond, 0.5
			writer := c.startIncrements(100 * time.Millisecond)
			slow.slowDownFor(fault, never)
			c.runFor(maxSlowLeaderDuration)
			writer.isStopped = true
			for range 10 {
				c.runFor(c.random.drawUniform(100*time.Millisecond, 2*time.Second))
				require.Less(t, slices.Max(c.measureWrites(t, c.findLeader(), 10)), 10*time.Millisecond, "seed %d", c.seed)
			}
		})
	})
}
