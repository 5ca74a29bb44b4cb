package sharedlog

import "time"

// The measurements behind these values are in journal/shared-log.md.
const (
	// Writes start at least intervalPerNode apart for each node that has sent a record within activityDuration. So a
	// lone node never waits, and 64 nodes need about 1,000 syncs a second.
	intervalPerNode  = 15 * time.Microsecond
	activityDuration = 250 * time.Millisecond

	// A write of minStallDuration is a stall. A quota shows as quotaPeriodCount periods in a row that each hold
	// minQuotaWriteCount writes and end with a stall, and whose lengths differ by less than 1/periodToleranceDivisor.
	minStallDuration       = 5 * time.Millisecond
	quotaPeriodCount       = 4
	minQuotaWriteCount     = 8
	periodToleranceDivisor = 20
	// The writer then uses quotaShare of the rate that it had, and all of it again after quotaProbeDelay.
	quotaShare      = 0.8
	quotaProbeDelay = 15 * time.Second
)

// pacer spaces the writes of a shared log. A volume with a limit on operations may grant a quota for each period,
// as a cgroup does for each 100 ms, and then stall until the next. A lower rate is then much faster.
type pacer struct {
	// stallEndTime ends the last period, which took periodDuration. writeCount writes have ended since.
	stallEndTime     time.Time
	periodDuration   time.Duration
	writeCount       int
	equalPeriodCount int
	// quotaInterval is the time for each write that the disk granted at quotaTime, or 0.
	quotaInterval time.Duration
	quotaTime     time.Time
}

// recordWrite reports whether the write has revealed a quota.
func (p *pacer) recordWrite(startTime, endTime time.Time) bool {
	if p.writeCount++; endTime.Sub(startTime) < minStallDuration {
		return false
	}
	duration, writeCount := endTime.Sub(p.stallEndTime), p.writeCount
	if writeCount < minQuotaWriteCount || (duration-p.periodDuration).Abs() > duration/periodToleranceDivisor {
		p.equalPeriodCount = 0
	}
	p.stallEndTime, p.periodDuration, p.writeCount = endTime, duration, 0
	if p.equalPeriodCount++; p.equalPeriodCount < quotaPeriodCount || duration > activityDuration {
		return false
	}
	p.quotaInterval, p.quotaTime, p.equalPeriodCount = duration/time.Duration(writeCount), endTime, 0
	return true
}

// getInterval returns the least time between the starts of two writes. The rate rises with the cube of a quota's
// age, so that it stays below a quota for long, and soon leaves one that no longer applies.
func (p *pacer) getInterval(now time.Time, activeNodeCount int) time.Duration {
	age := float64(now.Sub(p.quotaTime)) / float64(quotaProbeDelay)
	share := quotaShare + (1-quotaShare)*age*age*age
	return max(time.Duration(activeNodeCount)*intervalPerNode, time.Duration(float64(p.quotaInterval)/share))
}
