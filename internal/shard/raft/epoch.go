package raft

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A new epoch restarts a shard from one chosen state, although a majority may have lost its data.
// An operator's command takes two steps. It fences a majority of the voters, which ends the old
// epoch. Then it gives one node, the seed, a snapshot whose term and index exceed every term and
// index of the earlier epochs. To the rest of the protocol, every other node is from then on a
// follower that is far behind, whenever it returns, if AdmitMessage accepts its history.

// Epoch numbers the restarts of a shard. It is the high digits of a term, so every message,
// entry and leader hint carries it. A new shard has epoch 0.
type Epoch uint64

const (
	// epochSpan is the number of terms in an epoch, and the least gap in the indexes before one.
	epochSpan = 1_000_000_000
	// MaxEpoch keeps terms and indexes well within the limit of their encoding.
	MaxEpoch Epoch = math.MaxInt64 / epochSpan / 2
)

// ErrWrongEpoch means that a step of starting an epoch does not apply to the state of this node.
var ErrWrongEpoch = errors.New("wrong epoch")

// GetEpoch returns the epoch that t belongs to.
func (t Term) GetEpoch() Epoch { return Epoch(t / epochSpan) }

// GetMinIndex returns an index that separates the entries of e from those of earlier epochs.
func (e Epoch) GetMinIndex() Index { return Index(e) * epochSpan }

// getFirstTerm returns the term of the seed's snapshot. No node leads it.
func (e Epoch) getFirstTerm() Term { return Term(e) * epochSpan }

// GetMinTerm returns a term of e that is lower than the term of each of its leaders.
func (e Epoch) GetMinTerm() Term { return e.getFirstTerm() }

// getGeneration returns the generation of the directories that were fenced for e.
func (e Epoch) getGeneration() Generation { return Generation{Term: e.getFirstTerm()} }

// IsLogObsolete reports whether the log is from an epoch that has ended. Such a node may vote, as
// a voter with an empty log would, but it never campaigns.
func (n *localNode) IsLogObsolete() bool {
	return n.log.getLastPosition().Term.GetEpoch() < n.state.Term.GetEpoch()
}

// GetLastPosition returns the position of the last entry of the log.
func (c *Core) GetLastPosition() Position { return c.log.getLastPosition() }

// HasUnappliedCommands reports whether an entry after the applied index holds commands that isMatch accepts.
func (c *Core) HasUnappliedCommands(isMatch func(data []byte) bool) bool {
	for index := c.log.applied + 1; index <= c.log.getLastIndex(); index++ {
		if entry := c.log.getEntry(index); entry.Type == EntryCommands && isMatch(entry.Data) {
			return true
		}
	}
	return false
}

// FenceEpoch makes this node a voter of epoch, even if it was recovering. It keeps the log, but no
// longer acknowledges or elects a leader of an earlier epoch. A node is fenced at most once for
// each epoch, so of two commands that chose the same one, only one can fence a majority.
// promiseDuration is the longest promise that the caller knows any member to have made.
func (c *Core) FenceEpoch(epoch Epoch, history History, promiseDuration time.Duration) error {
	if promiseDuration > maxPromiseDuration {
		return fmt.Errorf("%w: the promise duration %v exceeds %v", ErrInvalidTiming, promiseDuration, maxPromiseDuration)
	}
	// The term alone proves no earlier fence, since it spreads from the peers that are fenced.
	if epoch > MaxEpoch || epoch < c.state.Term.GetEpoch() || epoch <= c.state.Promise.Term.GetEpoch() {
		return fmt.Errorf("%w: epoch %d must exceed the node's epoch %d and be at most %d", ErrWrongEpoch, epoch, c.state.Term.GetEpoch(), MaxEpoch)
	}
	c.enterHistory(history, epoch)
	c.state.IsRecovering, c.state.IsRollbackSuspected = false, false
	c.state.Generation = epoch.getGeneration()
	c.state.Promise = PromiseRecord{Leader: c.config.ID, Term: epoch.getFirstTerm(), Duration: max(promiseDuration, c.GetLastPromise().Duration)}
	c.emitEvent(EventEpochFenced, None)
	return nil
}

// DescribeEpochStart returns the metadata of the snapshot with which this node can seed epoch.
// It supersedes all other directories of the fenced nodes. The caller sets its Time, and then calls RecordDroppedMembers.
func (c *Core) DescribeEpochStart(epoch Epoch, members Membership, fenced []NodeID) (SnapshotMetadata, error) {
	if c.state.Term.GetEpoch() != epoch || c.state.Promise.Term != epoch.getFirstTerm() || !c.IsLogObsolete() {
		return SnapshotMetadata{}, fmt.Errorf("%w: the node is not fenced for epoch %d, or that epoch has started; its term is %d", ErrWrongEpoch, epoch, c.state.Term)
	}
	if len(members) > MaxMemberCount || !members.IsVoter(c.config.ID) {
		return SnapshotMetadata{}, fmt.Errorf("%w: node %d must be a voter among at most %d members", ErrInvalidMembership, c.config.ID, MaxMemberCount)
	}
	index := max(epoch.GetMinIndex(), c.log.getLastIndex()+epochSpan)
	registry := c.log.getRegistry().replaceGenerations(members, fenced, epoch.getGeneration())
	return SnapshotMetadata{Position: Position{Index: index, Term: epoch.getFirstTerm()}, Membership: members, Registry: registry}, nil
}

// CommitObsoleteLog commits the whole log of a seed. Its last entries may have been acknowledged
// to clients, and no node is left that could tell.
func (c *Core) CommitObsoleteLog() {
	if !c.IsLogObsolete() {
		panic(fmt.Sprintf("the log ends at %+v, which is not obsolete in term %d", c.log.getLastPosition(), c.state.Term))
	}
	c.log.advanceCommit(c.log.getLastIndex())
	c.log.advanceConfirmed(c.log.commit)
}

// StartEpoch is InstallSnapshot for a result of DescribeEpochStart. A majority must be fenced.
//
// The fenced nodes may have forgotten promises, but no lease of an earlier epoch has been renewed
// since. Only the seed can be the first leader, so the promise from its fence, which
// a restart assumes again (L5), outlasts every such lease.
func (c *Core) StartEpoch(now clock.Reading, snapshot SnapshotMetadata) error {
	c.now = now
	if _, err := c.DescribeEpochStart(snapshot.Term.GetEpoch(), snapshot.Membership, nil); err != nil {
		return err
	}
	if !c.InstallSnapshot(snapshot, c.state.Term) {
		panic(fmt.Sprintf("the obsolete log that ends at %+v refused the snapshot %+v", c.log.getLastPosition(), snapshot.Position))
	}
	c.promise = promise{leader: c.config.ID, term: snapshot.Term, until: now.Raw.Add(c.state.Promise.Duration)}
	// The snapshot supersedes whatever a rollback has lost.
	c.restart.endCheck()
	c.emitEvent(EventEpochStarted, None)
	return nil
}

// EndSeedPromise ends the promise of StartEpoch, and reports whether this node has seeded epoch. That is safe only if every
// member has been fenced, and none has had data: no lease of an earlier epoch is then in use.
func (c *Core) EndSeedPromise(now clock.Instant, epoch Epoch) (hasSeeded bool) {
	if c.IsLogObsolete() || c.promise.leader != c.config.ID || c.promise.term != epoch.getFirstTerm() {
		return false
	}
	c.promise.until = min(c.promise.until, now)
	return true
}
