package service

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// followerState describes the last append that a grant has received. It is zero before the first.
type followerState struct {
	leader      raft.NodeID
	leaderGrant grant.ID
	slot        int
	round       raft.Round
	readerRound grant.ReaderRound
	isAckDue    bool
}

func (s *Service) receiveAppend(from, to raft.NodeID, message *grant.Message) {
	g := s.grantsByID[message.FollowerGrant]
	if g == nil || g.terms.Node != to || g.leader.quorum != 0 {
		s.refuseAppend(from, to, message)
		return
	}
	endIndex, err := s.addEntries(g, message.EncodedEntries)
	if err != nil {
		if s.refuseAppend(from, to, message); !errors.Is(err, errGap) {
			s.refuseGrant(g, err)
		}
		return
	}
	// New entries are acknowledged once, after their sync. Neither a commit nor a round waits for that.
	state := &g.follower
	isAckDue := state.isAckDue || endIndex <= g.syncedIndex || message.Round > state.round || min(message.Commit, g.syncedIndex) > g.commitAck
	*state = followerState{from, message.LeaderGrant, message.Slot, max(state.round, message.Round), message.ReaderRound, isAckDue}
	g.commit = max(g.commit, message.Commit)
	g.segment.LeaderAck.RaisePosition(uint64(message.CommitAck))
	s.markChanged(g)
}

func (s *Service) refuseAppend(from, to raft.NodeID, message *grant.Message) {
	s.statistics.RefusalCount++
	s.sendMessage(to, from, &grant.Message{Kind: grant.MessageRefusal, LeaderGrant: message.LeaderGrant, FollowerGrant: message.FollowerGrant, Slot: message.Slot})
}

// refuseUnanswered spares the leader the timeout of its route if g ends before it has answered an append.
func (s *Service) refuseUnanswered(g *openGrant) {
	if state := &g.follower; state.leader != raft.None && (state.isAckDue || g.syncedIndex < g.lastIndex) {
		s.refuseAppend(state.leader, g.terms.Node, &grant.Message{LeaderGrant: state.leaderGrant, FollowerGrant: g.terms.ID, Slot: state.slot})
	}
}

func (s *Service) flushFollower(g *openGrant) (isOpen bool) {
	state, match := &g.follower, g.syncedIndex
	if defect.ServiceAcksBeforeSync {
		state.isAckDue, match = true, g.lastIndex
	}
	if !state.isAckDue || state.leader == raft.None {
		return true
	}
	if !s.publishCommit(g, min(g.commit, g.syncedIndex)) {
		return false
	}
	state.isAckDue = false
	s.sendMessage(g.terms.Node, state.leader, &grant.Message{
		Kind: grant.MessageAck, LeaderGrant: state.leaderGrant, FollowerGrant: g.terms.ID, Slot: state.slot,
		Round: state.round, ReaderRound: state.readerRound, Match: match, CommitAck: g.commitAck,
	})
	return true
}
