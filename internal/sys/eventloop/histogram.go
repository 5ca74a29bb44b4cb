package eventloop

import "time"

// HistogramBounds holds the inclusive limit of each bucket but the last, which has none. The admin API
// sends buckets by index, so a change requires new JSON keys in Histogram.
var HistogramBounds = [...]time.Duration{
	100 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, time.Second, 5 * time.Second,
}

// Histogram is a distribution of durations. The zero value is empty.
type Histogram struct {
	Counts [len(HistogramBounds) + 1]uint64 `json:"counts"`
	Sum    time.Duration                    `json:"sum_ns"`
}

// AddSample counts duration.
func (h *Histogram) AddSample(duration time.Duration) { h.AddSamples(duration, 1) }

// AddSamples counts duration sampleCount times.
func (h *Histogram) AddSamples(duration time.Duration, sampleCount int) {
	index := 0
	for index < len(HistogramBounds) && duration > HistogramBounds[index] {
		index++
	}
	h.Counts[index] += uint64(sampleCount)
	h.Sum += duration * time.Duration(sampleCount)
}
