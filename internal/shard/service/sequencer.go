package service

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// windowSize bounds the commands of a grant that await their results. It is within the smallest window of the leader's own admission.
	windowSize = 48 << 10
	// maxQueuedSize bounds those that await their entry, because a declined write costs the node more than a queued one.
	// Only a flood or a stall fills it, and the leader's admission then takes over.
	maxQueuedSize = 1 << 20
	// fullEntrySize bounds the time for which applying one entry delays reads.
	fullEntrySize = 8 << 10
	// maxEntryCount bounds the entries that await their results. Further writes share the next entry and its wake-up.
	maxEntryCount = 4
	// busyEntryCount replaces it on a busy machine.
	busyEntryCount = 1
)

// Conditions are what SequenceWrites needs of the host. It reads the clocks after the last SubmitWrite.
type Conditions struct {
	Now      clock.Reading
	WallTime kv.WallTime
	// IsBusy is true if the machine has a high rate of writes, or scarce CPUs.
	IsBusy bool
}

// sequencer appends writes to the log of a leader that has given a raft.Permit.
type sequencer struct {
	permit raft.Permit
	// position is the end of the ring of sequenced entries, unless the permit is revoked.
	position uint64
	// lastIndex and lastTime are those of the last sequenced entry.
	lastIndex raft.Index
	lastTime  raft.LogTime
	// queued writes await their entry, and sequenced ones their results. Readers know of the first markedCount of those.
	queued, sequenced                     fifo.Queue[*Write]
	queuedSize, sequencedSize, entryCount int
	markedCount                           int
	// isListed is true in Service.sequencing.
	isListed bool
}

func (q *sequencer) setPermit(permit *raft.Permit) {
	q.permit, q.position = *permit, max(q.position, permit.Position)
}

func (q *sequencer) popQueued() *Write {
	write := q.queued.Pop()
	q.queuedSize -= len(write.Command)
	return write
}

// SequenceWrites takes the results that leaders have published, and appends the writes that need not wait.
func (s *Service) SequenceWrites(conditions Conditions) {
	entryLimit := maxEntryCount
	if conditions.IsBusy {
		entryLimit = busyEntryCount
	}
	s.sequencing = slices.DeleteFunc(s.sequencing, func(g *openGrant) bool {
		q := &g.sequencer
		previousReading := q.permit.Reading
		if s.collectResults(g); q.queued.GetLength() > 0 {
			s.collectSubmissions(g)
		}
		if q.permit.Reading != previousReading && q.permit.ComputeAge(conditions.Now) < 0 {
			// The leader has read its clock after the host, so the permit is not valid yet. Its signal causes the next call.
			return false
		}
		for !g.hasEnded && q.queued.GetLength() > 0 && (q.permit.Number == 0 || q.sequencedSize < windowSize && (q.entryCount < entryLimit || q.queuedSize >= fullEntrySize)) &&
			s.sequenceEntry(g, &conditions) {
		}
		q.isListed = q.queued.GetLength()+q.sequenced.GetLength() > 0
		return !q.isListed
	})
}

// sequenceEntry appends or declines the first queued writes. It returns false if they must wait for the next permit.
func (s *Service) sequenceEntry(g *openGrant, conditions *Conditions) bool {
	q := &g.sequencer
	entryTime, isValid := q.permit.ComputeTime(conditions.Now)
	writeCount := 0
	if isValid && q.permit.Number != 0 {
		writeCount = s.buildEntryData(g, conditions)
	}
	if writeCount == 0 {
		s.finishWrite(q.popQueued(), readlink.StatusDeclined, nil)
		return true
	}
	s.entries = append(s.entries[:0], raft.Entry{Index: g.lastIndex + 1, Term: g.terms.Term, Time: max(entryTime, q.lastTime), Type: raft.EntryCommands, Data: s.entryData})
	s.entries[0].EnsureChecksum()
	s.encodedEntry = raft.AppendChecksums(raft.AppendEntries(s.encodedEntry[:0], s.entries), s.entries)
	if defect.SendBeforePublish {
		s.sendEntry(g)
	}
	s.output = grant.AppendRecord(s.output[:0], g.terms.ID, 0, 0, s.encodedEntry)
	position, isPublished := g.segment.Sequenced.PublishRecordAt(q.position, s.output)
	if !isPublished {
		return false
	}
	q.position, q.lastIndex, q.lastTime = position, s.entries[0].Index, s.entries[0].Time
	q.entryCount++
	for range writeCount {
		write := q.popQueued()
		write.index = g.lastIndex + 1
		q.sequencedSize += len(write.Command)
		q.sequenced.Push(write)
	}
	s.statistics.SequencedWriteCount += uint64(writeCount)
	if _, err := s.addEntries(g, s.encodedEntry); err != nil {
		s.refuseGrant(g, err)
		return false
	}
	s.sendEntry(g)
	// Such a leader sends the entry to some followers itself.
	g.needsWake = g.needsWake || g.segment.GetWakeMode() == raft.WakeOnProgress
	s.markChanged(g)
	return true
}

// buildEntryData sets s.entryData to the queued writes before the first that must be declined, and returns their number.
func (s *Service) buildEntryData(g *openGrant, conditions *Conditions) (writeCount int) {
	q, command, user := &g.sequencer, &s.command, ""
	if s.entryData = s.entryData[:0]; q.permit.IsAnnotated {
		s.entryData = kv.AppendWallTime(s.entryData, conditions.WallTime)
	}
	for ; writeCount < q.queued.GetLength() && len(s.entryData) < fullEntrySize; writeCount++ {
		write := *q.queued.PeekAt(writeCount)
		// A permit states that the shard has no shortage.
		if writepolicy.CheckWrite(&write.Write, writepolicy.Conditions{Now: conditions.Now.Boot}) != nil || !write.Stream.continueWith(g.terms.ID, q.permit.Number) ||
			kv.DecodeCommand(write.Command, command) != nil || write.Class != writepolicy.Payment || len(command.Keys) == 0 || command.CopiesValue() {
			break
		}
		command.Retention, command.HasExactRetention = q.permit.Retention, true
		if s.output = kv.AppendCommand(s.output[:0], command); kv.GetRequiredVersion(s.output) > q.permit.FeatureVersion {
			break
		}
		if q.permit.IsAnnotated && write.User != user {
			s.entryData, user = kv.AppendUser(s.entryData, write.User), write.User
		}
		s.entryData = wire.AppendBytes(s.entryData, s.output)
	}
	return writeCount
}

func (s *Service) sendEntry(g *openGrant) {
	for index := range g.leader.followers {
		if receiver := &g.leader.followers[index]; g.sequencer.permit.TargetSlots>>index&1 != 0 && !receiver.isRefusing {
			s.sendOrRefuse(g, receiver, s.encodedEntry)
		}
	}
}

// markCommitted tells the readers of the leader's memory what the sequenced entries up to index affect.
func (g *openGrant) markCommitted(index raft.Index) {
	q := &g.sequencer
	for ; q.markedCount < q.sequenced.GetLength() && (*q.sequenced.PeekAt(q.markedCount)).index <= index; q.markedCount++ {
		write := *q.sequenced.PeekAt(q.markedCount)
		g.leader.sharedCommit.MarkSequenced(write.Slot, write.index, q.lastTime)
	}
}
