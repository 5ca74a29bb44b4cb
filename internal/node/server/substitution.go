package server

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// minPublishInterval bounds the floods of two nodes that disagree about an outage.
const minPublishInterval = 200 * time.Millisecond

// substitutionPublisher is the state of publishSubstitution.
type substitutionPublisher struct {
	// isSettled is true if there is nothing to publish until the route or checkedVersion of the hints changes.
	// If isPublisher is true, the unreachable nodes are also checked at intervals, last at checkTime.
	isSettled, isPublisher bool
	checkedVersion         uint64
	checkTime, publishTime time.Time
}

// publishSubstitution corrects the hints about this shard, if this node is its substitute or a leader that
// a majority hears. It needs no timer, because both send several messages a second.
func (s *NodeServer) publishSubstitution() {
	state, gossip := &s.publisher, s.options.Hints
	isUnchanged := state.isSettled && state.checkedVersion == gossip.GetTable().GetVersion()
	if isUnchanged && (!state.isPublisher || time.Since(state.checkTime) < minPublishInterval) || time.Since(state.publishTime) < minPublishInterval {
		return
	}
	route := s.replica.GetRoute()
	isHintPending := s.correctLeaderHint(route)
	hint, published := gossip.GetTable().GetHint(s.self.shard), gossip.GetTable().GetSubstitution(s.self.shard)
	isSubstitute := route.Substitute == s.self.id
	isLeader := route.Leader == s.self.id && !route.IsIsolated && (route.Term >= hint.GetTerm() || hint.Leader == s.self.id)
	if state.isPublisher = isSubstitute || isLeader; state.isPublisher {
		state.checkTime = time.Now()
		if unreachable := s.replica.ListUnreachable(); published.Substitute != route.Substitute || !slices.Equal(published.Unreachable, unreachable) {
			if state.publishTime = state.checkTime; isSubstitute {
				gossip.PublishSubstitution(s.self.shard, hints.Substitution{Substitute: s.self.id, Unreachable: unreachable})
			} else {
				gossip.PublishFailedFollowers(s.self.shard, s.self.id, unreachable)
			}
		}
	}
	state.isSettled, state.checkedVersion = !isHintPending, gossip.GetTable().GetVersion()
}

// correctLeaderHint reports whether this node leads although a hint of its term or a later one names another. It is then
// deposed, unless it holds a lease, in which case it replaces that hint of another history (journal/leader-hints.md).
func (s *NodeServer) correctLeaderHint(route replica.Route) bool {
	hint := s.options.Hints.GetTable().GetHint(s.self.shard)
	if route.Leader != s.self.id || hint.Leader == s.self.id || hint.GetTerm() < route.Term || hint.GetTerm().GetEpoch() != route.Term.GetEpoch() {
		return false
	}
	if s.publisher.publishTime = time.Now(); s.replica.GetStatus().LeaseRemaining > 0 {
		s.options.Hints.PublishLeader(s.self.shard, s.self.id, hint.GetTerm()+1)
	}
	return true
}
