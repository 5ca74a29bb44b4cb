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

// grantWriter passes a write to the service if an open grant covers it. Any other write closes the grant first. Every
// batch of the node's own log holds all consumed entries, and names the open grant or none.
type grantWriter struct {
	store *Store
	grantSchedule

	// named is in the last synced batch of the own log, and naming in the one in flight.
	named, naming grantReference
	isWriting     bool
	// segment is nil unless the grant with terms is open.
	segment *grant.Segment
	terms   grant.Terms

	// consumed holds the entries that only the shared log has. The indexes include them.
	consumed                     []raft.Entry
	consumedSize                 int
	lastIndex, commit, commitAck raft.Index

	phase   writePhase
	pending raft.Write
	done    func(error)
	// onReleased is the argument of ReleaseGrant.
	onReleased func(error)

	buffer []byte
	record grant.Record
}

// startWriter follows the load. A repair has copied the replayed entries, and names no grant.
func (g *grantWriter) startWriter(s *Store, contents *Contents) {
	g.store, g.lastIndex, g.commit, g.commitAck = s, contents.getLastIndex(), contents.Commit, s.commitAck
	if !s.NamesGrant() {
		g.consumed, g.consumedSize = nil, 0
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
		g.consumeRecords()
		if g.segment.IsClosed() {
			g.postponeGrants()
		}
		if !g.canUseService() || g.named.log != g.log {
			g.closeGrant()
		}
	}
	if g.phase == phaseSubmitted && g.lastIndex >= g.pending.Entries[0].Index {
		g.finishWrite(g.store.log.err)
	} else if g.phase == phaseSubmitted && g.segment == nil {
		g.phase = phaseQueued
	}
	if g.phase == phaseQueued && g.segment != nil && !g.submitWrite() {
		g.closeGrant()
	}
	switch {
	case g.isWriting:
	case g.phase == phaseQueued && g.canMergeWrite():
		g.phase = phaseInOwnLog
		g.writeOwnBatch(g.pending)
	case g.segment == nil && g.named.id != 0 || g.isCheckpointDue(g.consumedSize):
		g.writeOwnBatch(raft.Write{State: g.store.log.state, Commit: g.commit, CommitAck: g.commitAck})
	}
}

func fitsRecord(entries []raft.Entry) bool {
	return (&batch{entries: entries}).estimateSize()+headerReserve <= grant.MaxRecordSize
}

func (g *grantWriter) submitWrite() bool {
	write := &g.pending
	if write.State != g.store.log.state || write.Snapshot != nil || !g.terms.CoversEntries(g.lastIndex, write.Entries) || !fitsRecord(write.Entries) {
		return false
	}
	g.buffer = grant.AppendSubmission(g.buffer[:0], g.terms.ID, &raft.Submission{Commit: write.CommitAck, Confirmed: write.Commit, Entries: write.Entries})
	if !g.segment.Submitted.PublishRecord(g.buffer) {
		return false
	}
	g.phase, g.submitTime = phaseSubmitted, g.now
	g.store.options.Service.WakeService()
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

func (g *grantWriter) closeGrant() {
	g.segment.Close()
	g.consumeRecords()
	g.segment = nil
}

// recordFailure makes err, unless it is nil, the final error of the log. The next start replays the shared log.
func (g *grantWriter) recordFailure(err error) {
	g.store.log.err = cmp.Or(g.store.log.err, g.store.wrapError(err))
}

func (g *grantWriter) consumeRecords() {
	for ring := &g.segment.Published; g.store.log.err == nil && !ring.IsEmpty(); {
		var err error
		if g.buffer, err = ring.ConsumeRecord(g.buffer); err == nil {
			err = g.consumeRecord(g.buffer)
		}
		g.recordFailure(err)
	}
}

func (g *grantWriter) consumeRecord(data []byte) error {
	record := &g.record
	if err := g.terms.DecodeNextRecord(data, g.lastIndex, record); err != nil {
		return err
	}
	g.consumed, g.consumedSize = append(g.consumed, record.Entries...), g.consumedSize+len(data)
	g.lastIndex += raft.Index(len(record.Entries))
	g.commit, g.commitAck = max(g.commit, record.Commit), max(g.commitAck, record.CommitAck)
	return nil
}

// canMergeWrite reports whether one batch can hold the consumed entries and the pending write. A log that
// the write discards may be set aside, and must then be complete.
func (g *grantWriter) canMergeWrite() bool {
	entries := g.pending.Entries
	return len(g.consumed) == 0 || !g.pending.DiscardsLog && (len(entries) == 0 || entries[0].Index <= g.lastIndex+1)
}

func (g *grantWriter) writeOwnBatch(write raft.Write) {
	if g.segment == nil {
		g.naming = g.drawGrant(&write)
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
	g.isWriting, g.consumedSize, g.checkpointTime = true, 0, g.now
	g.commit, g.commitAck = write.Commit, write.CommitAck
	g.store.appendOwnWrite(&write, g.naming, g.finishOwnBatch)
}

// drawGrant returns the grant that write opens, if later writes are likely to be covered by one.
func (g *grantWriter) drawGrant(write *raft.Write) grantReference {
	state, entries := write.State, write.Entries
	if !g.canUseService() || state.IsRecovering || state.IsRollbackSuspected || len(entries) == 0 || !fitsRecord(entries) ||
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
	if g.isWriting, g.named = false, g.naming; err != nil {
		// No later batch can be written, so none is due.
		g.named = grantReference{}
	}
	if g.phase == phaseInOwnLog {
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
