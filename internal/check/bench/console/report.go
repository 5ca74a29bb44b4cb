package console

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
)

const (
	// maxTrustedLag is the lag p99 above which the report warns that the generator was too slow.
	maxTrustedLag = time.Millisecond
	// maxListedViolations bounds the text report. The JSON report has more.
	maxListedViolations = 10
	rowFormat           = "%-8s%12s%14s%10s%11s%11s%11s%11s\n"
)

// FormatCount returns a count with thousands separators.
func FormatCount(count int64) string {
	text := strconv.FormatInt(count, 10)
	for index := len(text) - 3; index > 0; index -= 3 {
		text = text[:index] + "," + text[index:]
	}
	return text
}

// FormatLatency returns a duration in milliseconds, or in seconds from 1 s.
func FormatLatency(latency time.Duration) string {
	if latency >= time.Second {
		return fmt.Sprintf("%.2f s", latency.Seconds())
	}
	return fmt.Sprintf("%.2f ms", latency.Seconds()*1000)
}

// WriteTableHeader starts a table of latencies.
func WriteTableHeader(output io.Writer) {
	fmt.Fprintf(output, rowFormat, "", "per second", "requests", "failed", "p50", "p99", "p99.9", "max")
}

// WriteTableRow adds a row to a table of latencies, unless summary is empty.
func WriteTableRow(output io.Writer, name string, summary bench.Summary) {
	if summary.Count > 0 {
		fmt.Fprintf(output, rowFormat, name, FormatCount(int64(math.Round(summary.Rate))), FormatCount(summary.Count), FormatCount(summary.FailedCount),
			FormatLatency(summary.P50), FormatLatency(summary.P99), FormatLatency(summary.P999), FormatLatency(summary.Max))
	}
}

// WriteReport writes result as text.
func WriteReport(output io.Writer, result *bench.Result) {
	o := &result.Options
	fmt.Fprintf(output, "load:      %s reads/s + %s %s/s for %v, %s keys on %s, seed %d\n", FormatCount(int64(o.ReadRate)), FormatCount(int64(o.WriteRate)),
		result.WriteCommand, result.Duration.Round(time.Millisecond), FormatCount(int64(o.KeyCount)), describeShards(result), o.Seed)
	fmt.Fprintf(output, "preload:   %s keys written and %s reused in %s\n\n", FormatCount(result.PreloadedKeyCount),
		FormatCount(int64(o.KeyCount)-result.PreloadedKeyCount), FormatLatency(result.PreloadDuration))
	WriteTableHeader(output)
	WriteTableRow(output, "reads", result.Reads)
	WriteTableRow(output, "writes", result.Writes)
	fmt.Fprintln(output)
	if len(result.Gaps) > 0 {
		longest := bench.FindLongestGap(result.Gaps)
		fmt.Fprintf(output, "read gaps: %d of at least %v; the longest was %s, on shard %d from %.3f s\n",
			len(result.Gaps), o.MinGap, FormatLatency(longest.GetDuration()), longest.Shard, longest.Start.Seconds())
	}
	if o.Workload == bench.WorkloadExpire {
		fmt.Fprintf(output, "expiry:    the last open hold was seen %s after the first deadline\n", FormatLatency(result.ExpiryDuration))
	}
	if feed := result.Feed; feed != nil {
		fmt.Fprintf(output, "feed:      %d records; lag p50 %s, p99 %s, max %s\n", feed.RecordCount, FormatLatency(feed.Lag.P50), FormatLatency(feed.Lag.P99), FormatLatency(feed.Lag.Max))
	}
	WriteChecks(output, result)
}

func describeShards(result *bench.Result) string {
	if result.Options.Shard != bench.AllShards {
		return fmt.Sprintf("shard %d of %d", result.Options.Shard, result.ShardCount)
	}
	return fmt.Sprintf("%d shards", result.ShardCount)
}

// WriteChecks writes the generator's own cost, the failures and the checker's verdict.
func WriteChecks(output io.Writer, result *bench.Result) {
	fmt.Fprintf(output, "generator: %.1f cores; lag p50 %s, p99 %s, max %s; steal %.1f CPUs\n",
		result.CPUCores, FormatLatency(result.Lag.P50), FormatLatency(result.Lag.P99), FormatLatency(result.Lag.Max), result.StolenCores)
	if result.Lag.P99 > maxTrustedLag {
		fmt.Fprintln(output, "warning:   the generator was late, and the latencies include its lag; it needs idle CPUs of its own")
	}
	if result.RetryCount > 0 {
		fmt.Fprintf(output, "retries:   %s\n", FormatCount(result.RetryCount))
	}
	if refusals := result.WriteRefusals; refusals.Count > 0 {
		fmt.Fprintf(output, "refusals:  %s write attempts; from the send, p50 %s, p99 %s, max %s\n",
			FormatCount(refusals.Count), FormatLatency(refusals.P50), FormatLatency(refusals.P99), FormatLatency(refusals.Max))
	}
	if result.CountFailures() > 0 {
		fmt.Fprintf(output, "failures:  %s; %s writes have an unknown outcome\n", formatCounts(result.FailureCounts), FormatCount(result.UnknownWriteCount))
		if result.FirstError != "" {
			fmt.Fprintf(output, "           first error: %s\n", result.FirstError)
		}
	}
	fmt.Fprintf(output, "checked:   %s answers, %s of them to repeated request IDs; %s written keys read back\n",
		FormatCount(result.CheckedAnswerCount), FormatCount(result.DuplicateCount), FormatCount(result.ReadBackKeyCount))
	switch err := result.Check(true); {
	case result.CountViolations() > 0:
		fmt.Fprintf(output, "verdict:   VIOLATIONS (%s)\n", formatCounts(result.ViolationCounts))
		for _, violation := range result.Violations[:min(len(result.Violations), maxListedViolations)] {
			fmt.Fprintf(output, "           %v\n", violation)
		}
	case err != nil:
		fmt.Fprintf(output, "verdict:   none, %v\n", err)
	default:
		fmt.Fprintln(output, "verdict:   no violation (no stale or future read, no write lost or applied twice)")
	}
}

func formatCounts[K ~string](counts map[K]int64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %s", name, FormatCount(counts[name])))
	}
	return strings.Join(parts, ", ")
}
