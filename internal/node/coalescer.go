package node

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
)

// The measurements behind these values are in journal/wake-up-coalescing.md.
const (
	// loadWindow is the least time over which a request rate is measured.
	loadWindow = 100 * time.Millisecond
	// A request adds 1 to the host's load, or fanInWeight if its node has minFanInConnectionCount
	// clients: their requests share no system calls.
	fanInWeight             = 9
	minFanInConnectionCount = 64
	// The coalescing period is minCoalescingPeriod at a load of minLoadPerCPU a second, and grows in
	// proportion to the load. A shorter sleep costs more CPU time than it saves.
	minLoadPerCPU       = 90_000
	minCoalescingPeriod = 300 * time.Microsecond
	maxCoalescingPeriod = 600 * time.Microsecond
	// minRequestsPerPeriod exempts a node whose requests would not share a wake-up.
	minRequestsPerPeriod = 1.5
)

// coalescer decides when requests should share the wake-ups of a leader. On a shared host, waking a
// node costs the sender more CPU time than the request does. The period depends on the load of the
// whole host: if only the busiest leaders slept, they would set the p99 and save few wake-ups.
type coalescer struct {
	// hostLoad is the weighted request count of all nodes of the supervisor.
	hostLoad             *atomic.Uint64
	cpuCount             int
	countRunnableThreads func() (int, error)
	setPeriod            func(time.Duration)
	// reportRates, unless nil, takes the growth per second in each window of the node's lease reads and of hostLoad.
	reportRates func(readRate, hostLoad float64)

	// requestCount of this node's requests are included in hostLoad.
	requestCount uint64
	windowStart  loadSample
}

type loadSample struct {
	time                              time.Time
	requestCount, readCount, hostLoad uint64
}

// startCoalescer needs hostCounters. The nodes of the host share cpuCount CPUs.
func (n *node) startCoalescer(cpuCount int) {
	n.coalescer = &coalescer{hostLoad: &n.hostCounters.RequestLoad, cpuCount: cpuCount, countRunnableThreads: countRunnableThreads, setPeriod: n.loop.SetCoalescingPeriod}
	n.coalescer.reportRates = n.placer.newGatewayFollower()
}

func (n *node) stopCoalescer(cause error) {
	n.logger.Warn("wake-ups will not be coalesced", "error", cause)
	n.coalescer = nil
}

// updatePeriod publishes the node's new requests, and ends the window of the measurement if it is long enough.
func (c *coalescer) updatePeriod(now time.Time, counters server.Counters) error {
	c.publishLoad(counters)
	start := c.windowStart
	elapsed := now.Sub(start.time)
	if elapsed < loadWindow {
		return nil
	}
	end := loadSample{now, c.requestCount, counters.LeaseReads, c.hostLoad.Load()}
	c.windowStart = end
	c.setPeriod(0)
	hostLoad := float64(end.hostLoad-start.hostLoad) / elapsed.Seconds()
	if c.reportRates != nil {
		c.reportRates(float64(end.readCount-start.readCount)/elapsed.Seconds(), hostLoad)
	}
	period := computeCoalescingPeriod(hostLoad / float64(c.cpuCount))
	if requestRate := float64(end.requestCount-start.requestCount) / elapsed.Seconds(); requestRate*period.Seconds() < minRequestsPerPeriod {
		return nil
	}
	// A client that awaits each reply loses throughput with every delay, so the node sleeps only while CPUs are scarce.
	runnableCount, err := c.countRunnableThreads()
	if err == nil && runnableCount >= c.cpuCount/2 {
		c.setPeriod(period)
	}
	return err
}

func (c *coalescer) publishLoad(counters server.Counters) {
	load := counters.LeaseReads + counters.AppliedWrites - c.requestCount
	if load == 0 {
		return // a write would take the cache line from the leaders
	}
	c.requestCount += load
	if counters.ConnectedClients >= minFanInConnectionCount {
		load *= fanInWeight
	}
	c.hostLoad.Add(load)
}

func computeCoalescingPeriod(loadPerCPU float64) time.Duration {
	if loadPerCPU < minLoadPerCPU {
		return 0
	}
	return time.Duration(min(float64(minCoalescingPeriod)*loadPerCPU/minLoadPerCPU, float64(maxCoalescingPeriod)))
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
