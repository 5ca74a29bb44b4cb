package server

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// minPublishInterval bounds the floods of two nodes that disagree about an outage.
const minPublishInterval = 200 * time.Millisecond

// substitutionPublisher is the state of publishSubstitution.
type substitutionPublisher struct {
	// isSettled is true if there is nothing to publish until the route or checkedVersion of the hints changes.
	isSettled      bool
	checkedVersion uint64
	publishTime    time.Time
}

// publishSubstitution corrects the hints about this shard, if this node is its substitute or a leader that
// a majority hears. It needs no timer, because both send several messages a second.
func (s *Server) publishSubstitution() {
	state, gossip := &s.publisher, s.options.Hints
	if state.isSettled && state.checkedVersion == gossip.GetTable().GetVersion() || time.Since(state.publishTime) < minPublishInterval {
		return
	}
	route, published := s.replica.GetRoute(), gossip.GetTable().GetSubstitution(s.self.shard)
	if route.Substitute == s.self.id {
		state.publishTime = time.Now()
		if unreachable := s.replica.ListUnreachable(); published.Substitute != s.self.id || !slices.Equal(published.Unreachable, unreachable) {
			gossip.PublishSubstitution(s.self.shard, hints.Substitution{Substitute: s.self.id, Unreachable: unreachable})
		}
	} else if route.Leader == s.self.id && !route.IsIsolated && published.Substitute != raft.None {
		state.publishTime = time.Now()
		gossip.WithdrawSubstitution(s.self.shard, s.self.id)
	}
	state.isSettled, state.checkedVersion = route.Substitute != s.self.id, gossip.GetTable().GetVersion()
}
