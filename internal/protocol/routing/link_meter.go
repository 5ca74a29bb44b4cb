package routing

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A latencyWindow covers the last windowPeriodCount monitor intervals that had a sample.
	windowPeriodCount = 8
	// maxRoundTripInterval bounds the check interval that round trips can justify. A gateway bounds its iterations, so
	// a longer silence is a fault even if all gateways show it.
	maxRoundTripInterval = 50 * time.Millisecond
	// meterLifetime is the time without a read after which a link's round trip says nothing about the others.
	meterLifetime = time.Minute
)

// LinkMeters measures the read links that the routers of one host share, and derives their timeouts
// (journal/overload-fallbacks.md). The zero value is empty. It is safe for concurrent use.
type LinkMeters struct {
	mutex     sync.Mutex
	byAddress map[string]*linkMeter
	// commonRoundTrip is the lower median of the links' round trips, or 0 with fewer than two links. A minority of
	// slow machines therefore does not raise it.
	commonRoundTrip atomic.Int64
}

// linkMeter measures the link to one gateway, across its channels.
type linkMeter struct {
	owner         *LinkMeters
	replyCount    atomic.Uint64
	reads, writes latencyWindow
}

// latencyWindow holds the longest latency of each of its periods. LinkMeters.mutex guards maxima and periodCount.
type latencyWindow struct {
	// current is the maximum of the period that ends at endTime. median and peak are those of maxima.
	current, endTime, median, peak atomic.Int64
	maxima                         [windowPeriodCount]int64
	periodCount                    int
}

func (m *LinkMeters) findMeter(address string) *linkMeter {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byAddress == nil {
		m.byAddress = map[string]*linkMeter{}
	}
	if m.byAddress[address] == nil {
		m.byAddress[address] = &linkMeter{owner: m}
	}
	return m.byAddress[address]
}

func (m *linkMeter) recordLatency(window *latencyWindow, sendTime, arrivalTime time.Duration) {
	if int64(arrivalTime) >= window.endTime.Load() {
		m.owner.endPeriod(window, arrivalTime)
	}
	if latency := int64(arrivalTime - sendTime); latency > window.current.Load() {
		window.current.Store(latency)
	}
}

func (m *LinkMeters) endPeriod(window *latencyWindow, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	window.maxima[window.periodCount%windowPeriodCount] = window.current.Swap(0)
	window.periodCount++
	sorted := window.maxima
	slices.Sort(sorted[:])
	window.median.Store(sorted[windowPeriodCount/2])
	window.peak.Store(sorted[windowPeriodCount-1])
	window.endTime.Store(int64(now + MonitorInterval))

	roundTrips := make([]int64, 0, maxMemberCount)
	for _, meter := range m.byAddress {
		if meter.reads.periodCount > 0 && now-time.Duration(meter.reads.endTime.Load()) < meterLifetime {
			roundTrips = append(roundTrips, meter.reads.median.Load())
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) < 2 {
		m.commonRoundTrip.Store(0)
	} else {
		m.commonRoundTrip.Store(roundTrips[(len(roundTrips)-1)/2])
	}
}

// computeCheckInterval returns the shortest check interval for the gateway and the nodes of its machine. It grows only as
// far as half of all links are slow too, because another path would then answer no sooner.
func (m *linkMeter) computeCheckInterval() time.Duration {
	roundTrip := time.Duration(min(m.reads.median.Load(), m.owner.commonRoundTrip.Load()))
	return min(max(roundTrip, minCheckInterval), maxRoundTripInterval)
}

// getWriteLatency returns the longest recent latency of a write.
func (m *linkMeter) getWriteLatency() time.Duration {
	return time.Duration(max(m.writes.peak.Load(), m.writes.current.Load()))
}
