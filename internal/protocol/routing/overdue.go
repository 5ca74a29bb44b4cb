package routing

import "time"

// A read is late once it has waited for one whole check interval, and overdue after two.
// journal/hedged-reads.md gives the reasons for the values.
const (
	overdueCheckCount = 2
	minCheckInterval  = 10 * time.Millisecond
	maxCheckInterval  = time.Second
)

// waitMeter measures for how many checks the oldest request of a connection has waited. It reads no
// clock, so it adds nothing to a request, and a pause of this process counts as one check.
type waitMeter struct {
	sentCounts [overdueCheckCount]int // at the last checks, newest first
	checkCount int
}

func (m *waitMeter) recordCheck(sentCount, answeredCount int) {
	for m.checkCount = 0; m.checkCount < overdueCheckCount && m.sentCounts[m.checkCount] > answeredCount; {
		m.checkCount++
	}
	copy(m.sentCounts[1:], m.sentCounts[:])
	m.sentCounts[0] = sentCount
}

// overdueDetector decides whether the node that receives a shard's reads is overdue. Its interval grows
// if the replicas or this process are slow too, since other nodes would then answer no sooner.
type overdueDetector struct {
	// minInterval is at least minCheckInterval, and follows the measured round trips.
	interval, minInterval time.Duration
	// stallCount counts consecutive checks with pending reads and no result. It covers the reads that are
	// refused or have no connection.
	stallCount int
	waitCount  int // the checks for which a read had waited at the last check
}

func newOverdueDetector() overdueDetector {
	return overdueDetector{interval: minCheckInterval, minInterval: minCheckInterval}
}

// setMinInterval keeps an interval that raiseInterval has lengthened.
func (d *overdueDetector) setMinInterval(minInterval time.Duration) {
	if d.interval == d.minInterval {
		d.interval = minInterval
	}
	d.interval, d.minInterval = max(d.interval, minInterval), minInterval
}

func (d *overdueDetector) isOverdue() bool { return d.waitCount >= overdueCheckCount }

// isSlow reports whether a read is late, or recent ones were.
func (d *overdueDetector) isSlow() bool { return d.waitCount > 0 || d.interval > d.minInterval }

func (d *overdueDetector) getOverdueLatency() time.Duration { return overdueCheckCount * d.interval }

// recordCheck takes the largest waitMeter.checkCount of the node's connections.
func (d *overdueDetector) recordCheck(checkCount int, hasPending, hasResults bool) {
	if d.stallCount++; hasResults || !hasPending {
		d.stallCount = 0
	}
	wasLate := d.waitCount > 0
	if d.waitCount = max(checkCount, d.stallCount); hasResults && !wasLate && d.waitCount == 0 {
		d.interval = max(d.interval*3/4, d.minInterval)
	}
}

// raiseInterval takes a latency for which the node is not responsible. It at most doubles the interval,
// so that one outlier does not delay the next detection.
func (d *overdueDetector) raiseInterval(latency time.Duration) {
	d.interval = min(max(d.interval, latency), 2*d.interval, maxCheckInterval)
}

func (d *overdueDetector) markOverdue() {
	d.stallCount, d.waitCount = overdueCheckCount, overdueCheckCount
}

// resetWait starts over for another node.
func (d *overdueDetector) resetWait() { d.stallCount, d.waitCount = 0, 0 }
