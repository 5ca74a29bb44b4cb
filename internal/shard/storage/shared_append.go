package storage

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A write that only appends a few entries can go to a shared log, once the node's own log ends with a reliance on
// that log. Every batch of the own log is a checkpoint: it also holds the entries that were in the shared log alone,
// and it replaces or ends the reliance. The hard state is therefore always in the own log.

const (
	// maxSharedTailSize bounds the entries between two checkpoints.
	maxSharedTailSize = maxInlineBatchSize / 2
	// relianceIntervalCount is the number of calls of AdvanceCheckpoint, after the last command, that end a reliance.
	relianceIntervalCount = 2
)

// SharedLink carries records to the writer of a shared log, one at a time.
type SharedLink interface {
	// IsUsable may return false to send a write to the node's own log.
	IsUsable() bool
	// SubmitRecord copies record. Store.CompleteSharedRecord follows once it is durable, if ever.
	SubmitRecord(record []byte)
}

// sharedAppender is a node's state for its shared log.
type sharedAppender struct {
	// link is nil while no log is attached. position is that of its last completed record.
	link      SharedLink
	reference SharedLogReference
	position  SharedPosition
	// isSubmitted is true from SubmitRecord to its completion, even if the write no longer waits for that.
	isSubmitted bool
	// isReleased is true if the last record on link was a release.
	isReleased bool
	// record and recordNonce are those of the last submission.
	record      []byte
	recordNonce uint64

	// synced is the reliance of the last synced batch. isExtensible is false once it, or the one that
	// is being written, must get no more records.
	synced       reliance
	isExtensible bool
	// tail holds the entries that the own log lacks. Their data is in tailData, a copy, so that a
	// checkpoint does not store a bit that has flipped in the Raft log since their verification.
	tail     []raft.Entry
	tailData []byte
	// commit is that of the last write.
	commit raft.Index

	isCheckpointDue        bool
	remainingIntervalCount int
	isLeaving              bool
	// isCheckpointing is true during a batch that no AppendWrite asked for. deferredWrite may wait for it.
	isCheckpointing bool
	deferredWrite   func()
}

// AttachSharedLog lets later writes use a shared log. Call it after LoadContents, with no log attached.
func (s *Store) AttachSharedLog(link SharedLink, reference SharedLogReference) {
	shared := &s.log.shared
	shared.link, shared.reference, shared.position, shared.isReleased = link, reference, SharedPosition{}, false
	s.log.advanceReliance()
}

// DetachSharedLog ends the use of the attached log, whose writer has ended.
func (s *Store) DetachSharedLog() {
	s.log.shared.link, s.log.shared.isSubmitted = nil, false
	s.AbandonSharedRecord()
}

// AbandonSharedRecord stops waiting for a writer that is late. Writes use the own log until the record is completed.
func (s *Store) AbandonSharedRecord() {
	w := &s.log
	if w.shared.isExtensible = false; w.pending.isShared {
		w.pending.isShared = false
		w.writeOwnBatch(batch{state: w.state, commit: w.shared.commit, snapshot: w.snapshot})
	}
	w.advanceReliance()
}

// CompleteSharedRecord reports that the submitted record is durable at position.
func (s *Store) CompleteSharedRecord(position SharedPosition) {
	w := &s.log
	w.shared.isSubmitted, w.shared.position = false, position
	if pending := w.pending; pending.isShared {
		w.pending, w.lastIndex = pendingBatch{}, pending.lastIndex
		pending.done(w.err)
	}
	w.advanceReliance()
}

// AdvanceCheckpoint makes the next write a checkpoint, and ends the reliance of a node that writes no
// more commands. Call it at the interval of checkpoints while IsRelyingOnSharedLog.
func (s *Store) AdvanceCheckpoint() {
	shared := &s.log.shared
	shared.isCheckpointDue, shared.remainingIntervalCount = true, max(shared.remainingIntervalCount-1, 0)
	s.log.advanceReliance()
}

// LeaveSharedLog begins to make the directory complete by itself, for a clean stop.
func (s *Store) LeaveSharedLog() {
	s.log.shared.isLeaving = true
	s.log.advanceReliance()
}

// IsRelyingOnSharedLog reports whether a restart may need the shared log. Call it after LoadContents.
func (s *Store) IsRelyingOnSharedLog() bool {
	return s.log.shared.synced.isSet() || s.log.pending.reliance.isSet()
}

// IsUsingSharedLog reports whether a small append shares its sync with other nodes. Call it after LoadContents.
func (s *Store) IsUsingSharedLog() bool { return s.log.shared.isExtensible }

func (a *sharedAppender) isRelianceUseful() bool { return a.remainingIntervalCount > 0 && !a.isLeaving }

func (a *sharedAppender) isLinkReady() bool {
	return a.link != nil && !a.isSubmitted && a.position.Index != 0 && a.isRelianceUseful() && a.link.IsUsable()
}

// startBatch writes the pending batch b to one of the two logs.
func (w *logWriter) startBatch(b batch) {
	if w.shared.commit = b.commit; slices.ContainsFunc(b.entries, func(entry raft.Entry) bool { return entry.Type == raft.EntryCommands }) {
		w.shared.remainingIntervalCount = relianceIntervalCount
	}
	if w.pending.isShared = w.canShareBatch(&b); w.pending.isShared {
		w.shareBatch(&b)
	} else {
		w.writeOwnBatch(b)
	}
}

func (w *logWriter) canShareBatch(b *batch) bool {
	shared := &w.shared
	if !shared.isExtensible || shared.isCheckpointDue || !shared.isLinkReady() {
		return false
	}
	isAppend := len(b.entries) > 0 && b.entries[0].Index == max(w.lastIndex, w.snapshot.Index)+1 && b.snapshot == w.snapshot && !b.discardsLog
	size := b.estimateSize() + headerReserve
	return isAppend && b.state == w.state && !b.state.IsRecovering &&
		size <= MaxSharedRecordSize && len(shared.tailData)+entryOverhead*len(shared.tail)+size <= maxSharedTailSize
}

func (w *logWriter) shareBatch(b *batch) {
	shared := &w.shared
	for _, entry := range b.entries {
		shared.tailData = append(shared.tailData, entry.Data...)
		entry.Data = shared.tailData[len(shared.tailData)-len(entry.Data):]
		shared.tail = append(shared.tail, entry)
	}
	shared.submitRecord(&sharedRecord{w.store.options.Identity.Node, shared.synced.nonce, b.commit, b.entries})
}

func (a *sharedAppender) submitRecord(record *sharedRecord) {
	a.record, a.recordNonce = appendSharedRecord(a.record[:0], record), record.nonce
	a.isSubmitted, a.isReleased = true, len(record.entries) == 0
	a.link.SubmitRecord(a.record)
}

// prepareCheckpoint adds the tail and the next reliance to b, the pending batch of the own log.
func (w *logWriter) prepareCheckpoint(b *batch) {
	shared := &w.shared
	if len(shared.tail) > 0 && !defect.CheckpointOmitsTail {
		b.entries = mergeEntries(shared.tail, b)
		w.pending.maxIndex = b.getLastIndex()
	}
	// Nothing is added to these before b is written.
	shared.tail, shared.tailData = shared.tail[:0], shared.tailData[:0]
	if shared.isLinkReady() {
		// Without a nonce, the node continues on its own log.
		if nonce, err := w.store.generateRandomID(); err == nil {
			b.reliance = reliance{nonce, shared.reference, shared.position, shared.recordNonce}
		}
	}
	w.pending.reliance, shared.isExtensible, shared.isCheckpointDue = b.reliance, b.reliance.isSet(), false
}

// advanceReliance starts the work that needs no write in flight: it ends a reliance that gets no more
// records, and then releases them. The release also gives a new link its first position.
func (w *logWriter) advanceReliance() {
	switch shared := &w.shared; {
	case w.err != nil:
	case w.store.IsRelyingOnSharedLog():
		if w.pending.done == nil && (!shared.isExtensible || !shared.isRelianceUseful()) {
			w.startCheckpoint()
		}
	case shared.link != nil && !shared.isSubmitted && !shared.isReleased:
		if nonce, err := w.store.generateRandomID(); err == nil {
			shared.submitRecord(&sharedRecord{node: w.store.options.Identity.Node, nonce: nonce})
		}
	}
}

// startCheckpoint writes a batch that changes nothing. Its error is that of the next AppendWrite.
func (w *logWriter) startCheckpoint() {
	shared := &w.shared
	w.store.AppendWrite(&raft.Write{State: w.state, Commit: shared.commit}, func(error) {
		deferredWrite := shared.deferredWrite
		if shared.isCheckpointing, shared.deferredWrite = false, nil; deferredWrite != nil {
			deferredWrite()
		}
	})
	shared.isCheckpointing = true
}

// deferWrite repeats an AppendWrite after the checkpoint in flight.
func (w *logWriter) deferWrite(write raft.Write, done func(error)) {
	if write.Entries = slices.Clone(write.Entries); (&batch{entries: write.Entries}).estimateSize() <= maxInlineBatchSize {
		// The data is copied for the same reason as tailData.
		for index := range write.Entries {
			write.Entries[index].Data = slices.Clone(write.Entries[index].Data)
		}
	}
	w.shared.deferredWrite = func() { w.store.AppendWrite(&write, done) }
}
