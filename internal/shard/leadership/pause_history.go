package leadership

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// pause is an interval in which the leader did not run. It lasted for delay beyond the leader's timer.
type pause struct {
	endTime         clock.Instant
	duration, delay time.Duration
}

// pauseHistory holds the recent pauses, which samples cannot show: between two of them a leader may be fast.
type pauseHistory []pause

func (h pauseHistory) removeBefore(since clock.Instant) pauseHistory {
	return slices.DeleteFunc(h, func(element pause) bool { return element.endTime < since })
}

// measureTimeAbove returns the total duration of the pauses with a delay above limit, and that of the longest.
func (h pauseHistory) measureTimeAbove(limit time.Duration) (sum, longest time.Duration) {
	for _, element := range h {
		if element.delay > limit {
			sum, longest = sum+element.duration, max(longest, element.duration)
		}
	}
	return sum, longest
}
