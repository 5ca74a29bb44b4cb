// Package pressure lets the processes of a supervisor share wake-ups while their CPUs are scarce.
//
// The measure is the time by which the nodes' timers wake them late, which is mostly a wait for a CPU. A process
// serves reads once in that time: they would wait about as long anyway (journal/wake-up-coalescing.md).
package pressure

import (
	"sync/atomic"
	"time"
)

const (
	// A sleep shorter than minPeriod costs more CPU time than it saves. maxPeriod bounds the delay of a read.
	minPeriod = 300 * time.Microsecond
	maxPeriod = 600 * time.Microsecond
	// minReadsPerPeriod exempts a process whose reads would not share a wake-up, such as those of one sequential client.
	minReadsPerPeriod = 1.5
	// A process adds at most one sample, and updates its period, in each updateInterval.
	updateInterval = 20 * time.Millisecond
	// sampleWeightDivisor gives the weight of a sample in the average. maxSample keeps a paused process from outweighing the others.
	sampleWeightDivisor = 256
	maxSample           = 4 * maxPeriod
)

// Gauge is the view of one event loop.
type Gauge struct {
	// AverageDelay, in nanoseconds, is shared by all processes.
	AverageDelay *atomic.Int64
	// CountReads returns the number of reads that the loop has answered.
	CountReads func() uint64

	sampleTime, updateTime time.Time
	readCount              uint64
	readRate               float64
	period                 time.Duration
}

// AddSample reports the delay of a wake-up. Of two simultaneous samples, one may be lost.
func (g *Gauge) AddSample(now time.Time, delay time.Duration) {
	if now.Sub(g.sampleTime) >= updateInterval {
		g.sampleTime = now
		average := g.AverageDelay.Load()
		g.AverageDelay.Store(average + (int64(min(delay, maxSample))-average)/sampleWeightDivisor)
	}
}

// ComputePeriod returns the coalescing period of the loop.
func (g *Gauge) ComputePeriod(now time.Time) time.Duration {
	if elapsed := now.Sub(g.updateTime); elapsed >= updateInterval {
		readCount := g.CountReads()
		g.readRate = (float64(readCount) - float64(g.readCount)) / elapsed.Seconds()
		g.period = limitPeriod(time.Duration(g.AverageDelay.Load()), g.readRate)
		g.updateTime, g.readCount = now, readCount
	}
	return g.period
}

// GetReadRate returns the reads a second that the last ComputePeriod measured.
func (g *Gauge) GetReadRate() float64 { return g.readRate }

// limitPeriod returns the useful coalescing period that is closest to period, or 0, at readRate reads a second.
func limitPeriod(period time.Duration, readRate float64) time.Duration {
	if period = min(period, maxPeriod); period < minPeriod || readRate*period.Seconds() < minReadsPerPeriod {
		return 0
	}
	return period
}

// StretchInterval returns the time between the batches of a service. A node waits for two wake-ups
// around each batch, so an interval that is shorter than those gains little. It is at most tripled.
func StretchInterval(interval time.Duration, averageDelay *atomic.Int64) time.Duration {
	return min(max(interval, 2*time.Duration(averageDelay.Load())), 3*interval)
}
