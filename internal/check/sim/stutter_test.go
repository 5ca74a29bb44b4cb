package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestRepeatedlyPausedOrLaggingLeaderIsReplacedNoLaterThanAFailedOne(t *testing.T) {
	faults := []slowdown{{loopLag: reportedLoopLag}}
	for _, milliseconds := range []time.Duration{300, 500, 800, 2000, 3400, 4500, 6000, 9000} {
		faults = append(faults, slowdown{throttlePause: milliseconds * time.Millisecond, throttleRun: 20 * time.Millisecond})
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
