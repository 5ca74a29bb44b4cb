package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// oscillator is one clock: linear in true time from baseTime, which is in the future while the
// clock is stopped.
type oscillator struct {
	baseTime    time.Duration
	baseReading clock.Instant
	rate        float64
}

func (o *oscillator) readTime(now time.Duration) clock.Instant {
	return o.baseReading.Add(scaleDuration(max(0, now-o.baseTime), o.rate))
}

// stopUntil replaces any stop in progress.
func (o *oscillator) stopUntil(now, end time.Duration) {
	o.baseReading, o.baseTime = o.readTime(now), end
}

func (o *oscillator) setRate(now time.Duration, rate float64) {
	o.stopUntil(now, max(now, o.baseTime))
	o.rate = rate
}

func (o *oscillator) stepForward(step time.Duration) { o.baseReading = o.baseReading.Add(step) }

// interval is a span of true time.
type interval struct{ start, end time.Duration }

// nodeClock implements clock.Clock.
type nodeClock struct {
	now       *time.Duration
	raw, boot oscillator
	// freezes lists the intervals in which both clocks stood still unobservably.
	freezes []interval
	// Until observableUntil, both clocks stand still while the process and its timers run.
	observableUntil time.Duration
	// The leader of gainTerm may have a raw reading from before a step or an acceleration, and has none from
	// gainEnd on. Its next interval of this clock is then faulty. gainTerm is 0 without such a leader.
	gainTerm raft.Term
	gainEnd  clock.Instant
	// bootCount is the number of calls of resetOrigin.
	bootCount int
	// staleReading, unless nil, is the next result of Now. The process has read it before a pause.
	staleReading *clock.Reading
}

func (c *nodeClock) Now() clock.Reading {
	if reading := c.staleReading; reading != nil {
		c.staleReading = nil
		return *reading
	}
	return clock.Reading{Raw: c.raw.readTime(*c.now), Boot: c.boot.readTime(*c.now)}
}

// resetOrigin gives the clocks the unrelated readings of a new boot.
func (c *nodeClock) resetOrigin(random generator) {
	origin := clock.Instant(random.drawLogUniform(time.Second, 1000*time.Hour))
	c.observableUntil, c.gainTerm, c.bootCount = 0, 0, c.bootCount+1
	c.raw = oscillator{baseTime: *c.now, baseReading: origin, rate: c.raw.rate}
	c.boot = oscillator{baseTime: *c.now, baseReading: origin.Add(random.drawUniform(0, time.Hour)), rate: c.boot.rate}
}

func (c *nodeClock) setRate(rate float64) {
	c.raw.setRate(*c.now, rate)
	c.boot.setRate(*c.now, rate)
}

func (c *nodeClock) isStopped() bool { return max(c.raw.baseTime, c.boot.baseTime) > *c.now }

// recordDelivery is called when a message of the clock's node is received.
func (c *nodeClock) recordDelivery(message *raft.Message) {
	if message.Type == raft.MessageAppendResponse && message.Term >= c.gainTerm && message.AppendResponse.SenderTime >= c.gainEnd {
		c.gainTerm = 0
	}
}

// isRunning is replica.Options.IsClockRunning.
func (c *nodeClock) isRunning() bool { return *c.now >= c.observableUntil }

// freezeObservablyFor stops both clocks, but not the timers of the event loop.
func (c *nodeClock) freezeObservablyFor(duration time.Duration) {
	c.observableUntil = *c.now + duration
	c.raw.stopUntil(*c.now, c.observableUntil)
	c.boot.stopUntil(*c.now, c.observableUntil)
}

// freezeFor stops both clocks in a way that the process cannot observe. With duration 0 it ends every stop.
func (c *nodeClock) freezeFor(duration time.Duration) {
	c.observableUntil = 0
	c.raw.stopUntil(*c.now, *c.now+duration)
	c.boot.stopUntil(*c.now, *c.now+duration)
	c.freezes = append(c.freezes, interval{*c.now, *c.now + duration})
}

// measureFrozenTime returns an upper bound of the time for which both clocks stood still within
// the last window.
func (c *nodeClock) measureFrozenTime(window time.Duration) time.Duration {
	var total time.Duration
	for _, freeze := range c.freezes {
		total += max(0, freeze.end-max(freeze.start, *c.now-window))
	}
	return total
}

// computeWakeTime returns the true time at which the raw clock has advanced by sleep.
func (c *nodeClock) computeWakeTime(sleep time.Duration) time.Duration {
	const iterationTime = time.Microsecond
	if sleep == 0 {
		return *c.now + iterationTime
	}
	if !c.isRunning() {
		// As in package fault, the loop does not spin on a deadline that the stopped clock never reaches.
		return *c.now + max(sleep, time.Millisecond)
	}
	return max(*c.now, c.raw.baseTime) + scaleDuration(sleep, 1/c.raw.rate) + iterationTime
}
