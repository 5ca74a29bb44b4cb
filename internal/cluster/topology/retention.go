package topology

import "time"

// A request ID must outlast the retries of its request, or a retry is applied again. Clients
// retry for two election timeouts, and for 20 s by default whatever the cluster's timing is.
const (
	MinRequestIDRetention        = time.Minute
	minRetentionElectionTimeouts = 4
)

// ComputeEffectiveRetention returns the time for which nodes remember a request ID: RequestIDRetention,
// or more if that is too short for the retries during a failover.
func (c *Cluster) ComputeEffectiveRetention() time.Duration {
	return max(c.RequestIDRetention, MinRequestIDRetention, minRetentionElectionTimeouts*c.Timing.ElectionTimeout)
}
