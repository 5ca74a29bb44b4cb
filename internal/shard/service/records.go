package service

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// wakeSize is the size of unconsumed records at which a follower is woken before its next heartbeat.
// It bounds the records that the log must retain, and leaves most of the ring for a slow wake-up.
const wakeSize = 32 << 10

// errGap means that entries are valid, but do not continue the log of their grant.
var errGap = errors.New("the entries leave a gap in the log")

// recordQueue holds the records of one batch.
type recordQueue struct {
	records []queuedRecord
	data    []byte
}

type queuedRecord struct {
	grant     *openGrant
	lastIndex raft.Index
	size      int
}

// collectSubmissions also ends g if it is closed.
func (s *Service) collectSubmissions(g *openGrant) {
	if !g.hasEnded && g.segment.IsClosed() && !defect.ClosedGrantAcknowledges {
		s.collectResults(g)
		s.endGrant(g)
	}
	for !g.hasEnded && !g.segment.Submitted.IsEmpty() {
		if err := s.collectSubmission(g); err != nil {
			s.refuseGrant(g, err)
		}
	}
}

func (s *Service) collectSubmission(g *openGrant) (err error) {
	if s.input, err = g.segment.Submitted.ConsumeRecord(s.input); err != nil {
		return err
	}
	submission := &s.submission
	encodedEntries, err := grant.DecodeSubmission(s.input, g.terms.ID, submission)
	if err != nil {
		return err
	}
	if g.sequencer.setPermit(&submission.Permit); submission.IsRenewal {
		return nil
	}
	g.commit, g.confirmed = max(g.commit, submission.Commit), max(g.confirmed, submission.Confirmed)
	endIndex, err := s.addEntries(g, encodedEntries)
	if err != nil {
		return err
	}
	g.submittedIndex = max(g.submittedIndex, endIndex)
	if submission.Quorum != 0 {
		s.forwardSubmission(g, submission, encodedEntries)
	} else if endIndex <= g.syncedIndex {
		// The leader's service has delivered the same entries first.
		g.needsWake = true
	}
	s.markChanged(g)
	return nil
}

// addEntries adds encodedEntries, which may be empty, to the next batch if they extend the log of g. It returns their last index.
func (s *Service) addEntries(g *openGrant, encodedEntries []byte) (endIndex raft.Index, err error) {
	if len(encodedEntries) == 0 {
		return 0, nil
	}
	if s.entries, err = grant.ViewEntries(encodedEntries, s.entries[:0]); err != nil {
		return 0, err
	}
	if len(s.entries) > 0 && s.entries[0].Index > g.lastIndex+1 {
		return 0, errGap
	}
	if !g.terms.CoversEntries(g.lastIndex, s.entries) {
		return 0, fmt.Errorf("%d entries are not all commands of term %d", len(s.entries), g.terms.Term)
	}
	if endIndex = s.entries[len(s.entries)-1].Index; endIndex <= g.lastIndex {
		return endIndex, nil
	}
	data := grant.AppendRecord(s.added.data, g.terms.ID, min(g.confirmed, endIndex), min(g.commit, endIndex), encodedEntries)
	record := data[len(s.added.data):]
	if err := s.options.Log.AddRecord(&g.terms, g.segment.GetCheckpoint(), endIndex, record); err != nil {
		return 0, err
	}
	g.lastIndex, s.added = endIndex, recordQueue{append(s.added.records, queuedRecord{g, endIndex, len(record)}), data}
	g.storedCommit = min(g.commit, endIndex)
	s.statistics.RecordCount++
	if defect.PublishBeforeSync {
		s.publishRecords(&s.added)
	}
	return endIndex, nil
}

// HasRecords reports whether BeginBatch would have anything to sync. A commit may wait for each record.
func (s *Service) HasRecords() bool { return len(s.added.records) > 0 || s.hasCommitRecords }

// BeginBatch returns the write that makes the records so far durable. No other batch may be in flight. Inputs may
// continue meanwhile. After an error of BeginBatch or FinishBatch, the host must call CloseGrants and nothing else.
func (s *Service) BeginBatch() (storage.SharedWrite, error) {
	s.added, s.writing, s.hasCommitRecords = s.writing, s.added, false
	s.deadlines.added, s.deadlines.writing = clock.Never, s.deadlines.added
	return s.options.Log.BeginBatch()
}

// FinishBatch publishes the records of write, whose result is writeErr.
func (s *Service) FinishBatch(write storage.SharedWrite, writeErr error) error {
	if err := s.options.Log.FinishBatch(write, writeErr); err != nil {
		return err
	}
	s.deadlines.writing = clock.Never
	s.publishRecords(&s.writing)
	return nil
}

func (s *Service) publishRecords(queue *recordQueue) {
	data := queue.data
	for _, record := range queue.records {
		if !record.grant.hasEnded {
			s.publishRecord(record.grant, record.lastIndex, data[:record.size])
		}
		data = data[record.size:]
	}
	queue.records, queue.data = queue.records[:0], queue.data[:0]
}

func (s *Service) publishRecord(g *openGrant, lastIndex raft.Index, record []byte) {
	ring := &g.segment.Published
	previousSize := ring.GetUsedSize()
	if !ring.PublishRecord(record) && !defect.ClosedGrantAcknowledges {
		s.endGrant(g)
		return
	}
	g.needsWake = g.needsWake || g.isSyncAwaited() || previousSize < wakeSize && ring.GetUsedSize() >= wakeSize
	g.syncedIndex, g.follower.isAckDue = lastIndex, true
	s.markChanged(g)
}

// isSyncAwaited reports whether the node must be woken for the record after syncedIndex.
func (g *openGrant) isSyncAwaited() bool {
	mode := g.segment.GetWakeMode()
	if mode == raft.WakeOnOwnSync {
		// The leader has taken the sequenced entries up to the confirmed one.
		return g.syncedIndex < max(g.submittedIndex, g.confirmed)
	}
	// Otherwise a leader learns of its sync with the confirmation, unless that has come first.
	return g.syncedIndex < max(g.submittedIndex, g.sequencer.lastIndex) && (mode == raft.WakeOnProgress || g.confirmed >= g.lastIndex)
}

// publishCommit precedes every message that vouches for the node. It reports whether the grant was open, and the node alive,
// after the last input. The node then consumes commit and syncedIndex before it decides anything, or its successor replays them.
func (s *Service) publishCommit(g *openGrant, commit raft.Index) bool {
	isOpen := (defect.ServiceCommitUnpublished || g.segment.Commit.RaisePosition(uint64(commit))) && !g.segment.IsClosed()
	if !isOpen && !defect.ClosedGrantAcknowledges {
		return false
	}
	if commitAck := min(commit, g.syncedIndex); commitAck > g.commitAck {
		g.commitAck, s.hasUnstoredCommits = commitAck, true
		if !defect.ServiceCommitUnrecorded {
			s.options.Log.RecordCommit(g.commitSlot, g.terms.ID, commitAck)
		}
	}
	return g.grantor.IsAlive() || defect.ServiceIgnoresOwner
}
