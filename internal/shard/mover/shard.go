// Package mover drives slots from one shard to another, and reassigns them after a new epoch (docs/internals/slot-moves.md).
//
// It reaches the shards only through Shard, and reads no clock. Every step is conditional in a shard's log, so any number of
// drivers may work on one plan, and a new one continues from the shards' states.
package mover

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// Status describes the state of one replica.
type Status struct {
	kv.SlotStatus
	// DataSize is kv.State.GetDataSize.
	DataSize int64
	// Timestamp is kv.State.GetTimestamp.
	Timestamp kv.Timestamp `json:",omitempty"`
}

// NewStatus describes state. As after any read, the caller must call CheckIntegrity.
func NewStatus(state *kv.State) Status {
	return Status{SlotStatus: state.ExportSlotStatus(), DataSize: state.GetDataSize(), Timestamp: state.GetTimestamp()}
}

// Shard reaches the replicas of one shard. Its methods block. Any replica may answer a read, however stale it is.
type Shard interface {
	ReadStatus() (Status, error)
	// ProposeStep is replica.Replica.ProposeMoveStep on the leader. After an error, the step may still be applied.
	ProposeStep(step kv.MoveStep) (isApplied bool, err error)
	// ProposeChunks proposes consecutive steps of the kind kv.StepChunk without waiting between them, and reports
	// whether the last was applied. It needs raft.FeatureVersionCuts.
	ProposeChunks(steps []kv.MoveStep) (isApplied bool, err error)
	// OpenSnapshot returns a snapshot that is no older than the replica's present state.
	OpenSnapshot() (ChunkReader, error)
	// ReadEffects is kv.State.ReadMoveEffects.
	ReadEffects(id kv.MoveID, position kv.EffectPosition, maxSize int) (kv.MoveStep, error)
}

// ChunkReader is the part of *storage.SnapshotReader that a move uses.
type ChunkReader interface {
	ReadChunk(buffer []byte) ([]byte, error)
	Close() error
}
