package raft

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// releaseState tracks releases, the only way to end a promise early (L6).
type releaseState struct {
	// newest is the release of the highest term that this node knows.
	newest Release
	// own is this node's release while it is being sent, and otherwise zero.
	own          Release
	acknowledged nodeTimes
	resendTime   clock.Instant
}

// stepDown is every exit from leadership. The lease ends here, before any release is sent.
func (c *Core) stepDown(successor NodeID, cause EventKind) {
	c.delegation.closeGrant()
	if defect.LeaseKeptOnRelease && cause == EventReleaseForTransfer {
		c.keptLease = c.leader.lease
	}
	if defect.DeposedLeaderApplies {
		c.log.advanceConfirmed(c.log.commit)
	}
	if c.leader.isClockTooSlow() {
		c.ping.withheldUntil = c.now.Raw.Add(2 * c.config.Timing.ElectionTimeout)
	}
	c.leader = nil
	c.beginRelease(Release{Leader: c.config.ID, Term: c.state.Term, Successor: successor}, cause)
}

func (c *Core) beginRelease(release Release, cause EventKind) {
	c.release.own, c.release.acknowledged, c.release.resendTime = release, nil, 0
	c.emitEvent(cause, release.Successor)
	c.learnRelease(release)
}

// learnRelease handles a release, whether its leader sent it or another node relayed it.
func (c *Core) learnRelease(release Release) {
	if release.Term == 0 {
		return
	}
	// A node releases only a term that it won, which it could only after every earlier lease had ended.
	if c.leader == nil && (c.promise.term < release.Term || c.promise.term == release.Term && c.promise.leader == release.Leader) {
		c.endPromise()
	}
	if release.Term <= c.release.newest.Term {
		return
	}
	c.release.newest = release
	if release.Term < c.state.Term || release.Successor == None {
		return
	}
	c.election.scheduleCampaign(release)
}

func (c *Core) handleReleaseResponse(message *Message) {
	if message.ReleaseResponse.ReleasedTerm == c.release.own.Term {
		c.release.acknowledged.addNode(message.From, c.now.Raw)
	}
}

// IsReleasePending reports whether peer has not acknowledged this node's release, and no later leader is known.
func (c *Core) IsReleasePending(peer NodeID) bool {
	state := &c.release
	return state.own.Term != 0 && state.own.Term >= c.promise.term && peer != c.config.ID && !state.acknowledged.containsNode(peer)
}

// advanceRelease sends this node's release until every peer has it or a later leader is known.
func (c *Core) advanceRelease() clock.Instant {
	state := &c.release
	if state.own.Term == 0 || state.own.Term < c.promise.term {
		return clock.Never
	}
	isDue, deadline := c.now.Raw >= state.resendTime, clock.Never
	if isDue {
		state.resendTime = c.now.Raw.Add(c.getResendInterval())
	}
	for _, member := range c.log.getMembership() {
		if !c.IsReleasePending(member.ID) {
			continue
		}
		deadline = state.resendTime
		if isDue {
			c.sendMessage(Message{Type: MessageRelease, To: member.ID, Release: state.own})
		}
	}
	return deadline
}
