package eventloop

import "time"

// SetTickPeriod makes the loop sleep after an iteration with events, until period has passed since its start. Input
// that arrives meanwhile wakes nobody, and is handled together. Timers are late by up to period. 0 adds no sleep.
func (l *Loop) SetTickPeriod(period time.Duration) { l.tickPeriod = period }

// waitForTick follows the iteration that handled eventCount events from startTime to now, and returns the new time.
func (l *Loop) waitForTick(eventCount int, startTime, now time.Duration) time.Duration {
	// The kernel extends the sleep by timerSlack. A full batch may have left events there.
	sleep := startTime + l.tickPeriod - now - timerSlack
	if sleep <= 0 || eventCount == 0 || eventCount >= l.eventLimit {
		return now
	}
	sleepRaw(sleep)
	return readMonotonic()
}
