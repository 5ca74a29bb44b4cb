package raft

import (
	"cmp"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Random delays cannot prevent split votes when a round trip is as long as the backoff. So the nodes that
// ask for pre-votes are totally ordered, and a node grants no pre-vote, not even to itself, while one that
// precedes the requester is asking. Only a node that a majority is able to elect blocks the others.

// Intervals, as divisors of the current election timeout.
const (
	// requesterTimeoutDivisor gives the time after its last request for which a node counts as asking.
	requesterTimeoutDivisor = 20
	// supportTimeoutDivisor gives the time for which the answer to a probe counts. It exceeds a round trip under F1.
	supportTimeoutDivisor = 5
	// slowRoundTripDivisor gives the longest round trip of a fast requester. Its pre-vote, vote, takeover and first
	// write take six round trips, and the promises leave them one election timeout. It also exceeds a round trip under F1.
	slowRoundTripDivisor = 6
)

// Precedence orders the senders of pre-vote requests with equal logs; higher is first. The sender states
// it, so the order is the same on nodes that disagree about the ranking.
type Precedence uint8

const (
	// unknownPrecedence is that of the zero requester, which blocks no node.
	unknownPrecedence Precedence = 0
	// unelectablePrecedence is refused, so a node states its precedence for a round trip before it campaigns.
	unelectablePrecedence Precedence = 1
	// A sender whose round trip to a majority exceeds the limit of slowRoundTripDivisor subtracts slowPrecedenceOffset.
	// It then follows every faster sender, whatever its log.
	slowPrecedenceOffset Precedence = 128
	successorPrecedence  Precedence = math.MaxUint8
)

// preVoteRequester is a node that asks for pre-votes.
type preVoteRequester struct {
	id         NodeID
	position   Position
	precedence Precedence
	// requestTime is when its last request arrived, and requestTerm is the term in which it was sent.
	requestTime clock.Instant
	requestTerm Term
}

func (a preVoteRequester) isSlow() bool {
	return a.isElectable() && a.precedence < slowPrecedenceOffset
}

func (a preVoteRequester) isAheadOf(b preVoteRequester) bool {
	if a.isSlow() != b.isSlow() && a.isElectable() && b.isElectable() {
		return b.isSlow()
	}
	if a.position != b.position {
		return b.position.IsBefore(a.position)
	}
	return cmp.Or(cmp.Compare(a.precedence, b.precedence), cmp.Compare(b.id, a.id)) > 0
}

func (a preVoteRequester) isElectable() bool {
	return a.precedence != unknownPrecedence && a.precedence != unelectablePrecedence
}

// isBlocking reports whether b must wait for a.
func (a preVoteRequester) isBlocking(b preVoteRequester) bool {
	return a.isElectable() && a.id != b.id && a.isAheadOf(b)
}

// canSupportRequesters is false while this node would vote for no log, whatever time passes. A requester
// that counted on it would block the others without being able to win.
func (c *Core) canSupportRequesters() bool {
	voteTime := max(c.getVoteTime(Position{Index: math.MaxInt64, Term: math.MaxInt64}), c.election.votedUntil)
	isWaitEndless := voteTime == clock.Never || c.clockStop.isActive && c.now.Raw < voteTime
	return c.canSyncVote() && !isWaitEndless
}

// recordSupport notes whether the sender of answer could vote for this node once its timeouts have passed.
func (c *Core) recordSupport(answer *Message) {
	response := answer.ProbeResponse
	if c.election.peerLogs == nil {
		c.election.peerLogs = map[NodeID]Position{}
	}
	c.election.peerLogs[answer.From] = response.Last
	isRefused := (response.IsRecovering && !defect.WipedNodeVotes) || response.CannotVote || c.log.getLastPosition().IsBefore(pickNewer(response.Last, response.Committed))
	roundTrip := c.now.Raw.Sub(cmp.Or(response.SendTime, c.now.Raw))
	c.setSignal(answer.From, signalCanVote, !isRefused)
	c.setSignal(answer.From, signalCanVoteQuickly, !isRefused && roundTrip <= c.scaleCurrentTimeout(slowRoundTripDivisor))
}

// checkSupport reports whether a majority could vote for this node, and whether that is known, which
// requires that the first probes have had time to be answered.
func (c *Core) checkSupport() (hasSupport, isKnown bool) {
	since := c.now.Raw.Add(-c.scaleCurrentTimeout(supportTimeoutDivisor))
	return c.hasQuorumSignal(signalCanVote, since), c.contact.probingSince < since
}

func (c *Core) describeOwnRequester() preVoteRequester {
	own := preVoteRequester{id: c.config.ID, position: c.log.getLastPosition()}
	hasSupport, isKnown := c.checkSupport()
	switch {
	case isKnown && !hasSupport:
		own.precedence = unelectablePrecedence
	case c.election.isSuccessor:
		own.precedence = successorPrecedence
	default:
		own.precedence = successorPrecedence - 1 - Precedence(c.computeRank())
	}
	if hasSupport && !c.hasQuorumSignal(signalCanVoteQuickly, c.now.Raw.Add(-c.scaleCurrentTimeout(supportTimeoutDivisor))) {
		own.precedence -= slowPrecedenceOffset
	}
	return own
}

// recordRequester keeps the first in the order among the peers that are asking.
func (c *Core) recordRequester(requester preVoteRequester) {
	if !c.isBlockedByPeer(requester) && (requester.isElectable() || requester.id == c.election.firstRequester.id) {
		c.election.firstRequester = requester
	}
}

// isBlockedByPeer is false while the clocks stand still, because no request would ever expire.
func (c *Core) isBlockedByPeer(requester preVoteRequester) bool {
	first := c.election.firstRequester
	return first.isBlocking(requester) && !c.clockStop.isActive && c.now.Raw.Sub(first.requestTime) < c.scaleCurrentTimeout(requesterTimeoutDivisor)
}

// isBlockedByFasterPeer reports whether this node's round trips are slow or fail, while an electable peer with fast ones is asking.
func (c *Core) isBlockedByFasterPeer() bool {
	own := c.describeOwnRequester()
	return (own.isSlow() || !own.isElectable()) && !c.election.firstRequester.isSlow() && c.isBlockedByPeer(own)
}

// isVoteReserved reports whether a peer that precedes the sender of request may be about to campaign for
// request.Term, in which this node has not voted. Any message may already have raised this node to that term.
func (c *Core) isVoteReserved(request *Message) bool {
	isVoteUnused := request.Term > c.state.Term || request.Term == c.state.Term && c.state.Vote == None
	candidate := preVoteRequester{id: request.From, position: request.Vote.Last, precedence: request.Vote.Precedence}
	return isVoteUnused && c.election.firstRequester.requestTerm < request.Term && c.isBlockedByPeer(candidate)
}

// isFirstRequester reports whether requester may be electable, and neither a peer nor this node precedes it.
func (c *Core) isFirstRequester(requester preVoteRequester) bool {
	isBlockedBySelf := c.election.isPreVoting && c.describeOwnRequester().isBlocking(requester)
	return requester.precedence != unelectablePrecedence && !isBlockedBySelf && !c.isBlockedByPeer(requester)
}
