package raft

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds the voter's side of an election.

// getVoteTime returns the instant from which this node may vote for a log that ends at position.
func (e *election) getVoteTime(position Position) clock.Instant {
	if e.state.IsRecovering && !defect.WipedNodeVotes || e.isSuspended() || position.IsBefore(e.log.getLastPosition()) || position.IsBefore(e.state.KnownCommit) {
		return clock.Never
	}
	if e.hasConflict() || !e.IsLogObsolete() && e.log.contradictsCommit(position) {
		return clock.Never
	}
	return max(e.promise.until, e.restart.getEarlyVoteTime(position))
}

// getElectionDeadline returns the instant before which this node grants no pre-vote. A candidate waits longer than
// its voters, because isVoteReserved delays a vote by up to a round trip. It would win just as the requester raises the term.
func (e *election) getElectionDeadline() clock.Instant {
	if e.isCandidate {
		return e.votedUntil.Add(e.scaleCurrentTimeout(backoffDivisor))
	}
	return e.votedUntil
}

func newVoteResponse(request *Message, isGranted bool) Message {
	return Message{Type: request.Type + 1, To: request.From, VoteResponse: &VoteResponse{RequestTerm: request.Term, Last: request.Vote.Last, IsRejected: !isGranted}}
}

func (e *election) handlePreVote(message *Message) {
	requester := preVoteRequester{id: message.From, position: message.Vote.Last, precedence: message.Vote.Precedence, requestTime: e.now.Raw, requestTerm: message.Term}
	e.recordRequester(requester)
	canVote := message.Term >= e.state.Term && e.canSyncVote() && e.now.Raw >= max(e.getVoteTime(message.Vote.Last), e.getElectionDeadline())
	canVote = canVote && !e.isSyncingVote && e.isFirstRequester(requester)
	if _, isKnown := e.checkSupport(); canVote && isKnown && e.now.Raw.Sub(e.writeStart) > e.scaleCurrentTimeout(1) {
		// The periodic tests have stopped, because this node cannot be elected itself.
		e.awaitsDiskTest = true
	}
	response := newVoteResponse(message, canVote && !e.awaitsDiskTest)
	response.VoteResponse.TermGap = e.restart.getTermGap(message.Vote.Last)
	e.host.sendMessage(response)
	if e.countOwnVote() == 0 && message.Vote.Last.IsBefore(e.log.getLastPosition()) {
		e.isBlockingCandidate = true
	}
}

func (e *election) handleVote(message *Message) {
	if e.isPromised() {
		e.emitEvent(EventVoteRefusedByPromise, message.From)
		e.host.sendMessage(newVoteResponse(message, false))
		return
	}
	if e.isVoteReserved(message) {
		// The candidate repeats its request.
		return
	}
	if message.Term > e.state.Term {
		e.host.adoptTerm(message.Term)
	}
	isVoteAvailable := message.Term == e.state.Term && (e.state.Vote == None || e.state.Vote == message.From)
	if !isVoteAvailable || e.now.Raw < e.getVoteTime(message.Vote.Last) {
		e.host.sendMessage(newVoteResponse(message, false))
		return
	}
	// A restart keeps the vote but clears votedUntil. Only the first grant sets it again, because a
	// candidate that cannot win repeats its request indefinitely.
	if e.state.Vote == None || e.votedUntil == 0 {
		e.castVote(message.From)
	}
	e.pendingGrant = newVoteResponse(message, true)
	e.withholdEarlyVote(message.Vote.Last)
}

func (e *election) castVote(candidate NodeID) {
	e.state.Vote, e.isSyncingVote = candidate, true
	e.votedUntil = e.now.Raw.Add(2 * e.scaleCurrentTimeout(backoffDivisor))
	e.postponeCampaign()
}

// completeVoteSync leaves the election time to finish, however long the sync took. The vote is sent only now, so the
// winner's first append is a round trip away. A pre-vote granted before that would let its requester depose the winner.
func (e *election) completeVoteSync() {
	e.isSyncingVote = false
	e.votedUntil = max(e.votedUntil, e.now.Raw.Add(e.scaleCurrentTimeout(slowRoundTripDivisor)))
	e.waitUntil = max(e.waitUntil, e.now.Raw.Add(e.scaleCurrentTimeout(backoffDivisor)))
}
