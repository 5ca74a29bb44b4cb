package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds the candidate's side of an election.

// getCampaignTime returns the instant from which this node may ask for pre-votes.
func (e *election) getCampaignTime() clock.Instant {
	start := e.getVoteTime(e.log.getLastPosition())
	if start == clock.Never || !e.canSyncVote() || e.IsLogObsolete() || e.state.IsRecovering || e.countOwnVote() == 0 && !e.isBlockingCandidate {
		return clock.Never
	}
	if e.isSyncingVote || e.isDisabled || e.clockStop.isActive || e.isSuperseded(e.config.ID, e.state.Generation) {
		return clock.Never
	}
	if !e.isSuccessor {
		start = start.Add(time.Duration(e.computeRank()) * e.scaleCurrentTimeout(rankDelayDivisor))
		if e.IsAvoided(e.config.ID) {
			start = start.Add(e.scaleCurrentTimeout(avoidedDelayDivisor))
		}
	}
	return max(start, e.waitUntil, e.getOriginDeadline(), e.getFormerVoterDeadline())
}

// postponeCampaign abandons the pre-vote in progress and delays the next by a random backoff.
func (e *election) postponeCampaign() {
	backoff := e.scaleCurrentTimeout(backoffDivisor)
	e.isPreVoting, e.isSuccessor = false, false
	e.waitUntil = e.now.Raw.Add(backoff + time.Duration(e.random.Int64N(int64(backoff)+1)))
}

// advanceElection moves a node that does not lead through pre-vote and vote to leadership.
func (e *election) advanceElection() clock.Instant {
	isVoteDurable := e.stableState.Term == e.state.Term && e.stableState.Vote == e.state.Vote && e.withheldVote == nil
	if e.isSyncingVote && isVoteDurable {
		e.completeVoteSync()
	}
	if e.pendingGrant.To != None && isVoteDurable {
		e.host.sendMessage(e.pendingGrant)
		e.pendingGrant.To = None
	}
	since := e.now.Raw.Add(-e.scaleCurrentTimeout(preVoteLifetimeDivisor))
	// Votes never expire, but a winner that no longer reaches a majority would hold the promises
	// of the remaining voters until it steps down, and delay the next election by that time. So would one that has turned slow.
	isConnected := e.hasQuorumSignal(signalResponded, since)
	if e.isCandidate && isVoteDurable && isConnected && e.canSyncVote() && e.hasQuorum(e.votes, beginning) && !e.isBlockedByFasterPeer() {
		e.host.becomeLeader(electionResult{duration: e.now.Raw.Sub(e.candidacyStart), isUnverified: e.isUnverified, peerLogs: e.peerLogs})
		return clock.Never
	}
	deadline := e.getCampaignTime()
	if e.now.Raw < deadline {
		e.isPreVoting = false
	} else if !e.isPreVoting {
		e.isPreVoting, e.preVotes, e.resendTime = true, e.preVotes[:0], 0
		e.emitEvent(EventPreVoteStarted, None)
	}
	if e.isPreVoting && e.hasQuorum(e.preVotes, since) && e.isFirstRequester(e.describeOwnRequester()) {
		e.becomeCandidate()
		deadline = e.waitUntil
	}
	if !e.isPreVoting && !e.isCandidate {
		return deadline
	}
	if e.now.Raw >= e.resendTime {
		e.sendVoteRequests()
	}
	return e.resendTime
}

func (e *election) becomeCandidate() {
	e.precedence = e.describeOwnRequester().precedence
	term, isUnverified := e.chooseCampaignTerm(e.termGap)
	e.host.adoptTerm(term)
	e.castVote(e.config.ID)
	e.withholdEarlyVote(e.log.getLastPosition())
	e.isCandidate, e.isUnverified, e.candidacyStart = true, isUnverified, e.now.Raw
	e.emitEvent(EventCampaignStarted, None)
}

// sendVoteRequests does not wait for the candidate's own vote to be durable. That vote counts
// only once it is, and a grant counts only for the log position that it was requested with.
func (e *election) sendVoteRequests() {
	e.resendTime = e.now.Raw.Add(e.getResendInterval())
	own := e.describeOwnRequester()
	// A candidacy that has outlasted its backoff would win just as the first requester raises the term.
	requestsVotes := e.isCandidate && e.canSyncVote() && (!e.isPreVoting || !e.isBlockedByPeer(own))
	for _, member := range e.log.getMembership() {
		if member.ID == e.config.ID || member.IsLearner {
			continue
		}
		if requestsVotes && !e.votes.containsNode(member.ID) {
			e.host.sendMessage(Message{Type: MessageVote, To: member.ID, Vote: &VoteRequest{Last: e.log.getLastPosition(), Precedence: e.precedence}})
		}
		if e.isPreVoting {
			e.host.sendMessage(Message{Type: MessagePreVote, To: member.ID, Vote: &VoteRequest{Last: e.log.getLastPosition(), Precedence: own.precedence}})
		}
	}
}

func (e *election) handlePreVoteResponse(message *Message) {
	if !e.isPreVoting || message.VoteResponse.RequestTerm != e.state.Term {
		return
	}
	if message.VoteResponse.IsRejected {
		e.preVotes.removeNode(message.From)
	} else {
		e.preVotes.addNode(message.From, e.now.Raw)
		e.termGap = max(e.termGap, message.VoteResponse.TermGap)
	}
}

func (e *election) handleVoteResponse(message *Message) {
	response := message.VoteResponse
	if e.isCandidate && !response.IsRejected && response.RequestTerm == e.state.Term && response.Last == e.log.getLastPosition() {
		e.votes.addNode(message.From, e.now.Raw)
	}
}

// scheduleCampaign takes a release of the current term that names a successor.
func (e *election) scheduleCampaign(release Release) {
	if release.Successor == e.config.ID {
		e.isSuccessor, e.waitUntil = true, 0
		return
	}
	// If the successor cannot win, every other node campaigns before the one that wanted to leave.
	if e.postponeCampaign(); release.Leader == e.config.ID {
		e.waitUntil = e.waitUntil.Add(e.scaleCurrentTimeout(backoffDivisor))
	}
}
