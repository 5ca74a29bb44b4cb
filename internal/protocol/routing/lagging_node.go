package routing

import "time"

// A silent connection takes no writes, because its node may have failed. The connection to a node that lags is silent
// for most of the time, and a write that waited for each reply would take two round trips.

const (
	// A node lags for lagMemory after it has ended a silence between SuspicionTimeout and maxLagSilence.
	maxLagSilence = 1500 * time.Millisecond
	lagMemory     = 3 * time.Second
)

// endNodeSilence takes progress on any connection to the node of c.
func (c *Connection[P]) endNodeSilence() {
	if c.nodeSilence >= SuspicionTimeout && c.nodeSilence <= maxLagSilence {
		c.lagEndTime = c.router.host.ReadClock() + lagMemory
		if c.isActive && c.isOpen {
			c.pipeline.offerConnection(c)
		}
	}
	c.nodeSilence = 0
}

// isNodeLagging reports whether c, which is silent, still takes writes with a request ID.
func (c *Connection[P]) isNodeLagging() bool {
	return c.nodeSilence < ReadTimeout && c.router.host.ReadClock() < c.lagEndTime
}
