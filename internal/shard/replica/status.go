package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// Status describes a replica to operators.
type Status struct {
	ID     raft.NodeID `json:"id"`
	Role   raft.Role   `json:"role"`
	Term   raft.Term   `json:"term"`
	Leader raft.NodeID `json:"leader"`
	// Epoch is that of Term. IsLogObsolete is true until the node has received that epoch's data.
	Epoch         raft.Epoch `json:"epoch"`
	IsLogObsolete bool       `json:"is_log_obsolete"`
	// History is nil from a node of a release without histories.
	History      *raft.History `json:"history,omitempty"`
	RefusedPeers []RefusedPeer `json:"refused_peers,omitempty"`
	// IsEmpty is true if the node was never activated and has never followed a leader.
	IsEmpty        bool                  `json:"is_empty"`
	IsRecovering   bool                  `json:"is_recovering"`
	RecoveryCause  string                `json:"recovery_cause,omitempty"`
	IsRestoredCopy bool                  `json:"is_restored_copy,omitempty"`
	DirectoryID    storage.DirectoryID   `json:"directory_id"`
	InitRecord     []storage.DirectoryID `json:"init_record,omitempty"`
	// IsRollbackSuspected is true while evidence of a rollback makes the node wait for every voter.
	IsRollbackSuspected bool `json:"is_rollback_suspected,omitempty"`
	// Generation is that of the directory. It is superseded if the leader lists a later one in Peers.
	Generation raft.Generation `json:"generation,omitzero"`
	// IsSuperseded is true if the node's own log records a later generation.
	IsSuperseded bool `json:"is_superseded,omitempty"`
	// ExclusionCause, unless empty, says why the node cannot follow its leader, and what to do.
	ExclusionCause string `json:"exclusion_cause,omitempty"`
	// HasConflict is true if this node and another have committed different entries, which ConflictCause describes.
	// LacksCommit is true if that has stopped this node.
	HasConflict      bool          `json:"has_conflict,omitempty"`
	ConflictCause    string        `json:"conflict_cause,omitempty"`
	ConflictingPeers []raft.NodeID `json:"conflicting_peers,omitempty"`
	LacksCommit      bool          `json:"lacks_commit,omitempty"`
	// IgnoredRecoveryID is that of --recover, if an earlier start has applied it.
	IgnoredRecoveryID string `json:"ignored_recovery_id,omitempty"`
	// TruncatedFiles names the files in the data directory that hold replaced writes which may have been acknowledged.
	TruncatedFiles []string `json:"truncated_files,omitempty"`
	// FormerVoters holds the IDs of raft.Core.ListFormerVoters.
	FormerVoters []raft.NodeID `json:"former_voters,omitempty"`
	// FeatureVersion is the committed version of the shard, and SupportedFeatureVersion that of this build.
	FeatureVersion          raft.FeatureVersion `json:"feature_version"`
	SupportedFeatureVersion raft.FeatureVersion `json:"supported_feature_version"`

	LastIndex     raft.Index `json:"last_index"`
	CommitIndex   raft.Index `json:"commit_index"`
	AppliedIndex  raft.Index `json:"applied_index"`
	SnapshotIndex raft.Index `json:"snapshot_index"`
	// KnownCommitIndex is a committed index that a peer has reported and the log still lacks. The node votes for no older log.
	KnownCommitIndex raft.Index `json:"known_commit_index,omitempty"`
	// IsLagging is true if the leader last reported this follower as raft.PeerStatus.IsLagging.
	IsLagging bool `json:"is_lagging"`
	// LeaseRemaining is positive while the node holds a lease, in any read mode. ServingRemaining also covers quorum reads.
	LeaseRemaining time.Duration `json:"lease_remaining_ns"`
	// LeasePromise is the duration of the promises behind the last lease of a leader, and so of its failover.
	LeasePromise     time.Duration `json:"lease_promise_ns"`
	ServingRemaining time.Duration `json:"serving_remaining_ns"`

	KeyCount       int                 `json:"key_count"`
	HoldCount      int                 `json:"hold_count,omitzero"`
	RequestIDCount int                 `json:"request_id_count"`
	MemoryBytes    int64               `json:"memory_bytes"`
	Feed           kv.FeedStatus       `json:"feed,omitzero"`
	SealedIDs      kv.SealedStatistics `json:"sealed_ids,omitzero"`
	// IDPageReadCount is the number of pages that this process has requested from files of request IDs.
	IDPageReadCount uint64 `json:"id_page_read_count,omitzero"`
	// MachineMemory is zero if the node cannot read any limit.
	MachineMemory MemoryStatus `json:"machine_memory,omitzero"`
	// StateHash is equal on replicas with the same AppliedIndex.
	StateHash uint64 `json:"state_hash,string"`
	// Divergences and Peers are set on a leader.
	Divergences []Divergence      `json:"divergences,omitempty"`
	Peers       []raft.PeerStatus `json:"peers,omitempty"`
}

// GetStatus returns the current status.
func (r *Replica) GetStatus() Status {
	core := r.core.GetStatus()
	status := Status{
		ID: r.options.ID, Role: core.Role, Term: core.Term, Leader: r.core.GetLeader(), IsRecovering: core.IsRecovering,
		LastIndex: core.LastIndex, CommitIndex: core.CommitIndex, AppliedIndex: core.AppliedIndex, SnapshotIndex: r.snapshots.adoptedIndex, IsLagging: core.IsLagging,
		KnownCommitIndex: core.KnownCommit.Index, LeaseRemaining: r.core.GetLeaseRemaining(r.options.Clock.Now()),
		LeasePromise:     r.core.GetLeasePromise(),
		ServingRemaining: r.core.GetServingRemaining(r.options.Clock.Now()),
		KeyCount:         r.state.CountKeys(), HoldCount: r.state.CountHolds(), RequestIDCount: r.state.CountRequestIDs(), MemoryBytes: r.state.GetDataSize(),
		StateHash: r.getCurrentHash().hash, Divergences: r.listDivergences(), Peers: r.core.GetPeers(),
		Epoch: core.Term.GetEpoch(), IsLogObsolete: r.isLoaded && r.core.IsLogObsolete(),
		IsRollbackSuspected: r.core.IsRollbackSuspected(), IsSuperseded: r.core.IsDirectorySuperseded(),
		FeatureVersion: r.core.GetFeatureVersion(), SupportedFeatureVersion: r.options.Store.GetSupportedFeatureVersion(),
		Generation: r.GetGeneration(r.options.ID), ExclusionCause: r.describeExclusion(),
	}
	status.SealedIDs, status.IDPageReadCount = r.state.GetSealedStatistics(), r.ids.reader.readCount
	status.History, status.RefusedPeers = new(r.GetHistory()), r.listRefusedPeers()
	if err := r.core.CheckConflict(); err != nil {
		status.HasConflict, status.ConflictCause = true, err.Error()
		status.ConflictingPeers, status.LacksCommit = r.core.ListConflictingPeers(), r.core.CheckMissingCommit() != nil
	}
	status.MachineMemory, status.Feed = r.getMemoryStatus(), r.state.GetFeedStatus()
	// While loading, the store belongs to another goroutine.
	if store := r.options.Store; r.isLoaded {
		status.IsEmpty, status.DirectoryID, status.InitRecord = r.core.IsEmpty(), store.GetDirectoryID(), store.GetInitRecord()
		status.IgnoredRecoveryID, status.TruncatedFiles = store.GetIgnoredRecoveryID(), store.ListTruncatedFiles()
		for _, voter := range r.ListFormerVoters() {
			status.FormerVoters = append(status.FormerVoters, voter.ID)
		}
		if status.IsRecovering {
			status.RecoveryCause, status.IsRestoredCopy = store.GetRecoveryCause(), store.IsRestoredCopy()
		}
	}
	return status
}

func logEvent(logger *slog.Logger, event raft.Event) {
	level := slog.LevelInfo
	switch event.Kind {
	case EventStoredLogRead, EventAnsweredDuringLoad, raft.EventEntriesRelayed, raft.EventConfirmedByPeers, raft.EventAppendRejected, raft.EventLateAppendIgnored, raft.EventVoteRefusedByPromise, raft.EventPreVoteStarted:
		level = slog.LevelDebug
	case EventStateDropped, EventDelegationFailed, raft.EventDirectorySuperseded, raft.EventClockStopped, raft.EventDriftExceeded, raft.EventDiskStalled, raft.EventAcknowledgedEntriesLost, raft.EventReleaseWithoutQuorum, raft.EventEpochFenced, raft.EventEpochStarted:
		level = slog.LevelWarn
	}
	if logger.Enabled(context.Background(), level) {
		logger.Log(context.Background(), level, string(event.Kind), "term", event.Term, "peer", event.Peer)
	}
}

// GetSyncedIndex returns the last index on this node's stable storage.
func (r *Replica) GetSyncedIndex() raft.Index { return r.core.GetSyncedIndex() }
