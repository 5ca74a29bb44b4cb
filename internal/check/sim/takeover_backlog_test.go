package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// commitsLongTail reports whether a shard commits an entry of 250 KiB that only two nodes hold, within timeout
// and its transfer. That append delays the heartbeats of either holder, which then seems to reach fewer voters than the other.
func commitsLongTail(t *testing.T, timing raft.Timing, linkRate float64, timeout time.Duration) (hasCommitted bool) {
	const tailSize = 250 << 10
	c := newCluster(1, settings{
		NodeCount: 5, PreferredLeader: 1, Timing: timing, RequestTimeout: 1500 * time.Millisecond, RebalanceDelay: time.Minute,
		LinkLatency: time.Millisecond, DiskLatency: time.Millisecond, SegmentSize: 1 << 20,
	}, Options{})
	defer c.closeNodes()
	violation := c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		c.runFor(c.scaleTimeout(2))
		leader := c.findLeader()
		c.partitionSide(c.nodes[2:], never)
		// Every majority then includes a holder.
		c.nodes[4].endProcess(exitPowerLoss, never)
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("bulk-0", make([]byte, tailSize))), node: leader})
		c.runFor(300 * time.Millisecond)
		tailIndex := leader.process.replica.GetStatus().LastIndex
		require.Less(t, c.getCommitIndex(), tailIndex)
		c.limitLinks(linkRate, 2*time.Millisecond)
		c.healLinks()
		hasCommitted = c.runUntil(timeout+computeTransferTime(tailSize, linkRate), func() bool {
			return c.hasServingNode() && c.getCommitIndex() >= tailIndex
		})
	})
	require.Nil(t, violation, "%v", violation)
	return hasCommitted
}

func TestHoldersOfALongTailDoNotHandOverForever(t *testing.T) {
	t.Parallel()
	for _, timing := range []raft.Timing{newAdaptiveTiming(), raft.NewDefaultTiming()} {
		for _, linkRate := range []float64{1e6, 500e3, 300e3} {
			require.True(t, commitsLongTail(t, timing, linkRate, 2*timing.ElectionTimeout), "min_election_timeout %v, %v bytes a second", timing.GetMinElectionTimeout(), linkRate)
		}
	}
}

// One append outlasts the limits of the first takeovers.
func TestRepeatedTakeoverWaitsLongerForALongTail(t *testing.T) {
	t.Parallel()
	for _, timing := range []raft.Timing{newAdaptiveTiming(), raft.NewDefaultTiming()} {
		for linkRate, timeout := range map[float64]time.Duration{150e3: 2 * timing.ElectionTimeout, 75e3: 2 * timing.ElectionTimeout, 30e3: time.Minute} {
			require.True(t, commitsLongTail(t, timing, linkRate, timeout), "min_election_timeout %v, %v bytes a second", timing.GetMinElectionTimeout(), linkRate)
		}
	}
}
