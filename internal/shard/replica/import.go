package replica

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// errUndeclaredAttributes stops the command of release 0.4.0, which states no feature version.
var errUndeclaredAttributes = errors.New("the data has records of feature version 5, which release 0.4.0 replays incorrectly: " +
	"upgrade all nodes, and restore with the leasekv command of their release")

// Import builds the state that seeds an epoch from the chunks of a snapshot. Its methods block,
// and run away from the event loop, one at a time.
type Import struct {
	store      *storage.Store
	metadata   raft.SnapshotMetadata
	minVersion raft.FeatureVersion
	state      *kv.State
	file       snapshotFile
	isComplete bool
}

// BeginImport starts the import of a snapshot with the given log time. A majority must be fenced
// for epoch. The caller must close the result.
func (r *Replica) BeginImport(epoch raft.Epoch, members raft.Membership, fenced []raft.NodeID, minVersion raft.FeatureVersion, logTime raft.LogTime) (*Import, error) {
	metadata, err := r.describeEpochStart(epoch, members, fenced, minVersion)
	if err != nil {
		return nil, err
	}
	if r.hasData() {
		return nil, ErrHasData
	}
	metadata.Time = logTime
	r.core.RecordDroppedMembers(&metadata, nil)
	return &Import{store: r.options.Store, metadata: metadata, minVersion: minVersion, state: r.newState()}, nil
}

// AddChunk verifies and stores the next chunk.
func (i *Import) AddChunk(chunk []byte) error {
	if err := i.state.RestoreChunk(chunk); err != nil {
		return err
	}
	if usage := i.state.GetDataSize(); usage > kv.MaxMemoryUsage {
		return fmt.Errorf("the data needs more than %d bytes of memory, the limit of one shard", kv.MaxMemoryUsage)
	}
	if i.state.HasUndeclaredAttributes() && i.minVersion < raft.FeatureVersionCorrections {
		return errUndeclaredAttributes
	}
	return i.file.writeChunk(i.store, i.metadata, chunk, false)
}

// CommitSnapshot makes the snapshot durable. It fails unless all chunks were added.
func (i *Import) CommitSnapshot() error {
	if err := i.state.CheckRestored(); err != nil {
		return err
	}
	err := i.file.writeChunk(i.store, i.metadata, nil, true)
	i.isComplete = err == nil
	return err
}

// Close frees what the replica has not taken over.
func (i *Import) Close() {
	i.file.abortFile()
	i.state.Close()
}

// FinishImport starts the epoch with a committed import, and leaves it the old state to free.
func (r *Replica) FinishImport(source *Import) error {
	if !source.isComplete {
		panic("replica: FinishImport was called before Import.CommitSnapshot succeeded")
	}
	if err := r.installEpoch(source.metadata); err != nil {
		return err
	}
	r.endSnapshot()
	r.abandonWrites()
	r.state, source.state = source.state, r.state
	r.pinSnapshot(source.metadata.Index, r.state.RetainSealedSets())
	return nil
}
