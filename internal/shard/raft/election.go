package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Election intervals, as divisors of the current election timeout (L7).
const (
	// rankDelayDivisor gives the delay between the campaigns of consecutive ranks.
	rankDelayDivisor = 400
	// avoidedDelayDivisor gives the further delay of a drained node, whose promise may end first or whose log may be the longest.
	avoidedDelayDivisor = 10
	// resendDivisor gives the interval at which unanswered requests are sent again.
	resendDivisor = 200
	// backoffDivisor gives the shortest wait after standing or voting; the longest is twice that.
	backoffDivisor = 10
	// diskTestDivisor gives the interval between the tests of an idle disk before an election.
	diskTestDivisor = 2
	// preVoteLifetimeDivisor gives the time for which a granted pre-vote counts, and for which any
	// response shows that a peer is reachable.
	preVoteLifetimeDivisor = 2
)

// election is the state of a node's campaign and of its votes. A candidate that starts a new
// pre-vote remains a candidate, and counts votes until its term changes.
type election struct {
	// isDisabled is set by DisableCampaigns.
	isDisabled bool

	isPreVoting bool
	preVotes    nodeTimes
	isCandidate bool
	votes       nodeTimes
	resendTime  clock.Instant
	// candidacyStart is when this node last became a candidate.
	candidacyStart clock.Instant
	// precedence is that with which a candidate won its pre-vote.
	precedence Precedence
	// termGap is the longest that a granted pre-vote has required. isUnverified is true if the candidacy follows a gap.
	termGap      Term
	isUnverified bool

	// waitUntil is the earliest start of the next pre-vote.
	waitUntil clock.Instant
	// votedUntil is the time up to which the election that this node voted in may finish,
	// which takes up to 0.18 E under F1. The node grants no pre-vote before.
	votedUntil clock.Instant
	// isSyncingVote is true until the vote is durable. Only then can it count, so neither wait ends earlier.
	isSyncingVote bool
	// isSuccessor is true if a release has named this node, which then skips its rank delay.
	isSuccessor bool
	// isBlockingCandidate is true if this node, a learner in its own log, has refused a candidate
	// with an older log that counts it as a voter. That promotion was never committed, but no voter
	// may be able to win without this node. So it campaigns, without counting its own vote.
	isBlockingCandidate bool
	// firstRequester is the peer whose pre-vote requests come first.
	firstRequester preVoteRequester
	// awaitsDiskTest withholds pre-votes until the next write has completed.
	awaitsDiskTest bool
	// peerLogs holds the last entries of the peers that have answered a probe since there was a leader.
	peerLogs map[NodeID]Position
	// pendingGrant is a vote that is sent once it is durable, unless its To is None.
	pendingGrant Message
}

func (e *election) resetForTerm() {
	e.preVotes, e.votes, e.resendTime, e.termGap = e.preVotes[:0], e.votes[:0], 0, 0
	e.isCandidate, e.pendingGrant.To = false, None
}

// cancelCampaign ends the campaign and clears the waits, because a leader exists.
func (e *election) cancelCampaign() {
	e.isPreVoting, e.isCandidate, e.isSuccessor, e.isSyncingVote = false, false, false, false
	e.waitUntil, e.votedUntil, e.isBlockingCandidate, e.peerLogs = 0, 0, false, nil
}

// DisableCampaigns keeps this node from becoming the leader again. It still votes.
func (c *Core) DisableCampaigns() { c.election.isDisabled, c.election.isCandidate = true, false }

func (c *Core) getResendInterval() time.Duration { return c.scaleCurrentTimeout(resendDivisor) }

// postponeCampaign abandons the pre-vote in progress and delays the next by a random backoff.
func (c *Core) postponeCampaign() {
	backoff := c.scaleCurrentTimeout(backoffDivisor)
	c.election.isPreVoting, c.election.isSuccessor = false, false
	c.election.waitUntil = c.now.Raw.Add(backoff + time.Duration(c.random.Int64N(int64(backoff)+1)))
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

// getElectionDeadline returns the instant before which this node grants no pre-vote. A candidate waits longer than
// its voters, because isVoteReserved delays a vote by up to a round trip. It would win just as the requester raises the term.
func (c *Core) getElectionDeadline() clock.Instant {
	if c.election.isCandidate {
		return c.election.votedUntil.Add(c.scaleCurrentTimeout(backoffDivisor))
	}
	return c.election.votedUntil
}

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

// countOwnVote returns what this node adds to a quorum: 1, or 0 if it is not a voter (L9).
func (c *Core) countOwnVote() int {
	if c.log.getMembership().IsVoter(c.config.ID) {
		return 1
	}
	return 0
}

// hasQuorum reports whether this node and those added to peers at or after since are a majority.
func (c *Core) hasQuorum(peers nodeTimes, since clock.Instant) bool {
	membership := c.log.getMembership()
	return c.countOwnVote()+peers.countVoters(membership, since) >= membership.CountQuorum()
}

// canSyncVote is false while the disk is stalled. Such a node would collect votes and be unable to
// use them, and its pre-vote would let a candidate that cannot win disrupt every election.
func (c *Core) canSyncVote() bool {
	return c.getWriteDuration() <= c.scaleCurrentTimeout(backoffDivisor)
}

// getDiskTestTime returns when this node writes an empty batch. A stall shows only in an outstanding
// write, so the node would otherwise discover it by blocking an election. The tests begin in the second
// half of a promise, and continue only while the node can be elected, which bounds their number. The second
// one is due after the first election, whose votes would otherwise wait for its sync.
func (c *Core) getDiskTestTime() clock.Instant {
	if c.election.awaitsDiskTest && !c.isWriting {
		return c.now.Raw
	}
	if c.isWriting || c.leader != nil {
		return clock.Never
	}
	interval := c.scaleCurrentTimeout(diskTestDivisor)
	testTime := max(c.promise.until.Add(-interval), c.writeStart.Add(interval+c.scaleCurrentTimeout(backoffDivisor)))
	if c.now.Raw < testTime {
		return testTime
	}
	hasSupport, isKnown := c.checkSupport()
	if expectsElection := c.isPromised() || hasSupport && isKnown; !expectsElection || c.getCampaignTime() == clock.Never {
		return clock.Never
	}
	return testTime
}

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
		peerLogs := state.peerLogs
		c.becomeLeader()
		c.rewindFollowers(peerLogs)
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
	term, isUnverified := c.chooseCampaignTerm()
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
			c.sendMessage(Message{Type: MessageVote, To: member.ID, Position: c.log.getLastPosition(), Precedence: state.precedence})
		}
		if state.isPreVoting {
			c.sendMessage(Message{Type: MessagePreVote, To: member.ID, Position: c.log.getLastPosition(), Precedence: own.precedence})
		}
	}
}

func newVoteResponse(request *Message, isGranted bool) Message {
	return Message{Type: request.Type + 1, To: request.From, RequestTerm: request.Term, Position: request.Position, IsRejected: !isGranted}
}

func (c *Core) handlePreVote(message *Message) {
	state := &c.election
	requester := preVoteRequester{id: message.From, position: message.Position, precedence: message.Precedence, requestTime: c.now.Raw, requestTerm: message.Term}
	c.recordRequester(requester)
	canVote := message.Term >= c.state.Term && c.canSyncVote() && c.now.Raw >= max(c.getVoteTime(message.Position), c.getElectionDeadline())
	canVote = canVote && !state.isSyncingVote && c.isFirstRequester(requester)
	if _, isKnown := c.checkSupport(); canVote && isKnown && c.now.Raw.Sub(c.writeStart) > c.scaleCurrentTimeout(1) {
		// The periodic tests have stopped, because this node cannot be elected itself.
		state.awaitsDiskTest = true
	}
	response := newVoteResponse(message, canVote && !state.awaitsDiskTest)
	response.Nonce = uint64(c.getTermGap(message.Position))
	c.sendMessage(response)
	if c.countOwnVote() == 0 && message.Position.IsBefore(c.log.getLastPosition()) {
		state.isBlockingCandidate = true
	}
}

func (c *Core) handlePreVoteResponse(message *Message) {
	if !c.election.isPreVoting || message.RequestTerm != c.state.Term {
		return
	}
	if message.IsRejected {
		c.election.preVotes.removeNode(message.From)
	} else {
		c.election.preVotes.addNode(message.From, c.now.Raw)
		c.election.termGap = max(c.election.termGap, Term(message.Nonce))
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
	if !isVoteAvailable || c.now.Raw < c.getVoteTime(message.Position) {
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

func (c *Core) handleVoteResponse(message *Message) {
	if c.election.isCandidate && !message.IsRejected && message.RequestTerm == c.state.Term && message.Position == c.log.getLastPosition() {
		c.election.votes.addNode(message.From, c.now.Raw)
	}
}
