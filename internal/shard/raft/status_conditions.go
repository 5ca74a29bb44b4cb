package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxDiskSampleAge is the time for which a completed disk operation describes the disk. It exceeds the
// usual intervals of scrapes.
const maxDiskSampleAge = 90 * time.Second

// Conditions is what a node observes of its own disk, clocks and links. No rule of the core depends on it.
type Conditions struct {
	// PendingDiskTime is the age of the running disk operation. DiskLatency is at least that, and the duration of the last one.
	PendingDiskTime time.Duration `json:"pending_disk_ns"`
	DiskLatency     time.Duration `json:"disk_latency_ns"`
	IsClockStopped  bool          `json:"is_clock_stopped"`
	// HeardPeers have sent a message recently. While there is a leader, a follower hears only that.
	HeardPeers []NodeID `json:"heard_peers"`
	// NeedsPeers is false if the node is a majority by itself.
	NeedsPeers bool `json:"needs_peers"`
}

// GetConditions returns the conditions at now.
func (c *Core) GetConditions(now clock.Reading) Conditions {
	disk, membership := &c.diskLatency, c.log.getMembership()
	conditions := Conditions{
		PendingDiskTime: disk.getAge(now.Raw), IsClockStopped: c.clockStop.isActive,
		NeedsPeers: c.isLoaded && membership.CountQuorum() > c.countOwnVote(),
	}
	if disk.isRunning || now.Raw.Sub(disk.startTime) < disk.last+maxDiskSampleAge {
		conditions.DiskLatency = disk.getLatency(now.Raw)
	}
	// Followers start to send to each other one silence timeout after their leader's last message.
	since := now.Raw.Add(-2 * c.getSilenceTimeout())
	for _, heard := range c.contact.heard {
		if heard.time > since {
			conditions.HeardPeers = append(conditions.HeardPeers, heard.id)
		}
	}
	return conditions
}
