package storage

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// LogEnd is a synced end of the log of one DirectoryID. That log only grows, so a directory that ends earlier has lost
// writes. The caller records it outside the volume, as often as it likes: a record may lag, but is never ahead.
type LogEnd struct {
	Batch uint64
	// GrantIndex is the last entry that was synced under the grant which Batch names, or 0.
	GrantIndex raft.Index
}

// GrantEnd is what the machine service records in place of a node that does not consume its grant, such as a paused one.
type GrantEnd struct {
	// Batch was synced by the node, and Index by the service under the grant ID. The node may have synced later batches that name ID.
	Batch uint64
	ID    raft.GrantID
	Index raft.Index
}

// GetLogEnd must follow LoadContents and any ReleaseGrant.
func (s *Store) GetLogEnd() LogEnd { return LogEnd{s.GetSyncedBatch(), s.GetSyncedGrantIndex()} }

// checkRecordedBatch returns a cause of recovery if Options.LoadLogEnd has a batch of id after newestBatch.
func (s *Store) checkRecordedBatch(id DirectoryID, newestBatch uint64) error {
	if s.options.LoadLogEnd != nil && !defect.RecordedLogEndIgnored {
		s.recordedEnd, s.recordedGrantEnd = s.options.LoadLogEnd(id)
	}
	if defect.GrantEndIgnored {
		s.recordedGrantEnd = GrantEnd{}
	}
	if recordedBatch := max(s.recordedEnd.Batch, s.recordedGrantEnd.Batch); newestBatch < recordedBatch {
		return fmt.Errorf("the data directory was rolled back: it ends at batch %d, but the identity directory records the synced batch %d", newestBatch, recordedBatch)
	}
	return nil
}

// checkRecordedGrant returns damage if the replay of the grant id has ended before a record. A later batch holds all entries of the grant.
func (s *Store) checkRecordedGrant(id raft.GrantID, replayed LogEnd) error {
	var recordedIndex raft.Index
	if replayed.Batch == s.recordedEnd.Batch {
		recordedIndex = s.recordedEnd.GrantIndex
	}
	if id == s.recordedGrantEnd.ID {
		recordedIndex = max(recordedIndex, s.recordedGrantEnd.Index)
	}
	if replayed.GrantIndex < recordedIndex && !defect.RecordedGrantIgnored {
		return formatDamage("it ends at index %d, but the identity directory records the synced index %d", replayed.GrantIndex, recordedIndex)
	}
	return nil
}

// checkLogEndKept suspects a rollback if neither the boot record nor the recorded log end would show one. A seal is no proof, because a rollback restores it.
func (s *Store) checkLogEndKept(replay *logReplay) error {
	m := s.manifest.Load()
	isDistrusted := s.isRollbackSuspected || s.openState.IsRollbackSuspected || s.openState.IsRecovering || replay.damage != nil
	if isDistrusted || s.hasRunInThisBoot || s.options.IsLogEndKept == nil || s.options.IsLogEndKept(m.directoryID) {
		return nil
	}
	s.isRollbackSuspected, s.isLogEndUnproved = true, true
	return s.storeSuspicion(replay.newestNumber)
}

// storeSuspicion makes each start suspect a rollback, for the same cause, until a batch follows lastBatch.
func (s *Store) storeSuspicion(lastBatch uint64) error {
	return s.updateManifest(func(m *manifest) { m.suspectedBatch, m.isLogEndUnproved = lastBatch, s.isLogEndUnproved })
}

// IsLogEndUnproved reports whether Options.IsLogEndKept, at this or an earlier start, is the only cause of a suspected rollback.
func (s *Store) IsLogEndUnproved() bool { return s.isLogEndUnproved }
