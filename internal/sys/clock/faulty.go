package clock

import "time"

// Distortion is a fault of one clock source. No change of it moves the clock backwards.
type Distortion struct {
	// Skew is the error of the rate, at least -1: -0.005 is 0.5% slow.
	Skew float64 `json:"skew,omitzero"`
	// Step is the sum of all forward steps. Raising it steps the clock by the difference;
	// lowering it has no effect on the clock.
	Step time.Duration `json:"step_ns,omitzero"`
	// Pause is the sum of all timed freezes. Raising it stops the clock for exactly the difference,
	// after any timed freeze in progress; lowering it has no effect on the clock.
	Pause time.Duration `json:"pause_ns,omitzero"`
	// IsFrozen stops the clock. Afterwards it continues from the value at which it stopped.
	IsFrozen bool `json:"is_frozen,omitzero"`
	// IsUnobservable hides a stop from IsRunning, as if the process stopped together with the clock.
	IsUnobservable bool `json:"is_unobservable,omitzero"`
}

// GetRate returns the time that the source advances in one unit of host time, outside a Pause.
func (d Distortion) GetRate() float64 {
	if d.IsFrozen {
		return 0
	}
	return 1 + d.Skew
}

// Faulty is a Clock that distorts another one. It is not safe for concurrent use.
type Faulty struct {
	host            Clock
	raw, boot       distortedSource
	lastHostReading Reading
}

// NewFaulty returns a clock that starts at the value of host. The Step and Pause of the initial
// distortions count as having happened already.
func NewFaulty(host Clock, raw, boot Distortion) *Faulty {
	now := host.Now()
	return &Faulty{
		host:            host,
		lastHostReading: now,
		raw:             distortedSource{hostOrigin: now.Raw, origin: now.Raw, distortion: raw},
		boot:            distortedSource{hostOrigin: now.Boot, origin: now.Boot, distortion: boot},
	}
}

// Now implements Clock.
func (f *Faulty) Now() Reading {
	f.lastHostReading = f.host.Now()
	return Reading{Raw: f.raw.convertReading(f.lastHostReading.Raw), Boot: f.boot.convertReading(f.lastHostReading.Boot)}
}

// GetLastHostReading returns the undistorted reading behind the last result of Now.
func (f *Faulty) GetLastHostReading() Reading { return f.lastHostReading }

// SetDistortions replaces the distortions of both sources from now on.
func (f *Faulty) SetDistortions(raw, boot Distortion) {
	now := f.host.Now()
	f.lastHostReading = now
	f.raw.setDistortion(now.Raw, raw)
	f.boot.setDistortion(now.Boot, boot)
}

// IsRawStopped reports whether the raw source stood still at the last call of Now.
func (f *Faulty) IsRawStopped() bool {
	return f.raw.distortion.GetRate() == 0 || f.lastHostReading.Raw < f.raw.hostOrigin
}

// GetOffsets returns, for each source, this clock minus the host's.
func (f *Faulty) GetOffsets() (raw, boot time.Duration) {
	now := f.host.Now()
	return f.raw.convertReading(now.Raw).Sub(now.Raw), f.boot.convertReading(now.Boot).Sub(now.Boot)
}

// FindHostReading returns the host's reading at which this clock shows reading under the present distortions.
// A reading from before them is converted without a skew. It fails while a source stands still.
func (f *Faulty) FindHostReading(reading Reading) (host Reading, isFound bool) {
	raw, isRawFound := f.raw.findHostInstant(reading.Raw, f.lastHostReading.Raw)
	boot, isBootFound := f.boot.findHostInstant(reading.Boot, f.lastHostReading.Boot)
	return Reading{Raw: raw, Boot: boot}, isRawFound && isBootFound
}

// distortedSource is a linear function of the host's source that maps hostOrigin to origin.
// During a timed freeze, hostOrigin is its end, and the source stays at origin until then.
type distortedSource struct {
	hostOrigin, origin Instant
	distortion         Distortion
}

func (s *distortedSource) convertReading(host Instant) Instant {
	return s.origin.Add(time.Duration(float64(max(0, host.Sub(s.hostOrigin))) * s.distortion.GetRate()))
}

func (s *distortedSource) findHostInstant(instant, hostNow Instant) (host Instant, isFound bool) {
	rate := s.distortion.GetRate()
	if rate == 0 || hostNow < s.hostOrigin {
		return 0, false
	}
	if instant < s.origin {
		rate = 1
	}
	const limit = float64(Never / 2)
	return s.hostOrigin.Add(time.Duration(max(-limit, min(float64(instant.Sub(s.origin))/rate, limit)))), true
}

func (s *distortedSource) setDistortion(host Instant, distortion Distortion) {
	origin := s.convertReading(host).Add(max(0, distortion.Step-s.distortion.Step))
	hostOrigin := max(host, s.hostOrigin).Add(max(0, distortion.Pause-s.distortion.Pause))
	*s = distortedSource{hostOrigin: hostOrigin, origin: origin, distortion: distortion}
}
