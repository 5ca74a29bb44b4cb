package service

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// leaderState counts the acknowledgements of a grant whose node has named targets. The node closes
// the grant before it stops counting any of them, so each result here is one that its core could have computed.
type leaderState struct {
	// quorum is 0 until the first submission with targets.
	quorum int
	// followers is indexed by slot. The leader's own element, and that of a member that was never a target, stays zero.
	followers    []follower
	sharedCommit *grant.Commit
	// round is the newest that the node has submitted, and confirmedRound the newest that a majority has answered.
	round, confirmedRound raft.Round
}

type follower struct {
	raft.Target
	raft.ServiceProgress
	// isRefusing is true from a refusal until the node names the follower again.
	isRefusing      bool
	announcedCommit raft.Index
	readerRound     grant.ReaderRound
}

// forwardSubmission needs no check of the grant, because the message holds only what the node could have sent itself.
func (s *Service) forwardSubmission(g *openGrant, submission *raft.Submission, encodedEntries []byte) {
	state := &g.leader
	state.quorum, state.round = submission.Quorum, max(state.round, submission.Round)
	for _, target := range submission.Targets {
		for target.Slot >= len(state.followers) {
			state.followers = append(state.followers, follower{})
		}
		receiver := &state.followers[target.Slot]
		if receiver.Grant != target.Grant || receiver.isRefusing {
			receiver.Target, receiver.isRefusing, receiver.announcedCommit = target, false, 0
		}
		s.sendOrRefuse(g, receiver, encodedEntries)
	}
}

func (s *Service) sendOrRefuse(g *openGrant, receiver *follower, encodedEntries []byte) {
	if s.options.Network.IsConnected(receiver.Node) {
		s.sendAppend(g, receiver, encodedEntries)
	} else {
		// Behind a firewall, each new attempt of the route would otherwise cost its timeout.
		s.receiveAnswer(receiver.Node, &grant.Message{Kind: grant.MessageRefusal, LeaderGrant: g.terms.ID, FollowerGrant: receiver.Grant, Slot: receiver.Slot})
	}
}

func (s *Service) sendAppend(g *openGrant, receiver *follower, encodedEntries []byte) {
	receiver.announcedCommit = g.leader.sharedCommit.LoadIndex()
	s.sendMessage(g.terms.Node, receiver.Node, &grant.Message{
		Kind: grant.MessageAppend, LeaderGrant: g.terms.ID, FollowerGrant: receiver.Grant, Slot: receiver.Slot,
		Round: g.leader.round, ReaderRound: g.leader.sharedCommit.Rounds.GetSentRound(),
		Commit: receiver.announcedCommit, CommitAck: g.commitAck, EncodedEntries: encodedEntries,
	})
}

func (s *Service) receiveAnswer(from raft.NodeID, message *grant.Message) {
	g := s.grantsByID[message.LeaderGrant]
	if g == nil || message.Slot >= len(g.leader.followers) {
		return
	}
	sender := &g.leader.followers[message.Slot]
	if sender.Node != from || sender.Grant != message.FollowerGrant {
		return
	}
	if message.Kind == grant.MessageRefusal && !sender.isRefusing {
		sender.isRefusing, g.needsWake = true, true
		sender.RefusalCount++
	}
	sender.Match, sender.CommitAck = max(sender.Match, message.Match), max(sender.CommitAck, message.CommitAck)
	sender.Round, sender.readerRound = max(sender.Round, message.Round), max(sender.readerRound, message.ReaderRound)
	g.segment.RaiseFollower(message.Slot, &sender.ServiceProgress)
	// The node sets the wake mode before it reads the progress, so this load must follow the stores.
	g.needsWake = g.needsWake || g.segment.GetWakeMode() == raft.WakeOnProgress
	s.markChanged(g)
}

func (s *Service) flushLeader(g *openGrant) (isOpen bool) {
	state, ownMatch := &g.leader, g.syncedIndex
	if defect.ServiceCountsUnsynced {
		ownMatch = g.lastIndex
	}
	// The entries from StartIndex on are of the granted term.
	if index := computeQuorumValue(state, ownMatch, func(f *follower) raft.Index { return f.Match }); index >= g.terms.StartIndex {
		g.commit = max(g.commit, min(index, g.lastIndex))
	}
	if !s.publishCommit(g, g.commit) {
		return false
	}
	if g.commit > state.sharedCommit.LoadIndex() {
		g.markCommitted(g.commit)
		state.sharedCommit.StoreIndex(g.commit)
	}
	rounds := &state.sharedCommit.Rounds
	if rounds.ConfirmRound(computeQuorumValue(state, rounds.GetSentRound(), func(f *follower) grant.ReaderRound { return f.readerRound })) {
		s.statistics.ReaderRoundCount++
	}
	beginsRound := rounds.BeginRound()
	for index := range state.followers {
		if receiver := &state.followers[index]; receiver.Node != raft.None && !receiver.isRefusing && (beginsRound || receiver.announcedCommit < g.commit) {
			s.sendAppend(g, receiver, nil)
		}
	}
	confirmed := min(g.commit, computeQuorumValue(state, g.commitAck, func(f *follower) raft.Index { return f.CommitAck }))
	confirmedRound := computeQuorumValue(state, state.round, func(f *follower) raft.Round { return f.Round })
	g.needsWake = g.needsWake || confirmed > g.confirmed || confirmedRound > state.confirmedRound
	g.confirmed, state.confirmedRound = max(g.confirmed, confirmed), confirmedRound
	return true
}

// computeQuorumValue returns the highest value that a majority has reached.
func computeQuorumValue[T raft.Index | raft.Round | grant.ReaderRound](state *leaderState, own T, getValue func(*follower) T) T {
	var buffer [raft.MaxMemberCount + 1]T
	values := append(buffer[:0], own)
	for index := range state.followers {
		values = append(values, getValue(&state.followers[index]))
	}
	if len(values) < state.quorum {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-state.quorum]
}
