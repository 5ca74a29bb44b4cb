package raft

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxDriftIntervalCount bounds the age of driftMeter.origin, in election timeouts.
const maxDriftIntervalCount = 30

// driftMeter compares a follower's raw clock with the leader's over one election timeout at a time.
type driftMeter struct {
	nonce uint64
	// origin begins a span of several intervals, over which a drift shows that round trips hide in one.
	first, origin driftSample
	// drift is the smallest difference of the rates, as a fraction of the leader's, that
	// explains the last interval. Message delays therefore never show up as drift.
	drift float64
}

// driftSample says that the follower's clock read peer between the leader's readings sent and received.
type driftSample struct {
	sent, peer, received clock.Instant
}

// measureSince returns the bounds of the time, on the leader's clock, between the follower's readings in first and s.
func (s driftSample) measureSince(first driftSample) (shortest, longest time.Duration) {
	return s.sent.Sub(first.received), s.received.Sub(first.sent)
}

// computeMaxRateRatio returns the ratio of the rates of two clocks at opposite ends of the drift bound.
func (t Timing) computeMaxRateRatio() float64 { return (1 + t.MaxClockDrift) / (1 - t.MaxClockDrift) }

// isFollowerClockSlow reports whether follower, as a leader, could not count this node toward its lease.
func (l *leaderState) isFollowerClockSlow(follower *progress) bool {
	return 1+follower.drift.drift < 1/l.config.Timing.computeMaxRateRatio()
}

func (l *leaderState) measureDrift(follower *progress, response *AppendResponse) {
	sendTime, found := l.findSendTime(response.Round)
	if !found {
		return
	}
	meter := &follower.drift
	sample := driftSample{sent: sendTime.Raw, peer: response.SenderTime, received: l.now.Raw}
	l.checkClockRate(follower, response.Nonce, sample)
	if meter.nonce != response.Nonce {
		*meter = driftMeter{nonce: response.Nonce, first: sample, origin: sample}
		return
	}
	if shortest, _ := sample.measureSince(meter.first); shortest < l.config.Timing.ElectionTimeout {
		return
	}
	meter.first, meter.drift = sample, sample.computeDrift(meter.first)
	if drift := sample.computeDrift(meter.origin); math.Abs(drift) > math.Abs(meter.drift) {
		meter.drift = drift
	}
	isExceeded := 1+meter.drift > l.config.Timing.computeMaxRateRatio() || l.isFollowerClockSlow(follower)
	if isExceeded {
		l.emitEvent(EventDriftExceeded, follower.id)
	}
	if age, _ := sample.measureSince(meter.origin); isExceeded || age >= maxDriftIntervalCount*l.config.Timing.ElectionTimeout {
		meter.origin = sample
	}
}

func (s driftSample) computeDrift(first driftSample) float64 {
	shortest, longest := s.measureSince(first)
	elapsed := float64(s.peer.Sub(first.peer))
	return max(0, elapsed/float64(longest)-1) + min(0, elapsed/float64(shortest)-1)
}
