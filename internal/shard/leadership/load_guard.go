package leadership

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A loadGuard lasts minGuardDuration, and twice as long after each expiry, up to maxGuardDuration.
const (
	minGuardDuration = time.Minute
	maxGuardDuration = 32 * time.Minute
)

// loadGuard keeps leadership from circulating when the load makes every leader slow. Followers carry
// less load, so their reports would always promise an improvement. A successor therefore assumes that no
// follower would lead faster than its predecessor did, until it has itself been fast for a latencyWindow.
type loadGuard struct {
	// latency is that of the predecessor, or 0 once the guard has ended.
	latency   time.Duration
	startTime clock.Instant
	duration  time.Duration
}

// inheritLatency starts the guard of a new term.
func (p *Policy) inheritLatency() {
	latency, reportTime := p.core.GetLeaderLatency()
	if p.now.Raw.Sub(reportTime) > latencyWindow {
		latency = 0
	}
	p.loadGuard = loadGuard{latency: latency, startTime: p.now.Raw, duration: max(p.loadGuard.duration, minGuardDuration)}
}

// checkEnd ends the guard if the leader with the history own has been fast, or if the guard has expired.
func (g *loadGuard) checkEnd(now clock.Instant, own latencyHistory) {
	switch {
	case own.getSpan() >= latencyWindow && own.isMostlyWithin(minSlowLatency):
		*g = loadGuard{}
	case g.latency != 0 && now.Sub(g.startTime) >= g.duration:
		*g = loadGuard{duration: min(2*g.duration, maxGuardDuration)}
	}
}
