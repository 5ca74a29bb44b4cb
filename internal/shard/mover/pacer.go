package mover

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// The bounds of the rate of one move, in bytes a second.
	minRate, maxRate = 256 << 10, 32 << 20
	// MaxChunkCount bounds the steps of one Shard.ProposeChunks.
	MaxChunkCount = 32
	// A round that takes longer than maxRoundTrip halves the next, because the size of that round may be the cause.
	maxRoundTrip = 2 * time.Second
)

// pacer halves the rate of a move after each round that finds the clients' latency too high, and otherwise raises it by
// minRate for each step. A round holds as many chunks as that rate sends in a round trip.
type pacer struct {
	rate int64
	// The last round had stepCount steps. Its roundTrip is known at the start of the next, which is due at dueTime without it.
	stepCount int
	hasFailed bool
	roundTrip time.Duration
	dueTime   clock.Instant
}

// beginRound returns the number of steps of stepSize bytes that may be in flight together.
func (p *pacer) beginRound(now clock.Instant, stepSize int) int {
	if p.stepCount == 0 {
		return 1
	}
	if p.roundTrip = max(0, now.Sub(p.dueTime)); p.hasFailed || p.roundTrip > maxRoundTrip {
		return max(1, p.stepCount/2)
	}
	return min(1+int(p.roundTrip.Seconds()*float64(p.rate))/stepSize, 2*p.stepCount, MaxChunkCount)
}

// endRound returns the pause after the round that began at now, and had size bytes in stepCount steps.
func (p *pacer) endRound(now clock.Instant, stepCount, size int, hasFailed, isCongested bool) time.Duration {
	if hasFailed || isCongested {
		p.rate = max(p.rate/2, minRate)
	} else {
		p.rate = min(p.rate+int64(stepCount)*minRate, maxRate)
	}
	delay := max(0, time.Duration(size)*time.Second/time.Duration(p.rate)-p.roundTrip)
	p.stepCount, p.hasFailed, p.dueTime = stepCount, hasFailed, now.Add(delay)
	return delay
}
