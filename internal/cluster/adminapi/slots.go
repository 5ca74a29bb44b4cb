package adminapi

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

const (
	// SlotsPath returns a SlotReport. With ?confirm, a leader first asks a majority.
	SlotsPath = "/v1/slots"
	// MoveStepPath takes a kv.MoveStep on a leader, and returns a StepResult.
	MoveStepPath = "/v1/slots/step"
	// MoveChunksPath is MoveStepPath for a run of chunks or effects, whose body is a result of kv.EncodeMoveSteps. Its result is that of the last.
	MoveChunksPath = "/v1/slots/chunks"
	// MoveLimitPath takes a WriteLimit on the leader of a source.
	MoveLimitPath = "/v1/slots/limit"
	// MovePath takes a MoveRequest on any node of the move's source, and returns a MoveProgress.
	MovePath = "/v1/slots/move"
	// FoundingPath takes a FoundingRequest.
	FoundingPath = "/v1/slots/found"
)

// BinaryContentType is that of a request to MoveChunksPath.
const BinaryContentType = "application/octet-stream"

// SlotReport describes the slot table of one replica.
type SlotReport struct {
	mover.Status
	// LacksRemainder is true if kv.Move.Remainder is withheld. Only the machines of the shard get it, because it holds records.
	LacksRemainder bool      `json:"lacks_remainder,omitempty"`
	Term           raft.Term `json:"term"`
	// IsLeader is true if the node leads, and can answer reads.
	IsLeader  bool              `json:"is_leader"`
	Latencies traffic.Latencies `json:"latencies"`
	FeedEnd   kv.FeedID         `json:"feed_end"`
	// LastChangeID is kv.State.GetLastChangeID.
	LastChangeID kv.FeedID `json:"last_change_id,omitzero"`
	// AcceptsTimestamps is false from release 0.5.0, which refuses a step with a kv.MoveStep.Timestamp or Rate.
	AcceptsTimestamps bool `json:"accepts_timestamps,omitempty"`
	// FeatureVersion is 0 from release 0.5.0.
	FeatureVersion raft.FeatureVersion `json:"feature_version,omitempty"`
	// AreCPUsBusy is set only in the result of a run of chunks or effects.
	AreCPUsBusy bool `json:"are_cpus_busy,omitempty"`
	// IsConfirmed answers ?confirm. It is true if the report includes every step that was committed before the request,
	// and the shard awaits no reassignment.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
}

// StepResult is the outcome of a step, with a report from after its execution.
type StepResult struct {
	SlotReport
	IsApplied bool `json:"is_applied"`
	// MemoryRefusal, unless empty, is the text of a replica.ErrImportTooLarge.
	MemoryRefusal string `json:"memory_refusal,omitempty"`
}

// WriteLimit holds the arguments of replica.Replica.LimitMovingWrites.
type WriteLimit struct {
	ID   kv.MoveID `json:"id"`
	Rate int64     `json:"bytes_per_second"`
}

// MoveRequest starts the mover for an attempt in the node's configuration document, unless it runs there already.
type MoveRequest struct {
	ID kv.MoveID `json:"id"`
	// CancellationCause, unless empty, ends the move if the source has not released the slots.
	CancellationCause string `json:"cancellation_cause,omitempty"`
	// MaxCopyDuration is that of mover.Options. Release 0.5.0 refuses a request that has the field.
	MaxCopyDuration time.Duration `json:"max_copy_duration_ns,omitempty"`
}

// MoveProgress is returned once the move has ended, or after a fraction of a second.
type MoveProgress struct {
	Outcome mover.Outcome `json:"outcome"`
	// Cause is that of mover.OutcomeCancelled, or the last error of a pending move that has made no step since.
	Cause       string `json:"cause,omitempty"`
	LacksMemory bool   `json:"lacks_memory,omitempty"`
	// CopiedSize counts the bytes of records and effects that the target has applied.
	CopiedSize int64 `json:"copied_bytes"`
	// Pause bounds the time in which the slots answered nothing. It is 0 unless this mover has proposed both the release and the activation.
	Pause time.Duration `json:"pause_ns"`
}

// FoundingRequest fences a node of a starting shard, if its configuration document has Epoch as that shard's FoundingEpoch.
type FoundingRequest struct {
	Epoch raft.Epoch `json:"epoch"`
	// DirectoryIDs holds replica.FenceRequest.DirectoryID for each member.
	DirectoryIDs []storage.DirectoryID `json:"directory_ids"`
	// IsSeed makes a fenced node start the epoch instead. All members must be fenced.
	IsSeed bool `json:"is_seed"`
}
