package clock

import (
	"sync"
	"time"
)

// SharedSteps makes several StopDetectors report a step of the wall clock once. Otherwise each would report it at its next
// call, however late that is. It is safe for concurrent use.
type SharedSteps struct {
	// HandleStep runs for each new step, before any detector omits that step.
	HandleStep func()

	mutex sync.Mutex
	// lastTime and lastOffset are the reading that has shown the last step.
	lastTime   time.Time
	lastOffset time.Duration
}

// NewStopDetector is the function of that name for a detector that omits the steps which another detector of s has reported.
func (s *SharedSteps) NewStopDetector(isFineGrained bool) *StopDetector {
	d := NewStopDetector(isFineGrained)
	d.sharedSteps = s
	return d
}

// recordStep takes a step to offset between previousTime and now, and reports whether it is new.
func (s *SharedSteps) recordStep(previousTime, now time.Time, offset time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastTime.After(previousTime) && offset-s.lastOffset < minWallStep {
		return false
	}
	s.lastTime, s.lastOffset = now, offset
	s.HandleStep()
	return true
}
