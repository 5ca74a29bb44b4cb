package server

import (
	"cmp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// findOtherLeader returns the leader of this node's shard, or its substitute, if it is known and is another node.
func (s *NodeServer) findOtherLeader(route replica.Route) *endpoint {
	if s.sessions.IsRemoved() {
		return s.chooseFromHint(s.self.shard)
	}
	leaderID, table := route.Leader, s.options.Hints.GetTable()
	if hint := table.GetHint(s.self.shard); hint.GetTerm() > route.Term && leaderID != s.self.id {
		leaderID = hint.Leader
	}
	if route.IsLeaderSilent {
		leaderID = cmp.Or(route.Substitute, table.GetSubstitution(s.self.shard).Substitute, route.ReportedLeader, leaderID)
	}
	if leaderID == s.self.id {
		return nil
	}
	return s.directory.findMember(s.self.shard, leaderID)
}

// chooseMaster returns the node that the slot map and redirects name for shard. If no leader is known, it
// is a member that will hold or redirect the request.
func (s *NodeServer) chooseMaster(shard int) *endpoint {
	if shard == s.self.shard {
		return cmp.Or(s.findOtherLeader(s.replica.GetRoute()), s.self)
	}
	return s.chooseFromHint(shard)
}

func (s *NodeServer) chooseFromHint(shard int) *endpoint {
	table := s.options.Hints.GetTable()
	masterID := cmp.Or(table.GetSubstitution(shard).Substitute, table.GetHint(shard).Leader)
	return cmp.Or(s.directory.findMember(shard, masterID), s.directory.shards[shard][0])
}

// guessLeader returns the other nodes of this shard in rotation, or nil if there is none.
func (s *NodeServer) guessLeader() *endpoint {
	members := s.directory.shards[s.self.shard]
	if len(members) == 1 {
		return nil
	}
	s.guessCount++
	s.hasGuessed = true
	return members[(slices.Index(members, s.self)+1+s.guessCount%(len(members)-1))%len(members)]
}
