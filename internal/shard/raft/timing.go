package raft

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// ErrInvalidTiming is the class of the errors of Timing.Validate.
var ErrInvalidTiming = errors.New("invalid timing")

// Timing holds the clock settings of the lease protocol.
type Timing struct {
	// ElectionTimeout is also the duration of the longest promise.
	ElectionTimeout time.Duration
	// MinElectionTimeout, unless 0, is the duration of the shortest promise (promise_request.go).
	// LeaseDuration and MaxClockPause shrink in proportion to the promise.
	MinElectionTimeout time.Duration
	// LeaseDuration is the upper limit of a lease.
	LeaseDuration time.Duration
	// MaxClockDrift bounds the difference between a clock's rate and real time, as a fraction.
	MaxClockDrift float64
	// MaxClockPause bounds the time for which a clock stands still within one promise.
	MaxClockPause     time.Duration
	HeartbeatInterval time.Duration
}

// NewDefaultTiming returns the default settings.
func NewDefaultTiming() Timing {
	return Timing{
		ElectionTimeout:   10 * time.Second,
		LeaseDuration:     9 * time.Second,
		MaxClockDrift:     0.005,
		MaxClockPause:     7 * time.Second,
		HeartbeatInterval: 250 * time.Millisecond,
	}
}

// ComputeEffectiveLease returns the longest lease, on the leader's clock, that ends before
// every promise behind it. A promise lasts at least ElectionTimeout/(1+drift) of real time,
// the leader's clock may stand still for MaxClockPause of that, and it may run slow for the rest.
func (t Timing) ComputeEffectiveLease() time.Duration {
	drift, pause := t.MaxClockDrift, t.MaxClockPause
	if defect.NoDriftMargin {
		drift = 0
	}
	if defect.NoPauseMargin {
		pause = 0
	}
	bound := (float64(t.ElectionTimeout)/(1+drift) - float64(pause)) * (1 - drift)
	return min(t.LeaseDuration, time.Duration(bound))
}

// IsAdaptive reports whether the promises follow the leader's round trip.
func (t Timing) IsAdaptive() bool { return t.MinElectionTimeout != 0 }

// GetMinElectionTimeout returns the election timeout of a shard with short round trips.
func (t Timing) GetMinElectionTimeout() time.Duration {
	return cmp.Or(t.MinElectionTimeout, t.ElectionTimeout)
}

func (t Timing) clampTimeout(timeout time.Duration) time.Duration {
	return min(max(timeout, t.GetMinElectionTimeout()), t.ElectionTimeout)
}

// scaleToPromise converts a duration that holds for the longest promise into the one that holds for promise.
func (t Timing) scaleToPromise(duration, promise time.Duration) time.Duration {
	return time.Duration(float64(duration) * (float64(promise) / float64(t.ElectionTimeout)))
}

// ComputeQuorumTimeout returns for how long a leader keeps its term without a majority (L6): most of
// ElectionTimeout, so that a short lease causes no election, and never less than the lease.
func (t Timing) ComputeQuorumTimeout() time.Duration {
	return max(t.ElectionTimeout*7/10, t.ComputeEffectiveLease())
}

// Validate returns an error if a setting is out of range or the settings leave no usable lease.
func (t Timing) Validate() error {
	const minHeartbeatsPerLease = 3
	switch {
	case t.ElectionTimeout <= 0 || t.ElectionTimeout > maxPromiseDuration:
		return fmt.Errorf("%w: election_timeout %v must be positive and at most %v", ErrInvalidTiming, t.ElectionTimeout, maxPromiseDuration)
	case t.HeartbeatInterval <= 0:
		return fmt.Errorf("%w: heartbeat_interval %v must be positive", ErrInvalidTiming, t.HeartbeatInterval)
	case !(t.MaxClockDrift >= 0 && t.MaxClockDrift < 1):
		return fmt.Errorf("%w: max_clock_drift %v must be at least 0 and less than 1", ErrInvalidTiming, t.MaxClockDrift)
	case t.MaxClockPause < 0:
		return fmt.Errorf("%w: max_clock_pause %v must not be negative", ErrInvalidTiming, t.MaxClockPause)
	case t.ComputeEffectiveLease()/minHeartbeatsPerLease < t.HeartbeatInterval:
		return fmt.Errorf("%w: election_timeout %v, lease_duration %v, max_clock_drift %v and max_clock_pause %v leave an effective lease of %v, "+
			"which must be at least %d times heartbeat_interval %v", ErrInvalidTiming, t.ElectionTimeout, t.LeaseDuration,
			t.MaxClockDrift, t.MaxClockPause, t.ComputeEffectiveLease(), minHeartbeatsPerLease, t.HeartbeatInterval)
	case t.MinElectionTimeout < 0 || t.MinElectionTimeout > t.ElectionTimeout:
		return fmt.Errorf("%w: min_election_timeout %v must be positive and at most election_timeout %v", ErrInvalidTiming, t.MinElectionTimeout, t.ElectionTimeout)
	}
	if shortest := t.scaleToPromise(t.ComputeEffectiveLease(), t.GetMinElectionTimeout()); shortest/minHeartbeatsPerLease < t.HeartbeatInterval {
		return fmt.Errorf("%w: min_election_timeout %v leaves a lease of %v, so heartbeat_interval %v must be at most %v",
			ErrInvalidTiming, t.MinElectionTimeout, shortest, t.HeartbeatInterval, shortest/minHeartbeatsPerLease)
	}
	return nil
}

// maxPromiseDuration bounds the promise that a peer can request.
const maxPromiseDuration = time.Hour
