package bench

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Errors of Result.Check.
var (
	ErrViolation      = errors.New("the cluster gave wrong answers")
	ErrFailedRequests = errors.New("requests failed")
	ErrIncomplete     = errors.New("the check is incomplete")
)

// Result is the outcome of a load.
type Result struct {
	Options      Options `json:"options"`
	ShardCount   int     `json:"shard_count"`
	WriteCommand string  `json:"write_command"`

	PreloadedKeyCount int64         `json:"preloaded_keys"` // the other keys existed already
	PreloadDuration   time.Duration `json:"preload_duration_ns"`

	// StartTime is the start of the warm-up and the origin of all times. It has a monotonic reading.
	StartTime time.Time `json:"start_time"`
	// Duration, Reads, Writes and Lag cover the requests that were due after the warm-up.
	Duration time.Duration `json:"duration_ns"`
	Reads    Summary       `json:"reads"`
	Writes   Summary       `json:"writes"`
	// ShardReads covers the intervals of the timeline that start after the warm-up, for each shard.
	ShardReads []Summary `json:"shard_reads"`
	// Lag is the time from a request's intended time until the generator had passed it on.
	// It is part of the latency.
	Lag Percentiles `json:"lag"`
	// CPUCores is the mean CPU use of this whole process during the load.
	CPUCores float64 `json:"cpu_cores"`
	// StolenCores is the mean number of this host's CPUs that a hypervisor withheld during the load.
	StolenCores float64 `json:"stolen_cores"`
	// ExpiryDuration runs from the first deadline of WorkloadExpire to the last answer in which a hold was open.
	ExpiryDuration time.Duration `json:"expiry_duration_ns,omitzero"`
	// Feed is nil without Options.FollowsFeed.
	Feed *FeedResult `json:"feed,omitzero"`

	// The remaining fields include the warm-up.
	Timeline      *Timeline              `json:"-"`
	Series        []Point                `json:"series"` // of all shards together
	Gaps          []Gap                  `json:"gaps"`
	FailureCounts map[FailureCause]int64 `json:"failures"`
	FirstError    string                 `json:"first_error,omitempty"`
	RetryCount    int64                  `json:"retries"` // DriverLoop only
	// WriteRefusals times each write attempt that got a retryable refusal, from its send. DriverLoop only.
	WriteRefusals Summary `json:"write_refusals"`
	// UnknownWriteCount failed writes may or may not have been applied.
	UnknownWriteCount int64 `json:"unknown_writes"`

	CheckedAnswerCount int64                   `json:"checked_answers"`
	DuplicateCount     int64                   `json:"checked_duplicates"`
	ReadBackKeyCount   int64                   `json:"read_back_keys"`
	IsComplete         bool                    `json:"is_complete"` // the load and the read-back ran to their end
	ViolationCounts    map[ViolationKind]int64 `json:"violation_counts"`
	Violations         []Violation             `json:"violations"` // the first 20 of each kind
}

// CountViolations returns the number of wrong answers.
func (r *Result) CountViolations() int64 { return sumValues(r.ViolationCounts) }

// CountFailures returns the number of failed requests, including those of the warm-up.
func (r *Result) CountFailures() int64 { return sumValues(r.FailureCounts) }

func sumValues[K comparable](counts map[K]int64) (sum int64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// Check returns an error if an answer was wrong, if the check is incomplete or, unless
// allowsFailures is set, if a request failed.
func (r *Result) Check(allowsFailures bool) error {
	switch {
	case r.CountViolations() > 0:
		return fmt.Errorf("%w: %d violations, the first: %v", ErrViolation, r.CountViolations(), r.Violations[0])
	case !r.IsComplete:
		return fmt.Errorf("%w: the written keys were not all read back", ErrIncomplete)
	case r.CheckedAnswerCount == 0:
		return fmt.Errorf("%w: no request was answered", ErrIncomplete)
	case r.CountFailures() > 0 && !allowsFailures:
		return fmt.Errorf("%d %w", r.CountFailures(), ErrFailedRequests)
	}
	return nil
}

// collectResult merges the measurements of the workers, which have stopped.
func (l *Load) collectResult() *Result {
	result := &Result{
		Options: l.options, ShardCount: l.keys.shardCount, WriteCommand: l.getWriteCommand(),
		PreloadedKeyCount: l.preloadedKeyCount.Load(), PreloadDuration: l.preloadDuration,
		StartTime: l.startTime, Duration: max(l.getEndTime()-l.options.WarmUp, 0),
		Timeline: l.timeline, FailureCounts: map[FailureCause]int64{},
	}
	var totals [operationCount]Statistics
	var lag Histogram
	var refusals Statistics
	for _, w := range l.workers {
		w.flushIntervals()
		for op := range totals {
			totals[op].Latency.Merge(&w.totals[op].Latency)
			totals[op].FailedCount += w.totals[op].FailedCount
		}
		lag.Merge(&w.lag)
		refusals.Latency.Merge(&w.writeRefusals)
		for cause, count := range w.failureCounts {
			result.FailureCounts[cause] += count
		}
		result.FirstError = cmp.Or(result.FirstError, w.firstError)
		result.RetryCount += w.retryCount
		result.UnknownWriteCount += w.unknownWriteCount
		result.CheckedAnswerCount += w.answerCount
		result.DuplicateCount += w.duplicateCount
	}
	for shard := range l.gaps {
		l.gaps[shard].recordSuccess(l.getEndTime(), l.timeline)
		reads, _ := l.timeline.GetStatistics([]int{shard}, l.options.WarmUp, never)
		result.ShardReads = append(result.ShardReads, reads.Summarize(result.Duration))
	}
	result.Reads, result.Writes = totals[opRead].Summarize(result.Duration), totals[opWrite].Summarize(result.Duration)
	result.Lag, result.WriteRefusals = lag.GetPercentiles(), refusals.Summarize(l.getEndTime())
	result.Series, result.Gaps = l.timeline.GetSeries(nil), l.timeline.GetGaps(nil)
	return result
}

func (l *Load) getWriteCommand() string {
	switch {
	case l.options.Workload == WorkloadAuthorize:
		return "AUTHORIZE or CAPTURE"
	case l.options.hasHolds():
		return "AUTHORIZE"
	case l.options.ValueSize > 0:
		return "SET"
	case l.hasRequestIDs:
		return "DEBIT"
	default:
		return "DECRBY"
	}
}
