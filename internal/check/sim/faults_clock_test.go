package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestSteppedClockIsFaultyUntilLeaderReceivesItsReading(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, steppedCount int
		isReceived              bool
		// expectedFastCount is the highest number of other nodes whose clocks then run fast together.
		expectedFastCount int
	}{
		"one of three":           {3, 1, false, 0},
		"one of three, received": {3, 1, true, 1},
		"one of five":            {5, 1, false, 1},
		"two of five":            {5, 2, false, 0},
		"two of five, received":  {5, 2, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			maxFastCount := 0
			// With sequencing, stepClocks runs the shard, so the leader always receives the reading.
			runOnConvergedShardWith(t, []Options{{}, {UsesService: true}}, func(s *settings) {
				s.NodeCount, s.IsQuorumRead, s.ChangesMembership, s.PreferredLeader = test.nodeCount, true, false, raft.None
			}, func(d *divergence) {
				generator := newFaultGenerator(d.cluster)
				for _, follower := range d.followers[:test.steppedCount] {
					require.True(t, d.runUntil(d.scaleTimeout(1), follower.isolateClockFault))
					for before := follower.clock.Now().Raw; follower.clock.Now().Raw == before; {
						require.True(t, generator.stepClocks(follower, time.Millisecond))
					}
				}
				if test.isReceived {
					d.runFor(d.scaleTimeout(0.5))
				}
				d.scheduleTask(0, func() {
					fastCount := 0
					for _, n := range append(d.followers[test.steppedCount:], d.leader) {
						if min(n.clock.raw.rate, n.clock.boot.rate) > 1+d.settings.Timing.MaxClockDrift {
							fastCount++
						}
					}
					maxFastCount = max(maxFastCount, fastCount)
				})
				generator.accelerateClocks(d.leader, d.scaleTimeout(0.1))
				d.runFor(d.scaleTimeout(0.1))
			})
			require.Equal(t, test.expectedFastCount, maxFastCount)
		})
	}
}
