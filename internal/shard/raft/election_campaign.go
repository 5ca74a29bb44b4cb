package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds the candidate's side of an election.

// getCampaignTime returns the instant from which this node may ask for pre-votes.
func (c *Core) getCampaignTime() clock.Instant {
	start := c.getVoteTime(c.log.getLastPosition())
	if start == clock.Never || !c.canSyncVote() || c.IsLogObsolete() || c.state.IsRecovering || c.countOwnVote() == 0 && !c.election.isBlockingCandidate {
		return clock.Never
	}
	if c.election.isSyncingVote || c.election.isDisabled || c.clockStop.isActive || c.isSuperseded(c.config.ID, c.state.Generation) {
		return clock.Never
	}
	if !c.election.isSuccessor {
		start = start.Add(time.Duration(c.computeRank()) * c.scaleCurrentTimeout(rankDelayDivisor))
		if c.IsAvoided(c.config.ID) {
			start = start.Add(c.scaleCurrentTimeout(avoidedDelayDivisor))
		}
	}
	return max(start, c.election.waitUntil, c.getOriginDeadline(), c.getFormerVoterDeadline())
}

// postponeCampaign abandons the pre-vote in progress and delays the next by a random backoff.
func (c *Core) postponeCampaign() {
	backoff := c.scaleCurrentTimeout(backoffDivisor)
	c.election.isPreVoting, c.election.isSuccessor = false, false
	c.election.waitUntil = c.now.Raw.Add(backoff + time.Duration(c.random.Int64N(int64(backoff)+1)))
}

// advanceElection moves a node that does not lead through pre-vote and vote to leadership.
func (c *Core) advanceElection() clock.Instant {
	state := &c.election
	isVoteDurable := c.stableState.Term == c.state.Term && c.stableState.Vote == c.state.Vote
	if state.isSyncingVote && isVoteDurable {
		c.completeVoteSync()
	}
	if state.pendingGrant.To != None && isVoteDurable {
		c.sendMessage(state.pendingGrant)
		state.pendingGrant.To = None
	}
	since := c.now.Raw.Add(-c.scaleCurrentTimeout(preVoteLifetimeDivisor))
	// Votes never expire, but a winner that no longer reaches a majority would hold the promises
	// of the remaining voters until it steps down, and delay the next election by that time. So would one that has turned slow.
	isConnected := c.hasQuorumSignal(signalResponded, since)
	if state.isCandidate && isVoteDurable && isConnected && c.canSyncVote() && c.hasQuorum(state.votes, beginning) && !c.isBlockedByFasterPeer() {
		c.becomeLeader(electionResult{duration: c.now.Raw.Sub(state.candidacyStart), isUnverified: state.isUnverified, peerLogs: state.peerLogs})
		return clock.Never
	}
	deadline := c.getCampaignTime()
	if c.now.Raw < deadline {
		state.isPreVoting = false
	} else if !state.isPreVoting {
		state.isPreVoting, state.preVotes, state.resendTime = true, state.preVotes[:0], 0
		c.emitEvent(EventPreVoteStarted, None)
	}
	if state.isPreVoting && c.hasQuorum(state.preVotes, since) && c.isFirstRequester(c.describeOwnRequester()) {
		c.becomeCandidate()
		deadline = state.waitUntil
	}
	if !state.isPreVoting && !state.isCandidate {
		return deadline
	}
	if c.now.Raw >= state.resendTime {
		c.sendVoteRequests()
	}
	return state.resendTime
}

func (c *Core) becomeCandidate() {
	c.election.precedence = c.describeOwnRequester().precedence
	term, isUnverified := c.chooseCampaignTerm(c.election.termGap)
	c.adoptTerm(term)
	c.castVote(c.config.ID)
	c.election.isCandidate, c.election.isUnverified, c.election.candidacyStart = true, isUnverified, c.now.Raw
	c.emitEvent(EventCampaignStarted, None)
}

// sendVoteRequests does not wait for the candidate's own vote to be durable. That vote counts
// only once it is, and a grant counts only for the log position that it was requested with.
func (c *Core) sendVoteRequests() {
	state := &c.election
	state.resendTime = c.now.Raw.Add(c.getResendInterval())
	own := c.describeOwnRequester()
	// A candidacy that has outlasted its backoff would win just as the first requester raises the term.
	requestsVotes := state.isCandidate && c.canSyncVote() && (!state.isPreVoting || !c.isBlockedByPeer(own))
	for _, member := range c.log.getMembership() {
		if member.ID == c.config.ID || member.IsLearner {
			continue
		}
		if requestsVotes && !state.votes.containsNode(member.ID) {
			c.sendMessage(Message{Type: MessageVote, To: member.ID, Vote: &VoteRequest{Last: c.log.getLastPosition(), Precedence: state.precedence}})
		}
		if state.isPreVoting {
			c.sendMessage(Message{Type: MessagePreVote, To: member.ID, Vote: &VoteRequest{Last: c.log.getLastPosition(), Precedence: own.precedence}})
		}
	}
}

func (c *Core) handlePreVoteResponse(message *Message) {
	if !c.election.isPreVoting || message.VoteResponse.RequestTerm != c.state.Term {
		return
	}
	if message.VoteResponse.IsRejected {
		c.election.preVotes.removeNode(message.From)
	} else {
		c.election.preVotes.addNode(message.From, c.now.Raw)
		c.election.termGap = max(c.election.termGap, message.VoteResponse.TermGap)
	}
}

func (c *Core) handleVoteResponse(message *Message) {
	response := message.VoteResponse
	if c.election.isCandidate && !response.IsRejected && response.RequestTerm == c.state.Term && response.Last == c.log.getLastPosition() {
		c.election.votes.addNode(message.From, c.now.Raw)
	}
}

// scheduleCampaign takes a release of the current term that names a successor.
func (c *Core) scheduleCampaign(release Release) {
	if release.Successor == c.config.ID {
		c.election.isSuccessor, c.election.waitUntil = true, 0
		return
	}
	// If the successor cannot win, every other node campaigns before the one that wanted to leave.
	if c.postponeCampaign(); release.Leader == c.config.ID {
		c.election.waitUntil = c.election.waitUntil.Add(c.scaleCurrentTimeout(backoffDivisor))
	}
}
