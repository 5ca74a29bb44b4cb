package history

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newLevelSoak returns 20 processes whose memory rises during the warm-up, and whose disk use oscillates.
func newLevelSoak(intervalCount int) *Soak {
	group := ProcessGroup{Name: "nodes"}
	for id := 1; id <= 20; id++ {
		process := Process{Name: fmt.Sprint("node ", id)}
		for index := range intervalCount {
			memorySize, diskSize := min(10+5*index, 40)*mebibyte, (50+10*((id+index)%4))*mebibyte
			process.Samples = append(process.Samples, ResourceUsage{id, int64(memorySize), int64(diskSize), 30})
		}
		group.Processes = append(group.Processes, process)
	}
	for range intervalCount {
		group.ReadP99, group.WriteP99 = append(group.ReadP99, time.Millisecond), append(group.WriteP99, 30*time.Millisecond)
	}
	return &Soak{Interval: time.Minute, IntervalCount: intervalCount, Groups: []ProcessGroup{group}}
}

func TestSoakFailsOnEachKindOfGrowth(t *testing.T) {
	type change = func(group *ProcessGroup, interval int)
	changeProcesses := func(processCount int, modify func(usage *ResourceUsage, interval int64)) change {
		return func(group *ProcessGroup, interval int) {
			for _, process := range group.Processes[:processCount] {
				modify(&process.Samples[interval], int64(interval))
			}
		}
	}
	restart := changeProcesses(1, func(usage *ResourceUsage, interval int64) { usage.ProcessID += int(interval / 50) })
	raiseReadP99 := func(group *ProcessGroup, interval int) { group.ReadP99[interval] *= time.Duration(1 + interval/40) }
	for name, test := range map[string]struct {
		hasFaults bool
		modify    change
		expected  Status
	}{
		"level":                   {false, func(*ProcessGroup, int) {}, Passed},
		"one slow interval":       {false, func(group *ProcessGroup, _ int) { group.ReadP99[55] = time.Second }, Passed},
		"one peak of memory":      {false, func(group *ProcessGroup, _ int) { group.Processes[0].Samples[55].MemorySize = 100 * mebibyte }, Passed},
		"one low disk sample":     {false, func(group *ProcessGroup, _ int) { group.Processes[0].Samples[25].DiskSize = mebibyte }, Passed},
		"memory of all":           {false, changeProcesses(20, func(usage *ResourceUsage, interval int64) { usage.MemorySize += interval * mebibyte / 4 }), Violated},
		"memory of one":           {false, changeProcesses(1, func(usage *ResourceUsage, interval int64) { usage.MemorySize += 2 * interval * mebibyte }), Violated},
		"disk":                    {false, changeProcesses(20, func(usage *ResourceUsage, interval int64) { usage.DiskSize += interval * mebibyte }), Violated},
		"descriptors":             {false, changeProcesses(20, func(usage *ResourceUsage, interval int64) { usage.DescriptorCount += interval / 5 }), Violated},
		"read p99":                {false, raiseReadP99, Violated},
		"write p99":               {false, func(group *ProcessGroup, interval int) { group.WriteP99[interval] *= time.Duration(1 + interval/40) }, Violated},
		"read p99 under faults":   {true, raiseReadP99, Passed},
		"restart without a fault": {false, restart, Violated},
		"restart by a fault":      {true, restart, Passed},
		"memory despite restarts": {true, changeProcesses(20, func(usage *ResourceUsage, interval int64) { usage.MemorySize += 2 * interval * mebibyte }), Violated},
		"no request":              {false, func(group *ProcessGroup, interval int) { group.WriteP99[interval] = 0 }, Inconclusive},
	} {
		t.Run(name, func(t *testing.T) {
			s := newValidSample()
			s.Soak = newLevelSoak(60)
			group := &s.Soak.Groups[0]
			group.HasFaults, group.HasRestarts = test.hasFaults, test.hasFaults
			for interval := range s.Soak.IntervalCount {
				test.modify(group, interval)
			}
			report := s.checkHistory(t, DefaultTimeout)
			require.Equal(t, test.expected, report.GetVerdict(SteadyState).Status, "%+v", report.Trends)
			require.Equal(t, test.expected != Passed, report.GetError() != nil)
			require.NoError(t, report.SaveTimeline(filepath.Join(t.TempDir(), "timeline.html")))
		})
	}
}

func TestSoakNeedsCompleteSeries(t *testing.T) {
	s := newValidSample()
	s.Soak = newLevelSoak(minSoakIntervalCount - 1)
	checkFailures(t, s.checkHistory(t, DefaultTimeout), failures{SteadyState: Inconclusive})

	s.Soak.IntervalCount++
	_, err := Check(t.Context(), s.saveHistory(t), DefaultTimeout)
	require.ErrorIs(t, err, ErrInvalidHistory)
}
