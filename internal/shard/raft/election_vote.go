package raft

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds the voter's side of an election.

// getVoteTime returns the instant from which this node may vote for a log that ends at position.
func (c *Core) getVoteTime(position Position) clock.Instant {
	if c.state.IsRecovering && !defect.WipedNodeVotes || c.isSuspended() || position.IsBefore(c.log.getLastPosition()) || position.IsBefore(c.state.KnownCommit) {
		return clock.Never
	}
	if c.hasConflict() || !c.IsLogObsolete() && c.log.contradictsCommit(position) {
		return clock.Never
	}
	return max(c.promise.until, c.getRestartVoteTime(position))
}

// getElectionDeadline returns the instant before which this node grants no pre-vote. A candidate waits longer than
// its voters, because isVoteReserved delays a vote by up to a round trip. It would win just as the requester raises the term.
func (c *Core) getElectionDeadline() clock.Instant {
	if c.election.isCandidate {
		return c.election.votedUntil.Add(c.scaleCurrentTimeout(backoffDivisor))
	}
	return c.election.votedUntil
}

func newVoteResponse(request *Message, isGranted bool) Message {
	return Message{Type: request.Type + 1, To: request.From, VoteResponse: &VoteResponse{RequestTerm: request.Term, Last: request.Vote.Last, IsRejected: !isGranted}}
}

func (c *Core) handlePreVote(message *Message) {
	state := &c.election
	requester := preVoteRequester{id: message.From, position: message.Vote.Last, precedence: message.Vote.Precedence, requestTime: c.now.Raw, requestTerm: message.Term}
	c.recordRequester(requester)
	canVote := message.Term >= c.state.Term && c.canSyncVote() && c.now.Raw >= max(c.getVoteTime(message.Vote.Last), c.getElectionDeadline())
	canVote = canVote && !state.isSyncingVote && c.isFirstRequester(requester)
	if _, isKnown := c.checkSupport(); canVote && isKnown && c.now.Raw.Sub(c.writeStart) > c.scaleCurrentTimeout(1) {
		// The periodic tests have stopped, because this node cannot be elected itself.
		state.awaitsDiskTest = true
	}
	response := newVoteResponse(message, canVote && !state.awaitsDiskTest)
	response.VoteResponse.TermGap = c.getTermGap(message.Vote.Last)
	c.sendMessage(response)
	if c.countOwnVote() == 0 && message.Vote.Last.IsBefore(c.log.getLastPosition()) {
		state.isBlockingCandidate = true
	}
}

func (c *Core) handleVote(message *Message) {
	if c.isPromised() {
		c.emitEvent(EventVoteRefusedByPromise, message.From)
		c.sendMessage(newVoteResponse(message, false))
		return
	}
	if c.isVoteReserved(message) {
		// The candidate repeats its request.
		return
	}
	if message.Term > c.state.Term {
		c.adoptTerm(message.Term)
	}
	isVoteAvailable := message.Term == c.state.Term && (c.state.Vote == None || c.state.Vote == message.From)
	if !isVoteAvailable || c.now.Raw < c.getVoteTime(message.Vote.Last) {
		c.sendMessage(newVoteResponse(message, false))
		return
	}
	// A restart keeps the vote but clears votedUntil. Only the first grant sets it again, because a
	// candidate that cannot win repeats its request indefinitely.
	if c.state.Vote == None || c.election.votedUntil == 0 {
		c.castVote(message.From)
	}
	c.election.pendingGrant = newVoteResponse(message, true)
}

func (c *Core) castVote(candidate NodeID) {
	c.state.Vote, c.election.isSyncingVote = candidate, true
	c.election.votedUntil = c.now.Raw.Add(2 * c.scaleCurrentTimeout(backoffDivisor))
	c.postponeCampaign()
}

// completeVoteSync leaves the election time to finish, however long the sync took. The vote is sent only now, so the
// winner's first append is a round trip away. A pre-vote granted before that would let its requester depose the winner.
func (c *Core) completeVoteSync() {
	state := &c.election
	state.isSyncingVote = false
	state.votedUntil = max(state.votedUntil, c.now.Raw.Add(c.scaleCurrentTimeout(slowRoundTripDivisor)))
	state.waitUntil = max(state.waitUntil, c.now.Raw.Add(c.scaleCurrentTimeout(backoffDivisor)))
}
