package storage

import (
	"cmp"
	"fmt"
	"path"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
)

// replayGrant extends contents with the records of the grant that the last batch names. If the shared log may lack
// any, it records damage, and still keeps the consecutive ones: no other node may have them.
func (s *Store) replayGrant(replay *logReplay, contents *Contents) error {
	g, named := &s.grants, replay.last.grant
	if named.id == 0 || replay.damage != nil {
		return nil
	}
	logPath := path.Join(s.options.Directory, named.log.Path)
	reader := sharedReader{reference: named.log, directoryID: named.directoryID}
	defer reader.closeLog()
	var scan sharedScan
	err := reader.openLog(cmp.Or(s.options.SharedLogFS, s.options.FS), logPath)
	if defect.ReplayUnsynced {
		reader.bootRecord = nil
	}
	if err == nil {
		scan, err = reader.readItems()
	}
	g.terms = grant.Terms{ID: named.id, Term: contents.State.Term}
	g.lastIndex, g.commit, g.commitAck = contents.getLastIndex(), contents.Commit, replay.last.commitAck
	err = cmp.Or(err, scan.damage, g.replayItems(scan.listItems(), replay.newestNumber))
	if err := cmp.Or(err, s.checkRecordedGrant(named.id, LogEnd{replay.newestNumber, g.lastIndex})); err != nil && !defect.LostSharedLogIgnored {
		if err := replay.recordIfDamage(fmt.Errorf("shared log %s: %w", logPath, err)); err != nil {
			return err
		}
	}
	g.commitAck = max(g.commitAck, min(reader.bootRecord.findCommit(named.id), g.lastIndex))
	if len(g.consumed) > 0 {
		s.options.Logger.Info("replaying entries of the shared log", "entry_count", len(g.consumed))
	}
	contents.Entries, contents.Commit, replay.last.commitAck = append(contents.Entries, g.consumed...), g.commit, g.commitAck
	if scan.isRollbackSuspected && replay.damage == nil {
		s.isRollbackSuspected, s.isLogEndUnproved = true, false
	}
	return nil
}

// replayItems consumes the records that follow ownBatch, the last batch of the node's own log.
func (g *grantWriter) replayItems(items []sharedItem, ownBatch uint64) error {
	var damage error
	for _, item := range items {
		if item.checkpointBatch > ownBatch {
			damage = formatDamage("it names batch %d of the data directory, which ends at batch %d", item.checkpointBatch, ownBatch)
		}
		if item.grantID == g.terms.ID || defect.AnyGrantReplayed {
			if err := g.replayItem(&item); err != nil {
				return cmp.Or(damage, formatDamage("%v", err))
			}
		}
	}
	return damage
}

// replayItem takes only the commit from an item without new entries.
func (g *grantWriter) replayItem(item *sharedItem) error {
	if item.lastIndex > g.lastIndex {
		return g.consumeRecord(item.record)
	}
	commitAck, err := g.terms.DecodeCommitAck(item.record)
	if err == nil {
		g.commitAck = max(g.commitAck, commitAck)
	}
	return err
}

// resumeGrant follows resumeLog. ReleaseGrant is about to add a batch, which a suspected rollback must outlast.
func (s *Store) resumeGrant(replay *logReplay) error {
	if s.grants.named = replay.last.grant; !s.NamesGrant() || !s.isRollbackSuspected {
		return nil
	}
	return s.storeSuspicion(replay.newestNumber + 1)
}
