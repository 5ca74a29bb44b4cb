package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
)

// maxReportedViolationCount bounds Report.Violations.
const maxReportedViolationCount = 50

// Report sums up runs. Reports of disjoint seed ranges can be merged in any order.
type Report struct {
	SeedCount        int           `json:"seed_count"`
	StepCount        int           `json:"step_count"`
	SimulatedSeconds int           `json:"simulated_seconds"`
	ViolationCounts  map[Check]int `json:"violation_counts"`
	// Fingerprint is the sum of each Result.Fingerprint. A change that keeps the behavior keeps it.
	Fingerprint uint64 `json:"fingerprint,string"`
	// Violations holds those of the lowest seeds.
	Violations []*Violation `json:"violations"`
	// WorstResumeTime is the highest Result.ResumeTime, which WorstResumeSeed produced.
	WorstResumeTime float64            `json:"worst_resume_time_in_election_timeouts"`
	WorstResumeSeed uint64             `json:"worst_resume_seed"`
	ResumeCounts    ResumeHistogram    `json:"resume_counts"`
	Paths           map[Path]PathCount `json:"paths"`
}

// PathCount says how often a path was reached, and in how many runs.
type PathCount struct {
	HitCount  int `json:"hit_count"`
	SeedCount int `json:"seed_count"`
}

// NewReport returns an empty report that lists every required path.
func NewReport() *Report {
	report := &Report{ViolationCounts: map[Check]int{}, Paths: map[Path]PathCount{}}
	for _, path := range listRequiredPaths() {
		report.Paths[path] = PathCount{}
	}
	return report
}

func summarizeRun(seed uint64, result Result) *Report {
	report := &Report{
		SeedCount: 1, StepCount: result.StepCount, SimulatedSeconds: int(result.SimulatedTime.Seconds() + 0.5),
		WorstResumeTime: result.ResumeTime, WorstResumeSeed: seed, Fingerprint: result.Fingerprint, Paths: map[Path]PathCount{},
	}
	if violation := result.Violation; violation != nil {
		report.ViolationCounts, report.Violations = map[Check]int{violation.Check: 1}, []*Violation{violation}
	} else {
		report.ResumeCounts.addSample(result.ResumeTime)
	}
	for path, hitCount := range result.Paths {
		report.Paths[path] = PathCount{HitCount: hitCount, SeedCount: 1}
	}
	return report
}

// Merge adds other to r, which must come from NewReport.
func (r *Report) Merge(other *Report) {
	r.SeedCount += other.SeedCount
	r.StepCount += other.StepCount
	r.Fingerprint += other.Fingerprint
	r.SimulatedSeconds += other.SimulatedSeconds
	for check, count := range other.ViolationCounts {
		r.ViolationCounts[check] += count
	}
	r.Violations = append(r.Violations, other.Violations...)
	slices.SortFunc(r.Violations, func(a, b *Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	r.Violations = r.Violations[:min(len(r.Violations), maxReportedViolationCount)]
	if cmp.Or(cmp.Compare(other.WorstResumeTime, r.WorstResumeTime), cmp.Compare(other.WorstResumeSeed, r.WorstResumeSeed)) > 0 {
		r.WorstResumeTime, r.WorstResumeSeed = other.WorstResumeTime, other.WorstResumeSeed
	}
	r.ResumeCounts.mergeCounts(&other.ResumeCounts)
	for path, count := range other.Paths {
		sum := r.Paths[path]
		r.Paths[path] = PathCount{HitCount: sum.HitCount + count.HitCount, SeedCount: sum.SeedCount + count.SeedCount}
	}
}

// ListUnreachedPaths returns the required paths that no run has reached.
func (r *Report) ListUnreachedPaths() []Path {
	return slices.DeleteFunc(listRequiredPaths(), func(path Path) bool { return r.Paths[path].HitCount > 0 })
}

// WriteText writes the report as a table, followed by the violations and the totals.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PATH\tSEEDS\tHITS")
	for _, path := range slices.Sorted(maps.Keys(r.Paths)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", path, r.Paths[path].SeedCount, r.Paths[path].HitCount)
	}
	fmt.Fprintln(table)
	for _, violation := range r.Violations {
		firstLine, _, _ := strings.Cut(violation.String(), "\n")
		fmt.Fprintln(table, firstLine)
	}
	violationCount := 0
	for _, check := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(table, "%s: %d seeds\n", check, r.ViolationCounts[check])
		violationCount += r.ViolationCounts[check]
	}
	fmt.Fprintf(table, "fingerprint of all messages: %016x\n", r.Fingerprint)
	fmt.Fprintf(table, "seeds by resumption of reads, in election timeouts: %v\n", &r.ResumeCounts)
	fmt.Fprintf(table, "slowest resumption of reads: %.2f election timeouts (seed %d)\n", r.WorstResumeTime, r.WorstResumeSeed)
	fmt.Fprintf(table, "%d seeds, %d steps, %d simulated seconds, %d violations\n", r.SeedCount, r.StepCount, r.SimulatedSeconds, violationCount)
	return table.Flush()
}

// Sweep describes a range of seeds to run.
type Sweep struct {
	FirstSeed, SeedCount uint64
	WorkerCount          int
	Options              Options
	// RunSeed, if not nil, replaces Run and Options. The report then requires no path.
	RunSeed func(seed uint64) Result
	// OnResult, if not nil, is called for each run, one call at a time.
	OnResult func(Result)
}

// Run runs the seeds in parallel. If ctx ends, it reports on the runs that have started.
func (s Sweep) Run(ctx context.Context) *Report {
	report := NewReport()
	if s.RunSeed == nil {
		s.RunSeed = func(seed uint64) Result { return Run(seed, s.Options) }
	} else {
		clear(report.Paths)
	}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range s.WorkerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				offset := startedCount.Add(1) - 1
				if offset >= s.SeedCount {
					return
				}
				result := s.RunSeed(s.FirstSeed + offset)
				mutex.Lock()
				report.Merge(summarizeRun(s.FirstSeed+offset, result))
				if s.OnResult != nil {
					s.OnResult(result)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return report
}
