package topology

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The names of the timing profiles.
const (
	ProfileDefault = "default"
	ProfileFast    = "fast"
	// ProfileFixedSecond was named "fast" up to 0.3.0.
	ProfileFixedSecond = "fixed-1s"
)

// ProfileUsage describes the profiles in the help of a flag.
const ProfileUsage = `timing, by how long writes wait after a machine is lost:
default: 10s; every client gets lease reads
fast: 1s, and longer while nodes lag; only the Go client and gateways get lease reads
fixed-1s: 1s, also after restarts, but lag stops lease reads; for tests`

// firstDefaultMaxClockPause is the max_clock_pause in files that 0.1.0 generated with ProfileDefault.
const firstDefaultMaxClockPause = 3 * time.Second

// NewAdaptiveTiming returns the timing of ProfileFast. Its shortest lease tolerates a freeze of only
// 0.7 s, so the profile's read mode is ReadModeClientLease.
func NewAdaptiveTiming() raft.Timing {
	timing := raft.NewDefaultTiming()
	timing.MinElectionTimeout = time.Second
	timing.HeartbeatInterval = computeDefaultHeartbeatInterval(timing)
	return timing
}

// NewFastTiming returns the timing of ProfileFixedSecond. A leader whose event loop lags
// 300 ms handles each acknowledgement one lag after the send, and the next one another lag
// later, so its lease must exceed 600 ms. That leaves space for only 50 ms of clock pause, so the
// profile's read mode is ReadModeClientLease.
func NewFastTiming() raft.Timing {
	timing := raft.NewDefaultTiming()
	timing.ElectionTimeout = time.Second
	timing.LeaseDuration = 900 * time.Millisecond
	timing.MaxClockPause = 50 * time.Millisecond
	timing.HeartbeatInterval = 50 * time.Millisecond
	return timing
}

func computeDefaultHeartbeatInterval(timing raft.Timing) time.Duration {
	if timing.IsAdaptive() {
		return timing.MinElectionTimeout / 20
	}
	return timing.ElectionTimeout / 40
}

// FindProfile returns the timing of the named profile.
func FindProfile(name string) (raft.Timing, error) {
	switch name {
	case ProfileDefault:
		return raft.NewDefaultTiming(), nil
	case ProfileFast:
		return NewAdaptiveTiming(), nil
	case ProfileFixedSecond:
		return NewFastTiming(), nil
	}
	return raft.Timing{}, fmt.Errorf("profile %q must be %q, %q or %q", name, ProfileDefault, ProfileFast, ProfileFixedSecond)
}

func getDefaultReadMode(profile string) string {
	if profile == ProfileFast || profile == ProfileFixedSecond {
		return ReadModeClientLease
	}
	return ReadModeLease
}

// checkProfile returns an error unless this release or an earlier one generates actual for the named profile.
func checkProfile(name string, actual raft.Timing) error {
	timing, err := FindProfile(name)
	if err != nil || name == ProfileFast && actual == NewFastTiming() {
		return err
	}
	if name == ProfileDefault && actual.MaxClockPause == firstDefaultMaxClockPause {
		timing.MaxClockPause = firstDefaultMaxClockPause
	}
	return compareSetting("timing of profile "+name, timing, actual)
}
