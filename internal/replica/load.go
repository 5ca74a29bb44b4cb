package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/kv"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/storage"
)

// The errors of initialization.
var (
	ErrLoading            = errors.New("the node is still loading its data")
	ErrAlreadyInitialized = errors.New("the node is not empty")
	ErrNotPrepared        = errors.New("the node's directory ID is not among those recorded for initialization")
)

// load rebuilds the state machine from storage, away from the event loop.
func (r *Replica) load() {
	state := r.newState()
	var contents storage.Contents
	r.options.Executor.Run(func() (err error) {
		if contents, err = r.options.Store.Load(state.RestoreChunk); err != nil {
			return err
		}
		if contents.Snapshot.Index == 0 {
			// Close drops the chunks of a snapshot that proved to be damaged.
			state.Close()
		}
		var result kv.Result
		for i := range contents.Commit - contents.Snapshot.Index {
			if err := applyEntry(state, &contents.Entries[i], &result, nil); err != nil {
				return err
			}
			state.Maintain()
		}
		return nil
	}, func(err error) {
		if r.checkFailure(err) {
			state.Close()
			return
		}
		r.finishLoad(state, &contents)
	})
}

// IsLoaded reports whether the state and the log have been read from storage.
func (r *Replica) IsLoaded() bool { return r.isLoaded }

func (r *Replica) finishLoad(state *kv.State, contents *storage.Contents) {
	r.state.Close()
	r.state, r.isLoaded = state, true
	r.core.RestoreState(r.options.Clock.Now(), contents.State, contents.Snapshot, contents.Entries, contents.Commit)
	r.snapshots.completeAdoption(contents.Snapshot.Index, r.random)
	if r.options.OnApply != nil {
		for i := range contents.Commit - contents.Snapshot.Index {
			r.options.OnApply(&contents.Entries[i])
		}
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
