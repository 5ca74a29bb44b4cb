package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// minIsolationTime is the silence from which a node reports that it hears no peer.
const minIsolationTime = 1500 * time.Millisecond

// Conditions is what a node observes of its own clocks and links. No rule of the core depends on it.
type Conditions struct {
	IsClockStopped bool `json:"is_clock_stopped"`
	// HeardPeers have sent a message recently. While there is a leader, a follower hears only that.
	HeardPeers []NodeID `json:"heard_peers"`
	// NeedsPeers is false if the node is a majority by itself.
	NeedsPeers  bool        `json:"needs_peers"`
	Observation Observation `json:"observation,omitzero"`
}

// GetConditions returns the conditions at now.
func (c *Core) GetConditions(now clock.Reading) Conditions {
	conditions := Conditions{IsClockStopped: c.clockStop.isActive, NeedsPeers: c.isLoaded && c.log.getMembership().CountQuorum() > c.countOwnVote()}
	// Followers start to send to each other one silence timeout after their leader's last message.
	since := now.Raw.Add(-max(2*c.getSilenceTimeout(), minIsolationTime))
	conditions.HeardPeers = c.peers.listPeers(since, signalHeard, signalReported)
	conditions.Observation = c.getObservation()
	return conditions
}
