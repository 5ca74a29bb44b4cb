package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// GetBacklogSize returns the size of the entries that this node has not applied, committed or not.
func (c *Core) GetBacklogSize() int { return c.log.measureSize(c.log.applied, c.log.getLastIndex()) }

// GetConfirmedSendTime returns when this leader sent the newest round that a majority has acknowledged.
func (c *Core) GetConfirmedSendTime() (sendTime clock.Instant, found bool) {
	if c.leader == nil {
		return 0, false
	}
	reading, found := c.leader.findSendTime(c.leader.confirmedRound)
	return reading.Raw, found
}
