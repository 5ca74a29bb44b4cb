package bench

import (
	"sync/atomic"
	"time"
)

// FailureCause says why a request failed.
type FailureCause string

const (
	// FailureTimeout means that no attempt succeeded within the timeout.
	FailureTimeout FailureCause = "timeout"
	// FailureNotResent is a write with an unknown outcome that is not safe to send again.
	FailureNotResent FailureCause = "unknown outcome"
	// FailureBacklog is a request that was not sent, because too many were pending.
	FailureBacklog FailureCause = "backlog full"
	// FailureError is an error reply that a retry would not change.
	FailureError FailureCause = "error reply"
)

// gapDetector finds the read gaps of one shard. Threads that share the shard share its gapDetector.
type gapDetector struct {
	shard       int
	threshold   time.Duration
	lastSuccess atomic.Int64
	_           [40]byte // keeps the detectors of different threads in different cache lines
}

// gapArrivalCount mean intervals between reads pass without an arrival with probability e^-20, so a
// gap of that length is not an effect of a low rate.
const gapArrivalCount = 20

func (d *gapDetector) recordSuccess(now time.Duration, timeline *Timeline) {
	for {
		last := time.Duration(d.lastSuccess.Load())
		if now <= last {
			return
		}
		if d.lastSuccess.CompareAndSwap(int64(last), int64(now)) {
			if now-last >= d.threshold {
				timeline.addGap(Gap{d.shard, last, now})
			}
			return
		}
	}
}

// intervalRecorder collects one thread's reads or writes of one shard in the current interval.
type intervalRecorder struct {
	start      time.Duration
	statistics Statistics
}

// recorder collects the measurements of one thread. It is not safe for concurrent use.
type recorder struct {
	options   *Options
	timeline  *Timeline
	gaps      []gapDetector
	intervals [][operationCount]*intervalRecorder // by shard; nil for the shards of other threads

	totals            [operationCount]Statistics // after the warm-up
	lag               Histogram                  // after the warm-up
	writeRefusals     Histogram                  // from the send of an attempt to its refusal
	failureCounts     map[FailureCause]int64
	firstError        string
	answerCount       int64
	retryCount        int64
	duplicateCount    int64
	unknownWriteCount int64
}

func newRecorder(load *Load, shards []int) *recorder {
	r := &recorder{
		options: &load.options, timeline: load.timeline, gaps: load.gaps,
		intervals:     make([][operationCount]*intervalRecorder, load.keys.shardCount),
		failureCounts: map[FailureCause]int64{},
	}
	for _, shard := range shards {
		r.intervals[shard] = [operationCount]*intervalRecorder{{}, {}}
	}
	return r
}

// recordLag records that the generator issued a request at now.
func (r *recorder) recordLag(intendedTime, now time.Duration) {
	if intendedTime >= r.options.WarmUp {
		r.lag.Record(now - intendedTime)
	}
}

func (r *recorder) recordSuccess(req *request, now time.Duration) {
	r.answerCount++
	if req.isDuplicate {
		r.duplicateCount++
		return
	}
	r.recordLatency(req, now, now-req.intendedTime, 0)
	if req.op == opRead {
		r.gaps[req.shard].recordSuccess(now, r.timeline)
	}
}

// recordFailure charges at least the timeout, so that a quick refusal cannot improve a percentile.
func (r *recorder) recordFailure(req *request, now time.Duration, cause FailureCause) {
	if req.isDuplicate {
		return
	}
	r.failureCounts[cause]++
	if req.isUncertain {
		r.unknownWriteCount++
	}
	r.recordLatency(req, now, max(now-req.intendedTime, r.options.getTimeout(req.op)), 1)
}

func (r *recorder) recordError(err error) {
	if r.firstError == "" {
		r.firstError = err.Error()
	}
}

func (r *recorder) recordLatency(req *request, now, latency time.Duration, failedCount int64) {
	interval := r.intervals[req.shard][req.op]
	if now >= interval.start+r.timeline.interval {
		r.flushInterval(int(req.shard), req.op)
		interval.start = now.Truncate(r.timeline.interval)
	}
	interval.statistics.Latency.Record(latency)
	interval.statistics.FailedCount += failedCount
	if req.intendedTime >= r.options.WarmUp {
		r.totals[req.op].Latency.Record(latency)
		r.totals[req.op].FailedCount += failedCount
	}
}

func (r *recorder) flushInterval(shard int, op operation) {
	interval := r.intervals[shard][op]
	if interval == nil || interval.statistics.Latency.count == 0 {
		return
	}
	r.timeline.addSample(shard, sample{interval.start, op, interval.statistics.FailedCount, interval.statistics.Latency.packBuckets()})
	interval.statistics = Statistics{}
}

func (r *recorder) flushIntervals() {
	for shard := range r.intervals {
		r.flushInterval(shard, opRead)
		r.flushInterval(shard, opWrite)
	}
}
