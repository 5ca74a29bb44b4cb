package clientlease

import (
	"sync/atomic"
	"time"
)

// suspensionDuration exceeds the lease_duration of every profile.
const suspensionDuration = time.Minute

// Suspension is the time for which only quorum reads count after a stop of the client's clock. A stop lengthens every lease
// that was timed with that clock, also after it continues. It is safe for concurrent use, and the zero value is inactive.
type Suspension struct{ endTime atomic.Int64 }

// RecordStop follows each failure of clock.StopDetector.IsRunning, which the client must call before each batch of replies.
func (s *Suspension) RecordStop(now time.Duration) { s.endTime.Store(int64(now + suspensionDuration)) }

// GetEndTime returns 0 if the clock has never stopped, or s is nil.
func (s *Suspension) GetEndTime() time.Duration {
	if s == nil {
		return 0
	}
	return time.Duration(s.endTime.Load())
}

// IsActive is false for a nil s.
func (s *Suspension) IsActive(now time.Duration) bool {
	endTime := s.GetEndTime()
	return endTime != 0 && now < endTime
}
