package storage

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GetGrant returns the raft.Config.Grant of the node, which is nil without Options.Service.
// AdvanceGrant must follow its calls by GetGrantDeadline.
func (s *Store) GetGrant() raft.Grant {
	if s.options.Service == nil {
		return nil
	}
	return &s.grants
}

// TakeProgress implements raft.Grant.
func (g *grantWriter) TakeProgress() *raft.GrantProgress {
	if g.segment != nil {
		g.consumeRecords()
	}
	g.taken, g.untaken = g.untaken, raft.GrantProgress{Entries: g.taken.Entries[:0], Followers: g.taken.Followers[:0]}
	if g.segment != nil {
		g.taken.ID, g.taken.Start = g.terms.ID, raft.Position{Index: g.terms.StartIndex, Term: g.terms.Term}
	}
	return &g.taken
}

// GetCommit implements raft.Grant.
func (g *grantWriter) GetCommit() raft.Index {
	if g.segment == nil {
		return g.untaken.Commit
	}
	return max(g.untaken.Commit, raft.Index(g.segment.Commit.GetPosition()))
}

// CloseGrant implements raft.Grant.
func (g *grantWriter) CloseGrant() {
	if g.segment != nil {
		g.segment.Close()
		g.consumeRecords()
		g.RevokePermit()
		g.segment = nil
	}
}

// SubmitEntries implements raft.Grant.
func (g *grantWriter) SubmitEntries(submission *raft.Submission) bool {
	submission.Permit.Position = g.permitPosition
	g.buffer = grant.AppendSubmission(g.buffer[:0], g.terms.ID, submission)
	if g.segment == nil || !g.segment.Submitted.PublishRecord(g.buffer) {
		return false
	}
	for _, target := range submission.Targets {
		g.slotCount = max(g.slotCount, target.Slot+1)
	}
	if !submission.IsRenewal {
		g.submittedIndex, g.useTime = max(g.submittedIndex, getEndIndex(submission.Entries)), g.now
	}
	g.store.options.Service.WakeService()
	return true
}

// SetWakeMode implements raft.Grant.
func (g *grantWriter) SetWakeMode(mode raft.WakeMode) {
	if g.segment != nil {
		g.segment.SetWakeMode(mode)
	}
}

// consumeRecords adds everything that the service has published to g.untaken.
func (g *grantWriter) consumeRecords() {
	progress := &g.untaken
	progress.Followers = progress.Followers[:0]
	for slot := range g.slotCount {
		progress.Followers = append(progress.Followers, g.segment.GetFollower(slot))
	}
	// A follower's commit covers only the records that were published before it.
	progress.LeaderAck, progress.Commit = raft.Index(g.segment.LeaderAck.GetPosition()), g.GetCommit()
	for ring := &g.segment.Published; !ring.IsEmpty(); {
		var err error
		if g.buffer, err = ring.ConsumeRecord(g.buffer); err == nil {
			err = g.consumeRecord(g.buffer)
		}
		if err != nil {
			// The service may have acknowledged the record, so the core must not take another step. The next start replays it.
			panic(g.store.wrapError(err))
		}
		progress.Entries, g.hasNewRecords, g.retryShift = append(progress.Entries, g.record.Entries...), true, 0
	}
	g.commitAck = max(g.commitAck, min(progress.Commit, g.lastIndex))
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
