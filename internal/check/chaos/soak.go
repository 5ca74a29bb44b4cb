package chaos

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	soakIntervalCount = 60
	// soakRetentionCount retentions fit in a soak by default, so the table of request IDs is full early in the warm-up.
	soakRetentionCount = 12
)

// shardGroup selects the faults that a shard receives in a soak. A restart hides a leak, and a fault
// determines the p99, so only half of the shards receive every fault.
type shardGroup int

const (
	noFaults shardGroup = iota
	noRestarts
	allFaults
	shardGroupCount
)

func (g shardGroup) String() string { return [...]string{"no faults", "no restarts", "all faults"}[g] }

func getShardGroup(shard int) shardGroup { return min(shardGroup(shard%4), allFaults) }

func (s *session) listGroupShards(group shardGroup) []int {
	return slices.DeleteFunc(s.listShards(), func(shard int) bool { return getShardGroup(shard) != group })
}

func (s *session) listGroupNodes(group shardGroup) []topology.Node {
	return slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node topology.Node) bool { return getShardGroup(node.Shard) != group })
}

// runSoak samples the processes during a random schedule. A round that fails makes the run
// inconclusive but does not end it, so that the samples are complete.
func runSoak(ctx context.Context, s *session) error {
	seriesInterval := s.getLoadOptions().SeriesInterval
	soak := &history.Soak{Interval: max(s.options.Duration/soakIntervalCount, seriesInterval), RequestIDRetention: s.cluster.RequestIDRetention}
	var sampler sync.WaitGroup
	sampler.Go(func() { s.sampleProcesses(ctx, soak) })

	shardSteps := map[shardGroup][]func(*script){allFaults: listRandomShardSteps()}
	for _, scenario := range listStandardScenarios() {
		if scenario.keepsProcesses {
			shardSteps[noRestarts] = append(shardSteps[noRestarts], scenario.shardSteps)
		}
	}
	clusterSteps := []func(*script){disturbMachine, disturbMachine, disturbMachine, wipeMachine, cutLeadingMachine, killAllTwice}
	shards := slices.Concat(s.listGroupShards(noRestarts), s.listGroupShards(allFaults))
	for round := 1; s.readClock() < s.options.Duration && ctx.Err() == nil; round++ {
		s.options.Logger.Info("soak", "round", round, "remaining", (s.options.Duration - s.readClock()).Round(time.Second))
		err := s.runOnShards(ctx, shards, func(s *script) { pickRandom(s.random, shardSteps[getShardGroup(s.shard)])(s) })
		if err == nil {
			err = s.runOnCluster(ctx, func(s *script) {
				s.targetNodes = s.listGroupNodes(allFaults)
				pickRandom(s.random, clusterSteps)(s)
			})
		}
		if err != nil {
			s.options.Logger.Error("the round failed", "round", round, "error", err)
			s.recordError(err)
			clock.SleepUntilDone(ctx, s.scaleTimeout(1))
		}
	}
	sampler.Wait()
	s.updateRun(func(run *history.Run) { run.Soak = soak })
	return nil
}

// sampleProcesses fills in the samples of soak: a group for each shardGroup, and then the supervisor.
func (s *session) sampleProcesses(ctx context.Context, soak *history.Soak) {
	for group := range shardGroupCount {
		record := history.ProcessGroup{Name: group.String(), HasFaults: group != noFaults, HasRestarts: group == allFaults}
		for _, node := range s.listGroupNodes(group) {
			record.Processes = append(record.Processes, history.Process{Name: fmt.Sprint("node ", node.ID)})
		}
		soak.Groups = append(soak.Groups, record)
	}
	supervisor := []history.Process{{Name: "the supervisor"}}
	soak.Groups = append(soak.Groups, history.ProcessGroup{Name: "supervisor", Processes: supervisor})
	for end := soak.Interval; end <= s.options.Duration; end += soak.Interval {
		if clock.SleepUntilDone(ctx, end-s.readClock()); ctx.Err() != nil {
			return
		}
		for group := range shardGroupCount {
			for index, node := range s.listGroupNodes(group) {
				process := &soak.Groups[group].Processes[index]
				process.Samples = append(process.Samples, s.local.measureNode(node))
			}
		}
		supervisor[0].Samples = append(supervisor[0].Samples, measureProcess(s.local.Process.GetProcessID()))
		soak.IntervalCount++
	}
}

// recordSoakLatencies must follow the end of the load, which completes its timeline.
func (s *session) recordSoakLatencies(soak *history.Soak) {
	for group := range shardGroupCount {
		record, shards := &soak.Groups[group], s.listGroupShards(group)
		for index := range soak.IntervalCount {
			start := time.Duration(index) * soak.Interval
			reads, writes := s.load.GetTimeline().GetStatistics(shards, start, start+soak.Interval)
			record.ReadP99 = append(record.ReadP99, reads.Latency.GetPercentile(99))
			record.WriteP99 = append(record.WriteP99, writes.Latency.GetPercentile(99))
		}
	}
}

// measureNode returns the zero value if the node does not run.
func (c *localCluster) measureNode(node topology.Node) (usage history.ResourceUsage) {
	if processID, err := c.Admin.FindProcessID(node); err == nil {
		usage = measureProcess(processID)
	}
	if usage.ProcessID != 0 {
		usage.DiskSize = measureDirectory(c.Directory.GetNodeDirectory(node.ID))
	}
	return usage
}

// measureProcess returns the zero value if the process has exited.
func measureProcess(processID int) history.ResourceUsage {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return history.ResourceUsage{}
	}
	status, statusErr := process.NewStatus()
	descriptorCount, err := process.FileDescriptorsLen()
	if statusErr != nil || err != nil {
		return history.ResourceUsage{}
	}
	return history.ResourceUsage{ProcessID: processID, MemorySize: int64(status.RssAnon + status.RssShmem), DescriptorCount: int64(descriptorCount)}
}

// measureDirectory returns the bytes allocated to the files in directory, except those that are removed meanwhile.
func measureDirectory(directory string) (size int64) {
	const statBlockSize = 512
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += statBlockSize * info.Sys().(*syscall.Stat_t).Blocks
		}
	}
	return size
}
