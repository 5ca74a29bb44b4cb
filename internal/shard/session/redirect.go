package session

import (
	"fmt"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// GuessDelay precedes a redirect to a node that is not known to lead. Some clients follow redirects
// without a pause or a limit.
const GuessDelay = 100 * time.Millisecond

// AppendRedirect appends a MOVED reply, and counts it.
func (g *Group) AppendRedirect(output []byte, keySlot int, address string) []byte {
	g.Counters.Redirects++
	return resp.AppendError(output, fmt.Sprintf("MOVED %d %s", keySlot, address))
}

// redirectOrHold handles the head request, which this node cannot execute now and which is in no log.
// It reports whether the request was answered.
func (s *Session) redirectOrHold() bool {
	g, r := s.group, s.queue.head
	route, now := g.Replica.GetRoute(), s.group.Host.Now()
	heldTime := s.getHeldTime(r, now)
	timeout := g.RequestTimeout
	target := g.Host.FindOtherLeader(route)
	isPeerBetter := s.isPeerBetter(route)
	if s.mustAvoidRedirectCycle() && route.IsLeaderSilent && route.ReportedLeader == raft.None && target == g.leaders.address {
		target = "" // That leader may be cut off, and guess this node.
	}
	if target != "" || isPeerBetter {
		target = s.keepPipelineTarget(target)
	}
	if target == "" && isPeerBetter && heldTime >= min(GuessDelay, timeout) {
		target = s.chooseGuess(now)
	}
	switch {
	// A keyless read is held like a read without a leader, unless this node will not be able to answer it.
	case target != "" && r.command.IsKeyless && (isPeerBetter || g.isRemoved || r.sequence <= s.redirectedSequence || heldTime >= timeout):
		s.refuseHead(fmt.Sprintf("CLUSTERDOWN node %d cannot read shard %d: send the command to %s", g.ID, g.Shard, target))
	case s.library.SplitsAtSelfRedirect && !r.command.IsKeyless && g.mayHaveRedirected(target):
		s.refuseHead(fmt.Sprintf("TRYAGAIN the leadership of shard %d has just returned to %s", g.Shard, target))
	case target != "" && s.mayBeLastWatchAttempt():
		s.refuseHead(fmt.Sprintf("TRYAGAIN node %d has just started, and does not lead shard %d", g.ID, g.Shard))
	case target != "" && !r.command.IsKeyless:
		s.redirectHead(target)
	case route.Substitute == g.ID && r.isWrite() && s.lastReadSequence > r.sequence:
		s.refuseHead(fmt.Sprintf("TRYAGAIN the leader of shard %d is unreachable, and holding this write would delay the read behind it", g.Shard))
	case heldTime < timeout:
		s.holdHead(!r.isWrite() && route.Leader == g.ID && (!s.MayUseLease() || g.Replica.HasPendingEntries()))
		return false
	case route.Leader == g.ID:
		s.refuseHead(fmt.Sprintf("TRYAGAIN the leader of shard %d could not confirm its leadership within request_timeout %v", g.Shard, timeout))
	case route.Substitute == g.ID: // After CLUSTERDOWN, some clients suspend their reads too.
		s.refuseHead(fmt.Sprintf("TRYAGAIN the leader of shard %d was unreachable for request_timeout %v", g.Shard, timeout))
	default:
		s.refuseHead(fmt.Sprintf("CLUSTERDOWN shard %d had no leader within request_timeout %v", g.Shard, timeout))
	}
	return true
}

// isPeerBetter reports whether any peer is more likely to answer the head request. The followers of an isolated
// leader answer the reads that it cannot confirm.
func (s *Session) isPeerBetter(route replica.Route) bool {
	if s.mustAvoidRedirectCycle() {
		// Only the last leader guesses, because slot maps name it. Until it is cut off, its followers may redirect to it.
		return route.IsCutOff && s.group.leaders.address == s.group.Address
	}
	return route.IsCutOff || route.IsIsolated && route.Leader == s.group.ID && !s.queue.head.isWrite()
}

func (s *Session) mustAvoidRedirectCycle() bool {
	return s.library.IgnoresLastWatchRedirect && s.queue.head.command.IsWatch
}

// reconnectTime bounds the time from the start of a node until go-redis, which probes it once a second, sends it requests again.
const reconnectTime = 2 * time.Second

// mayBeLastWatchAttempt reports whether the client may have spent the other attempts of the head request while this node was down.
func (s *Session) mayBeLastWatchAttempt() bool {
	if !s.mustAvoidRedirectCycle() || s.queue.head.arrivalTime.Sub(0) >= reconnectTime {
		return false
	}
	_, hasLed := s.group.leaders.endTimes[s.group.Address]
	return !hasLed
}

func (s *Session) redirectHead(address string) {
	r, mustTruncate := s.queue.head, s.mustTruncate(address)
	if s.isHeadOrdered() {
		// The writes behind a read must keep the error of the requests before it.
		if !r.isWrite() && s.refusal.isActive && s.refusal.address == "" && s.isInRefusedPipeline(r) {
			s.recordRefusal("")
			s.refusal.hasRedirectedRead = true
		} else {
			s.recordRefusal(address)
		}
		s.redirectedSequence = s.queue.lastSequence
	}
	if s.admitRedirect() {
		s.answerHead(s.group.AppendRedirect(*s.output, r.slot, address))
		s.isRedirectedSinceRoleChange = true
	} else {
		s.setCloseTimeout(maxCloseDelay) // Only a new connection can redirect this key again.
		s.failHead(dependentRequestMessage)
	}
	if mustTruncate {
		s.truncatePipeline()
	}
}

// chooseGuess keeps one guess for GuessDelay, so that a client resends a pipeline to one node, in order.
func (s *Session) chooseGuess(now clock.Instant) string {
	if now.Sub(s.guessTime) >= GuessDelay {
		s.guessedAddress, s.guessTime = s.group.Host.GuessLeader(), now
		// The previous leader may have missed its replacement, and guess this node.
		if s.mustAvoidRedirectCycle() && s.guessedAddress == s.group.leaders.previousAddress {
			s.guessedAddress = s.group.Host.GuessLeader()
		}
	}
	return s.guessedAddress
}

// isGuess reports whether address came from chooseGuess, and is still not known to lead.
func (s *Session) isGuess(address string) bool {
	return address != "" && address == s.guessedAddress && address != s.group.Host.FindOtherLeader(s.group.Replica.GetRoute())
}

// refuseHead answers the head request, which was not executed, with a retryable error.
func (s *Session) refuseHead(message string) {
	if s.isHeadOrdered() {
		s.recordRefusal("")
		s.refusal.code, _, _ = strings.Cut(message, " ")
	}
	s.failHead(message)
}
