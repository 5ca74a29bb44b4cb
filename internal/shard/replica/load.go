package replica

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// ErrLoading is the refusal of an operation that needs the stored state.
var ErrLoading = errors.New("the node is still loading its data")

// loadStep is the progress of a load. A small one skips loadReadingLog and loadWaiting.
type loadStep uint8

const (
	loadNotStarted loadStep = iota
	loadReadingLog
	loadWaiting
	loadBuildingState
)

// advanceLoad reads the log at once, and builds the state when the host's schedule admits that. It returns when it next has to run.
func (r *Replica) advanceLoad() clock.Instant {
	size, deadline := r.options.Store.GetStoredSize(), clock.Never
	isAdmitted := !r.isBulk(size)
	switch request := r.describeLoad(size); {
	case isAdmitted:
	case request.Priority >= classLeaderlessLoad && request.Priority < classLoad && r.now < r.firstTurnTime && !r.loadTicket.IsAdmitted():
		// A turn is never taken back, so the loads that majorities need must ask first.
		deadline = r.firstTurnTime
	default:
		isAdmitted = r.loadTicket.Submit(r.options.Host, request) == schedule.Admitted
	}
	switch {
	case r.loadStep == loadNotStarted && r.isBulk(size) && len(r.options.Members) > 1:
		r.loadStep = loadReadingLog
		r.previewLog()
	case isAdmitted && (r.loadStep == loadNotStarted || r.loadStep == loadWaiting):
		r.loadStep = loadBuildingState
		r.loadState()
	}
	return min(deadline, r.loadTicket.GetSubmitTime(r.now))
}

// IsRestoring reports whether a large load or transfer is building a state, which uses Options.Runner.
func (r *Replica) IsRestoring() bool {
	return r.loadTicket.IsAdmitted() || r.receiver.current != nil && r.receiver.current.ticket.IsAdmitted()
}

// loadState rebuilds the state machine from storage, away from the event loop.
func (r *Replica) loadState() {
	state := r.newState()
	var contents storage.Contents
	var hashes hashHistory
	var sealedSets []*kv.SealedSet
	r.options.Executor.Run(func() (err error) {
		restoreChunks := func(chunks [][]byte) error {
			return classifyDecodeError(state.RestoreChunks(chunks, r.options.Runner), firstLogIndex)
		}
		if contents, err = r.options.Store.LoadContents(restoreChunks); err != nil {
			return err
		}
		if contents.Snapshot.Index == 0 {
			// Close drops the chunks of a snapshot that proved to be damaged.
			state.Close()
		} else if err := state.CheckRestored(); err != nil {
			return classifyDecodeError(err, firstLogIndex)
		}
		sealedSets = state.RetainSealedSets()
		var result kv.Result
		version := contents.Snapshot.Registry.FeatureVersion
		err = r.options.Store.VisitCommitted(&contents, func(entry *raft.Entry) error {
			hashes.addHash(indexedHash{entry.Index - 1, state.GetHash()})
			if r.options.OnApply != nil {
				// finishLoad reports the complete entries.
				contents.Entries[entry.Index-contents.Snapshot.Index-1] = *entry
			}
			version = max(version, entry.GetFeatureVersion())
			if err := applyEntry(state, entry, version, &result, nil); err != nil {
				return err
			}
			state.RunMaintenance()
			return nil
		})
		if err != nil {
			return err
		}
		return r.checkLoadedSettings(contents.State, state)
	}, func(err error) {
		finish := func(err error) {
			if r.checkDataFailure(err) {
				state.Close()
				return
			}
			r.pinSnapshot(contents.Snapshot.Index, sealedSets)
			state.ResetBlockingReadCount()
			r.finishLoad(state, &contents, &hashes)
		}
		if store := r.options.Store; err == nil && store.NamesGrant() && !defect.ReplayUnsynced {
			store.ReleaseGrant(finish)
		} else {
			finish(err)
		}
	})
}

// IsLoaded reports whether the state and the log have been read from storage.
func (r *Replica) IsLoaded() bool { return r.isLoaded }

// RequireRecovery is that of raft.Core. During the load, it takes effect at the end.
func (r *Replica) RequireRecovery(cause error) {
	if !r.isLoaded {
		r.reportedCopyCause, r.previewCore = cause, nil
	} else if r.core.RequireRecovery() {
		r.options.Logger.Warn("the node must recover from its peers", "cause", cause)
	}
}

func (r *Replica) finishLoad(state *kv.State, contents *storage.Contents, hashes *hashHistory) {
	r.loadTicket.Release()
	r.state.Close()
	r.state, r.isLoaded, r.previewCore = state, true, nil
	r.core.RestoreState(r.options.Clock.Now(), contents.State, contents.Snapshot, contents.Entries, contents.Commit)
	r.core.RestoreCommit(r.options.Store.GetCommitAck())
	r.restoreHashes(hashes)
	r.deriveHistory()
	r.core.DropLoadedEntries(contents.GetEvictedIndex())
	if r.options.Store.IsLogEndUnproved() {
		r.options.Logger.Warn("the identity directory has been unwritable and cannot rule out a rollback, so this node waits for every voter")
		r.core.DistrustLogEnd()
	} else if r.options.Store.IsRollbackSuspected() {
		r.options.Logger.Warn("the data directory may have been rolled back, so this node waits for every voter")
		r.core.SuspectRollback()
	}
	if r.reportedCopyCause != nil {
		r.RequireRecovery(r.reportedCopyCause)
	}
	r.snapshots.nextReplayTime = beginning
	r.snapshots.completeAdoption(contents.Snapshot.Index, r.options.Clock.Now().Raw, r.random)
	if r.options.OnApply != nil {
		for i := range contents.Commit - contents.Snapshot.Index {
			r.options.OnApply(&contents.Entries[i])
		}
	}
}

// recordConfirmed tells the store how far the next loadState may apply the log.
func (r *Replica) recordConfirmed() {
	applied, _ := r.core.GetUnappliedRange()
	r.options.Store.RecordConfirmed(raft.Position{Index: applied, Term: r.core.GetEntry(applied).Term})
}
