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
	// SealedSize is that of the files of request IDs.
	SealedSize int64 `json:",omitempty"`
	// Timestamp is kv.State.GetTimestamp.
	Timestamp kv.Timestamp `json:",omitempty"`
}

// NewStatus describes state. As after any read, the caller must call CheckIntegrity.
func NewStatus(state *kv.State) Status {
	return Status{SlotStatus: state.ExportSlotStatus(), DataSize: state.GetDataSize(), SealedSize: state.GetSealedStatistics().DiskBytes, Timestamp: state.GetTimestamp()}
}

// Shard reaches the replicas of one shard. Its methods block. Any replica may answer a read, however stale it is.
type Shard interface {
	ReadStatus() (Status, error)
	// ProposeStep is replica.Replica.ProposeMoveStep on the leader. After an error, the step may still be applied.
	ProposeStep(step kv.MoveStep) (isApplied bool, err error)
}

// Source is the shard that has the slots.
type Source interface {
	Shard
	// OpenExport is kv.State.BeginSlotExport on any replica.
	OpenExport(id kv.MoveID, stepSize int) (Export, kv.MoveStep, error)
	// LimitWrites is replica.Replica.LimitMovingWrites on the leader.
	LimitWrites(id kv.MoveID, rate int64) error
}

// Target is the shard that gets the slots.
type Target interface {
	Shard
	// ProposeRun is replica.Replica.ProposeMoveRun on the leader. It reports whether the last step was applied.
	ProposeRun(steps []kv.MoveStep) (isApplied bool, err error)
}

// Export is a kv.SlotExport. Every error is final.
type Export interface {
	// ReadBatch is kv.State.ReadSlotExport, or joins the results of several calls for chunks.
	ReadBatch(maxSize int) (kv.ExportBatch, error)
	Close()
}
