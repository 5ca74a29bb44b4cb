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
func (e *election) canSupportRequesters() bool {
	voteTime := max(e.getVoteTime(Position{Index: math.MaxInt64, Term: math.MaxInt64}), e.votedUntil)
	isWaitEndless := voteTime == clock.Never || e.clockStop.isActive && e.now.Raw < voteTime
	return e.canSyncVote() && !isWaitEndless
}

// recordSupport notes whether the sender of answer could vote for this node once its timeouts have passed.
func (e *election) recordSupport(answer *Message) {
	response := answer.ProbeResponse
	if e.peerLogs == nil {
		e.peerLogs = map[NodeID]Position{}
	}
	e.peerLogs[answer.From] = response.Last
	isRefused := (response.IsRecovering && !defect.WipedNodeVotes) || response.CannotVote || e.log.getLastPosition().IsBefore(pickNewer(response.Last, response.Committed))
	roundTrip := e.now.Raw.Sub(cmp.Or(response.SendTime, e.now.Raw))
	e.setSignal(answer.From, signalCanVote, !isRefused)
	e.setSignal(answer.From, signalCanVoteQuickly, !isRefused && roundTrip <= e.scaleCurrentTimeout(slowRoundTripDivisor))
}

// checkSupport reports whether a majority could vote for this node, and whether that is known, which
// requires that the first probes have had time to be answered.
func (e *election) checkSupport() (hasSupport, isKnown bool) {
	since := e.now.Raw.Add(-e.scaleCurrentTimeout(supportTimeoutDivisor))
	return e.hasQuorumSignal(signalCanVote, since), e.host.isProbingSince(since)
}

func (e *election) describeOwnRequester() preVoteRequester {
	own := preVoteRequester{id: e.config.ID, position: e.log.getLastPosition()}
	hasSupport, isKnown := e.checkSupport()
	switch {
	case isKnown && !hasSupport:
		own.precedence = unelectablePrecedence
	case e.isSuccessor:
		own.precedence = successorPrecedence
	default:
		own.precedence = successorPrecedence - 1 - Precedence(e.computeRank())
	}
	if hasSupport && !e.hasQuorumSignal(signalCanVoteQuickly, e.now.Raw.Add(-e.scaleCurrentTimeout(supportTimeoutDivisor))) {
		own.precedence -= slowPrecedenceOffset
	}
	return own
}

// recordRequester keeps the first in the order among the peers that are asking.
func (e *election) recordRequester(requester preVoteRequester) {
	if !e.isBlockedByPeer(requester) && (requester.isElectable() || requester.id == e.firstRequester.id) {
		e.firstRequester = requester
	}
}

// isBlockedByPeer is false while the clocks stand still, because no request would ever expire.
func (e *election) isBlockedByPeer(requester preVoteRequester) bool {
	first := e.firstRequester
	return first.isBlocking(requester) && !e.clockStop.isActive && e.now.Raw.Sub(first.requestTime) < e.scaleCurrentTimeout(requesterTimeoutDivisor)
}

// isBlockedByFasterPeer reports whether this node's round trips are slow or fail, while an electable peer with fast ones is asking.
func (e *election) isBlockedByFasterPeer() bool {
	own := e.describeOwnRequester()
	return (own.isSlow() || !own.isElectable()) && !e.firstRequester.isSlow() && e.isBlockedByPeer(own)
}

// isVoteReserved reports whether a peer that precedes the sender of request may be about to campaign for
// request.Term, in which this node has not voted. Any message may already have raised this node to that term.
func (e *election) isVoteReserved(request *Message) bool {
	isVoteUnused := request.Term > e.state.Term || request.Term == e.state.Term && e.state.Vote == None
	candidate := preVoteRequester{id: request.From, position: request.Vote.Last, precedence: request.Vote.Precedence}
	return isVoteUnused && e.firstRequester.requestTerm < request.Term && e.isBlockedByPeer(candidate)
}

// isFirstRequester reports whether requester may be electable, and neither a peer nor this node precedes it.
func (e *election) isFirstRequester(requester preVoteRequester) bool {
	isBlockedBySelf := e.isPreVoting && e.describeOwnRequester().isBlocking(requester)
	return requester.precedence != unelectablePrecedence && !isBlockedBySelf && !e.isBlockedByPeer(requester)
}
