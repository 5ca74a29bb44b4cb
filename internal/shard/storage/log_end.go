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

// GetLogEnd must follow LoadContents and any ReleaseGrant.
func (s *Store) GetLogEnd() LogEnd { return LogEnd{s.GetSyncedBatch(), s.GetSyncedGrantIndex()} }

// checkRecordedBatch returns a cause of recovery if Options.LoadLogEnd has a batch of id after newestBatch.
func (s *Store) checkRecordedBatch(id DirectoryID, newestBatch uint64) error {
	if s.options.LoadLogEnd != nil && !defect.RecordedLogEndIgnored {
		s.recordedEnd = s.options.LoadLogEnd(id)
	}
	if newestBatch < s.recordedEnd.Batch {
		return fmt.Errorf("the data directory was rolled back: it ends at batch %d, but the identity directory records the synced batch %d", newestBatch, s.recordedEnd.Batch)
	}
	return nil
}

// checkRecordedGrant returns damage if the replay of a shared log has ended before the record. A later batch holds all entries of the grant.
func (s *Store) checkRecordedGrant(replayed LogEnd) error {
	if replayed.Batch == s.recordedEnd.Batch && replayed.GrantIndex < s.recordedEnd.GrantIndex && !defect.RecordedGrantIgnored {
		return formatDamage("it ends at index %d, but the identity directory records the synced index %d", replayed.GrantIndex, s.recordedEnd.GrantIndex)
	}
	return nil
}
