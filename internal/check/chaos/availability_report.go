package chaos

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/console"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// noHandover is the handoverDuration of a trial in which a faulty node kept its leadership.
const noHandover time.Duration = math.MaxInt64

// availabilityRow holds the trials of one event, at least one.
type availabilityRow struct {
	event  string
	trials []availabilityTrial
}

// countLateRequests counts the requests that failed or were answered after requestDeadline.
func countLateRequests(statistics *bench.Statistics) int64 {
	return statistics.Latency.CountAtLeast(requestDeadline)
}

// computeMinuteP99 returns the read p99 of trial extended to at most a minute with the steady periods of all
// trials of the event. Periods before a fault alternate with periods at the end of a trial, and they repeat
// if there are too few.
func (r availabilityRow) computeMinuteP99(trial availabilityTrial) time.Duration {
	var periods []*bench.Statistics
	for _, other := range r.trials {
		periods = append(periods, other.readsBefore, other.readsAfter)
	}
	minute := trial.reads.Latency
	for index := range int((time.Minute - trial.duration) / steadyDuration) {
		minute.Merge(&periods[index%len(periods)].Latency)
	}
	return minute.GetPercentile(99)
}

// summarizeTrials returns the median, or the higher of the two middle values, and the maximum.
func summarizeTrials[T cmp.Ordered](row availabilityRow, format func(T) string, getValue func(availabilityTrial) T) string {
	var values []T
	for _, trial := range row.trials {
		values = append(values, getValue(trial))
	}
	slices.Sort(values)
	return format(values[len(values)/2]) + " / " + format(slices.Max(values))
}

func formatTrialDuration(duration time.Duration) string {
	switch duration {
	case 0:
		return "-"
	case noHandover:
		return "never"
	}
	return console.FormatLatency(duration)
}

const availabilityHeader = "event\ttrials\tfailed reads\tfailed debits\tlongest read gap\tslowest read\tslowest debit\tread p99 of the minute\t" +
	"elections\tleaders moved in\tread p99 before\tread p99 after\tdebit p99 after\tquorum reads\tsteal"

func (r availabilityRow) formatCells() []string {
	type trial = availabilityTrial
	return []string{
		r.event, fmt.Sprint(len(r.trials)),
		summarizeTrials(r, console.FormatCount, func(t trial) int64 { return countLateRequests(t.reads) }),
		summarizeTrials(r, console.FormatCount, func(t trial) int64 { return countLateRequests(t.writes) }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.longestGap }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.reads.Latency.GetPercentiles().Max }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.writes.Latency.GetPercentiles().Max }),
		summarizeTrials(r, formatTrialDuration, r.computeMinuteP99),
		summarizeTrials(r, console.FormatCount, func(t trial) int64 { return t.electionCount }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.handoverDuration }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.readsBefore.Latency.GetPercentile(99) }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.readsAfter.Latency.GetPercentile(99) }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.writesAfter.Latency.GetPercentile(99) }),
		summarizeTrials(r, formatPercentage, func(t trial) float64 { return float64(t.quorumReadCount) / float64(max(t.reads.CountSuccesses(), 1)) }),
		summarizeTrials(r, formatPercentage, func(t trial) float64 { return t.stealFraction }),
	}
}

func formatPercentage(fraction float64) string { return fmt.Sprintf("%.1f%%", 100*fraction) }

func (r availabilityRow) describeSecondLoad() string {
	type trial = availabilityTrial
	return fmt.Sprintf("second load of %s: failed reads %s, failed debits %s, read p99 %s, generator lag p99 %s", r.event,
		summarizeTrials(r, console.FormatCount, func(t trial) int64 { return t.secondLoad.Reads.FailedCount }),
		summarizeTrials(r, console.FormatCount, func(t trial) int64 { return t.secondLoad.Writes.FailedCount }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.secondLoad.Reads.P99 }),
		summarizeTrials(r, formatTrialDuration, func(t trial) time.Duration { return t.secondLoad.Lag.P99 }))
}

func writeAvailabilityReport(output io.Writer, cluster *topology.Cluster, rows []availabilityRow, result *bench.Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d shards x %d nodes, E = %v, %.0f reads/s, %.0f debits/s, deadline %v; median / worst trial\n\n%s\n", cluster.ShardCount,
		cluster.ReplicaCount, cluster.Timing.GetMinElectionTimeout(), result.Options.ReadRate, result.Options.WriteRate, requestDeadline, availabilityHeader)
	otherReadCount, otherWriteCount := result.Reads.FailedCount, result.Writes.FailedCount
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row.formatCells(), "\t"))
		for _, trial := range row.trials {
			otherReadCount -= trial.reads.FailedCount
			otherWriteCount -= trial.writes.FailedCount
		}
	}
	fmt.Fprintf(table, "\nbetween trials, while machines and leaders returned, %s reads and %s debits failed\n", console.FormatCount(otherReadCount), console.FormatCount(otherWriteCount))
	for _, row := range rows {
		if row.trials[0].secondLoad != nil {
			fmt.Fprintln(table, row.describeSecondLoad())
		}
	}
	console.WriteChecks(table, result)
	return table.Flush()
}
