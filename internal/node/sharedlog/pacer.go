package sharedlog

import "time"

// The measurements behind these values are in journal/service-pacing.md.
const (
	// loadWindow is the least time over which the rate of records is measured.
	loadWindow = 50 * time.Millisecond
	// Pacing needs minPacedRate records a second, of minPacedGrantCount nodes. With fewer,
	// clients that wait for each reply could cause that rate, and would lose throughput.
	minPacedRate       = 6000
	minPacedGrantCount = 8
	// The tick period is maxTickPeriod times the scarcity of CPUs.
	maxTickPeriod = 600 * time.Microsecond
	// syncTickCount periods separate the starts of two syncs.
	syncTickCount = 2

	// A machine becomes busy at minBusyByteRate bytes of records a second, and stays so down to half of that.
	minBusyByteRate = 10 << 20
	busyWindow      = 200 * time.Millisecond
)

// pacer batches by time while CPUs are scarce, which saves syncs, system calls and wake-ups. Otherwise it adds no delay.
type pacer struct {
	tickPeriod        time.Duration
	windowStart       time.Time
	windowRecordCount uint64
	nextSyncTime      time.Time

	isBusy          bool
	busyWindowStart time.Time
	busyWindowSize  int
}

// selectTickPeriod takes the totals of the service and a result of LoadMeter.GetScarcity, and returns the argument of SetTickPeriod.
func (p *pacer) selectTickPeriod(now time.Time, recordCount uint64, grantCount int, scarcity float64) time.Duration {
	if elapsed := now.Sub(p.windowStart); elapsed >= loadWindow {
		p.tickPeriod = 0
		if grantCount >= minPacedGrantCount && float64(recordCount-p.windowRecordCount) >= minPacedRate*elapsed.Seconds() {
			p.tickPeriod = time.Duration(float64(maxTickPeriod) * scarcity)
		}
		p.windowStart, p.windowRecordCount = now, recordCount
	}
	return p.tickPeriod
}

// updateBusy counts a batch of batchSize bytes, and reports whether isBusy has changed.
func (p *pacer) updateBusy(now time.Time, batchSize int) bool {
	elapsed, wasBusy := now.Sub(p.busyWindowStart), p.isBusy
	if p.busyWindowSize += batchSize; elapsed >= busyWindow {
		rate := float64(p.busyWindowSize) / elapsed.Seconds()
		p.isBusy, p.busyWindowStart, p.busyWindowSize = rate >= minBusyByteRate || wasBusy && rate >= minBusyByteRate/2, now, 0
	}
	return p.isBusy != wasBusy
}

// reserveSync returns 0 if a sync may begin now, and otherwise the time until it may.
func (p *pacer) reserveSync(now time.Time) time.Duration {
	if delay := p.nextSyncTime.Sub(now); delay > 0 {
		return delay
	}
	p.nextSyncTime = now.Add(syncTickCount * p.tickPeriod)
	return 0
}
