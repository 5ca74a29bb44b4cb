package history

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"
)

// Promise names one check.
type Promise string

// The promises, and the conditions on the test itself.
const (
	P1 Promise = "P1"
	P2 Promise = "P2"
	P3 Promise = "P3"
	P4 Promise = "P4"
	P5 Promise = "P5"
	P6 Promise = "P6"
	P7 Promise = "P7"
	P8 Promise = "P8"
	P9 Promise = "P9"
	// Validity requires enough traffic, faults that took effect, and a scenario that ran to its end.
	Validity Promise = "test"
	// Expectations requires the scenario's own assertions.
	Expectations Promise = "scenario"
	// SteadyState requires that the resource use and the latency of a soak level off.
	SteadyState Promise = "soak"
)

var promiseTitles = []Verdict{
	{Promise: P1, Title: "acknowledged writes survive"},
	{Promise: P2, Title: "reads are linearizable"},
	{Promise: P3, Title: "leases never overlap"},
	{Promise: P4, Title: "no lease, no answer"},
	{Promise: P5, Title: "leader reads resume within 2 E"},
	{Promise: P6, Title: "a bad disk catches up first"},
	{Promise: P7, Title: "a debit is applied once"},
	{Promise: P8, Title: "money is conserved"},
	{Promise: P9, Title: "the feed has every change"},
	{Promise: Validity, Title: "the test is valid"},
	{Promise: Expectations, Title: "its expectations hold"},
}

// Status is the result of one check. A higher value takes precedence.
type Status int

const (
	// NotChecked means that the run cannot show this promise. It is neither a pass nor a failure.
	NotChecked Status = iota
	// Passed means that the check had evidence and found no violation.
	Passed
	// Inconclusive fails the run: the checker timed out or lacked evidence that it should have had.
	Inconclusive
	// Violated fails the run.
	Violated
)

func (s Status) String() string {
	return [...]string{"not checked", "passed", "INCONCLUSIVE", "VIOLATED"}[s]
}

// maxFindingCount bounds the findings that are kept for one promise.
const maxFindingCount = 10

// Verdict is the result for one promise.
type Verdict struct {
	Promise Promise
	Title   string
	Status  Status
	// Evidence says what was examined, or why nothing was.
	Evidence     string
	Findings     []Finding
	FindingCount int
}

// Finding is one violation, or one reason for an inconclusive check.
type Finding struct {
	// Shard is negative if the finding concerns the whole run.
	Shard  int
	Time   time.Duration
	Detail string
}

func (f Finding) String() string {
	if f.Shard < 0 {
		return f.Detail
	}
	return fmt.Sprintf("shard %d at %s: %s", f.Shard, formatTime(f.Time), f.Detail)
}

// Gap is a span in which no leader of a shard answered a probe that counts for P5.
type Gap struct {
	Span
	Shard int
}

// Report is the result of Check.
type Report struct {
	Run        *Run
	Verdicts   []Verdict
	LongestGap Gap
	Trends     []Trend // of a soak

	mutex  sync.Mutex
	totals tally
	// lostDataTimes holds, by shard, the time of the last finding against P1 or P2.
	lostDataTimes map[int]time.Duration
}

// GetVerdict returns the verdict for promise.
func (r *Report) GetVerdict(promise Promise) *Verdict {
	return &r.Verdicts[slices.IndexFunc(r.Verdicts, func(verdict Verdict) bool { return verdict.Promise == promise })]
}

func (r *Report) addFinding(promise Promise, status Status, shard int, instant time.Duration, format string, values ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	verdict := r.GetVerdict(promise)
	verdict.Status = max(verdict.Status, status)
	if verdict.FindingCount++; len(verdict.Findings) < maxFindingCount {
		verdict.Findings = append(verdict.Findings, Finding{shard, instant, fmt.Sprintf(format, values...)})
	}
	if status == Violated && (promise == P1 || promise == P2) {
		r.lostDataTimes[shard] = max(r.lostDataTimes[shard], instant)
	}
}

// setEvidence passes promise if isChecked is true and there are no findings.
func (r *Report) setEvidence(promise Promise, isChecked bool, format string, values ...any) {
	verdict := r.GetVerdict(promise)
	verdict.Evidence = fmt.Sprintf(format, values...)
	if isChecked {
		verdict.Status = max(verdict.Status, Passed)
	}
}

// ErrFailed is the class of the errors of Report.GetError.
var ErrFailed = errors.New("check failed")

// GetError returns an error that names each violated or inconclusive check and each missed target.
func (r *Report) GetError() error {
	var failures []string
	for _, verdict := range r.Verdicts {
		if verdict.Status > Passed {
			failures = append(failures, fmt.Sprintf("%s %s", verdict.Promise, strings.ToLower(verdict.Status.String())))
		}
	}
	for _, row := range r.Run.Failovers {
		if !row.IsMet() {
			failures = append(failures, fmt.Sprintf("target missed for %q", row.Event))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrFailed, strings.Join(failures, ", "))
}

// GetMedian returns the median gap, or the higher of the two middle ones.
func (f FailoverRow) GetMedian() time.Duration { return f.Gaps[len(f.Gaps)/2] }

// GetWorst returns the longest gap.
func (f FailoverRow) GetWorst() time.Duration { return slices.Max(f.Gaps) }

// IsMet reports whether every trial met the target.
func (f FailoverRow) IsMet() bool {
	return f.GetWorst() <= f.Target && (f.FailedCount == 0 || !f.ForbidsFailures)
}

// WriteText writes the verdicts as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "scenario %+q: %s\n%s\n\n", r.Run.Scenario, r.DescribeRun(), r.DescribeLoad())
	for _, verdict := range r.Verdicts {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", verdict.Promise, verdict.Title, verdict.Status, verdict.Evidence)
	}
	for _, verdict := range r.Verdicts {
		if verdict.FindingCount > 0 {
			fmt.Fprintf(table, "\n%s, %d of %d findings:\n", verdict.Promise, len(verdict.Findings), verdict.FindingCount)
		}
		for _, finding := range verdict.Findings {
			fmt.Fprintf(table, "  %s\n", replaceControlCharacters(finding.String()))
		}
	}
	for _, rows := range r.FormatTables() {
		fmt.Fprintln(table)
		for _, cells := range rows {
			fmt.Fprintln(table, strings.Join(cells, "\t"))
		}
	}
	return table.Flush()
}

// FormatTables returns the cells of the scenario's own tables, each with its header first.
func (r *Report) FormatTables() [][][]string {
	if len(r.Run.Failovers) > 0 {
		return [][][]string{r.formatFailovers()}
	}
	return r.formatSoak()
}

func (r *Report) formatFailovers() [][]string {
	rows := [][]string{{"event", "trials", "median gap", "worst gap", "target", "result", "failed requests", "p99 of other shards"}}
	for _, row := range r.Run.Failovers {
		result := "MISSED"
		if row.IsMet() {
			result = "met"
		}
		unaffectedP99 := "-"
		if row.UnaffectedP99 > 0 {
			unaffectedP99 = formatDuration(row.UnaffectedP99)
		}
		rows = append(rows, []string{
			replaceControlCharacters(row.Event), fmt.Sprint(len(row.Gaps)), formatDuration(row.GetMedian()), formatDuration(row.GetWorst()),
			formatDuration(row.Target), result, fmt.Sprint(row.FailedCount), unaffectedP99,
		})
	}
	return rows
}

// DescribeRun returns the size and timing of the run in one line.
func (r *Report) DescribeRun() string {
	return fmt.Sprintf("%d shards x %d nodes, E = %v, seed %d, %s from %s", len(r.Run.Shards), len(r.Run.Shards[0].Nodes),
		r.Run.ElectionTimeout, r.Run.Seed, formatDuration(r.Run.Duration), r.Run.StartTime.UTC().Format("2006-01-02 15:04:05.000 MST"))
}

// DescribeLoad returns the rates and latencies of the background load in one line.
func (r *Report) DescribeLoad() string {
	load := r.Run.Load
	return fmt.Sprintf("load: %.0f reads/s (p50 %s, p99 %s), %.0f writes/s (p99 %s), %d failed requests", load.Reads.Rate,
		formatDuration(load.Reads.P50), formatDuration(load.Reads.P99), load.Writes.Rate, formatDuration(load.Writes.P99), load.CountFailures())
}

func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

func formatTime(instant time.Duration) string { return fmt.Sprintf("%.3f s", instant.Seconds()) }

func formatDuration(duration time.Duration) string {
	switch milliseconds := float64(duration) / float64(time.Millisecond); {
	case duration == 0:
		return "none"
	case milliseconds < 10:
		return fmt.Sprintf("%.2f ms", milliseconds)
	case milliseconds < 1000:
		return fmt.Sprintf("%.0f ms", milliseconds)
	}
	return fmt.Sprintf("%.2f s", duration.Seconds())
}
