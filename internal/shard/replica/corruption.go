package replica

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A replica that finds corrupt data releases its lease and ends its process, whose memory it can no
// longer trust. Entries and snapshots are verified before they are stored, so after a checksum mismatch
// the files are intact and the restart is an ordinary one. Data that may be wrong in the files too is
// invalidated first, so that the next process recovers it from the peers (journal/corruption.md).

// ErrCorrupt is the class of the arguments of Options.OnFatal that a restart repairs.
var ErrCorrupt = errors.New("corrupt data")

// firstLogIndex, as invalidDataError.index, invalidates the snapshot and the whole log.
const firstLogIndex raft.Index = 1

// invalidDataError means that the stored data from index onward is wrong.
type invalidDataError struct {
	error
	index raft.Index
}

// classifyDecodeError returns an invalidDataError if err, which may be nil, is a decoding error.
func classifyDecodeError(err error, index raft.Index) error {
	if errors.Is(err, wire.ErrMalformed) {
		return invalidDataError{err, index}
	}
	return err
}

// checkDataFailure is checkFailure for an error that may be an invalidDataError.
func (r *Replica) checkDataFailure(err error) bool {
	if err == nil || r.hasFailed {
		return r.hasFailed
	}
	var invalid invalidDataError
	if !errors.As(err, &invalid) {
		if kv.IsMemoryError(err) {
			return r.checkMemoryFailure(err)
		}
		return r.checkFailure(err)
	}
	r.releaseLease()
	r.hasFailed = true
	r.options.Executor.Run(func() error { return r.options.Store.InvalidateFrom(invalid.index, err.Error()) }, func(storeErr error) {
		r.options.OnFatal(errors.Join(fmt.Errorf("%w: %w; the next start rebuilds this node from its peers", ErrCorrupt, err), storeErr))
	})
	return true
}

// checkMemoryFailure is checkFailure for damage to the memory of this process.
func (r *Replica) checkMemoryFailure(err error) bool {
	if err == nil || r.hasFailed {
		return r.hasFailed
	}
	// A lookup that has failed for its file also leaves a wrong state.
	if errors.Is(err, r.state.GetLookupError()) && !kv.IsMemoryError(err) {
		return r.checkFailure(err)
	}
	r.releaseLease()
	return r.checkFailure(fmt.Errorf("%w in memory: %w; the next start reloads the data directory; test this machine's memory", ErrCorrupt, err))
}

// isStateIntact is false from the lookup that finds a corrupt record. The next Process stops the replica.
// It is also false for a dropped state.
func (r *Replica) isStateIntact() bool {
	return !r.hasFailed && !r.isStateDropped && r.state.CheckIntegrity() == nil
}

// releaseLease spares the shard an election timeout, since a recovering node releases nothing.
func (r *Replica) releaseLease() {
	r.core.TakeMessages()
	r.core.ReleaseOnCorruption()
	for i, messages := 0, r.core.TakeMessages(); i < len(messages); i++ {
		r.options.Network.Send(&messages[i])
	}
}

// verifyEntries reports whether entries may be sent or stored. Otherwise the replica is stopped.
func (r *Replica) verifyEntries(entries []raft.Entry) bool {
	for i := range entries {
		r.checkMemoryFailure(entries[i].VerifyChecksum())
	}
	return !r.hasFailed
}

// HasFailed reports whether the replica has stopped. The call of Options.OnFatal may be yet to come.
func (r *Replica) HasFailed() bool { return r.hasFailed }
