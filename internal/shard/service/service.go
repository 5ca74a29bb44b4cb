// Package service is the deterministic part of the machine service. It syncs the entries of all open grants to one shared
// log, replicates them between machines, and counts the acknowledgements. It has no clock, and never truncates or resends:
// it closes a grant or refuses a message on anything unexpected, and leaves the decision to the nodes (journal/machine-service.md).
//
// The host passes in any number of inputs: AcceptGrant, CollectRecords, ReceiveMessage, SubmitWrite, AddCommitRecords and FinishBatch.
// It then calls SequenceWrites and FlushOutput, and BeginBatch whenever it chooses.
package service

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Grantor is the node process behind one grant.
type Grantor interface {
	// IsAlive is false before another process can lock the node's directory.
	IsAlive() bool
	WakeNode()
	// ReleaseMemory is the last call.
	ReleaseMemory()
}

// Network connects the services of different machines.
type Network interface {
	// Send copies message, and passes it to ReceiveMessage on the machine of the node to. It may lose, delay, repeat or
	// reorder it, and must apply the injected faults of the link between the two nodes. It must not call the Service.
	Send(from, to raft.NodeID, message []byte)
	// IsConnected is false if Send is known to lose every message for the node to.
	IsConnected(to raft.NodeID) bool
}

// Options configures a Service.
type Options struct {
	Log     *storage.SharedLog
	Network Network
	// Commits is shared with the readers of the leaders' memory.
	Commits *grant.CommitTable
	// FinishWrite returns an argument of SubmitWrite. It must not call the Service.
	FinishWrite func(*Write)
	// UpdateAlarm, unless nil, is the last step of FlushOutput. It calls UpdateStorageDeadline.
	UpdateAlarm func()
	Logger      *slog.Logger
}

// Statistics counts the work of a Service.
type Statistics struct {
	OpenGrantCount                                           int
	AcceptedGrantCount, RecordCount, RefusalCount, WakeCount uint64
	// ReaderRoundCount rises when FlushOutput confirms a grant.ReaderRound.
	ReaderRoundCount uint64
	// SequencedWriteCount writes were appended, and ReturnedWriteCount finished without a reply.
	SequencedWriteCount, ReturnedWriteCount uint64
}

// Service is not safe for concurrent use.
type Service struct {
	options Options
	// grants is in the order of acceptance, and grantsByID indexes it.
	grants     []*openGrant
	grantsByID map[grant.ID]*openGrant
	// members holds the only node of each shard that may use the log, whose loss then costs a shard one replica.
	members map[int]*member
	// changed lists the grants that FlushOutput must visit.
	changed []*openGrant
	// sequencing lists the grants that have writes.
	sequencing []*openGrant
	// added holds the records for the next batch, and writing those of the batch in flight.
	added, writing recordQueue
	// hasCommitRecords is true if the next batch holds a result of AddCommitRecords.
	hasUnstoredCommits, hasCommitRecords bool
	deadlines                            storageDeadlines
	statistics                           Statistics

	// The remaining fields only save allocations.
	submission                                      raft.Submission
	entries                                         []raft.Entry
	command                                         kv.Command
	input, output, entryData, encodedEntry, results []byte
}

type member struct {
	node       raft.NodeID
	commitSlot int
	newest     *openGrant
}

type openGrant struct {
	terms      grant.Terms
	segment    *grant.Segment
	grantor    Grantor
	commitSlot int

	// lastIndex is the last entry that was added to the log, syncedIndex the last that was published,
	// and submittedIndex the last that the node has submitted.
	lastIndex, syncedIndex, submittedIndex raft.Index
	// commit and confirmed may exceed lastIndex. commitAck is the last synced index whose commit was published.
	commit, confirmed, commitAck raft.Index
	// storedCommit is the newest Record.CommitAck that was added to the log.
	storedCommit raft.Index

	isChanged, needsWake, hasEnded bool

	consumption consumption
	follower    followerState
	leader      leaderState
	sequencer   sequencer
}

// New returns a service without grants.
func New(options Options) *Service {
	return &Service{options: options, grantsByID: map[grant.ID]*openGrant{}, members: map[int]*member{}, deadlines: storageDeadlines{clock.Never, clock.Never, clock.Never}}
}

// GetStatistics returns the current counts.
func (s *Service) GetStatistics() Statistics {
	s.statistics.OpenGrantCount = len(s.grantsByID)
	return s.statistics
}

// AcceptGrant starts to serve a grant, or ends it.
func (s *Service) AcceptGrant(terms grant.Terms, segment *grant.Segment, grantor Grantor) {
	if err := s.checkTerms(&terms); err != nil {
		s.options.Logger.Warn("the service has closed a grant", "node", terms.Node, "reason", err)
		segment.Close()
	}
	if segment.IsClosed() || !grantor.IsAlive() {
		EndGrant(segment, grantor)
		return
	}
	owner := s.members[terms.Shard]
	if owner == nil {
		owner = &member{node: terms.Node, commitSlot: len(s.members)}
		s.members[terms.Shard] = owner
	} else {
		s.endGrant(owner.newest)
	}
	g := &openGrant{terms: terms, segment: segment, grantor: grantor, commitSlot: owner.commitSlot, lastIndex: terms.StartIndex, syncedIndex: terms.StartIndex}
	g.leader.sharedCommit = s.options.Commits.AddCommit(terms.ID)
	s.grants, s.grantsByID[terms.ID], owner.newest = append(s.grants, g), g, g
	s.statistics.AcceptedGrantCount++
}

func (s *Service) checkTerms(terms *grant.Terms) error {
	switch owner, logID := s.members[terms.Shard], s.options.Log.GetReference().ID; {
	case terms.LogID != logID:
		return fmt.Errorf("it is for the shared log %x, expected %x", terms.LogID, logID)
	case owner != nil && owner.node != terms.Node:
		return fmt.Errorf("node %d of shard %d already uses this shared log", owner.node, terms.Shard)
	case owner == nil && len(s.members) == storage.CommitSlotCount:
		return fmt.Errorf("the shared log has reached its limit of %d nodes", storage.CommitSlotCount)
	case s.grantsByID[terms.ID] != nil:
		return fmt.Errorf("its ID %x is in use", terms.ID)
	}
	return nil
}

func (s *Service) refuseGrant(g *openGrant, cause error) {
	s.options.Logger.Warn("the service has closed a grant", "node", g.terms.Node, "reason", cause)
	s.endGrant(g)
}

// endGrant may be repeated. Every list skips a grant that has ended, because its memory is gone.
func (s *Service) endGrant(g *openGrant) {
	if !g.hasEnded {
		g.hasEnded = true
		g.observeConsumption()
		s.refuseUnanswered(g)
		s.returnWrites(g)
		delete(s.grantsByID, g.terms.ID)
		s.options.Commits.RemoveCommit(g.terms.ID)
		EndGrant(g.segment, g.grantor)
	}
}

func (s *Service) markChanged(g *openGrant) {
	if !g.isChanged {
		g.isChanged, s.changed = true, append(s.changed, g)
	}
}

// CollectRecords takes the submissions of all nodes, and forgets the grants that are closed. It follows each signal
// of a node or a reader, and reads two cache lines of a grant that has submitted nothing.
func (s *Service) CollectRecords() {
	s.grants = slices.DeleteFunc(s.grants, func(g *openGrant) bool {
		s.collectSubmissions(g)
		if g.leader.quorum != 0 && g.leader.sharedCommit.Rounds.IsRoundDue() {
			s.markChanged(g)
		}
		return g.hasEnded
	})
}

// EndAbandonedGrants frees the memory of the grants whose nodes have exited. The host calls it occasionally.
func (s *Service) EndAbandonedGrants() {
	for _, g := range s.grants {
		if !g.hasEnded && !g.grantor.IsAlive() {
			s.endGrant(g)
		}
	}
}

// ReceiveMessage handles an argument of Network.Send, and does not keep it. It returns an error only for a malformed message.
func (s *Service) ReceiveMessage(from, to raft.NodeID, data []byte) error {
	var message grant.Message
	if err := grant.DecodeMessage(data, &message); err != nil {
		return fmt.Errorf("service message from node %d to node %d: %w", from, to, err)
	}
	if message.Kind == grant.MessageAppend {
		s.receiveAppend(from, to, &message)
	} else {
		s.receiveAnswer(from, &message)
	}
	return nil
}

func (s *Service) sendMessage(from, to raft.NodeID, message *grant.Message) {
	s.output = grant.AppendMessage(s.output[:0], message)
	s.options.Network.Send(from, to, s.output)
}

// FlushOutput publishes commits, sends acknowledgements and commit notices, and wakes nodes, once for all inputs since the last call.
func (s *Service) FlushOutput() {
	for _, g := range s.changed {
		if g.isChanged = false; g.hasEnded {
			continue
		}
		var isOpen bool
		if g.leader.quorum != 0 {
			isOpen = s.flushLeader(g)
		} else {
			isOpen = s.flushFollower(g)
		}
		if !isOpen {
			s.endGrant(g)
		} else if g.needsWake {
			g.needsWake = false
			s.statistics.WakeCount++
			g.grantor.WakeNode()
		}
	}
	if s.changed = s.changed[:0]; s.options.UpdateAlarm != nil {
		s.options.UpdateAlarm()
	}
}

// CloseGrants sends every node back to its own log and sockets without a timeout.
func (s *Service) CloseGrants() {
	for _, g := range s.grants {
		s.endGrant(g)
	}
	s.grants = nil
}

// EndGrant closes a grant and gives up its memory. The signal also tells a node whose write has timed out that the service runs again.
func EndGrant(segment *grant.Segment, grantor Grantor) {
	segment.Close()
	grantor.WakeNode()
	grantor.ReleaseMemory()
}
