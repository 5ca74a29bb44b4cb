package history

import (
	"fmt"
	"slices"
	"time"
)

// Soak records resource use and latency in consecutive intervals from the start of the load.
type Soak struct {
	Interval           time.Duration  `json:"interval_ns"`
	IntervalCount      int            `json:"interval_count"`
	RequestIDRetention time.Duration  `json:"request_id_retention_ns"`
	Groups             []ProcessGroup `json:"groups"`
}

// ProcessGroup is a set of processes that receive the same kinds of faults.
type ProcessGroup struct {
	Name      string    `json:"name"`
	Processes []Process `json:"processes"`
	// HasFaults means that faults determine the latency of the group's shards.
	HasFaults bool `json:"has_faults"`
	// HasRestarts means that faults restart the processes, which hides leaks.
	HasRestarts bool `json:"has_restarts"`
	// ReadP99 and WriteP99 have one element for each interval, or none if the group has no shards.
	ReadP99  []time.Duration `json:"read_p99_ns"`
	WriteP99 []time.Duration `json:"write_p99_ns"`
}

// Process holds one sample for the end of each interval.
type Process struct {
	Name    string          `json:"name"`
	Samples []ResourceUsage `json:"samples"`
}

// ResourceUsage is one sample of a process. It is zero if the process did not run.
type ResourceUsage struct {
	ProcessID int `json:"process_id"`
	// MemorySize is the resident memory in bytes, without the pages of files such as the executable.
	MemorySize      int64 `json:"memory_bytes"`
	DiskSize        int64 `json:"disk_bytes"`
	DescriptorCount int64 `json:"descriptors"`
}

func (s *Soak) isConsistent() bool {
	return s.Interval > 0 && s.IntervalCount >= 0 && !slices.ContainsFunc(s.Groups, func(group ProcessGroup) bool {
		return len(group.ReadP99) != len(group.WriteP99) || len(group.ReadP99) != 0 && len(group.ReadP99) != s.IntervalCount ||
			slices.ContainsFunc(group.Processes, func(process Process) bool { return len(process.Samples) != s.IntervalCount })
	})
}

// A series has leveled off if its last third exceeds its middle third by at most a fraction. The first third is the warm-up.
const (
	minSoakIntervalCount = 15
	// maxGroupGrowth applies to the mean of a group whose processes are never restarted.
	maxGroupGrowth = 0.05
	// maxProcessGrowth applies to a single process, and to a group with restarts.
	maxProcessGrowth = 0.25
	maxLatencyGrowth = 0.5

	mebibyte = 1 << 20
)

// resource is one field of ResourceUsage.
type resource struct {
	name     string
	getValue func(ResourceUsage) float64
	// tolerance is allowed in addition to the fraction: one step of the value's normal oscillation.
	tolerance float64
}

var resources = []resource{
	{"memory MiB", func(usage ResourceUsage) float64 { return float64(usage.MemorySize) / mebibyte }, 1},
	{"disk MiB", func(usage ResourceUsage) float64 { return float64(usage.DiskSize) / mebibyte }, 4},
	{"descriptors", func(usage ResourceUsage) float64 { return float64(usage.DescriptorCount) }, 1},
}

// computeMeans returns the mean of the running processes in each interval, or 0 if none ran.
func (r resource) computeMeans(processes []Process, intervalCount int) []float64 {
	means := make([]float64, intervalCount)
	for index := range means {
		var values []float64
		for _, process := range processes {
			values = append(values, r.getValue(process.Samples[index]))
		}
		means[index] = computeNonzeroMean(values)
	}
	return means
}

func computeNonzeroMean(values []float64) float64 {
	var sum, count float64
	for _, value := range values {
		if value != 0 {
			sum, count = sum+value, count+1
		}
	}
	return sum / max(count, 1)
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func computeLowerQuartile(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/4]
}

func convertToMilliseconds(durations []time.Duration) (milliseconds []float64) {
	for _, duration := range durations {
		milliseconds = append(milliseconds, 1000*duration.Seconds())
	}
	return milliseconds
}

// Trend compares the last third of a series with its middle third.
type Trend struct {
	Name                string
	Middle, Last, Limit float64
}

func newTrend(name string, series []float64, summarize func([]float64) float64, maxGrowth, tolerance float64) Trend {
	third := len(series) / 3
	middle, last := summarize(series[len(series)-2*third:len(series)-third]), summarize(series[len(series)-third:])
	return Trend{name, middle, last, middle*(1+maxGrowth) + tolerance}
}

func (t Trend) isLevel() bool { return t.Last <= t.Limit }

func (g *ProcessGroup) listTrends(intervalCount int) (trends []Trend) {
	maxGrowth := maxGroupGrowth
	if g.HasRestarts {
		maxGrowth = maxProcessGrowth
	}
	for _, resource := range resources {
		name, means := g.Name+": "+resource.name, resource.computeMeans(g.Processes, intervalCount)
		if slices.Max(means) == 0 {
			continue // the supervisor has no data directory
		}
		trends = append(trends, newTrend(name, means, computeNonzeroMean, maxGrowth, resource.tolerance))
		if !g.HasRestarts && len(g.Processes) > 1 {
			trends = append(trends, g.findWorstTrend(name, resource, intervalCount))
		}
	}
	if !g.HasFaults && len(g.ReadP99) > 0 {
		trends = append(trends, newTrend(g.Name+": read p99 ms", convertToMilliseconds(g.ReadP99), computeMedian, maxLatencyGrowth, 0),
			newTrend(g.Name+": write p99 ms", convertToMilliseconds(g.WriteP99), computeMedian, maxLatencyGrowth, 0))
	}
	return trends
}

// findWorstTrend finds a leak in one process, such as a leader, that the mean of the group hides.
// It compares lower quartiles, because a fault or a term as leader raises the use temporarily, and
// the replacement of a snapshot can lower one sample.
func (g *ProcessGroup) findWorstTrend(name string, resource resource, intervalCount int) (worst Trend) {
	for index, process := range g.Processes {
		series := resource.computeMeans([]Process{process}, intervalCount)
		trend := newTrend(fmt.Sprintf("%s, worst process (%s)", name, process.Name), series, computeLowerQuartile, maxProcessGrowth, resource.tolerance)
		if index == 0 || trend.Last/trend.Limit > worst.Last/worst.Limit {
			worst = trend
		}
	}
	return worst
}

func (r *Report) checkSoak() {
	soak := r.Run.Soak
	if soak == nil {
		return
	}
	r.Verdicts = append(r.Verdicts, Verdict{Promise: SteadyState, Title: "resources and p99 level off"})
	if soak.IntervalCount < minSoakIntervalCount {
		r.addFinding(SteadyState, Inconclusive, wholeRun, 0, "%d intervals were recorded, expected at least %d", soak.IntervalCount, minSoakIntervalCount)
		return
	}
	for _, group := range soak.Groups {
		r.Trends = append(r.Trends, group.listTrends(soak.IntervalCount)...)
		r.checkProcessIDs(&group)
	}
	for _, trend := range r.Trends {
		if trend.Middle == 0 || trend.Last == 0 {
			r.addFinding(SteadyState, Inconclusive, wholeRun, 0, "%s has too few samples", trend.Name)
		} else if !trend.isLevel() {
			r.addFinding(SteadyState, Violated, wholeRun, 0, "%s grew from %.2f to %.2f, expected at most %.2f", trend.Name, trend.Middle, trend.Last, trend.Limit)
		}
	}
	r.setEvidence(SteadyState, len(r.Trends) > 0, "%d series of %d intervals of %v; request_id_retention %v", len(r.Trends), soak.IntervalCount, soak.Interval, soak.RequestIDRetention)
}

func (r *Report) checkProcessIDs(group *ProcessGroup) {
	for _, process := range group.Processes {
		index := slices.IndexFunc(process.Samples, func(usage ResourceUsage) bool {
			return usage.ProcessID == 0 || usage.ProcessID != process.Samples[0].ProcessID
		})
		if index >= 0 && !group.HasRestarts {
			r.addFinding(SteadyState, Violated, wholeRun, 0, "%s exited before %s, although no fault killed it", process.Name, formatTime(time.Duration(index+1)*r.Run.Soak.Interval))
		}
	}
}

// formatSoak returns the cells of the tables of a soak, header first: one table for each group, and the trends.
func (r *Report) formatSoak() (tables [][][]string) {
	if len(r.Trends) == 0 {
		return nil
	}
	for _, group := range r.Run.Soak.Groups {
		tables = append(tables, group.formatIntervals(r.Run.Soak))
	}
	rows := [][]string{{"series", "middle third", "last third", "change", "limit", "result"}}
	for _, trend := range r.Trends {
		result := "GROWS"
		if trend.isLevel() {
			result = "level"
		}
		rows = append(rows, []string{
			replaceControlCharacters(trend.Name), fmt.Sprintf("%.2f", trend.Middle), fmt.Sprintf("%.2f", trend.Last),
			fmt.Sprintf("%+.1f%%", 100*(trend.Last/trend.Middle-1)), fmt.Sprintf("%.2f", trend.Limit), result,
		})
	}
	return append(tables, rows)
}

// formatIntervals merges consecutive intervals into one row: the mean of a resource, and the highest p99.
func (g *ProcessGroup) formatIntervals(soak *Soak) [][]string {
	const maxRowCount = 20
	rowSize := (soak.IntervalCount + maxRowCount - 1) / maxRowCount
	rows := [][]string{{fmt.Sprintf("%s (mean of %d), until", replaceControlCharacters(g.Name), len(g.Processes))}}
	for start := 0; start < soak.IntervalCount; start += rowSize {
		rows = append(rows, []string{(time.Duration(min(start+rowSize, soak.IntervalCount)) * soak.Interval).Round(time.Second).String()})
	}
	addColumn := func(name string, series []float64, summarize func([]float64) float64) {
		if computeNonzeroMean(series) == 0 {
			return
		}
		rows[0] = append(rows[0], name)
		for index, values := range slices.Collect(slices.Chunk(series, rowSize)) {
			rows[1+index] = append(rows[1+index], fmt.Sprintf("%.2f", summarize(values)))
		}
	}
	for _, resource := range resources {
		addColumn(resource.name, resource.computeMeans(g.Processes, soak.IntervalCount), computeNonzeroMean)
	}
	addColumn("highest read p99 ms", convertToMilliseconds(g.ReadP99), slices.Max)
	addColumn("highest write p99 ms", convertToMilliseconds(g.WriteP99), slices.Max)
	return rows
}
