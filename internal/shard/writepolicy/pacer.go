package writepolicy

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Bulk writes and payments share the log, the disks and the CPUs of every member, so a leader cannot protect payments by
// the order of its own queue. It limits the rate of bulk writes instead, by the commit latency of its payments, which
// includes every one of those queues (journal/bulk-class.md).

const (
	// quantumSize is the size of the bulk writes that share an entry.
	quantumSize = 8 << 10
	// The rates are in bytes a second.
	minRate, initialRate, maxRate = 64 << 10, 256 << 10, 1 << 30
	// A payment is late after baseLatencyFactor times the base latency plus a margin. That is the mean interval between
	// payments, within these bounds, because a delay of the same length holds up more of them at a higher rate.
	baseLatencyFactor    = 2
	minMargin, maxMargin = 3 * time.Millisecond, 25 * time.Millisecond
	// The base latency is the minimum, and rises by at most the elapsed time / baseRiseDivisor.
	baseRiseDivisor = 4096
	// A late entry of payments multiplies the rate by lateFactor. Timely ones raise it, so that it is constant when the late
	// ones are about an allowed fraction plus backgroundFactor times the fraction that is late without bulk work.
	lateFactor, backgroundFactor = 0.75, 2
	// The allowed fraction is one payment in lateInterval, within these bounds. The rate thus rises as fast beside few
	// payments as beside many.
	lateInterval                           = 400 * time.Millisecond
	minAllowedFraction, maxAllowedFraction = 0.007, 0.05
	// startFactor multiplies the rate for each timely entry until the first late one of a bulk load.
	startFactor = 1 + 1.0/32
	// With under fullPaymentCount payments in countPeriod, bulk writes delay fewer of them, and wait less in proportion.
	// The period outlasts a stall of the payments, which must not release the bulk writes.
	fullPaymentCount = 400
	countPeriod      = 4 * time.Second
	// Bulk work does not pause below minPauseShare, where a pause would hold too few payments.
	minPauseShare = 1.0 / 32
	// An entry is stalled if it is late by more than stallDuration. Until the next one, delays are stallDelayFactor times as long.
	// A stall limits the payments in flight, so each of its payments counts for stalledPaymentWeight.
	stallDuration                          = 250 * time.Millisecond
	stallDelayFactor, stalledPaymentWeight = 4, 8
	// A quantum grows until its delay reaches minDelay, which is worth a wake-up. maxDelay is the mean after the largest writes.
	minDelay, maxDelay = 100 * time.Microsecond, 4 * time.Second
	// A bulk load has ended after idleTimeout without a write.
	idleTimeout = 10 * time.Second
)

// Pacer limits the rate of a shard's Bulk writes while it commits payments. The zero value is ready for use.
type Pacer struct {
	pauseSchedule
	background backgroundMeter

	rate float64
	// admittedSize counts toward the present quantum. paymentShare scales the delay after a full one.
	admittedSize int
	paymentShare float64
	isClosed     bool
	// isStarting is true until a payment is late. lastTime is that of the last bulk write.
	isStarting bool
	lastTime   clock.Instant

	// paymentCount is a decaying count of the payments, of which the last was committed at paymentTime.
	paymentCount float64
	paymentTime  clock.Instant
	baseLatency  time.Duration
	isStalled    bool
}

// IsOpen reports whether a bulk write may be admitted. Only AdvanceTime makes it true again.
func (p *Pacer) IsOpen() bool { return !p.isClosed }

// RecordBulkWork charges an admitted write, or other work by its cost in bytes of writes. One that exceeds the quantum delays the next in proportion.
func (p *Pacer) RecordBulkWork(now clock.Instant, size int) {
	if p.isIdle(now) {
		p.rate, p.isStarting, p.admittedSize = initialRate, true, 0
	}
	p.lastTime = now
	p.admittedSize += size
	p.paymentShare = min(p.getPaymentCount(now)/fullPaymentCount, 1)
	p.isClosed = p.admittedSize >= quantumSize && (p.computeMeanDelay() >= minDelay.Seconds() || p.skipPause(now) > now)
}

func (p *Pacer) isIdle(now clock.Instant) bool {
	return p.rate == 0 || now.Sub(p.lastTime) >= idleTimeout
}

// skipPause returns the first time from instant at which a quantum may begin.
func (p *Pacer) skipPause(instant clock.Instant) clock.Instant {
	if p.paymentShare < minPauseShare {
		return instant
	}
	return instant.Add(p.getPauseRemainder(instant))
}

// computeMeanDelay returns seconds.
func (p *Pacer) computeMeanDelay() float64 {
	delay := min(float64(p.admittedSize)/p.rate, maxDelay.Seconds()) * p.paymentShare
	if p.isStalled {
		return stallDelayFactor * delay
	}
	return delay
}

// GetResumeTime returns when the next quantum begins at the present rate, which the payments until then still change.
func (p *Pacer) GetResumeTime() clock.Instant {
	if p.IsOpen() {
		return p.lastTime
	}
	// The jitter separates the shards of a disk, whose bulk load has begun at the same time.
	jitter := 0.5 + float64(uint64(p.lastTime)*0x9e3779b97f4a7c15>>54)/1024
	resumeTime := p.skipPause(p.lastTime.Add(time.Duration(p.computeMeanDelay() * jitter * float64(time.Second))))
	if p.isStalled { // A stall has ended if no payment has followed it.
		return min(resumeTime, max(p.paymentTime, p.lastTime).Add(countPeriod))
	}
	return resumeTime
}

// AdvanceTime begins the next quantum if it is due, and otherwise returns when it will be.
func (p *Pacer) AdvanceTime(now clock.Instant) clock.Instant {
	if resumeTime := p.GetResumeTime(); now < resumeTime && now >= p.lastTime { // A backward step of the clock ends the delay.
		return resumeTime
	}
	if p.admittedSize >= quantumSize {
		p.admittedSize, p.isClosed = 0, false
	}
	return clock.Never
}

// CountPayments takes the payments of an entry, after RecordLatency.
func (p *Pacer) CountPayments(count int) {
	if p.isStalled {
		count *= stalledPaymentWeight
	}
	p.paymentCount += float64(count)
	if p.isClosed { // Payments that begin during a delay extend it.
		p.paymentShare = max(p.paymentShare, min(p.paymentCount/fullPaymentCount, 1))
	}
}

// RecordLatency takes the time from the append of an entry of payments until its apply.
func (p *Pacer) RecordLatency(now clock.Instant, latency time.Duration) {
	latency = max(latency, 1)
	if p.baseLatency == 0 {
		p.baseLatency = latency
	}
	p.baseLatency = min(latency, p.baseLatency+max(now.Sub(p.paymentTime), 0)/baseRiseDivisor)
	p.paymentCount, p.paymentTime = p.getPaymentCount(now), now
	paymentInterval := time.Duration(float64(countPeriod) / max(p.paymentCount, 1))
	excess := latency - baseLatencyFactor*p.baseLatency - min(max(paymentInterval, minMargin), maxMargin)
	p.isStalled = excess > stallDuration
	backgroundFraction := p.background.getLateFraction()
	switch {
	case excess <= maxBackgroundExcess && p.isUndisturbed(now.Add(-latency)):
		p.background.addSample(now, excess > 0, p.isIdle(now) || p.rate*lateFactor < minRate && p.admittedSize <= maxLightSize)
	case p.rate == 0:
	case excess > maxBackgroundExcess:
		p.multiplyRate(lateFactor)
		p.isStarting = false
	case excess > 0:
		p.multiplyRate(math.Pow(lateFactor, 1-backgroundFraction))
		p.isStarting = false
	case p.IsOpen(): // The rate is not the limit, so this payment says nothing about a higher one.
	case p.isStarting:
		p.multiplyRate(startFactor)
	default:
		allowedFraction := min(max(float64(paymentInterval)/float64(lateInterval), minAllowedFraction), maxAllowedFraction)
		p.multiplyRate(math.Pow(lateFactor, -allowedFraction-backgroundFactor*backgroundFraction))
	}
}

// isUndisturbed reports whether no bulk work has competed with an entry that was appended at appendTime.
func (p *Pacer) isUndisturbed(appendTime clock.Instant) bool {
	remainder := p.getPauseRemainder(appendTime)
	return p.isIdle(appendTime) || remainder > 0 && remainder <= pauseDuration-drainDuration && appendTime.Sub(p.lastTime) >= drainDuration
}

func (p *Pacer) multiplyRate(factor float64) { p.rate = min(max(p.rate*factor, minRate), maxRate) }

func (p *Pacer) getPaymentCount(now clock.Instant) float64 {
	return p.paymentCount * min(max(1-float64(now.Sub(p.paymentTime))/float64(countPeriod), 0), 1)
}
