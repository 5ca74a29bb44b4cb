package clock

import "time"

// Add returns the reading that follows r by duration on both clocks.
func (r Reading) Add(duration time.Duration) Reading {
	return Reading{Raw: r.Raw.Add(duration), Boot: r.Boot.Add(duration)}
}

// IsBefore reports whether r precedes later on both clocks.
func (r Reading) IsBefore(later Reading) bool { return r.Raw < later.Raw && r.Boot < later.Boot }

// Conversion lets another process of the host compute the readings of a Faulty clock. It holds no
// pointer, and the zero value is that of a clock without faults.
type Conversion struct{ raw, boot distortedSource }

// GetConversion returns a value that is valid until SetDistortions.
func (f *Faulty) GetConversion() Conversion { return Conversion{raw: f.raw, boot: f.boot} }

// ConvertReading returns the reading of the clock at hostTime.
func (c *Conversion) ConvertReading(hostTime Reading) Reading {
	return Reading{Raw: c.raw.convertReading(hostTime.Raw), Boot: c.boot.convertReading(hostTime.Boot)}
}

// IsSeenStopped reports whether a fault makes Faulty.IsRunning false at hostTime.
func (c *Conversion) IsSeenStopped(hostTime Reading) bool {
	return c.raw.isStopped(hostTime.Raw) && !c.raw.distortion.IsUnobservable || c.boot.isStopped(hostTime.Boot) && !c.boot.distortion.IsUnobservable
}

func (s *distortedSource) isStopped(host Instant) bool {
	return s.distortion.GetRate() == 0 || host < s.hostOrigin
}
