package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// The restart check's wait for a newer log leaves P5 no time for a whole election under lag after it. So the election
// overlaps with that wait, as far as the awaited peers are silent (journal/bugs/restart-wait-delays-lease.md).

// earlyVoteDivisor gives, from the election timeout, the time by which a withheld vote may be cast early, which a
// pre-vote and a vote need under F1. The holders of newer logs must have been silent for as long.
const earlyVoteDivisor = 4

// recordContact notes any message from peer, even one that is refused.
func (g *restartGuard) recordContact(peer NodeID) {
	if g.check != nil && (!g.isLoaded || g.isRestartCheckRunning()) {
		g.check.contacts.addNode(peer, g.now.Raw)
	}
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
