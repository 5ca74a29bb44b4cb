package gateway

import "time"

// leaseSuspension exceeds the lease_duration of every profile.
const leaseSuspension = time.Minute

// detectClockStop precedes each batch of replies. A stopped clock lengthens every lease that the routers have timed with it,
// also after it continues. So only quorum reads count until those leases have ended on that clock.
func (b *backend) detectClockStop() {
	if b.isClockRunning != nil && !b.isClockRunning() {
		b.leaseResumeTime = b.readClock() + leaseSuspension
	}
}

func (b *backend) areLeasesSuspended() bool { return b.coarseTime < b.leaseResumeTime }
