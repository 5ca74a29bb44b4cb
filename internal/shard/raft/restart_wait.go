package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// The timeouts of the restart check leave P5 no time for a load before them, or for a whole election under lag after
// them. So both overlap with the wait, as far as the awaited peers are silent (journal/bugs/restart-wait-delays-lease.md).

// Intervals, as divisors of the election timeout.
const (
	// loadPingDivisor gives the interval between the pings of a loading node.
	loadPingDivisor = 20
	// minAnswerWaitDivisor gives the shortest wait for the answers to probes. It exceeds two round trips under F1.
	minAnswerWaitDivisor = 4
	// earlyVoteDivisor gives the time by which a withheld vote may be cast early, which a pre-vote and a vote need
	// under F1. The holders of newer logs must have been silent for as long.
	earlyVoteDivisor = 4
)

// pingPeersWhileLoading shows the peers that this node runs, and makes the loaded ones answer. It returns when the next pings are due.
func (g *restartGuard) pingPeersWhileLoading() clock.Instant {
	check := g.check
	if check == nil || g.state.FeatureVersion < FeatureVersionCorrections {
		// A peer of an earlier release would be silent while it loads.
		return clock.Never
	}
	if g.now.Raw >= check.pingTime {
		check.pingTime = g.now.Raw.Add(g.scaleTimeout(loadPingDivisor))
		for _, member := range g.log.getMembership() {
			if member.ID == g.config.ID {
				continue
			}
			if !check.silent.containsNode(member.ID) && !check.contacts.containsNode(member.ID) {
				check.silent.addNode(member.ID, g.now.Raw)
			}
			g.host.sendMessage(Message{Type: MessagePing, To: member.ID, Ping: &Ping{}})
		}
	}
	return check.pingTime
}

// recordContact notes any message from peer, even one that is refused.
func (g *restartGuard) recordContact(peer NodeID) {
	if g.check == nil || g.isLoaded && !g.isRestartCheckRunning() {
		return
	}
	g.check.contacts.addNode(peer, g.now.Raw)
	// A wait that has ended must not resume under a leader, whose lease may depend on this node.
	if g.host.GetLeader() == None || g.now.Raw < g.getAnswerDeadline(peer) {
		g.check.silent.removeNode(peer)
	}
}

// getAnswerDeadline returns the end of the wait for peer. It lasts one election timeout from the end of the load, or
// from the first ping if peer has sent nothing at all.
func (g *restartGuard) getAnswerDeadline(peer NodeID) clock.Instant {
	check, timeout := g.check, g.config.Timing.ElectionTimeout
	index := check.silent.findIndex(peer)
	if index < 0 {
		return check.start.Add(timeout)
	}
	return max(check.silent[index].time.Add(timeout), check.start.Add(g.scaleTimeout(minAnswerWaitDivisor)))
}

// getEarlyVoteTime returns the instant from which this node may cast a vote for a log that ends at position. The
// election withholds that vote until getRestartVoteTime.
func (g *restartGuard) getEarlyVoteTime(position Position) clock.Instant {
	voteTime, lead := g.getRestartVoteTime(position), g.scaleTimeout(earlyVoteDivisor)
	if g.check == nil || voteTime == clock.Never || !position.IsBefore(g.check.best) || g.clockStop.isActive {
		return voteTime
	}
	earlyTime := voteTime.Add(-lead)
	for _, contact := range g.check.contacts {
		// A peer that has not answered yet may hold such a log too.
		if peerLog, hasAnswered := g.check.logs[contact.id]; !hasAnswered || position.IsBefore(peerLog) {
			earlyTime = max(earlyTime, contact.time.Add(lead))
		}
	}
	return min(earlyTime, voteTime)
}

// withholdEarlyVote follows a vote for a log that ends at position. An early one is neither sent nor counted, and
// keeps this node out of other elections, like a vote that is not durable yet.
func (e *election) withholdEarlyVote(position Position) {
	if e.now.Raw < e.restart.getRestartVoteTime(position) {
		e.withheldVote, e.isSyncingVote = &position, true
	}
}

// advanceWithheldVote releases the withheld vote once the restart check allows it, and returns when that will be. If a
// holder of a newer log returns first, the vote is abandoned, so that this node can support that holder at once.
func (e *election) advanceWithheldVote() clock.Instant {
	if e.withheldVote == nil {
		return clock.Never
	}
	if e.now.Raw < e.getVoteTime(*e.withheldVote) {
		e.dropPendingGrant()
		e.isCandidate, e.isSyncingVote, e.votedUntil = false, false, 0
	} else if releaseTime := e.restart.getRestartVoteTime(*e.withheldVote); e.now.Raw < releaseTime {
		return releaseTime
	}
	e.withheldVote = nil
	return clock.Never
}
