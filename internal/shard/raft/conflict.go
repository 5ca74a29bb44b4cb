package raft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A rollback that no check has noticed can let a majority elect a leader that lacks committed entries. So nodes
// compare a CommitSummary before a message has any other effect (journal/conflicting-histories.md):
//
//   - Two nodes whose commits contradict each other exchange only those summaries. Neither changes the other's term or log.
//   - A node that lacks a committed entry durably stops, and passes the evidence to its peers. The exception is the
//     history from which the other provably departed: it continues if it has a majority.
//
// Both histories may hold acknowledged writes, so only the operator can discard one.

const (
	// EventCommitConflict reports a peer whose log contradicts the committed entries of this node.
	EventCommitConflict EventKind = "commit-conflict"
	// EventCommitMissing means that this node stops, because its history lacks an entry that another has committed.
	EventCommitMissing EventKind = "commit-missing"
	// EventReleaseOnConflict is the end of a leadership by EventCommitMissing.
	EventReleaseOnConflict EventKind = "release-on-conflict"
)

// ErrConflict means that two nodes of a shard have committed different entries.
var ErrConflict = errors.New("conflicting histories")

type conflict struct {
	// evidence is the summary that set HardState.MissingCommit in this process.
	evidence *CommitSummary
	peers    []conflictingPeer
}

// conflictingPeer is a node whose log, in term, had an entry at position that contradicts this node's commit.
type conflictingPeer struct {
	id       NodeID
	term     Term
	position Position
	// lastTime is the arrival of its last message, and answerTime the earliest time of the next answer.
	lastTime, answerTime clock.Instant
}

// hasConflict reports whether this node has stopped. That lasts until a new epoch or an empty directory.
func (n *localNode) hasConflict() bool {
	return n.state.MissingCommit.Index != 0 && n.state.MissingCommit.Term.GetEpoch() == n.state.Term.GetEpoch()
}

// CheckMissingCommit returns ErrConflict while this node has stopped because it lacks a committed entry.
func (c *Core) CheckMissingCommit() error {
	if !c.hasConflict() {
		return nil
	}
	return describeConflict("node %d has stopped, because its log lacks the committed index %d of term %d", c.config.ID, c.state.MissingCommit.Index, c.state.MissingCommit.Term)
}

// CheckConflict is CheckMissingCommit, and also returns ErrConflict while this node refuses a peer of another history.
func (c *Core) CheckConflict() error {
	index := slices.IndexFunc(c.conflict.peers, c.isConflictCurrent)
	if index < 0 || c.hasConflict() {
		return c.CheckMissingCommit()
	}
	peer, local := c.conflict.peers[index], c.log.getPosition(c.log.commit)
	return describeConflict("node %d has committed index %d of term %d, but node %d has index %d of term %d",
		c.config.ID, local.Index, local.Term, peer.id, peer.position.Index, peer.position.Term)
}

func describeConflict(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s; a volume was probably rolled back, and each history may hold acknowledged writes that the other lacks: "+
		"see docs/repair.md#conflicting-histories", ErrConflict, fmt.Sprintf(format, arguments...))
}

// ListConflictingPeers returns the nodes of another history that have sent a message within the last election timeout.
func (c *Core) ListConflictingPeers() (ids []NodeID) {
	for _, peer := range c.conflict.peers {
		if c.isConflictCurrent(peer) {
			ids = append(ids, peer.id)
		}
	}
	return ids
}

func (c *Core) isConflictCurrent(peer conflictingPeer) bool {
	return peer.term.GetEpoch() == c.state.Term.GetEpoch() && c.now.Raw.Sub(peer.lastTime) <= c.config.Timing.ElectionTimeout
}

// admitCommits reports whether message may be handled.
func (c *Core) admitCommits(message *Message) bool {
	if message.SenderCommit == nil && message.ConflictingCommit == nil && len(c.conflict.peers) == 0 || !c.isLoaded || c.IsLogObsolete() {
		return true
	}
	if c.compareCommits(message.From, message.SenderCommit) {
		c.refusePeer(message.From, message.Term, message.SenderCommit.Commit)
		if defect.ConflictAdoptsTerm && message.Term > c.state.Term {
			c.handleHigherTerm(message.Term)
		}
		return false
	}
	if message.ConflictingCommit != nil && !defect.ConflictNotRelayed {
		c.compareCommits(message.From, message.ConflictingCommit)
	}
	// Not every message shows the contradiction. A peer loses its log only with its term.
	c.conflict.peers = slices.DeleteFunc(c.conflict.peers, func(peer conflictingPeer) bool {
		return !c.isConflictCurrent(peer) || peer.id == message.From && peer.term != message.Term
	})
	if peer := c.findConflictingPeer(message.From); peer != nil {
		c.refusePeer(peer.id, peer.term, peer.position)
		return false
	}
	return true
}

// compareCommits reports whether remote, which may be nil, contradicts this node's log, and stops this node if it must.
func (c *Core) compareCommits(sender NodeID, remote *CommitSummary) (isContradicted bool) {
	if remote == nil || remote.Commit.Term.GetEpoch() != c.state.Term.GetEpoch() {
		return false
	}
	// A leader is about to commit its whole log, which must hold what was committed up to its term.
	index := c.log.commit
	if c.leader != nil && remote.Term <= c.state.Term {
		index = c.log.getLastIndex()
	}
	local := c.summarizeLog(index)
	if !c.log.contradictsSummary(&local, remote) {
		return false
	}
	if !c.log.isOriginalHistory(&local, remote) && !defect.ForkKeepsServing {
		c.stopForMissingCommit(sender, remote)
	}
	return true
}

func (c *Core) stopForMissingCommit(sender NodeID, evidence *CommitSummary) {
	if c.conflict.evidence = evidence; c.hasConflict() {
		return
	}
	c.state.MissingCommit = evidence.Commit
	if c.leader != nil {
		c.stepDown(None, EventReleaseOnConflict)
	}
	c.follower, c.contact.probeTime = followerState{}, 0
	c.election.cancelCampaign()
	c.emitEvent(EventCommitMissing, sender)
}

func (c *Core) findConflictingPeer(id NodeID) *conflictingPeer {
	if index := slices.IndexFunc(c.conflict.peers, func(peer conflictingPeer) bool { return peer.id == id }); index >= 0 {
		return &c.conflict.peers[index]
	}
	return nil
}

// refusePeer records a conflictingPeer, and answers with a probe, which carries this node's summary.
func (c *Core) refusePeer(id NodeID, term Term, position Position) {
	isNew := c.findConflictingPeer(id) == nil
	if isNew {
		c.conflict.peers = append(c.conflict.peers, conflictingPeer{id: id, answerTime: beginning})
	}
	peer := c.findConflictingPeer(id)
	peer.term, peer.position, peer.lastTime = term, position, c.now.Raw
	if c.follower.leader == id {
		c.follower = followerState{}
	}
	if c.now.Raw >= peer.answerTime {
		peer.answerTime = c.now.Raw.Add(c.scaleTimeout(contactWindowDivisor))
		c.sendMessage(Message{Type: MessageProbe, To: id, Probe: &Probe{Last: c.log.getLastPosition()}})
	}
	if isNew {
		c.emitEvent(EventCommitConflict, id)
	}
}

// acceptLeaderLog reports whether previous and entries, from the log of the leader of term, agree with the committed entries.
func (c *Core) acceptLeaderLog(leader NodeID, term Term, previous Position, entries []Entry) bool {
	position, found := c.log.findContradiction(previous, entries)
	if !found || c.log.getLastPosition().Term.GetEpoch() < term.GetEpoch() {
		return true
	}
	c.refusePeer(leader, term, position)
	return false
}

// AcceptSnapshot reports whether a snapshot from leader may replace the log, which requires that it includes the committed entries.
func (c *Core) AcceptSnapshot(leader NodeID, snapshot SnapshotMetadata) bool {
	isRefused := func(position Position) bool { return !c.acceptLeaderLog(leader, c.state.Term, position, nil) }
	return !c.hasConflict() && !isRefused(snapshot.Position) && !slices.ContainsFunc(snapshot.Registry.TermBoundaries, isRefused)
}

// HasLogMismatch reports whether the leader's last append did not connect to this node's log.
func (c *Core) HasLogMismatch() bool { return c.follower.hasHint }
