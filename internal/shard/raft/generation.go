package raft

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// After a recovery, the directory that a node had before may still exist: in a paused process, or on
// a volume that was not mounted. It lacks what the node has since acknowledged, voted and promised,
// so it is superseded and must not count again.
//
// A recovery entry records the new generation in the Registry, and takes effect when it is appended,
// like a change of one voter. A node that holds the entry ignores the responses of earlier generations.
// A node that lacks it cannot win an election or confirm a round, because a majority committed the
// entry without the recovering node before that node counted.

// Generation identifies one directory of a node: it is the position of the recovery entry, or the
// first term of the epoch, that admitted the directory. That of a founding directory is zero.
// Every recovery yields a later generation, even on a block-level copy of a directory in use.
type Generation Position

// PendingGeneration is what a recovering node states. It follows all others.
var PendingGeneration = Generation{Index: math.MaxInt64, Term: math.MaxInt64}

// ErrSuperseded means that another directory has recovered under the same node ID.
var ErrSuperseded = errors.New("superseded data directory")

// IsBefore reports whether other supersedes g.
func (g Generation) IsBefore(other Generation) bool { return Position(g).IsBefore(Position(other)) }

func (g Generation) String() string {
	if g == PendingGeneration {
		return "pending"
	}
	return fmt.Sprintf("%d/%d", g.Index, g.Term)
}

// CheckCurrent returns ErrSuperseded if the node has a directory of the later generation newest.
func (g Generation) CheckCurrent(id NodeID, newest Generation) error {
	if !g.IsBefore(newest) {
		return nil
	}
	return fmt.Errorf("%w: node %d has generation %v, but has since been started on another directory (generation %v): "+
		"stop the process with the superseded directory, or stop the other one and restart this one, which then recovers from its peers",
		ErrSuperseded, id, g, newest)
}

// AppendGeneration appends the encoding of generation.
func AppendGeneration(buffer []byte, generation Generation) []byte {
	return appendPosition(buffer, Position(generation))
}

// ReadGeneration reads a value of AppendGeneration.
func ReadGeneration(reader *wire.Reader) Generation { return Generation(readPosition(reader)) }

// directoryState is what other nodes have told this process about its directory.
type directoryState struct {
	// wasCurrent is true once this process has followed or been a leader with a committed entry of its term.
	wasCurrent bool
	// successor, unless zero, is the generation for which the leader of refusalTerm refuses this one.
	successor   Generation
	refusalTerm Term
	suspension  suspension
}

// GetGeneration returns the generation that this node states or, for a peer, that the log records.
func (n *localNode) GetGeneration(id NodeID) Generation {
	switch {
	case id != n.config.ID:
		return n.log.getRegistry().getGeneration(id)
	case n.state.IsRecovering:
		return PendingGeneration
	case n.stableState.IsRecovering:
		return n.state.Generation
	}
	// The log must not record a generation that a crash could take back.
	return n.stableState.Generation
}

// assignFirstGeneration distinguishes the directories in use from those that a build of FeatureVersionBase
// replaced without a record, as soon as the leader's log has version. The node remains a voter, and
// recordGeneration then supersedes the others. No such build has ever joined a history with an origin.
func (n *localNode) assignFirstGeneration(version FeatureVersion, commit Index) {
	if version >= FeatureVersionRegistry && n.state.Generation == (Generation{}) && n.state.History.Origin == 0 && !n.state.IsRecovering {
		n.state.Generation = Generation{Index: commit, Term: n.state.Term}
	}
}

// CheckGeneration returns ErrSuperseded while the last leader refuses this node's directory.
func (c *Core) CheckGeneration() error {
	return c.GetGeneration(c.config.ID).CheckCurrent(c.config.ID, c.directory.successor)
}

// IsDirectorySuperseded reports whether this node's own log records a later directory for it. It then needs a leader to recover.
func (c *Core) IsDirectorySuperseded() bool {
	return c.isSuperseded(c.config.ID, c.GetGeneration(c.config.ID))
}

func (n *localNode) isSuperseded(id NodeID, generation Generation) bool {
	return generation.IsBefore(n.log.getRegistry().getGeneration(id)) && !defect.SupersededNodeCounts
}

// admitGeneration reports whether message counts. Requests always do, because this node's record may be
// an entry that was never committed. If it was, the term and the log of a superseded sender refuse it.
// A release states that a lease has ended, which is true whatever directory it comes from.
func (c *Core) admitGeneration(message *Message) bool {
	if !c.directory.wasCurrent && c.hasCaughtUpWithLeader() && !c.isSuperseded(c.config.ID, c.state.Generation) {
		c.directory.wasCurrent = true
	}
	return !message.Type.isResponse() || !c.isSuperseded(message.From, message.Generation)
}

// acceptOwnGeneration reports whether this node may follow the sender of an append. If its directory
// was superseded before the process started, the operator has returned to it, and it recovers. A process
// that was replaced while it ran stays out, or the two would supersede each other forever.
func (c *Core) acceptOwnGeneration(message *Message) bool {
	request := message.Append
	state := &c.directory
	switch isSuperseded := c.GetGeneration(c.config.ID).IsBefore(request.ReceiverGeneration) && !defect.SupersededNodeCounts; {
	case message.Term == state.refusalTerm:
		return false
	case isSuperseded && state.wasCurrent:
		state.successor, state.refusalTerm = request.ReceiverGeneration, message.Term
		c.follower = followerState{}
		c.emitEvent(EventDirectoryRefused, message.From)
		return false
	case isSuperseded:
		c.emitEvent(EventDirectorySuperseded, message.From)
		c.beginRecovery()
	}
	state.successor = Generation{}
	c.assignFirstGeneration(request.FeatureVersion, request.Commit)
	return true
}

// appendRecoveryEntry appends the entry that admits the directory that sent request. A build of
// FeatureVersionBase stores no generation, so none can be required of it.
func (l *leaderState) appendRecoveryEntry(request *Message) Index {
	var generation Generation
	if l.delegation.revokePermit(); request.Generation == PendingGeneration {
		generation = Generation{Index: l.log.getLastIndex() + 1, Term: l.state.Term}
	}
	return l.appendGeneration(request.From, generation)
}

// recordGeneration adds a generation that the log lacks, because a build of FeatureVersionBase
// admitted it or took the snapshot.
func (l *leaderState) recordGeneration(id NodeID, generation Generation) {
	if generation == PendingGeneration || !l.log.getRegistry().getGeneration(id).IsBefore(generation) {
		return
	}
	// A leader may be no member, and then has no record.
	if _, isMember := l.log.getMembership().FindMember(id); isMember {
		l.appendGeneration(id, generation)
	}
}

func (l *leaderState) appendGeneration(id NodeID, generation Generation) Index {
	return l.appendRegistry(l.log.getRegistry().replaceGenerations(l.log.getMembership(), []NodeID{id}, generation))
}

func (r Registry) getGeneration(id NodeID) Generation {
	for _, record := range r.Directories {
		if record.ID == id {
			return record.Generation
		}
	}
	return Generation{}
}

// replaceGenerations returns a registry of only members, in which the nodes ids have generation.
func (r Registry) replaceGenerations(members Membership, ids []NodeID, generation Generation) Registry {
	next := r
	next.Directories = nil
	for _, member := range members {
		record := DirectoryRecord{member.ID, r.getGeneration(member.ID)}
		if slices.Contains(ids, member.ID) {
			record.Generation = generation
		}
		if record.Generation != (Generation{}) {
			next.Directories = append(next.Directories, record)
		}
	}
	return next
}
