package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// With Timing.MinElectionTimeout, a leader requests promises that follow its round trip to a majority, and
// the timers of elections follow those promises (journal/adaptive-promise.md). Any duration is safe.

const (
	roundTripsPerPromise = 10
	// samplePeriodFactor gives, from the shortest promise, the period of a sustainedMaximum.
	samplePeriodFactor = 2
	// leaderlessGrowthFactor gives the current timeout from the time since the promise ended.
	leaderlessGrowthFactor = 4
)

// sustainedMaximum is the highest value that two consecutive samples have reached, in this period or the previous
// one. A single delay is common on a busy host, and must not prolong the next failover.
type sustainedMaximum struct {
	lastSample, current, previous time.Duration
}

func (m *sustainedMaximum) addSample(sample time.Duration) {
	m.lastSample, m.current = sample, max(m.current, min(sample, m.lastSample))
}

func (m *sustainedMaximum) getMaximum() time.Duration { return max(m.current, m.previous) }

// beginPeriod keeps the maximum while no sample arrives.
func (m *sustainedMaximum) beginPeriod() {
	m.current, m.previous = min(m.current, m.lastSample), m.current
}

// promiseRequest decides the duration of the promises that a leader requests.
type promiseRequest struct {
	duration time.Duration
	// predicted holds the round trips that the leader's own lag implies, which are known sooner than the measured ones.
	measured, predicted sustainedMaximum
	periodEnd           clock.Instant
}

// newPromiseRequest takes the duration of the election as the first round trip.
func newPromiseRequest(electionDuration time.Duration) promiseRequest {
	return promiseRequest{measured: sustainedMaximum{lastSample: electionDuration, current: electionDuration}}
}

// recordHeartbeat takes the time by which a heartbeat is late.
func (r *promiseRequest) recordHeartbeat(lag time.Duration, timing *Timing) {
	if roundTripsPerPromise*lag < timing.GetMinElectionTimeout() {
		lag = 0
	}
	r.predicted.addSample(roundTripIterationCount * min(lag, timing.ElectionTimeout))
}

// isLagging reports whether the last heartbeat was late by a tenth of the shortest promise.
func (r *promiseRequest) isLagging() bool { return r.predicted.lastSample > 0 }

func (r *promiseRequest) updateDuration(now clock.Instant, timing *Timing, isSupported bool) (isShorter bool) {
	if now >= r.periodEnd {
		r.measured.beginPeriod()
		r.predicted.beginPeriod()
		r.periodEnd = now.Add(samplePeriodFactor * timing.GetMinElectionTimeout())
	}
	previous := r.duration
	r.duration = timing.clampTimeout(roundTripsPerPromise * max(r.measured.getMaximum(), r.predicted.getMaximum()))
	if !isSupported {
		r.duration = timing.ElectionTimeout
	}
	return r.duration < previous
}

// updatePromiseRequest must precede the appends of a round. A follower replaces its promise by a shorter one, and
// acknowledgements are cumulative. So a shorter request first lowers the promise of every earlier round, and the lease.
func (l *leaderState) updatePromiseRequest() {
	timing := &l.config.Timing
	if l.now.Raw >= l.heartbeatTime {
		l.request.recordHeartbeat(l.now.Raw.Sub(l.heartbeatTime), timing)
	}
	isSupported := timing.IsAdaptive() && l.GetFeatureVersion() >= FeatureVersionAdaptivePromise
	if l.request.updateDuration(l.now.Raw, timing, isSupported) && !defect.RoundKeepsOwnPromise {
		for index := range l.sendTimes {
			l.sendTimes[index].promise = min(l.sendTimes[index].promise, l.request.duration)
		}
		l.renewLease()
	}
	l.promise.request = l.request.duration
}

// GetCurrentTimeout returns the election timeout that the timers of elections use: the duration of the last promise.
// It grows while no leader is elected, because the round trips may have grown. No safety rule depends on it.
func (n *localNode) GetCurrentTimeout() time.Duration {
	timeout := n.promise.request
	if !n.isPromised() {
		timeout = max(timeout, leaderlessGrowthFactor*n.now.Raw.Sub(n.promise.until))
	}
	return n.config.Timing.clampTimeout(timeout)
}

// scaleCurrentTimeout returns GetCurrentTimeout divided by divisor.
func (n *localNode) scaleCurrentTimeout(divisor int) time.Duration {
	return n.GetCurrentTimeout() / time.Duration(divisor)
}
