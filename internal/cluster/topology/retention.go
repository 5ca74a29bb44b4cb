package topology

import "time"

// A request ID must outlast the retries of its request, or a retry is applied again. Clients
// retry for two election timeouts, and for 20 s by default whatever the cluster's timing is.
const (
	// MinRequestIDRetention is also the least time that is added to a retention. It covers a call of 55 s that a gateway holds for another 55 s.
	MinRequestIDRetention        = 2 * time.Minute
	minRetentionElectionTimeouts = 4
	// minRequestIDGrace is the least time that a leader of any release has added.
	minRequestIDGrace = time.Minute
)

// ComputeEffectiveRetention returns the time within which a call may repeat a request ID: RequestIDRetention,
// or more if that is too short for the retries during a failover.
func (c *Cluster) ComputeEffectiveRetention() time.Duration {
	return max(c.RequestIDRetention, MinRequestIDRetention, c.ComputeRequestIDGrace())
}

// ComputeRequestIDGrace returns the least time for which nodes remember a request ID beyond its retention, because a call
// that begins within the retention can arrive after it.
func (c *Cluster) ComputeRequestIDGrace() time.Duration {
	return max(minRequestIDGrace, minRetentionElectionTimeouts*c.Timing.ElectionTimeout)
}

// ComputeRequestIDLifetime returns retention plus its grace period. No attempt of a call may execute later than that period
// after the start of the call.
func (c *Cluster) ComputeRequestIDLifetime(retention time.Duration) time.Duration {
	return retention + max(c.ComputeRequestIDGrace(), MinRequestIDRetention)
}
