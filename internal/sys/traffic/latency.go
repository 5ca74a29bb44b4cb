package traffic

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Latencies has one sample for each answered request.
type Latencies struct {
	Reads  eventloop.Histogram `json:"reads"`
	Writes eventloop.Histogram `json:"writes"`
}

// AddLatencies adds the samples of other.
func (l *Latencies) AddLatencies(other Latencies) { l.AddIncrease(Latencies{}, other) }

// AddIncrease adds the samples that current has gained since previous.
func (l *Latencies) AddIncrease(previous, current Latencies) {
	addIncrease(&l.Reads, &previous.Reads, &current.Reads)
	addIncrease(&l.Writes, &previous.Writes, &current.Writes)
}

func addIncrease(total, previous, current *eventloop.Histogram) {
	for index, count := range current.Counts {
		total.Counts[index] += count - min(count, previous.Counts[index])
	}
	total.Sum += max(0, current.Sum-previous.Sum)
}

// Unbounded is the limit of the last bucket of a histogram.
const Unbounded time.Duration = math.MaxInt64

// FindQuantileBound returns the limit of the bucket that holds quantile, or 0 if histogram is empty.
func FindQuantileBound(histogram eventloop.Histogram, quantile float64) time.Duration {
	var sampleCount, cumulativeCount uint64
	for _, count := range histogram.Counts {
		sampleCount += count
	}
	if sampleCount == 0 {
		return 0
	}
	for index, bound := range eventloop.HistogramBounds {
		if cumulativeCount += histogram.Counts[index]; float64(cumulativeCount) >= quantile*float64(sampleCount) {
			return bound
		}
	}
	return Unbounded
}
