package node

import (
	"fmt"
	"os"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/server"
)

// The measurements behind these values are in journal/wake-up-coalescing.md.
const (
	// coalescingPeriod is the least time between two iterations that serve clients, under heavy load.
	coalescingPeriod = 600 * time.Microsecond
	// loadWindow is the least time over which the request rate is measured.
	loadWindow = 100 * time.Millisecond
	// A load is heavy from minHeavyRate requests a second, or from minHeavyFanInRate if the node has
	// minFanInConnectionCount clients, each of which wakes it separately.
	minHeavyRate            = 36_000
	minHeavyFanInRate       = 4_000
	minFanInConnectionCount = 64
)

// coalescer decides when requests should share the wake-ups of a leader. On a shared host, waking a
// node costs the sender more CPU time than the request does. But a client that awaits each reply
// loses throughput with every delay, so the node waits only while CPUs are scarce.
type coalescer struct {
	// minRunnableCount threads on the host mean that its CPUs are scarce.
	minRunnableCount     int
	countRunnableThreads func() (int, error)
	setPeriod            func(time.Duration)

	windowStart  time.Time
	requestCount uint64 // at windowStart
}

// updatePeriod ends the window of the measurement if it is long enough.
func (c *coalescer) updatePeriod(now time.Time, counters server.Counters) error {
	elapsed := now.Sub(c.windowStart)
	if elapsed < loadWindow {
		return nil
	}
	requestCount := counters.LeaseReads + counters.AppliedWrites
	rate := float64(requestCount-c.requestCount) / elapsed.Seconds()
	c.windowStart, c.requestCount = now, requestCount
	c.setPeriod(0)
	if rate < minHeavyRate && (rate < minHeavyFanInRate || counters.ConnectedClients < minFanInConnectionCount) {
		return nil
	}
	runnableCount, err := c.countRunnableThreads()
	if err == nil && runnableCount >= c.minRunnableCount {
		c.setPeriod(coalescingPeriod)
	}
	return err
}

// countRunnableThreads returns the number of the host's threads that run or wait for a CPU (proc_loadavg(5)).
func countRunnableThreads() (count int, err error) {
	text, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return 0, err
	}
	var average float64
	if _, err := fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &count); err != nil {
		return 0, fmt.Errorf("parse /proc/loadavg %q: %w", text, err)
	}
	return count, nil
}
