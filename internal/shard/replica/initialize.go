package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// The errors of initialization.
var (
	ErrAlreadyInitialized = errors.New("the node is not empty")
	ErrNotPrepared        = errors.New("the node's directory ID is not among those recorded for initialization")
)

// OriginRequest holds the parameters of AssignOrigin.
type OriginRequest struct {
	Origin raft.HistoryID `json:"origin_id"`
	// KeepsExisting leaves a node that already has an origin unchanged.
	KeepsExisting bool `json:"keeps_existing"`
}

// AssignOrigin durably gives an empty node the origin of a new cluster, and calls done.
func (r *Replica) AssignOrigin(request OriginRequest, done func(error)) {
	existing := r.GetHistory().Origin
	if request.KeepsExisting && existing != 0 {
		request.Origin = existing
	}
	switch {
	case !r.isLoaded:
		done(ErrLoading)
	case request.Origin == 0:
		done(errors.New("origin_id must not be 0"))
	case request.Origin != existing && !r.core.IsEmpty():
		done(ErrAlreadyInitialized)
	default:
		r.core.AssignOrigin(request.Origin)
		r.syncWaiters = append(r.syncWaiters, done)
		r.notifySyncWaiters()
	}
}

// PrepareInit durably records the directory IDs of all members of a new shard, and calls done.
func (r *Replica) PrepareInit(ids []storage.DirectoryID, done func(error)) {
	store := r.options.Store
	switch {
	case !r.isLoaded:
		done(ErrLoading)
	case len(ids) > 0 && slices.Equal(ids, store.GetInitRecord()):
		done(nil)
	case !r.core.IsEmpty():
		done(ErrAlreadyInitialized)
	case len(ids) > raft.MaxMemberCount || !slices.Contains(ids, store.GetDirectoryID()):
		done(fmt.Errorf("%w: %v", ErrNotPrepared, store.GetDirectoryID()))
	default:
		r.options.Executor.Run(func() error { return store.SaveInitRecord(ids) }, func(err error) {
			done(err)
			r.checkFailure(err)
		})
	}
}

// ActivateNode makes a prepared, empty node a voter, and calls done once that is durable. A wiped
// directory has a new ID and no record, so it can never be activated by a repeated request.
func (r *Replica) ActivateNode(done func(error)) {
	store := r.options.Store
	switch {
	case !r.isLoaded:
		done(ErrLoading)
	case !slices.Contains(store.GetInitRecord(), store.GetDirectoryID()):
		done(fmt.Errorf("%w: %v", ErrNotPrepared, store.GetDirectoryID()))
	default:
		r.deriveHistory()
		r.core.ActivateNode()
		r.syncWaiters = append(r.syncWaiters, done)
		r.notifySyncWaiters()
	}
}

func (r *Replica) notifySyncWaiters() {
	if len(r.syncWaiters) == 0 || !r.core.IsStateDurable() {
		return
	}
	waiters := r.syncWaiters
	r.syncWaiters = nil
	for _, done := range waiters {
		done(nil)
	}
}
