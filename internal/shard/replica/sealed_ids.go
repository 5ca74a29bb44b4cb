package replica

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// idKeeper proposes kv.OpSealIDs, and writes, verifies and deletes the files of request IDs (journal/sealed-request-ids.md).
type idKeeper struct {
	directory *idfile.Directory
	// pins keep the files of each snapshot that a start may load open, so that the store does not delete them.
	pins []snapshotPin

	isProposing, isWriting, isScrubbing, isSweeping bool
	// scrubTurn selects the file that is verified at scrubTime.
	scrubTurn int
	scrubTime clock.Instant

	reader pageReader
}

type snapshotPin struct {
	index raft.Index
	sets  []*kv.SealedSet
}

// pinSnapshot must precede the durability of a snapshot at index, which names sets. It takes over their references.
func (r *Replica) pinSnapshot(index raft.Index, sets []*kv.SealedSet) {
	if len(sets) > 0 {
		r.ids.pins = append(r.ids.pins, snapshotPin{index, sets})
	}
}

func (k *idKeeper) hasPinnedSet(index raft.Index, matches func(*kv.SealedSet) bool) bool {
	return slices.ContainsFunc(k.pins, func(pin snapshotPin) bool { return pin.index == index && slices.ContainsFunc(pin.sets, matches) })
}

// isWaitingForIDFile reports whether task names a file that is not durable yet.
func (task *snapshotTask) isWaitingForIDFile() bool {
	return slices.ContainsFunc(task.sealedSets, func(set *kv.SealedSet) bool { return !set.IsWritten() }) && defect.Sealed != defect.SnapshotPrecedesIDFile
}

// keepsDroppedIDs reports whether only a new snapshot can free a file and its filter.
func (r *Replica) keepsDroppedIDs() bool {
	return r.ids.hasPinnedSet(r.snapshots.adoptedIndex, (*kv.SealedSet).IsDropped)
}

// proposeSeal bypasses admission, because a seal frees memory and is one small command.
func (r *Replica) proposeSeal() {
	if r.ids.isProposing || r.options.GetSealCost == nil || !r.core.IsAcceptingWrites() || r.core.IsFirstEntryUnapplied() ||
		!r.state.IsSealDue(r.options.GetSealCost()) || r.core.GetFeatureVersion() < raft.FeatureVersionSealedIDs {
		return
	}
	r.ids.isProposing = true
	r.openBatch()
	r.addCommand(kv.AppendCommand(nil, &kv.Command{Op: kv.OpSealIDs}), "", 0, writeFunction(func(*kv.Result, error) { r.ids.isProposing = false }))
}

// advanceIDFiles starts the jobs that are due, and returns when it next has to run.
func (r *Replica) advanceIDFiles() clock.Instant {
	if r.hasFailed {
		return clock.Never
	}
	r.writeIDFile()
	r.releaseIDFiles()
	return r.scrubIDFile()
}

func (r *Replica) writeIDFile() {
	if r.ids.isWriting {
		return
	}
	state, write := r.state, r.state.BeginSetWrite()
	if write == nil {
		return
	}
	r.ids.isWriting = true
	r.options.Executor.Run(write.WriteFile, func(err error) {
		if r.ids.isWriting = false; kv.IsMemoryError(err) {
			r.checkMemoryFailure(err)
		}
		if r.checkFailure(err) || state != r.state {
			r.releaseResources([]kv.Resource{write})
		} else {
			state.CompleteSetWrite(write)
		}
	})
}

func (r *Replica) releaseIDFiles() {
	k, store, unused := &r.ids, r.options.Store, r.state.TakeUnusedResources()
	k.pins = slices.DeleteFunc(k.pins, func(pin snapshotPin) bool {
		isObsolete := pin.index < r.snapshots.adoptedIndex
		for index := 0; isObsolete && index < len(pin.sets); index++ {
			unused = append(unused, pin.sets[index])
		}
		return isObsolete
	})
	r.releaseResources(unused)
	if !k.isSweeping && store.HasUnusedIDFiles() {
		k.isSweeping = true
		r.options.Executor.Run(store.RemoveUnusedIDFiles, func(err error) { k.isSweeping = r.checkFailure(err) })
	}
}

func (r *Replica) releaseResources(resources []kv.Resource) {
	if len(resources) == 0 {
		return
	}
	r.options.Executor.Run(func() error {
		for _, resource := range resources {
			resource.Release()
		}
		return nil
	}, func(error) {})
}

// scrubIDFile verifies a part of one file in each Options.FileCheckInterval. Most pages are never looked up, so
// damage would otherwise accumulate on all replicas until one of them had to send its files.
func (r *Replica) scrubIDFile() clock.Instant {
	k := &r.ids
	if k.isScrubbing || !r.state.HasSealedIDs() {
		return clock.Never
	}
	if k.scrubTime = min(k.scrubTime, r.now.Add(r.options.FileCheckInterval)); r.now < k.scrubTime {
		return k.scrubTime
	}
	k.scrubTurn, k.scrubTime = k.scrubTurn+1, r.now.Add(r.options.FileCheckInterval)
	if scrub := r.state.BeginScrub(k.scrubTurn); scrub != nil {
		k.isScrubbing = true
		// The directory keeps damage. Another error, such as EMFILE, says nothing about the file.
		r.options.Executor.Run(scrub.VerifyPart, func(error) {
			k.isScrubbing = false
			scrub.CompleteScrub()
		})
	}
	return k.scrubTime
}

// checkIDFiles starts a recovery once any reader has found damage, and reports whether the replica is stopped.
func (r *Replica) checkIDFiles() bool {
	if damage := r.ids.directory.GetDamage(); damage != nil {
		r.checkDataFailure(invalidDataError{damage, firstLogIndex})
	}
	return r.hasFailed
}

// SnapshotReader reads a stored snapshot with its files of request IDs. Its methods block.
type SnapshotReader struct {
	*kv.CompleteReader
	stored *storage.SnapshotReader
}

// OpenSnapshot is storage.Store.OpenSnapshot for a snapshot that leaves the node. Any goroutine may call it.
func (r *Replica) OpenSnapshot(index raft.Index) (*SnapshotReader, error) {
	stored, err := r.options.Store.OpenSnapshot(index)
	if err != nil {
		return nil, err
	}
	return &SnapshotReader{kv.NewCompleteReader(stored.ReadChunk, r.ids.directory, r.options.SnapshotChunkSize), stored}, nil
}

// GetMetadata returns that of the snapshot.
func (r *SnapshotReader) GetMetadata() raft.SnapshotMetadata { return r.stored.GetMetadata() }

// Close releases the files.
func (r *SnapshotReader) Close() error {
	r.CompleteReader.Close()
	return r.stored.Close()
}
