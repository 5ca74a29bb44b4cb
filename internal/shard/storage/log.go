package storage

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// maxRetainedBufferSize bounds the buffers that are kept between batches.
	maxRetainedBufferSize = 2 << 20
	// batchSizeWeightDivisor gives the weight of the newest batch in averageBatchSize.
	batchSizeWeightDivisor = 8
	// reportedCause applies when a Write, not this package, sets IsRecovering.
	reportedCause = "the node holds less than it acknowledged to its leader"
	// suspectedCause replaces it if a rollback was suspected.
	suspectedCause = "the data directory may have been rolled back"
)

// logWriter appends batches, one at a time. All its methods run on the event loop.
type logWriter struct {
	store *Store
	// segments mirrors the manifest. Those after activeIndex are prepared and still blank.
	segments    []*segment
	activeIndex int
	// offset and nextBatch are the position in the active segment and the number of the next batch.
	offset    int64
	nextBatch uint64
	// err is the first error of a write or of background work. It is final.
	err error

	// These fields describe the synced log.
	state                   raft.HardState
	snapshot                raft.Position
	lastIndex, storedCommit raft.Index

	// retained precedes segments, and pinnedIndex is the argument of PinEntries (retention.go).
	retained    []retainedSegment
	pinnedIndex raft.Index
	// firstVerifiedSequence is that of the first segment that the load has read.
	firstVerifiedSequence uint64

	// writeTime is the time that the newest batch records, and explainedTime the last one that is synced or announced.
	writeTime, explainedTime atomic.Int64

	pending         pendingBatch
	payload, blocks []byte
	// onWritten is the method value of finishWrite, allocated once.
	onWritten func(error)

	// hasStepEnded is set, also off the event loop, after each disk operation that a batch may wait for.
	hasStepEnded atomic.Bool

	label labelWriter
	maintenance
}

// pendingBatch is the batch between AppendWrite and its completion.
type pendingBatch struct {
	// done is nil if there is none.
	done func(error)
	// isWaiting is true while no segment has space for the batch.
	isWaiting bool
	// hasJobEnded is true from the end of a job that the batch waited for until TakeWriteProgress.
	hasJobEnded   bool
	state         raft.HardState
	recoveryCause string
	adopted       snapshotFile
	lastIndex     raft.Index
	storedCommit  raft.Index
	discardsLog   bool
	// replacesEpoch is true if the discarded log must be set aside (replaced.go).
	replacesEpoch bool
	// minIndex and maxIndex are those of the batch's own entries.
	minIndex, maxIndex raft.Index
}

func (w *logWriter) startWriter(store *Store, contents *Contents) {
	w.store, w.onWritten = store, w.finishWrite
	w.state, w.snapshot, w.lastIndex = contents.State, contents.Snapshot.Position, contents.getLastIndex()
	w.storedCommit, w.firstVerifiedSequence = min(contents.Commit, w.storedCommit), w.segments[0].sequence
}

// AppendWrite makes write durable, atomically, and then calls done on the event loop. It never blocks, and
// keeps only the Data of the entries, which must not change. The next AppendWrite may start once done has been called.
//
// A snapshot counts once a Write that names it is durable; older files are then deleted or recycled
// in the background. Any error, also from that work, is final: the caller must end the process.
func (s *Store) AppendWrite(write *raft.Write, done func(error)) {
	if s.options.Service != nil || s.NamesGrant() {
		s.grants.appendWrite(write, done)
	} else {
		s.appendOwnWrite(write, grantReference{}, done)
	}
}

// appendOwnWrite is AppendWrite to the node's own log, in a batch that names openGrant.
func (s *Store) appendOwnWrite(write *raft.Write, openGrant grantReference, done func(error)) {
	w := &s.log
	if w.store == nil || w.pending.done != nil {
		panic("storage: AppendWrite was called before LoadContents returned or before the previous AppendWrite completed")
	}
	b := batch{state: write.State, commit: write.Commit, commitAck: write.CommitAck, snapshot: w.snapshot, discardsLog: write.DiscardsLog, entries: write.Entries}
	if !defect.GrantUnnamed {
		b.grant = openGrant
	}
	if w.err == nil {
		w.err = s.wrapError(w.prepareBatch(&b, write.Snapshot))
	}
	if err := w.err; err != nil {
		s.options.Executor.Run(func() error { return err }, done)
		return
	}
	w.pending.done = done
	if observer := s.options.WriteObserver; observer != nil {
		observer.BeginWrite()
	}
	if b.estimateSize() > maxInlineBatchSize {
		w.encodeLargeBatch(b)
		return
	}
	w.payload = appendBatch(w.payload[:0], &b)
	w.submitBatch()
}

// TakeWriteProgress reports whether, since the previous call, the disk has completed an operation that
// the pending AppendWrite was waiting for. Once the batch itself is being written, no other operation counts.
func (s *Store) TakeWriteProgress() bool {
	w := &s.log
	hasStepEnded := w.hasStepEnded.Load() && w.hasStepEnded.Swap(false)
	hasProgress := w.pending.hasJobEnded || w.pending.isWaiting && hasStepEnded
	w.pending.hasJobEnded = false
	return hasProgress
}

// endStep records the end of a disk operation for TakeWriteProgress, and returns its result err.
func (s *Store) endStep(err error) error {
	s.log.hasStepEnded.Store(true)
	return err
}

// prepareBatch validates and completes b, and sets w.pending. snapshot is nil unless the batch adopts one.
func (w *logWriter) prepareBatch(b *batch, snapshot *raft.SnapshotMetadata) error {
	pending := pendingBatch{state: b.state, lastIndex: w.lastIndex, discardsLog: b.discardsLog, minIndex: b.getFirstIndex(), maxIndex: b.getLastIndex()}
	if snapshot != nil {
		b.snapshot = snapshot.Position
		var found bool
		if pending.adopted, found = w.store.snapshots.findFile(b.snapshot); !found || b.snapshot.Index < w.snapshot.Index {
			return fmt.Errorf("Write.Snapshot %+v is not committed, or precedes the adopted snapshot %+v", b.snapshot, w.snapshot)
		}
	}
	if b.discardsLog {
		pending.lastIndex, pending.replacesEpoch = 0, b.replacesEpoch(w.snapshot, w.lastIndex > 0)
	}
	if len(b.entries) > 0 {
		if limit := max(pending.lastIndex, b.snapshot.Index) + 1; b.entries[0].Index > limit {
			return fmt.Errorf("Write.Entries starts at index %d, beyond the next index %d", b.entries[0].Index, limit)
		}
		pending.lastIndex = pending.maxIndex
	}
	if b.state.IsRecovering {
		if b.recoveryCause = w.store.GetRecoveryCause(); b.recoveryCause == "" {
			b.recoveryCause = reportedCause
			if b.state.IsRollbackSuspected {
				b.recoveryCause = suspectedCause
			}
		}
	}
	pending.recoveryCause, pending.storedCommit = b.recoveryCause, b.computeStoredCommit(pending.lastIndex)
	w.pending = pending
	return nil
}

// submitBatch writes the pending batch to the first segment that has space for it.
func (w *logWriter) submitBatch() {
	size := getFramedSize(len(w.payload))
	for w.offset+size > w.getActive().size || w.pending.replacesEpoch && w.offset > firstBatchOffset {
		if w.pending.isWaiting = !w.hasPreparedSegment(); w.pending.isWaiting {
			w.startMaintenance()
			return
		}
		w.rollOver()
	}
	segmentID := w.getActive().id
	if size > maxInlineBatchSize {
		w.runBatchJob(func() { w.frameBatch(segmentID) }, w.writeBlocks)
		return
	}
	w.frameBatch(segmentID)
	w.writeBlocks()
}

// frameBatch sets w.blocks from w.payload.
func (w *logWriter) frameBatch(segmentID uint64) {
	size := getFramedSize(len(w.payload))
	if int64(cap(w.blocks)) < size {
		w.blocks = vfs.AllocateBlocks(int(size + size/4))
	}
	w.blocks = w.blocks[:size]
	framePayload(w.blocks, w.payload, segmentID, w.nextBatch, w.offset)
}

func (w *logWriter) writeBlocks() {
	w.store.RenewWriteTime()
	w.store.options.Executor.WriteDurably(w.getActive().file, w.blocks, w.offset, w.onWritten)
}

func (w *logWriter) getActive() *segment { return w.segments[w.activeIndex] }

func (w *logWriter) hasPreparedSegment() bool { return w.activeIndex+1 < len(w.segments) }

func (w *logWriter) rollOver() {
	sealed := w.getActive()
	// Everything in the file is synced, so an error from Close loses nothing.
	_ = sealed.file.Close()
	sealed.file = nil
	w.activeIndex++
	w.offset, w.getActive().firstBatch = firstBatchOffset, w.nextBatch
	w.trimRetainedSegments()
}

func (w *logWriter) finishBatch(err error) {
	if err == nil && w.err == nil {
		err = w.checkActiveLink()
	}
	if w.err == nil {
		w.err = w.store.wrapError(err)
	}
	if observer := w.store.options.WriteObserver; observer != nil {
		observer.EndWrite()
	}
	pending := w.pending
	w.pending = pendingBatch{}
	if w.err == nil {
		w.recordSyncedBatch(&pending)
		w.startMaintenance()
		w.updateLabel()
	}
	pending.done(w.err)
}

func (w *logWriter) recordSyncedBatch(synced *pendingBatch) {
	size := int64(len(w.blocks))
	w.offset += size
	w.store.bootRecord.raiseSyncedBatch(w.nextBatch)
	w.explainedTime.Store(w.writeTime.Load())
	w.nextBatch++
	w.averageBatchSize += (size - w.averageBatchSize) / batchSizeWeightDivisor
	w.state, w.lastIndex, w.storedCommit = synced.state, synced.lastIndex, max(w.storedCommit, synced.storedCommit)
	if synced.recoveryCause != w.store.GetRecoveryCause() {
		w.store.setRecoveryCause(synced.recoveryCause)
	}
	if synced.replacesEpoch {
		markReplaced(w.segments[:w.activeIndex], w.snapshot, synced.adopted.position.Term.GetEpoch())
		w.store.snapshots.dropFile(w.snapshot.Index)
	}
	if synced.adopted.position.Index > w.snapshot.Index {
		w.snapshot = synced.adopted.position
		w.previousLogSize = w.store.logSize.Swap(0)
		w.store.snapshotSize.Store(synced.adopted.size)
		w.removeFiles(w.store.snapshots.dropFilesBefore(w.snapshot.Index))
	}
	w.store.logSize.Add(size)
	recordEntries(w.segments[:w.activeIndex+1], synced.discardsLog, synced.minIndex, synced.maxIndex, w.offset)
	if synced.discardsLog {
		w.releaseRetainedSegments(len(w.retained))
	}
	for w.obsoleteCount < w.activeIndex && w.segments[w.obsoleteCount].maxIndex <= w.snapshot.Index {
		w.obsoleteCount++
	}
	if cap(w.blocks) > maxRetainedBufferSize {
		w.payload, w.blocks = nil, nil
	}
}

func (w *logWriter) closeFiles() error {
	var err error
	for _, current := range w.segments {
		if current.file != nil {
			err = errors.Join(err, current.file.Close())
		}
	}
	if w.unfinished != nil && w.unfinished.file != nil {
		err = errors.Join(err, w.unfinished.file.Close())
	}
	return err
}
