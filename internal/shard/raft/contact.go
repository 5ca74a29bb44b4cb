package raft

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// contactWindowDivisor gives, from the election timeout, the silence after which a peer counts
// as unreachable.
const contactWindowDivisor = 10

// earlyProbeDivisor gives the last part of a promise, in which a node finds out whether it can be elected.
const earlyProbeDivisor = supportTimeoutDivisor - 1

// contact tracks which peers a node without a leader can reach.
type contact struct {
	leaderlessSince clock.Instant
	// probingSince is clock.Never while this node sends no probes.
	probingSince, probeTime clock.Instant
	isCutOff                bool
}

// GetLeader returns the leader of the current term, or None, as of the last call with a clock reading.
func (c *Core) GetLeader() NodeID {
	switch {
	case c.leader != nil:
		return c.config.ID
	case c.follower.leader != None && c.isPromised():
		return c.follower.leader
	}
	return None
}

// IsCutOff reports whether this node has no leader and cannot reach a majority.
func (c *Core) IsCutOff() bool { return c.contact.isCutOff }

// isProbingSince reports whether this node has sent probes since before the instant since.
func (c *Core) isProbingSince(since clock.Instant) bool { return c.contact.probingSince < since }

// resendProbes makes the probes due at once.
func (c *Core) resendProbes() { c.contact.probeTime = 0 }

// advanceContact probes the peers while there is no leader, the promise is about to end, or the restart check is in progress.
// The answers serve that check, and show whether this node is cut off and whether it can be elected.
func (c *Core) advanceContact() clock.Instant {
	state := &c.contact
	if c.GetLeader() != None {
		state.leaderlessSince, state.isCutOff = clock.Never, false
		startTime := c.promise.until.Add(-cmp.Or(c.promise.request, c.state.Promise.Duration) / earlyProbeDivisor)
		if c.now.Raw < startTime && !c.restart.isRestartCheckRunning() {
			state.probingSince = clock.Never
			c.restart.probeMissingVoters()
			return startTime
		}
		return min(c.promise.until, c.probePeers())
	}
	state.leaderlessSince = min(state.leaderlessSince, c.now.Raw)
	since := c.now.Raw.Add(-c.scaleTimeout(contactWindowDivisor))
	state.isCutOff = state.leaderlessSince < since && !c.hasQuorumSignal(signalHeard, since)
	return c.probePeers()
}

// probePeers sends the probes if they are due, and returns when they next are.
func (c *Core) probePeers() clock.Instant {
	state := &c.contact
	state.probingSince = min(state.probingSince, c.now.Raw)
	if c.now.Raw >= state.probeTime {
		state.probeTime = c.now.Raw.Add(c.scaleCurrentTimeout(4 * contactWindowDivisor))
		for _, peer := range c.restart.listProbedPeers() {
			c.sendMessage(Message{Type: MessageProbe, To: peer, Probe: c.restart.newProbe(peer)})
		}
	}
	return state.probeTime
}
