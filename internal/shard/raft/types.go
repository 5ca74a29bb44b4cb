package raft

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// NodeID identifies a node within the whole cluster. An ID is never reused.
type NodeID uint32

// None is the NodeID of no node.
const None NodeID = 0

// Term numbers elections.
type Term uint64

// Index is a position in the log. The first entry has index 1.
type Index uint64

// Round numbers a leader's requests for promises within one term, from 1.
type Round uint64

// LogTime is the clock of the log, in nanoseconds. It never decreases along the log and never
// advances faster than real time.
type LogTime int64

// AddDuration returns the log time that follows t by duration.
func (t LogTime) AddDuration(duration time.Duration) LogTime { return t + LogTime(duration) }

// LockID identifies one process's lock on its data directory.
type LockID [16]byte

// EntryType says how to interpret Entry.Data.
type EntryType uint8

// The values are part of the disk and peer formats.
const (
	// EntryEmpty has no commands. It opens a term, advances log time or readmits a recovering node.
	// Its data, if any, is an encoded Registry.
	EntryEmpty EntryType = iota
	// EntryCommands holds a batch of state machine commands.
	EntryCommands
	// EntryMembership holds an encoded Membership, which takes effect when it is appended.
	EntryMembership
	entryTypeCount
)

// Entry is one element of the log. Data is immutable.
type Entry struct {
	Index Index
	Term  Term
	Time  LogTime
	Type  EntryType
	// Checksum covers the other fields. It is 0 until the entry is in a log (checksum.go).
	Checksum wire.Checksum
	Data     []byte
}

// Position identifies a log entry.
type Position struct {
	Index Index
	Term  Term
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// MaxMemberCount bounds the voters and learners of one shard.
const MaxMemberCount = 16

// Member is one node of a shard.
type Member struct {
	ID        NodeID
	IsLearner bool
	// Location tells the other nodes how to reach the member. The core does not interpret it.
	Location string
}

// Membership lists the members of a shard. It is immutable.
type Membership []Member

// FindMember returns the member with the given id.
func (m Membership) FindMember(id NodeID) (Member, bool) {
	index := slices.IndexFunc(m, func(member Member) bool { return member.ID == id })
	if index < 0 {
		return Member{}, false
	}
	return m[index], true
}

// IsVoter reports whether id is a member that is not a learner.
func (m Membership) IsVoter(id NodeID) bool {
	member, found := m.FindMember(id)
	return found && !member.IsLearner
}

// CountQuorum returns the size of the smallest majority of the voters.
func (m Membership) CountQuorum() int {
	voterCount := 0
	for _, member := range m {
		if !member.IsLearner {
			voterCount++
		}
	}
	return ComputeQuorum(voterCount)
}

// ComputeQuorum returns the size of the smallest majority of voterCount voters.
func ComputeQuorum(voterCount int) int { return voterCount/2 + 1 }

// SnapshotMetadata describes the last log entry that a snapshot includes. The zero value
// stands for the empty state before the first entry.
type SnapshotMetadata struct {
	Position
	Time       LogTime
	Membership Membership
	Registry   Registry
}

// PromiseRecord is the durable part of a promise. After a restart a node assumes the promise
// for the whole Duration.
type PromiseRecord struct {
	Leader   NodeID
	Term     Term
	Duration time.Duration
	// Lock is set only when Leader is the node itself: the lock under which it won Term.
	Lock LockID
}

// HardState is the state, besides the log, that a node syncs before it acts on it.
type HardState struct {
	Term    Term
	Vote    NodeID
	Promise PromiseRecord
	// FeatureVersion is the highest that the log has had. An older build finds it before it reads any entry.
	FeatureVersion FeatureVersion
	// Generation is that of the directory. It is not in effect during a recovery.
	Generation Generation
	// IsRecovering is true while the node may have lost entries, votes or promises.
	IsRecovering bool
	// IsRollbackSuspected is true from evidence of a rollback until the peers have disproved a loss.
	IsRollbackSuspected bool
	// KnownCommit is the newest committed entry that a peer has reported while this node's log lacked it.
	KnownCommit Position
	// MissingCommit is a committed entry that contradicts this node's log. It stops the node for that epoch (conflict.go).
	MissingCommit Position
	// History is that of Term.
	History History
}

// Write is one batch for stable storage, to be made durable atomically.
type Write struct {
	State HardState
	// Commit is a lower bound of the confirmed index, no greater than the last index of the log
	// after this batch. It only saves work after a restart.
	Commit Index
	// CommitAck is an index of an earlier batch that is committed, but perhaps not confirmed (stored_commit.go).
	CommitAck Index
	// Truncated holds the entries of earlier batches that this one replaces or discards, and that were not known to be committed.
	Truncated []Entry
	// Snapshot, if not nil, names a complete snapshot file that becomes the base of the log.
	Snapshot *SnapshotMetadata
	// DiscardsLog, only with Snapshot, drops every entry of earlier batches.
	DiscardsLog bool
	// Entries are consecutive, and replace all stored entries from Entries[0].Index onward.
	Entries []Entry
}
