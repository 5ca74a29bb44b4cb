package clock

import "time"

// Distortion is a fault of one clock source. No change of it moves the clock backwards.
type Distortion struct {
	// Skew is the error of the rate, at least -1: -0.005 is 0.5% slow.
	Skew float64 `json:"skew,omitzero"`
	// Step is the sum of all forward steps. Raising it steps the clock by the difference;
	// lowering it has no effect on the clock.
	Step time.Duration `json:"step_ns,omitzero"`
	// IsFrozen stops the clock. Afterwards it continues from the value at which it stopped.
	IsFrozen bool `json:"is_frozen,omitzero"`
}

// GetRate returns the time that the source advances in one unit of host time.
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

// NewFaulty returns a clock that equals host until SetDistortions is called.
func NewFaulty(host Clock) *Faulty {
	now := host.Now()
	return &Faulty{
		host: host,
		raw:  distortedSource{hostOrigin: now.Raw, origin: now.Raw},
		boot: distortedSource{hostOrigin: now.Boot, origin: now.Boot},
	}
}

// Now implements Clock.
func (f *Faulty) Now() Reading {
	f.lastHostReading = f.host.Now()
	return Reading{Raw: f.raw.convert(f.lastHostReading.Raw), Boot: f.boot.convert(f.lastHostReading.Boot)}
}

// GetLastHostReading returns the undistorted reading behind the last result of Now.
func (f *Faulty) GetLastHostReading() Reading { return f.lastHostReading }

// SetDistortions replaces the distortions of both sources from now on.
func (f *Faulty) SetDistortions(raw, boot Distortion) {
	now := f.host.Now()
	f.raw.setDistortion(now.Raw, raw)
	f.boot.setDistortion(now.Boot, boot)
}

// GetOffsets returns, for each source, this clock minus the host's.
func (f *Faulty) GetOffsets() (raw, boot time.Duration) {
	now := f.host.Now()
	return f.raw.convert(now.Raw).Sub(now.Raw), f.boot.convert(now.Boot).Sub(now.Boot)
}

// distortedSource is a linear function of the host's source that maps hostOrigin to origin.
type distortedSource struct {
	hostOrigin, origin Instant
	distortion         Distortion
}

func (s *distortedSource) convert(host Instant) Instant {
	return s.origin.Add(time.Duration(float64(host.Sub(s.hostOrigin)) * s.distortion.GetRate()))
}

func (s *distortedSource) setDistortion(host Instant, distortion Distortion) {
	origin := s.convert(host).Add(max(0, distortion.Step-s.distortion.Step))
	*s = distortedSource{hostOrigin: host, origin: origin, distortion: distortion}
}
