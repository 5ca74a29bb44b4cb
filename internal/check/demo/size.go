package demo

import (
	"fmt"
	"math"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
)

const (
	replicaCount = 5
	// A machine with fullCPUCount CPUs runs the main job: fullShardCount shards at peak load.
	fullCPUCount   = 32
	fullShardCount = bench.PeakShardCount
	minShardCount  = 2
	// memoryPerShard covers five nodes, their keys and a margin.
	memoryPerShard = 384 << 20
	// loadCPUDivisor gives the generator a quarter of the CPUs.
	loadCPUDivisor = 4
)

// Size is the scale of a demonstration. Keys and rates are those of the main job, per shard.
type Size struct {
	ShardCount  int
	ThreadCount int // of the load generator
}

// ComputeSize returns the Size for a machine.
func ComputeSize(cpuCount int, memorySize uint64) Size {
	shardCount := cpuCount
	if cpuCount >= fullCPUCount {
		shardCount = fullShardCount
	}
	shardCount = max(min(shardCount, int(memorySize/memoryPerShard)), minShardCount)
	return Size{ShardCount: shardCount, ThreadCount: max(min(cpuCount, fullCPUCount)/loadCPUDivisor, 1)}
}

// MeasureSize returns the Size for the CPUs that this process may use and the machine's memory.
func MeasureSize() (Size, error) {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return Size{}, fmt.Errorf("get the memory size: %w", err)
	}
	return ComputeSize(runtime.GOMAXPROCS(0), system.Totalram*uint64(system.Unit)), nil
}

func (s Size) getLoadOptions() bench.Options {
	options := bench.NewScaledOptions(s.ShardCount)
	options.WriteRate = math.Floor(options.WriteRate)
	options.ThreadCount, options.Duration = s.ThreadCount, 0
	return options
}

// hasGeneratorCPUs reports whether there are enough CPUs to reserve ThreadCount for the generator.
func (s Size) hasGeneratorCPUs() bool {
	return s.ThreadCount > 1 && runtime.NumCPU() >= loadCPUDivisor*s.ThreadCount
}
