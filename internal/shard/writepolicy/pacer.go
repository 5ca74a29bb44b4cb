package writepolicy

import (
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
	// A payment is late after baseLatencyFactor times the base latency plus latencyMargin.
	baseLatencyFactor = 2
	latencyMargin     = 3 * time.Millisecond
	// The base latency is the minimum, and rises by at most the elapsed time / baseRiseDivisor.
	baseRiseDivisor = 4096
	// The rate is multiplied for each entry of payments. It is constant when 0.7% of them are late.
	lateFactor, timelyFactor = 0.75, 1 + 1.0/512
	// startFactor replaces timelyFactor until the first late entry of a bulk load.
	startFactor = 1 + 1.0/32
	// With under fullPaymentCount payments in countPeriod, bulk writes delay fewer of them, and wait less in proportion.
	// The period outlasts a stall of the payments, which must not release the bulk writes.
	fullPaymentCount = 400
	countPeriod      = 4 * time.Second
	// A quantum grows until its delay reaches minDelay, which is worth a wake-up. maxDelay is the mean after the largest writes.
	minDelay, maxDelay = 100 * time.Microsecond, 4 * time.Second
	// A bulk load has ended after idleTimeout without a write.
	idleTimeout = 10 * time.Second
)

// Pacer limits the rate of a shard's Bulk writes while it commits payments. The zero value is ready for use.
type Pacer struct {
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
}

// IsOpen reports whether a bulk write may be admitted. Only AdvanceTime makes it true again.
func (p *Pacer) IsOpen() bool { return !p.isClosed }

// RecordBulkWork charges an admitted write, or other work by its cost in bytes of writes. One that exceeds the quantum delays the next in proportion.
func (p *Pacer) RecordBulkWork(now clock.Instant, size int) {
	if p.rate == 0 || now.Sub(p.lastTime) >= idleTimeout {
		p.rate, p.isStarting, p.admittedSize = initialRate, true, 0
	}
	p.lastTime = now
	p.admittedSize += size
	p.paymentShare = min(p.getPaymentCount(now)/fullPaymentCount, 1)
	p.isClosed = p.admittedSize >= quantumSize && p.computeMeanDelay() >= minDelay.Seconds()
}

// computeMeanDelay returns seconds.
func (p *Pacer) computeMeanDelay() float64 {
	return min(float64(p.admittedSize)/p.rate, maxDelay.Seconds()) * p.paymentShare
}

// GetResumeTime returns when the next quantum begins at the present rate, which the payments until then still change.
func (p *Pacer) GetResumeTime() clock.Instant {
	if p.IsOpen() {
		return p.lastTime
	}
	// The jitter separates the shards of a disk, whose bulk load has begun at the same time.
	jitter := 0.5 + float64(uint64(p.lastTime)*0x9e3779b97f4a7c15>>54)/1024
	return p.lastTime.Add(time.Duration(p.computeMeanDelay() * jitter * float64(time.Second)))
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
func (p *Pacer) CountPayments(count int) { p.paymentCount += float64(count) }

// RecordLatency takes the time from the append of an entry of payments until its apply.
func (p *Pacer) RecordLatency(now clock.Instant, latency time.Duration) {
	latency = max(latency, 1)
	if p.baseLatency == 0 {
		p.baseLatency = latency
	}
	p.baseLatency = min(latency, p.baseLatency+max(now.Sub(p.paymentTime), 0)/baseRiseDivisor)
	p.paymentCount, p.paymentTime = p.getPaymentCount(now), now
	switch {
	case p.rate == 0:
	case latency > baseLatencyFactor*p.baseLatency+latencyMargin:
		p.rate, p.isStarting = max(p.rate*lateFactor, minRate), false
	case p.IsOpen(): // The rate is not the limit, so this payment says nothing about a higher one.
	case p.isStarting:
		p.rate = min(p.rate*startFactor, maxRate)
	default:
		p.rate = min(p.rate*timelyFactor, maxRate)
	}
}

func (p *Pacer) getPaymentCount(now clock.Instant) float64 {
	return p.paymentCount * min(max(1-float64(now.Sub(p.paymentTime))/float64(countPeriod), 0), 1)
}
