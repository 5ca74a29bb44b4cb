package mover

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// The bounds of the rate of one move, in bytes a second.
	minRate, maxRate = 512 << 10, 64 << 20
	// Whatever the clients' latency, a move keeps the rate that copies its size in Options.MaxCopyDuration, up to maxFloorRate.
	// On busy machines that latency is too high without any move.
	defaultCopyDuration, maxFloorRate = 15 * time.Second, 24 << 20
	// It also keeps effectRateFactor times the rate of the writes to its slots, which a longer copy would only add to it.
	effectRateFactor = 2

	// MaxRunSize bounds the data of one Target.ProposeRun, apart from its last step.
	MaxRunSize = 4 << 20
	minRunSize = 32 << 10
	// A run lasts for minRunDuration plus three quarters of the previous round, so that round trips take a quarter of the time.
	minRunDuration = 25 * time.Millisecond
	// A round that takes longer than maxRoundDuration halves the next, because its size may be the cause.
	maxRoundDuration = 2 * time.Second
)

// pacer sets the rate at which the target's leader proposes the chunks, and the size of a run. It halves the rate after each
// round with congestion, and otherwise adds half (journal/fast-slot-moves.md).
type pacer struct {
	rate int64
	// expectedSize is an estimate of the whole copy, of which sentSize has been proposed.
	expectedSize, sentSize int64
	maxDuration            time.Duration
	// The last run had runSize bytes. Its round began at roundTime.
	runSize             int
	hasFailed, isUrgent bool
	roundTime           clock.Instant
	// startTime is that of the first run.
	startTime clock.Instant
}

// beginRound takes kv.ExportBatch.EffectSize, and returns the size of the next run.
func (p *pacer) beginRound(now clock.Instant, effectSize int64) int {
	if p.sentSize == 0 {
		p.startTime = now
	}
	effectRate := float64(effectSize) / max(now.Sub(p.startTime), time.Second).Seconds()
	duration := max(0, now.Sub(p.roundTime))
	p.roundTime = now
	floor := max(float64(max(p.expectedSize, p.sentSize))/p.maxDuration.Seconds(), effectRateFactor*effectRate)
	p.rate = max(p.rate, minRate, int64(min(floor, maxFloorRate)))
	if p.hasFailed || duration > maxRoundDuration {
		return max(1, p.runSize/2)
	}
	size := min(max(2*p.runSize, minRunSize), MaxRunSize)
	if p.isUrgent {
		return size
	}
	return min(size, int(float64(p.rate)*(minRunDuration+min(duration, maxRoundDuration/2)*3/4).Seconds()))
}

// endRound takes the outcome of a run of size bytes. isUrgent exempts the next from the rate.
func (p *pacer) endRound(size int, hasFailed, isCongested, isUrgent bool) {
	p.runSize, p.sentSize, p.hasFailed, p.isUrgent = size, p.sentSize+int64(size), hasFailed, isUrgent
	switch {
	case isUrgent:
	case hasFailed || isCongested:
		p.rate = max(p.rate/2, minRate)
	default:
		p.rate = min(p.rate+p.rate/2, maxRate)
	}
}
