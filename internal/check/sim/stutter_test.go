package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestRepeatedlyPausedOrLaggingLeaderIsReplacedNoLaterThanAFailedOne(t *testing.T) {
	faults := []slowdown{{loopLag: reportedLoopLag}}
	for _, milliseconds := range []int{300, 500, 800, 2000, 3400, 4500, 6000, 9000} {
		faults = append(faults, slowdown{throttlePause: time.Duration(milliseconds) * time.Millisecond, throttleRun: 20 * time.Millisecond})
	}
	for _, timing := range []raft.Timing{raft.NewDefaultTiming(), newAdaptiveTiming()} {
		for _, fault := range faults {
			t.Run(fmt.Sprintf("timeout=%v,lag=%v,pause=%v", timing.GetMinElectionTimeout(), fault.loopLag, fault.throttlePause), func(t *testing.T) {
				test := replacementCase{timing.GetMinElectionTimeout() + 500*time.Millisecond, func(_ *cluster, leader *node) { leader.slowDownFor(fault, never) }}
				test.checkReplacement(t, timing)
			})
		}
	}
}

func TestLaggingLeaderIsReplacedWithinTheShortestAdaptivePromise(t *testing.T) {
	test := replacementCase{1100 * time.Millisecond, func(_ *cluster, leader *node) {
		leader.slowDownFor(slowdown{loopLag: reportedLoopLag}, never)
	}}
	test.checkReplacement(t, newAdaptiveTiming())
}

func TestRepeatedlyPausedLeaderIsReplacedWithinTwoFixedTimeouts(t *testing.T) {
	test := replacementCase{2 * time.Second, func(_ *cluster, leader *node) {
		leader.slowDownFor(slowdown{throttlePause: 340 * time.Millisecond, throttleRun: 20 * time.Millisecond}, never)
	}}
	test.checkReplacement(t, topology.NewFastTiming())
}

// The followers are still reporting when the lag begins, so their first reports predate it.
func TestLagOnAllNodesSoonAfterADelayCausesNoHandoverWithAdaptivePromises(t *testing.T) {
	forEachShardWithTiming(t, newAdaptiveTiming(), func(c *cluster, leader *node) {
		term := c.newestTerm
		for range 10 {
			leader.slowDownFor(slowdown{linkDelay: 50 * time.Millisecond}, time.Second)
			c.runFor(c.random.drawUniform(2*time.Second, 3*time.Second))
			for _, n := range c.nodes {
				n.slowDownFor(slowdown{loopLag: reportedLoopLag}, 2*time.Second)
			}
			c.runFor(7 * time.Second)
		}
		require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
	})
}

// The followers' slow reports expire at about the same time as the leader's pauses.
func TestEndOfLagOnAllNodesCausesNoHandover(t *testing.T) {
	for _, timing := range []raft.Timing{raft.NewDefaultTiming(), newAdaptiveTiming()} {
		forEachShardWithTiming(t, timing, func(c *cluster, leader *node) {
			term := c.newestTerm
			c.startIncrements(50 * time.Millisecond)
			for _, n := range c.listOtherNodes(leader) {
				n.slowDownFor(slowdown{loopLag: reportedLoopLag}, 5*time.Second)
			}
			leader.slowDownFor(slowdown{loopLag: reportedLoopLag + 10*time.Millisecond}, 6*time.Second)
			c.runFor(12 * time.Second)
			require.Equal(t, term, c.newestTerm, "seed %d", c.seed)
		})
	}
}
