package raft

import (
	"time"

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

// electionHost is what an election needs of the Core.
type electionHost interface {
	IsLeader() bool
	adoptTerm(term Term)
	becomeLeader(result electionResult)
	isProbingSince(since clock.Instant) bool
	sendMessage(message Message)
}

// election is the state of a node's campaign and of its votes. A candidate that starts a new
// pre-vote remains a candidate, and counts votes until its term changes.
type election struct {
	*localNode
	host    electionHost
	restart *restartGuard

	// formerVoterDeadline, unless nil, ends the wait of awaitFormerVoters.
	formerVoterDeadline *clock.Instant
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
	// withheldVote, unless nil, is the log for which this node has voted early (restart_wait.go).
	withheldVote *Position
}

// electionResult describes an election that this node has won.
type electionResult struct {
	// duration runs from the start of the candidacy.
	duration     time.Duration
	isUnverified bool
	peerLogs     map[NodeID]Position
}

func (e *election) hasCandidacy() bool { return e.isCandidate }
func (e *election) mayCampaign() bool  { return !e.isDisabled }

// withdrawCandidacy follows a change of the log, because the votes were granted for its earlier end.
func (e *election) withdrawCandidacy() { e.isCandidate = false }
func (c *Core) withdrawCandidacy()     { c.election.withdrawCandidacy() }

// dropPendingGrant keeps a vote that is not durable yet from being sent.
func (e *election) dropPendingGrant() { e.pendingGrant.To = None }

// resendRequests makes the unanswered requests due at once.
func (e *election) resendRequests() { e.resendTime = 0 }

func (e *election) resetForTerm() {
	e.preVotes, e.votes, e.resendTime, e.termGap = e.preVotes[:0], e.votes[:0], 0, 0
	e.isCandidate, e.pendingGrant.To, e.withheldVote = false, None, nil
}

// cancelCampaign ends the campaign and clears the waits, because a leader exists.
func (e *election) cancelCampaign() {
	if e.withheldVote != nil {
		e.pendingGrant.To, e.withheldVote = None, nil
	}
	e.isPreVoting, e.isCandidate, e.isSuccessor, e.isSyncingVote = false, false, false, false
	e.waitUntil, e.votedUntil, e.isBlockingCandidate, e.peerLogs = 0, 0, false, nil
}

// DisableCampaigns keeps this node from becoming the leader again. It still votes.
func (c *Core) DisableCampaigns() { c.election.disableCampaigns() }

func (e *election) disableCampaigns() { e.isDisabled, e.isCandidate = true, false }

func (n *localNode) getResendInterval() time.Duration { return n.scaleCurrentTimeout(resendDivisor) }
