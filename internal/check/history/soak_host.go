package history

import (
	"fmt"
	"strings"
	"time"
)

// HostSample describes the host during one interval of a soak, by measurements that involve no node.
type HostSample struct {
	// StolenCPUs is the mean number of CPUs that the hypervisor withheld.
	StolenCPUs float64 `json:"stolen_cpus"`
	// WakeUpP99 is how late a sleeping thread ran, without its wait for a CPU, which the nodes can cause.
	WakeUpP99 time.Duration `json:"wake_up_p99_ns"`
	// SyncP99 is the duration of a durable write. It shares the disk with the nodes.
	SyncP99 time.Duration `json:"sync_p99_ns"`
}

var hostSeries = []struct {
	name     string
	getValue func(HostSample) float64
	// diagnosis is what a growth of the series means.
	diagnosis string
}{
	{"stolen CPUs", func(s HostSample) float64 { return s.StolenCPUs }, "the host slowed down"},
	{"control wake-up p99 ms", func(s HostSample) float64 { return 1000 * s.WakeUpP99.Seconds() }, "the host slowed down"},
	{"control sync p99 ms", func(s HostSample) float64 { return 1000 * s.SyncP99.Seconds() }, "the CPUs were steady, but the disk slowed down or the nodes used it more"},
}

// explainLatencyGrowth says whether the host slowed down in the same thirds as a p99. It changes no verdict.
func (s *Soak) explainLatencyGrowth() string {
	// tolerance, in CPUs or milliseconds, ignores the growth of a value that is too small to matter.
	const tolerance = 0.1
	if len(s.Host) == 0 {
		return "the host was not measured"
	}
	var diagnoses, changes []string
	for _, series := range hostSeries {
		var values []float64
		for _, sample := range s.Host {
			values = append(values, series.getValue(sample))
		}
		trend := newTrend(series.name, values, computeMedian, maxLatencyGrowth, tolerance)
		changes = append(changes, fmt.Sprintf("%s from %.2f to %.2f", trend.Name, trend.Middle, trend.Last))
		if !trend.isLevel() {
			diagnoses = append(diagnoses, series.diagnosis)
		}
	}
	diagnoses = append(diagnoses, "the host was steady, so leasekv slowed down")
	return fmt.Sprintf("%s (%s)", diagnoses[0], strings.Join(changes, ", "))
}

// formatHost returns a row for each interval, with the p99 of the shards without faults.
func (s *Soak) formatHost() [][]string {
	rows := [][]string{{"host, until"}}
	for index := range s.Host {
		rows = append(rows, []string{(time.Duration(index+1) * s.Interval).Round(time.Second).String()})
	}
	addColumn := func(name string, getValue func(index int) float64) {
		rows[0] = append(rows[0], name)
		for index := range s.Host {
			rows[1+index] = append(rows[1+index], fmt.Sprintf("%.2f", getValue(index)))
		}
	}
	for _, series := range hostSeries {
		addColumn(series.name, func(index int) float64 { return series.getValue(s.Host[index]) })
	}
	for _, group := range s.Groups {
		if !group.HasFaults && len(group.ReadP99) > 0 {
			addColumn("read p99 ms", func(index int) float64 { return 1000 * group.ReadP99[index].Seconds() })
			addColumn("write p99 ms", func(index int) float64 { return 1000 * group.WriteP99[index].Seconds() })
		}
	}
	return rows
}
