package replica

import (
	"cmp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// The interval equals the queueing delay when that is baseLatencyFactor times the least latency.
	baseLatencyFactor = 2
	// pipelineSyncCount is the number of sync durations for which a batch awaits each uncommitted entry.
	pipelineSyncCount = 2
	// latencyWeightDivisor gives the weight of the newest sample in an average latency.
	latencyWeightDivisor = 8
	// The least latency and the highest number of writers are remembered for one to two of these periods.
	baseLatencyPeriod = 10 * time.Second
	writerCountPeriod = 250 * time.Millisecond
)

// batchPacer decides when the open batch becomes an entry (journal/write-batching.md).
//
// An entry costs a sync and several wake-ups on a majority, whatever its size. Where disks or CPUs are scarce,
// on any member, entries queue for them, and their latency rises above its recent minimum. The interval between
// entries follows that queueing delay, so a distant follower or a slow but idle disk adds none.
type batchPacer struct {
	minInterval, maxInterval time.Duration
	// entryTime is when the last entry was proposed.
	entryTime clock.Instant
	// latency is from proposing an entry to applying it, and syncLatency that of this node's log writes.
	latency, syncLatency averageLatency
	// negatedBaseLatency is negated so that its maximum is the least latency.
	negatedBaseLatency recentMaximum[time.Duration]
	// writerCount is the number of writes that await their outcome at once.
	writerCount recentMaximum[int]
	// isCollecting is true if the last batch had several writes, and was still waiting for more.
	isCollecting bool
}

func (p *batchPacer) recordLatency(now clock.Instant, latency time.Duration) {
	p.latency.addSample(latency)
	p.negatedBaseLatency.addSample(now, -latency, baseLatencyPeriod)
}

// getInterval grows with the square of the queueing delay, because a short one is mostly jitter.
func (p *batchPacer) getInterval() time.Duration {
	baseLatency := max(-p.negatedBaseLatency.getValue(), 1)
	queueingDelay := float64(max(time.Duration(p.latency)-baseLatency, 0))
	interval := max(queueingDelay*queueingDelay/float64(baseLatencyFactor*baseLatency), float64(p.minInterval))
	return time.Duration(min(interval, float64(p.maxInterval)))
}

// SetMinBatchInterval spaces the entries of independent writers even without queueing, up to Options.MaxBatchInterval.
func (r *Replica) SetMinBatchInterval(interval time.Duration) { r.writes.pacer.minInterval = interval }

// getDueTime returns when to close a batch of writeCount writes that follows uncommittedCount entries.
func (p *batchPacer) getDueTime(writeCount, uncommittedCount int) clock.Instant {
	if p.hasAllWriters(writeCount) {
		return beginning
	}
	// An entry that awaits the previous commit shares the messages that announce it. A longer wait than for
	// the syncs would be one for the network, which carries several entries at once.
	commitWait := time.Duration(uncommittedCount*pipelineSyncCount) * time.Duration(p.syncLatency)
	return p.entryTime.Add(max(p.getInterval(), min(commitWait, p.maxInterval)))
}

// hasAllWriters reports whether no write can join a batch, if the writers await their replies.
func (p *batchPacer) hasAllWriters(writeCount int) bool {
	return writeCount >= p.writerCount.getValue()
}

// averageLatency is a moving average, or 0 before the first sample.
type averageLatency time.Duration

// addSample limits sample to twice the average, so that one stall does not outweigh many samples.
func (a *averageLatency) addSample(sample time.Duration) {
	if *a < latencyWeightDivisor {
		*a = averageLatency(sample)
	}
	*a += (min(averageLatency(sample), 2**a) - *a) / latencyWeightDivisor
}

// recentMaximum is the largest sample of the current period and of the one before it.
type recentMaximum[T cmp.Ordered] struct {
	current, previous T
	periodStart       clock.Instant
	hasSample         bool
}

func (m *recentMaximum[T]) addSample(now clock.Instant, sample T, period time.Duration) {
	switch age := now.Sub(m.periodStart); {
	case !m.hasSample || age < 0 || age >= 2*period:
		*m = recentMaximum[T]{sample, sample, now, true}
	case age >= period:
		m.current, m.previous, m.periodStart = sample, m.current, now
	default:
		m.current = max(m.current, sample)
	}
}

func (m *recentMaximum[T]) getValue() T { return max(m.current, m.previous) }
