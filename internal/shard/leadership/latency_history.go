package leadership

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// latencyWindow is the period that a latencyHistory covers.
const latencyWindow = 3500 * time.Millisecond

type latencySample struct {
	time    clock.Instant
	latency time.Duration
}

// latencyHistory holds the samples of one node, oldest first. The first may precede the window.
type latencyHistory []latencySample

func (h latencyHistory) appendSample(now clock.Instant, latency time.Duration) latencyHistory {
	for len(h) > 1 && now.Sub(h[1].time) >= latencyWindow {
		h = slices.Delete(h, 0, 1)
	}
	return append(h, latencySample{now, latency})
}

// getSpan returns the time from the first sample to the last.
func (h latencyHistory) getSpan() time.Duration {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].time.Sub(h[0].time)
}

// measureTimeAbove sums the intervals that begin and end with a latency above limit. A pause of the
// process therefore counts only if the node was slow before it.
func (h latencyHistory) measureTimeAbove(limit time.Duration) (sum time.Duration) {
	for index := 1; index < len(h); index++ {
		if min(h[index-1].latency, h[index].latency) > limit {
			sum += h[index].time.Sub(h[index-1].time)
		}
	}
	return sum
}

// isMostlyWithin reports whether the latency was at most limit for three quarters of the span, which is not 0.
func (h latencyHistory) isMostlyWithin(limit time.Duration) bool {
	return 4*h.measureTimeAbove(limit) < h.getSpan()
}

func (h latencyHistory) computeMean() time.Duration {
	var sum time.Duration
	for _, sample := range h {
		sum += sample.latency
	}
	return sum / time.Duration(max(len(h), 1))
}

func (h latencyHistory) computeMaximum() (maximum time.Duration) {
	for _, sample := range h {
		maximum = max(maximum, sample.latency)
	}
	return maximum
}

// measureSuffixAbove returns the span of the newest samples that all exceed limit.
func (h latencyHistory) measureSuffixAbove(limit time.Duration) time.Duration {
	start := len(h)
	for start > 0 && h[start-1].latency > limit {
		start--
	}
	return h[start:].getSpan()
}
