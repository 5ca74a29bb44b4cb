package gateway

import (
	"context"
	"time"
)

const (
	// The period grows from tickPeriod to maxTickPeriod with the scarcity of CPUs (journal/service-pacing.md).
	tickPeriod, maxTickPeriod = 100 * time.Microsecond, 400 * time.Microsecond
	// minPacedRate requests a second give a tick more than one. Fewer would share no wake-up.
	minPacedRate = 15_000
	// Pacing ends for pacingBackOff if the request rate falls to this fraction when it begins.
	minRateFraction = 0.7
	pacingBackOff   = 2 * time.Second
)

// pacer decides whether a worker handles its input once in each tickPeriod instead of at once. That saves system calls
// and wake-ups, but would limit the throughput of clients that wait for each reply (journal/read-links.md).
type pacer struct {
	last loadSample
	// rate is that of the requests in the interval before last, per second.
	rate float64
	isOn bool
	// unpacedRate is the request rate before the first paced interval, and 0 after it.
	unpacedRate float64
	resumeTime  time.Duration
}

// loadSample holds the totals of a worker at one time.
type loadSample struct {
	time         time.Duration
	requestCount uint64
}

// updateTickPeriod sets none on a reserved CPU, whose spare time nobody could use.
func (w *worker) updateTickPeriod(scarcity float64, hasReservedCPU bool) {
	b := w.backend
	requestCount := b.counters.answeredReads + b.counters.answeredWrites + b.local.linkReadCount
	period := w.pacer.selectPeriod(loadSample{b.coarseTime, requestCount})
	if hasReservedCPU {
		period = 0
	} else if period > 0 {
		period += time.Duration(float64(maxTickPeriod-period) * scarcity)
	}
	w.loop.SetTickPeriod(period)
}

func (g *gateway) measureCPULoad(ctx context.Context) {
	if err := g.cpuLoad.Run(ctx); err != nil {
		g.options.Logger.Warn("the gateway will not adapt its batching to the load of the CPUs", "error", err)
	}
}

// selectPeriod returns the tick period, or 0, until the next call.
func (p *pacer) selectPeriod(sample loadSample) time.Duration {
	rate := float64(sample.requestCount-p.last.requestCount) / max(sample.time-p.last.time, 1).Seconds()
	switch p.last, p.rate = sample, rate; {
	case !p.isOn:
		p.isOn, p.unpacedRate = rate >= minPacedRate && sample.time >= p.resumeTime, rate
	case rate < minRateFraction*p.unpacedRate:
		p.isOn, p.resumeTime = false, sample.time+pacingBackOff
	default:
		p.isOn, p.unpacedRate = rate >= minRateFraction*minPacedRate, 0
	}
	if !p.isOn {
		return 0
	}
	return tickPeriod
}
