package storage

import (
	"cmp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// writePhase says where the write between AppendWrite and its completion is.
type writePhase uint8

const (
	phaseIdle writePhase = iota
	phaseQueued
	phaseSubmitted
	phaseInOwnLog
)

// grantWriter passes the entries of a write to the service if an open grant covers them. A write of other entries or of
// another hard state closes the grant first. Every batch of the node's own log holds all consumed entries, and names the open grant or none.
type grantWriter struct {
	store *Store
	grantSchedule
	sequencedEntries

	// named is in the last synced batch of the own log, and naming in the one in flight.
	named, naming grantReference
	isWriting     bool
	// finalGrantIndex is 0 until a batch fails, and then keeps the result of GetSyncedGrantIndex.
	finalGrantIndex raft.Index
	// hasFailedWithGrant is true once a batch has failed while named or naming was set. The stored log may end in either.
	hasFailedWithGrant bool
	// segment is nil unless the grant with terms is open. terms lasts until the next own batch.
	segment *grant.Segment
	terms   grant.Terms
	// submittedIndex is the last entry, and slotCount bounds the targets, of the submissions under that grant.
	submittedIndex raft.Index
	slotCount      int
	// taken is the result of the last TakeProgress, and untaken collects that of the next.
	taken, untaken raft.GrantProgress

	// consumed holds the entries that only the shared log has. The indexes include them.
	consumed                     []raft.Entry
	consumedSize                 int
	lastIndex, commit, commitAck raft.Index

	phase   writePhase
	pending raft.Write
	done    func(error)
	// onReleased is the argument of ReleaseGrant.
	onReleased func(error)
	// onReplayed is the argument of ObserveReplay.
	onReplayed func(lastIndex raft.Index)

	buffer []byte
	record grant.Record
}

// startWriter follows the load. A repair has copied the replayed entries, and names no grant.
func (g *grantWriter) startWriter(s *Store, contents *Contents) {
	g.store, g.lastIndex, g.commit, g.commitAck = s, contents.getLastIndex(), contents.Commit, s.commitAck
	if !s.NamesGrant() {
		g.consumed, g.consumedSize, g.terms = nil, 0, grant.Terms{}
	}
}

func (g *grantWriter) appendWrite(write *raft.Write, done func(error)) {
	if g.store == nil || g.phase != phaseIdle {
		panic("storage: AppendWrite was called before LoadContents returned or before the previous AppendWrite completed")
	}
	entries := append(g.pending.Entries[:0], write.Entries...)
	g.pending, g.phase, g.done = *write, phaseQueued, done
	g.pending.Entries = entries
	if observer := g.observer; observer != nil {
		observer.BeginWrite()
	}
	g.advanceWrite()
}

// advanceWrite takes every step that is possible without waiting.
func (g *grantWriter) advanceWrite() {
	if g.segment != nil {
		g.checkGrant()
	}
	if g.phase == phaseQueued && g.segment != nil && !g.submitWrite() {
		g.CloseGrant()
	}
	if isSynced := g.isSubmissionSynced(); isSynced && g.pending.Snapshot == nil {
		g.commit, g.commitAck = max(g.commit, g.pending.Commit), max(g.commitAck, g.pending.CommitAck)
		g.finishWrite(g.store.log.err)
	} else if isSynced || g.phase == phaseSubmitted && g.segment == nil {
		g.phase = phaseQueued
	}
	if g.phase == phaseQueued {
		g.dropSyncedEntries()
	}
	switch {
	case g.isWriting:
	case g.phase == phaseQueued && g.canMergeWrite():
		g.phase = phaseInOwnLog
		g.writeOwnBatch(g.pending)
	case g.isOwnBatchDue():
		g.writeOwnBatch(raft.Write{State: g.store.log.state, Commit: g.commit, CommitAck: g.commitAck})
	}
}

// checkGrant consumes the open grant, and closes it if it is of no more use.
func (g *grantWriter) checkGrant() {
	if g.consumeRecords(); g.hasNewRecords || g.phase == phaseQueued && len(g.pending.Entries) > 0 {
		g.hasNewRecords, g.useTime = false, g.now
	}
	if g.segment.IsClosed() {
		g.postponeGrants()
	}
	if !g.canUseService() || g.named.log != g.log || g.now.Sub(g.useTime) >= grantIdleTimeout || g.consumedSize > maxConsumedSize {
		g.CloseGrant()
	}
}

func (g *grantWriter) isSubmissionSynced() bool {
	return g.phase == phaseSubmitted && g.lastIndex >= getEndIndex(g.pending.Entries)
}

func (g *grantWriter) isOwnBatchDue() bool {
	return g.segment == nil && g.named.id != 0 || g.isCheckpointDue(g.consumedSize)
}

// dropSyncedEntries removes the entries that the last grant has stored from the pending write.
// They would replace the later ones, which the service may have acknowledged.
func (g *grantWriter) dropSyncedEntries() {
	if g.terms.ID != 0 && !g.pending.DiscardsLog {
		g.pending.Entries = slices.DeleteFunc(g.pending.Entries, func(entry raft.Entry) bool { return entry.Term == g.terms.Term && entry.Index <= g.lastIndex })
	}
}

func getEndIndex(entries []raft.Entry) raft.Index { return (&batch{entries: entries}).getLastIndex() }

func fitsRecord(entries []raft.Entry) bool {
	return (&batch{entries: entries}).estimateSize()+headerReserve <= grant.MaxRecordSize
}

// submitWrite reports whether the grant can stay open across the pending write. A write without entries stays queued for the own log.
func (g *grantWriter) submitWrite() bool {
	write := &g.pending
	if write.State != g.store.log.state && (!defect.GrantKeptInNewTerm || len(write.Entries) > 0) || write.DiscardsLog {
		return false
	}
	if len(write.Entries) == 0 {
		return true
	}
	if !g.terms.CoversEntries(g.lastIndex, write.Entries) {
		return false
	}
	isSubmitted := getEndIndex(write.Entries) <= max(g.submittedIndex, g.lastIndex)
	if !isSubmitted && (!fitsRecord(write.Entries) || !g.SubmitEntries(&raft.Submission{Entries: write.Entries, Commit: write.CommitAck, Confirmed: write.Commit})) {
		return false
	}
	g.phase, g.submitTime = phaseSubmitted, g.now
	return true
}

func (g *grantWriter) finishWrite(err error) {
	if observer := g.observer; observer != nil {
		observer.EndWrite()
	}
	clear(g.pending.Entries)
	g.phase = phaseIdle
	g.done(err)
}

// recordFailure makes err, unless it is nil, the final error of the log. The next start replays the shared log.
func (g *grantWriter) recordFailure(err error) {
	g.store.log.err = cmp.Or(g.store.log.err, g.store.wrapError(err))
}

// canMergeWrite reports whether one batch can hold the consumed entries and the pending write. A log that
// the write discards may be set aside, and must then be complete.
func (g *grantWriter) canMergeWrite() bool {
	entries := g.pending.Entries
	return len(g.consumed) == 0 || !g.pending.DiscardsLog && (len(entries) == 0 || entries[0].Index <= g.lastIndex+1)
}

func (g *grantWriter) writeOwnBatch(write raft.Write) {
	if g.terms.ID != 0 && !write.DiscardsLog {
		// The core may not have taken the service's last commit.
		write.Commit, write.CommitAck = max(write.Commit, g.commit), max(write.CommitAck, g.commitAck)
	}
	if g.segment == nil {
		g.naming, g.terms = g.drawGrant(&write), grant.Terms{}
	}
	kept := g.consumed
	if len(write.Entries) > 0 {
		kept = slices.DeleteFunc(kept, func(entry raft.Entry) bool { return entry.Index >= write.Entries[0].Index })
	}
	if len(write.Entries) > 0 || !defect.CheckpointOmitsEntries {
		write.Entries = slices.Concat(kept, write.Entries)
		clear(kept)
		g.consumed = kept[:0]
	}
	// The entries may have waited in memory since their last check.
	for index := range write.Entries {
		g.recordFailure(write.Entries[index].VerifyChecksum())
	}
	g.isWriting, g.consumedSize, g.checkpointTime, g.isCheckpointRequested = true, 0, g.now, false
	g.commit, g.commitAck = write.Commit, write.CommitAck
	g.store.appendOwnWrite(&write, g.naming, g.finishOwnBatch)
}

// drawGrant returns the grant that write opens, if later writes are likely to be covered by one.
func (g *grantWriter) drawGrant(write *raft.Write) grantReference {
	state, entries := write.State, write.Entries
	if !g.canUseService() || state.IsRecovering || state.IsRollbackSuspected || len(entries) == 0 || entries[0].Type != raft.EntryCommands || !fitsRecord(entries) ||
		!(&grant.Terms{Term: state.Term}).CoversEntries(entries[0].Index-1, entries) {
		return grantReference{}
	}
	id, err := g.store.generateSegmentID()
	g.recordFailure(err)
	directoryID := g.store.GetDirectoryID()
	return grantReference{grant.ID(id | 1), g.log, string(directoryID[:])}
}

func (g *grantWriter) finishOwnBatch(err error) {
	own, isOpening := &g.store.log, g.naming.id != 0 && g.naming.id != g.named.id
	if g.isWriting = false; err != nil {
		// No later batch can be written, so none is due.
		g.finalGrantIndex, g.hasFailedWithGrant = g.store.GetSyncedGrantIndex(), g.store.NamesGrant()
		g.named = grantReference{}
	} else {
		g.named = g.naming
	}
	if g.terms.ID == 0 {
		g.lastIndex = own.lastIndex
	}
	switch {
	case err != nil:
	case g.segment != nil:
		g.segment.SetCheckpoint(grant.Checkpoint{Index: own.lastIndex, Batch: own.nextBatch - 1})
	case isOpening && g.named.log == g.log:
		g.openGrant()
	}
	if g.phase == phaseInOwnLog {
		g.finishWrite(err)
	}
	if done := g.onReleased; done != nil {
		g.onReleased = nil
		done(err)
	}
	g.advanceWrite()
}

func (g *grantWriter) openGrant() {
	own, options := &g.store.log, &g.store.options
	g.terms = grant.Terms{
		ID: g.named.id, LogID: g.log.ID, Shard: options.Identity.Shard, Node: options.Identity.Node,
		DirectoryID: g.named.directoryID, OpeningBatch: own.nextBatch - 1, Term: own.state.Term, StartIndex: own.lastIndex,
	}
	g.submittedIndex, g.slotCount, g.permitPosition, g.useTime = 0, 0, 0, g.now
	memory, err := options.Service.OfferGrant(g.terms)
	if err == nil {
		g.segment, err = grant.NewSegment(memory)
	}
	if err != nil {
		options.Logger.Warn("a grant cannot be offered to the machine service", "error", err)
		g.postponeGrants()
	}
}

func (g *grantWriter) canUseService() bool {
	return g.log.ID != 0 && !g.isServiceStalled && g.now >= g.retryTime && g.store.log.err == nil && g.store.options.Service.AllowsGrants()
}

func (g *grantWriter) getTimeoutTime() clock.Instant {
	if g.phase != phaseSubmitted {
		return clock.Never
	}
	return g.submitTime.Add(serviceTimeout)
}
