package history

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
)

const (
	// DefaultTimeout limits the linearizability search of one key.
	DefaultTimeout = time.Minute
	// maxConcurrentShards bounds memory: the operations of that many shards are loaded at once.
	maxConcurrentShards = 8
	// minAnswerCount is the least number of reads, probes, writes and repeated debits that each shard must have answered.
	minAnswerCount = 10
	// minLoadFraction is the least part of the requested read rate that the background load must have achieved outside outages.
	minLoadFraction = 0.25
	wholeRun        = -1
)

// tally counts the evidence.
type tally struct {
	keys, reads, writes, probeAnswers, followerAnswers, probeRefusals, repeatedDebits, payments int
	feedRecords, redeliveries                                                                   int
	excludedProbes                                                                              map[Promise]int
}

// Check reads the history in directory and checks every promise. timeout limits the search for
// each key. The error concerns only the files: see Report.GetError for the result.
func Check(ctx context.Context, directory string, timeout time.Duration) (*Report, error) {
	run, err := readRun(directory)
	if err != nil {
		return nil, err
	}
	report := newReport(run)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(maxConcurrentShards, runtime.GOMAXPROCS(0)))
	for shard := range run.Shards {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			operations, err := readOperations(directory, shard, run.Shards[shard].OperationCount)
			if err == nil {
				report.checkShard(shard, operations, timeout)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report.checkLoad()
	report.checkScenario()
	report.checkSoak()
	report.summarizeEvidence()
	return report, nil
}

func newReport(run *Run) *Report {
	return &Report{Run: run, Verdicts: slices.Clone(promiseTitles), totals: tally{excludedProbes: map[Promise]int{}}, lostDataTimes: map[int]time.Duration{}}
}

// shardChecker checks the operations of one shard.
type shardChecker struct {
	report     *Report
	shard      int
	operations []Operation
	timeout    time.Duration
	totals     tally
}

func (c *shardChecker) addFinding(promise Promise, status Status, instant time.Duration, format string, values ...any) {
	c.report.addFinding(promise, status, c.shard, instant, format, values...)
}

func (r *Report) checkReplies(shard int, operations []Operation, timeout time.Duration) *shardChecker {
	deliveries, operations := separateDeliveries(operations)
	c := &shardChecker{report: r, shard: shard, operations: operations, timeout: timeout, totals: tally{excludedProbes: map[Promise]int{}}}
	c.checkKeys()
	c.checkPayments()
	if r.Run.HasFeedConsumer {
		c.checkFeed(deliveries)
	}
	return c
}

func (r *Report) checkShard(shard int, operations []Operation, timeout time.Duration) {
	c := r.checkReplies(shard, operations, timeout)
	c.checkServingIntervals()
	c.checkExclusions()
	longestGap := c.checkReadGaps()
	counts := c.totals
	if min(counts.reads, counts.probeAnswers, counts.writes, counts.repeatedDebits) < minAnswerCount {
		c.addFinding(Validity, Inconclusive, r.Run.Duration, "too little traffic: %d reads, %d probes, %d writes and %d repeated debits were answered, expected %d of each",
			counts.reads, counts.probeAnswers, counts.writes, counts.repeatedDebits, minAnswerCount)
	}
	if r.Run.HasReadOnlyProbes && len(r.Run.Shards[shard].Nodes) > 1 && counts.followerAnswers < minAnswerCount {
		c.addFinding(Validity, Inconclusive, r.Run.Duration, "followers answered %d probes, expected at least %d", counts.followerAnswers, minAnswerCount)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals.keys += counts.keys
	r.totals.reads += counts.reads
	r.totals.writes += counts.writes
	r.totals.probeAnswers += counts.probeAnswers
	r.totals.followerAnswers += counts.followerAnswers
	r.totals.probeRefusals += counts.probeRefusals
	r.totals.repeatedDebits += counts.repeatedDebits
	r.totals.payments += counts.payments
	r.totals.feedRecords += counts.feedRecords
	r.totals.redeliveries += counts.redeliveries
	for promise, count := range counts.excludedProbes {
		r.totals.excludedProbes[promise] += count
	}
	if longestGap.GetDuration() > r.LongestGap.GetDuration() {
		r.LongestGap = Gap{longestGap, shard}
	}
}

func (r *Report) checkLoad() {
	load := r.Run.Load
	for _, violation := range load.Violations {
		promise := P2
		switch violation.Kind {
		case bench.LostWrite:
			promise = P1
		case bench.AppliedTwice:
			promise = P7
		}
		r.addFinding(promise, Violated, violation.Shard, violation.Time, "background load, key %q: %s: %s", violation.Key, violation.Kind, violation.Detail)
	}
	if !load.IsComplete {
		r.addFinding(P1, Inconclusive, wholeRun, 0, "the background load did not read all written keys back")
	}
	if expected := minLoadFraction * load.Options.ReadRate * r.computeAvailableFraction(); load.CheckedAnswerCount == 0 || load.Reads.Rate < expected {
		r.addFinding(Validity, Inconclusive, wholeRun, 0, "too little traffic: the background load had %.0f reads/s answered, expected at least %.0f", load.Reads.Rate, expected)
	}
}

// computeAvailableFraction returns the part of the run, averaged over shards, that is outside outages.
func (r *Report) computeAvailableFraction() float64 {
	var outageSeconds float64
	for _, fault := range r.Run.Faults {
		if fault.IsOutage {
			outageSeconds += fault.GetDuration().Seconds() * float64(len(fault.Shards))
		}
	}
	return max(0, 1-outageSeconds/float64(len(r.Run.Shards))/r.Run.Duration.Seconds())
}

func (r *Report) checkScenario() {
	for _, message := range r.Run.Errors {
		r.addFinding(Validity, Inconclusive, wholeRun, 0, "%s", message)
	}
	reportedShards := map[int]bool{}
	for _, fault := range r.Run.Faults {
		if !fault.TookEffect {
			r.addFinding(Validity, Inconclusive, wholeRun, fault.Start, "the fault %q on nodes %v at %s did not take effect", fault.Description, fault.Nodes, formatTime(fault.Start))
		}
		for _, shard := range fault.Shards {
			if instant, found := r.lostDataTimes[shard]; fault.ReplacesDisk && found && instant >= fault.Start && !reportedShards[shard] {
				reportedShards[shard] = true
				r.addFinding(P6, Violated, shard, instant, "P1 or P2 is violated after the fault %q on nodes %v", fault.Description, fault.Nodes)
			}
		}
	}
	for _, expectation := range r.Run.Expectations {
		if !expectation.IsMet {
			r.addFinding(expectation.Promise, Violated, expectation.Shard, expectation.Time, "expected that %s", expectation.Description)
		}
	}
}

func (r *Report) summarizeEvidence() {
	run, totals := r.Run, r.totals
	intervalCount, diskFaultCount := 0, 0
	for _, shard := range run.Shards {
		intervalCount += len(shard.ServingIntervals)
	}
	for _, fault := range run.Faults {
		if fault.ReplacesDisk {
			diskFaultCount++
		}
	}
	gap := r.LongestGap
	expectations := slices.DeleteFunc(slices.Clone(run.Expectations), func(e Expectation) bool { return e.Promise != Expectations })
	r.setEvidence(P1, totals.writes > 0, "%d writes on %d sampled keys; %d other keys read back", totals.writes, totals.keys, run.Load.ReadBackKeyCount)
	r.setEvidence(P2, totals.reads > 0, "%d sampled reads, with %d probes of leaders and %d of followers; %d other answers",
		totals.reads, totals.probeAnswers, totals.followerAnswers, run.Load.CheckedAnswerCount)
	r.setEvidence(P3, run.HasServingIntervals, "%d serving intervals", intervalCount)
	r.setEvidence(P4, totals.probeRefusals+totals.excludedProbes[P4] > 0, "%d refusals; %d probes of isolated leaders", totals.probeRefusals, totals.excludedProbes[P4])
	r.setEvidence(P5, !run.IsExternal, "longest gap of leader reads %s (shard %d, from %s)", formatDuration(gap.GetDuration()), gap.Shard, formatTime(gap.Start))
	r.setEvidence(P6, diskFaultCount > 0, "%d replaced directories; %d probes of nodes that lacked writes", diskFaultCount, totals.excludedProbes[P6])
	r.setEvidence(P7, totals.repeatedDebits > 0, "%d repeated request IDs on sampled keys, %d on others", totals.repeatedDebits, run.Load.DuplicateCount)
	r.setEvidence(P8, totals.payments > 0, "%d commands on sampled cards and accounts", totals.payments)
	r.setEvidence(P9, totals.feedRecords > 0, "%d records of sampled keys; %d redelivered after restarts of the consumer", totals.feedRecords, totals.redeliveries)
	r.setEvidence(Validity, true, "%d injected faults", len(run.Faults))
	r.setEvidence(Expectations, len(expectations) > 0, "%d expectations", len(expectations))
	if !run.HasServingIntervals {
		r.GetVerdict(P3).Evidence = "needs lease reads and all nodes on this host"
	}
	if run.IsExternal {
		r.GetVerdict(P5).Evidence += "; the times of the faults are unknown"
		r.GetVerdict(P6).Evidence = "the faults are unknown; lost data would violate P1 or P2"
	}
}
