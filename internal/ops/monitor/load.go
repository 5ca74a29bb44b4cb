package monitor

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// Load describes the requests between two samples. Rates are per second.
type Load struct {
	ReadRate, WriteRate, FailedReadRate, FailedWriteRate float64
	Latencies                                            traffic.Latencies
}

func (l *Load) addLoad(other Load) {
	l.ReadRate += other.ReadRate
	l.WriteRate += other.WriteRate
	l.FailedReadRate += other.FailedReadRate
	l.FailedWriteRate += other.FailedWriteRate
	l.Latencies.AddLatencies(other.Latencies)
}

// computeLoad returns zero unless both statuses come from one process, whose counters never decrease.
func computeLoad(previous, current *adminapi.NodeStatus, interval time.Duration) Load {
	if previous == nil || current == nil || previous.ProcessID != current.ProcessID || interval <= 0 {
		return Load{}
	}
	computeRate := func(names ...string) (rate float64) {
		for _, name := range names {
			rate += float64(current.Counters[name]-min(current.Counters[name], previous.Counters[name])) / interval.Seconds()
		}
		return rate
	}
	load := Load{
		ReadRate: computeRate("lease_reads", "quorum_reads"), FailedReadRate: computeRate("refused_reads"),
		WriteRate: computeRate("applied_writes"), FailedWriteRate: computeRate("refused_writes", "uncertain_writes"),
	}
	load.Latencies.AddIncrease(previous.Metrics.Latencies, current.Metrics.Latencies)
	return load
}

// FormatQuantile returns the bound that histogram gives for quantile, such as "≤ 0.5 ms", or "-" if it is empty.
func FormatQuantile(histogram eventloop.Histogram, quantile float64) string {
	switch bound := traffic.FindQuantileBound(histogram, quantile); {
	case bound == 0:
		return "-"
	case bound == traffic.Unbounded:
		return fmt.Sprintf("> %g s", eventloop.HistogramBounds[len(eventloop.HistogramBounds)-1].Seconds())
	case bound >= time.Second:
		return fmt.Sprintf("≤ %g s", bound.Seconds())
	default:
		return fmt.Sprintf("≤ %g ms", float64(bound)/float64(time.Millisecond))
	}
}
