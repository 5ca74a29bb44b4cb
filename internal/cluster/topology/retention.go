package topology

import "time"

// A request ID must outlast the retries of its request, or a retry is applied again. Clients
// retry for two election timeouts, and for 20 s by default whatever the cluster's timing is.
const (
	MinRequestIDRetention        = time.Minute
	minRetentionElectionTimeouts = 4
)

// ComputeEffectiveRetention returns the time within which a call may repeat a request ID: RequestIDRetention,
// or more if that is too short for the retries during a failover.
func (c *Cluster) ComputeEffectiveRetention() time.Duration {
	return max(c.RequestIDRetention, c.ComputeRequestIDGrace())
}

// ComputeRequestIDGrace returns the time for which nodes remember a request ID beyond its retention, because a call
// that begins within the retention can arrive after it. No attempt of a call may execute later than this after its start.
func (c *Cluster) ComputeRequestIDGrace() time.Duration {
	return max(MinRequestIDRetention, minRetentionElectionTimeouts*c.Timing.ElectionTimeout)
}
