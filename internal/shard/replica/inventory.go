package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Inventory describes what a replica holds, for the choice of the state that starts an epoch.
type Inventory struct {
	Status Status `json:"status"`
	// LastTerm is the term of the entry at Status.LastIndex.
	LastTerm raft.Term `json:"last_term"`
	// KnownCommit is the entry at Status.KnownCommitIndex.
	KnownCommit raft.Position `json:"known_commit"`
	// LogTime is that of the last applied entry.
	LogTime raft.LogTime `json:"log_time_ns"`
	// Members is the newest membership in the log, which may not be committed.
	Members raft.Membership `json:"members"`
	// HasData is true if there is a key, a request ID, or a command that is not yet applied.
	HasData bool `json:"has_data"`

	Leadership       Leadership      `json:"leadership,omitzero"`
	CommittedMembers raft.Membership `json:"committed_members,omitempty"`
	// Generations holds those that the log records for the members.
	Generations map[raft.NodeID]raft.Generation `json:"generations,omitempty"`
	// Digests describes the entries around Status.AppliedIndex.
	Digests []EntryDigest `json:"digests,omitempty"`
	// PeerMemberships and LeaderEpochs are from the gossip, and are set by the node. LeaderEpochs holds, by shard,
	// the epoch of the leader hint unless that is 0.
	PeerMemberships []PeerMembership   `json:"peer_memberships,omitempty"`
	LeaderEpochs    map[int]raft.Epoch `json:"leader_epochs,omitempty"`
	// AcceptsDroppedMembers is always true. The recover of release 0.5.0 omits adminapi.EpochStart.Dropped without it.
	AcceptsDroppedMembers bool `json:"accepts_dropped_members,omitempty"`
}

// Leadership is what one node, or any of several, knows about the leaders of a shard.
type Leadership struct {
	// Term is that of the last leader or fence.
	Term      raft.Term `json:"term"`
	HasLeader bool      `json:"has_leader"`
	// PromiseDuration is the longest on which a lease may depend.
	PromiseDuration time.Duration `json:"promise_duration_ns"`
}

// MergeLeadership returns what the nodes of l and other know together.
func (l Leadership) MergeLeadership(other Leadership) Leadership {
	return Leadership{max(l.Term, other.Term), l.HasLeader || other.HasLeader, max(l.PromiseDuration, other.PromiseDuration)}
}

// HasAdvancedSince reports whether l shows a leader or a fence that observed does not.
func (l Leadership) HasAdvancedSince(observed Leadership) bool {
	return l.Term > observed.Term || l.HasLeader && !observed.HasLeader
}

// EntryDigest is equal on all correct replicas that have an entry at Position.
type EntryDigest struct {
	Position raft.Position `json:"position"`
	// Checksum is 0 if a snapshot has replaced the entry.
	Checksum wire.Checksum `json:"checksum,omitempty"`
	// StateHash is that of the state after the entry, or nil if it is unknown.
	StateHash *uint64 `json:"state_hash,string,omitempty"`
}

// PeerMembership is a committed membership of the shard, as a connected peer has stated it to an empty node.
type PeerMembership struct {
	Origin  raft.HistoryID  `json:"origin_id"`
	Members raft.Membership `json:"members"`
}

// GetLastPosition returns the position of the last log entry.
func (i *Inventory) GetLastPosition() raft.Position {
	return raft.Position{Index: i.Status.LastIndex, Term: i.LastTerm}
}

// GetInventory returns the current inventory, or ErrLoading.
func (r *Replica) GetInventory() (Inventory, error) {
	if err := r.checkStateLoaded(); err != nil {
		return Inventory{}, err
	}
	members, _ := r.core.GetMembership()
	generations := map[raft.NodeID]raft.Generation{}
	for _, record := range r.core.GetDirectoryRecords() {
		generations[record.ID] = record.Generation
	}
	return Inventory{
		Status: r.GetStatus(), LastTerm: r.core.GetLastPosition().Term, LogTime: r.core.DescribeApplied().Time,
		Members: members, HasData: r.hasData(), KnownCommit: r.core.GetStatus().KnownCommit,
		Leadership: r.getLeadership(), CommittedMembers: r.core.GetCommittedMembership(), Generations: generations, Digests: r.listDigests(),
		AcceptsDroppedMembers: true,
	}, nil
}

// GetCommittedMembership is that of raft.Core.
func (r *Replica) GetCommittedMembership() raft.Membership { return r.core.GetCommittedMembership() }

func (r *Replica) getLeadership() Leadership {
	promise := r.core.GetLastPromise()
	return Leadership{Term: promise.Term, HasLeader: r.core.GetLeader() != raft.None, PromiseDuration: promise.Duration}
}

func (r *Replica) listDigests() (digests []EntryDigest) {
	r.refreshHash()
	for _, entry := range r.core.ListEntriesNearApplied(hashHistorySize) {
		digest := EntryDigest{Position: raft.Position{Index: entry.Index, Term: entry.Term}, Checksum: entry.Checksum}
		if stored, found := r.hashes.own.findHash(entry.Index); found {
			digest.StateHash = &stored.hash
		}
		digests = append(digests, digest)
	}
	return digests
}

func (r *Replica) hasData() bool {
	return r.state.CountKeys()+r.state.CountRequestIDs() > 0 || r.core.HasUnappliedCommands(kv.CanStoreData) || r.receiver.current != nil
}
