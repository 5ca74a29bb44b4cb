package movehost

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

const (
	// Above maxCPULoad, threads begin to wait for CPUs. That delays gateways and other shards before the leaders of a move notice.
	maxCPULoad      = 0.6
	latencyQuantile = 0.99
	// A leader's share of the latency that clients may see.
	maxReadLatency, maxWriteLatency = time.Millisecond, 50 * time.Millisecond
)

// AreCPUsBusy reports whether the CPUs that this node may use have no time to spare for a faster move.
func (h *Host) AreCPUsBusy() bool {
	load, err := h.cpus.MeasureLoad()
	return err != nil || load > maxCPULoad
}

// latencySample holds the totals of the node that leads term.
type latencySample struct {
	term      raft.Term
	latencies traffic.Latencies
}

// congestionDetector compares the recent latencies of the leaders of a move with the limits. Where a
// leader was slower before the move, as with quorum reads between zones, that latency is the limit.
type congestionDetector struct {
	readLimit, writeLimit time.Duration
	previous              []latencySample
	previousTime          time.Time
	isCongested           bool
}

// observeLeaders takes one sample for each shard, and reports on the last complete interval.
func (d *congestionDetector) observeLeaders(now time.Time, samples ...latencySample) (isCongested bool) {
	if now.Sub(d.previousTime) < reportInterval {
		return d.isCongested
	}
	d.isCongested = false
	for index, sample := range samples {
		if d.previous == nil {
			readLatency, writeLatency := findQuantileBounds(sample.latencies)
			d.readLimit, d.writeLimit = max(d.readLimit, readLatency, maxReadLatency), max(d.writeLimit, writeLatency, maxWriteLatency)
		} else if sample.term == d.previous[index].term {
			var recent traffic.Latencies
			recent.AddIncrease(d.previous[index].latencies, sample.latencies)
			readLatency, writeLatency := findQuantileBounds(recent)
			d.isCongested = d.isCongested || readLatency > d.readLimit || writeLatency > d.writeLimit
		}
	}
	d.previous, d.previousTime = samples, now
	return d.isCongested
}

func findQuantileBounds(latencies traffic.Latencies) (readLatency, writeLatency time.Duration) {
	return traffic.FindQuantileBound(latencies.Reads, latencyQuantile), traffic.FindQuantileBound(latencies.Writes, latencyQuantile)
}
