package supervisor

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	balanceInterval = 250 * time.Millisecond
	// With fewer than minShardsPerCPU, the CPUs could not be loaded evenly.
	minShardsPerCPU = 2
	// Each entry takes CPU time from reads, and holds those of its keys until the followers have had a CPU. From
	// minRequestLoad requests a second for each CPU, entries are therefore spaced, until at fullRequestLoad there are
	// minEntryRate a second for each CPU.
	// These values are fitted to a generator on the same host (journal/write-batching.md).
	minRequestLoad  = 20_000
	fullRequestLoad = 150_000
	minEntryRate    = 150
)

// usageSample holds cumulative values.
type usageSample struct {
	time                                    time.Time
	idleTimes                               map[int]time.Duration
	shardTimes                              []time.Duration
	readCount, directReadCount, requestLoad uint64
}

// balanceShards keeps the replicas of each shard on one CPU while this host is busy, until ctx is done.
func (s *supervisor) balanceShards(ctx context.Context) error {
	allowed, err := affinity.GetAllowed()
	shardCount := s.cluster.Load().ShardCount
	if err != nil || s.machineName != "" || s.counterFile == nil || shardCount < minShardsPerCPU*allowed.Count() {
		return err
	}
	counters, err := affinity.MapCounters(int(s.counterFile.Fd()))
	if err != nil {
		return err
	}
	_, homeCPUs := affinity.SplitForEndpoints(allowed)
	balancer := affinity.NewBalancer(affinity.ListCPUs(homeCPUs), shardCount)
	previous, err := s.sampleUsage(counters)
	for err == nil && clock.SleepUntilDone(ctx, balanceInterval) {
		var current usageSample
		if current, err = s.sampleUsage(counters); err == nil && s.isReady.Load() {
			updateBalancer(balancer, previous, current)
		} else {
			balancer.ReleaseGroups()
		}
		counters.SetHomeCPUs(balancer.HomeCPUs)
		interval := computeMinBatchInterval(previous, current, allowed.Count())
		counters.MinBatchInterval.Store(int64(interval))
		// Under a higher load the endpoints could need more than their own CPUs.
		counters.ConfinesEndpoints.Store(balancer.IsActive() && interval == 0)
		previous = current
	}
	return err
}

func (s *supervisor) sampleUsage(counters *affinity.SharedCounters) (sample usageSample, err error) {
	cluster := s.cluster.Load()
	sample = usageSample{time: time.Now(), shardTimes: make([]time.Duration, cluster.ShardCount)}
	sample.readCount, sample.directReadCount, sample.requestLoad = counters.ReadCount.Load(), counters.DirectReadCount.Load(), counters.RequestLoad.Load()
	for _, node := range cluster.Nodes {
		if processID, found := s.processIDs.Load(node.ID); found {
			sample.shardTimes[node.Shard] += affinity.ReadProcessTime(processID.(int))
		}
	}
	sample.idleTimes, err = affinity.ReadIdleTimes()
	return sample, err
}

func updateBalancer(balancer *affinity.Balancer, previous, current usageSample) {
	elapsed := current.time.Sub(previous.time)
	// Leaders that answer most reads themselves need whichever CPU is idle.
	if current.directReadCount-previous.directReadCount > (current.readCount-previous.readCount)/2 {
		balancer.ReleaseGroups()
		return
	}
	// The exit of a node makes the time of its shard decrease.
	computeLoad := func(busyTime time.Duration) affinity.Load {
		return affinity.Load(max(busyTime, 0)) / affinity.Load(elapsed)
	}
	shardLoads, cpuLoads := make([]affinity.Load, len(current.shardTimes)), map[int]affinity.Load{}
	for shard, shardTime := range current.shardTimes {
		shardLoads[shard] = computeLoad(shardTime - previous.shardTimes[shard])
	}
	for cpu, idleTime := range current.idleTimes {
		cpuLoads[cpu] = computeLoad(elapsed - (idleTime - previous.idleTimes[cpu]))
	}
	balancer.UpdateHomeCPUs(shardLoads, cpuLoads)
}

func computeMinBatchInterval(previous, current usageSample, cpuCount int) time.Duration {
	requestCount := max(current.readCount-previous.readCount, current.requestLoad-previous.requestLoad)
	load := float64(requestCount) / current.time.Sub(previous.time).Seconds() / float64(cpuCount)
	fraction := min(max((load-minRequestLoad)/(fullRequestLoad-minRequestLoad), 0), 1)
	return time.Duration(fraction * float64(len(current.shardTimes)) * float64(time.Second) / float64(minEntryRate*cpuCount))
}
