package eventloop

import (
	"time"
)

const lagWindow = 5 * time.Second

// Stats describes the responsiveness of a loop. The lag of an iteration is the time from its
// wake-up, or from its deadline if that was earlier, to the end of its writes.
type Stats struct {
	IterationCount uint64 `json:"iteration_count"`
	// RecentLag is the largest lag of the last 5 to 10 seconds.
	RecentLag time.Duration `json:"recent_lag_ns"`
	// MaxLag is the largest lag since the start.
	MaxLag time.Duration `json:"max_lag_ns"`
	// Lags has one sample for each iteration.
	Lags Histogram `json:"lags"`
}

// GetStats returns the loop's statistics.
func (l *Loop) GetStats() Stats {
	m := &l.meter
	return Stats{IterationCount: m.iterationCount, RecentLag: max(m.currentLag, m.previousLag), MaxLag: m.maxLag, Lags: m.lags}
}

// ObserveIterations calls observe after the writes of each iteration, with its monotonic end time and its lag.
func (l *Loop) ObserveIterations(observe func(endTime, lag time.Duration)) { l.meter.observe = observe }

type lagMeter struct {
	observe                         func(endTime, lag time.Duration)
	iterationCount                  uint64
	windowStart                     time.Duration
	currentLag, previousLag, maxLag time.Duration
	lags                            Histogram
}

func (m *lagMeter) recordLag(now, lag time.Duration) {
	if now-m.windowStart >= lagWindow {
		m.windowStart, m.previousLag, m.currentLag = now, m.currentLag, 0
	}
	m.iterationCount++
	m.lags.AddSample(lag)
	m.currentLag, m.maxLag = max(m.currentLag, lag), max(m.maxLag, lag)
	if m.observe != nil {
		m.observe(now, lag)
	}
}
