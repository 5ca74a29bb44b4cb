package bench

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A Timeline keeps the latest maxIntervalCount intervals and the longest maxGapCount gaps of each shard.
const (
	maxIntervalCount = 4096
	maxGapCount      = 2048
)

// Statistics describes the reads or the writes of some shards over some time.
type Statistics struct {
	// Latency includes the failed requests, each with at least its timeout.
	Latency     Histogram
	FailedCount int64
}

// CountSuccesses returns the number of requests that did not fail.
func (s *Statistics) CountSuccesses() int64 { return s.Latency.count - s.FailedCount }

// Summary is the reported form of Statistics.
type Summary struct {
	Count       int64   `json:"count"` // including failed requests
	FailedCount int64   `json:"failed"`
	Rate        float64 `json:"rate"` // successful requests per second
	Percentiles
}

// Summarize returns the Summary of statistics that cover duration.
func (s *Statistics) Summarize(duration time.Duration) Summary {
	summary := Summary{Count: s.Latency.count, FailedCount: s.FailedCount, Percentiles: s.Latency.GetPercentiles()}
	if duration > 0 {
		summary.Rate = float64(s.CountSuccesses()) / duration.Seconds()
	}
	return summary
}

// Point describes the requests that ended in one interval of a Timeline.
type Point struct {
	Start  time.Duration `json:"start_ns"`
	Reads  Summary       `json:"reads"`
	Writes Summary       `json:"writes"`
}

// Gap is the time between two consecutive successful reads of a shard. A gap that was still open
// when the load ended has that time as its End.
type Gap struct {
	Shard int           `json:"shard"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// GetDuration returns the length of the gap.
func (g Gap) GetDuration() time.Duration { return g.End - g.Start }

// Timeline holds the statistics of each shard by the interval in which its requests ended, and its
// read gaps. Times count from the start of the load, including the warm-up. It is safe for concurrent
// use; while the load runs, an interval appears once a later request of that shard has ended.
type Timeline struct {
	interval time.Duration
	shards   []shardTimeline
}

type shardTimeline struct {
	mutex   sync.Mutex
	samples []sample
	gaps    []Gap
}

// sample holds one thread's reads or writes of one shard in one interval.
type sample struct {
	start       time.Duration
	op          operation
	failedCount int64
	latency     packedHistogram
}

func newTimeline(shardCount int, interval time.Duration) *Timeline {
	return &Timeline{interval: interval, shards: make([]shardTimeline, shardCount)}
}

func (t *Timeline) addSample(shard int, added sample) {
	s := &t.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.samples) > 0 && s.samples[0].start <= added.start-maxIntervalCount*t.interval {
		s.samples[0] = sample{}
		s.samples = s.samples[1:]
	}
	s.samples = append(s.samples, added)
}

func (t *Timeline) addGap(gap Gap) {
	s := &t.shards[gap.Shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.gaps = append(s.gaps, gap)
	if len(s.gaps) > maxGapCount {
		shortest := slices.MinFunc(s.gaps, compareGapDurations)
		s.gaps = slices.DeleteFunc(s.gaps, func(other Gap) bool { return other == shortest })
	}
}

func compareGapDurations(a, b Gap) int { return cmp.Compare(a.GetDuration(), b.GetDuration()) }

// visitShards calls visit, with the lock held, for each of shards, or for every shard if shards is nil.
func (t *Timeline) visitShards(shards []int, visit func(*shardTimeline)) {
	for index := range t.shards {
		if s := &t.shards[index]; shards == nil || slices.Contains(shards, index) {
			s.mutex.Lock()
			visit(s)
			s.mutex.Unlock()
		}
	}
}

// collectSamples returns the samples of the intervals that start in [from, to).
func (t *Timeline) collectSamples(shards []int, from, to time.Duration) (samples []sample) {
	t.visitShards(shards, func(s *shardTimeline) {
		for _, current := range s.samples {
			if current.start >= from && current.start < to {
				samples = append(samples, current)
			}
		}
	})
	return samples
}

func mergeSamples(samples []sample) (reads, writes *Statistics) {
	merged := new([operationCount]Statistics)
	for _, current := range samples {
		merged[current.op].Latency.mergePacked(current.latency)
		merged[current.op].FailedCount += current.failedCount
	}
	return &merged[opRead], &merged[opWrite]
}

// GetStatistics merges the intervals that start in [from, to) for shards, or for all shards if shards is nil.
func (t *Timeline) GetStatistics(shards []int, from, to time.Duration) (reads, writes *Statistics) {
	return mergeSamples(t.collectSamples(shards, from, to))
}

// GetSeries returns one Point for every interval from the first to the last in which a request of
// shards ended. If shards is nil, it covers all shards.
func (t *Timeline) GetSeries(shards []int) []Point {
	samples := t.collectSamples(shards, 0, never)
	if len(samples) == 0 {
		return nil
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.start, b.start) })
	var points []Point
	for start := samples[0].start; len(samples) > 0; start += t.interval {
		count := 0
		for count < len(samples) && samples[count].start == start {
			count++
		}
		reads, writes := mergeSamples(samples[:count])
		points = append(points, Point{start, reads.Summarize(t.interval), writes.Summarize(t.interval)})
		samples = samples[count:]
	}
	return points
}

// GetGaps returns the read gaps of shards, or of all shards if shards is nil, ordered by Start.
func (t *Timeline) GetGaps(shards []int) (gaps []Gap) {
	t.visitShards(shards, func(s *shardTimeline) { gaps = append(gaps, s.gaps...) })
	slices.SortStableFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.Start, b.Start) })
	return gaps
}

// FindLongestGap returns the longest of gaps, or the zero Gap if there is none.
func FindLongestGap(gaps []Gap) Gap {
	if len(gaps) == 0 {
		return Gap{}
	}
	return slices.MaxFunc(gaps, compareGapDurations)
}
