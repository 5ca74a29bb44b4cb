package routing

import (
	"sync"
	"time"
)

// journal/hedging-under-overload.md gives the reasons for the values.
const (
	// The interval doubles once more than one of falseSuspicionDivisor shards has had a false suspicion within a
	// toleranceWindow. Otherwise it loses one part in toleranceDecayDivisor.
	falseSuspicionDivisor = 16
	toleranceWindow       = 500 * time.Millisecond
	toleranceDecayDivisor = 8
	// One stall delays many shards at once, so false suspicions are ignored for raiseDelay after a doubling.
	raiseDelay = 100 * time.Millisecond
	// From overloadInterval, which takes two doublings in a row, a node that still answers keeps the reads however late it is.
	overloadInterval = 3 * minCheckInterval
)

// Tolerance is the least check interval of the routers of one client. It grows until false suspicions, overdue
// reads that their node still answers, are rare.
// In an overload every leader is late at times, and reads that move to a replica cost several times
// more, which makes further leaders late. A node that stays silent does not raise it.
// The zero value is ready, and safe for concurrent use by routers that read the same clock.
type Tolerance struct {
	mutex                     sync.Mutex
	routerCount, falseCount   int
	excess                    time.Duration // over minCheckInterval
	windowStart, ignoredUntil time.Duration
}

func (t *Tolerance) addRouter() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.routerCount++
}

// updateInterval takes the result of one router's check, and returns the least interval until its next.
func (t *Tolerance) updateInterval(now time.Duration, hasFalseSuspicion bool) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ; now-t.windowStart >= toleranceWindow; t.falseCount = 0 {
		t.windowStart += toleranceWindow
		if t.excess -= (minCheckInterval + t.excess) / toleranceDecayDivisor; t.excess <= 0 {
			t.excess, t.windowStart = 0, now
		}
	}
	if hasFalseSuspicion && now >= t.ignoredUntil && t.routerCount > 1 {
		if t.falseCount++; t.falseCount > max(t.routerCount/falseSuspicionDivisor, 1) {
			t.excess = min(2*(minCheckInterval+t.excess), SuspicionTimeout) - minCheckInterval
			t.falseCount, t.windowStart, t.ignoredUntil = 0, now, now+raiseDelay
		}
	}
	return minCheckInterval + t.excess
}
