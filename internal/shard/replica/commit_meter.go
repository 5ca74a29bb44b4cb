package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// commitMeter estimates the size that the shard commits within a period, as a decaying sum of its commits.
type commitMeter struct {
	size       int
	commitTime clock.Instant
}

// getSize returns 0 once period has passed without a commit.
func (m *commitMeter) getSize(now clock.Instant, period time.Duration) int {
	return scaleSize(m.size, period-now.Sub(m.commitTime), period)
}

// addCommit counts a batch whose latency exceeds period only in proportion. One sync can commit the whole
// backlog, which would otherwise count in full however long it took.
func (m *commitMeter) addCommit(now clock.Instant, period time.Duration, size int, latency time.Duration) {
	m.size, m.commitTime = min(m.getSize(now, period)+scaleSize(size, period, latency), maxWindowSize), now
}

// scaleSize returns size * numerator / denominator, limited to the range from 0 to size.
func scaleSize(size int, numerator, denominator time.Duration) int {
	switch {
	case numerator <= 0:
		return 0
	case numerator >= denominator:
		return size
	}
	return int(float64(size) * float64(numerator) / float64(denominator))
}
