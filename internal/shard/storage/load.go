package storage

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Contents is the durable state of a node.
type Contents struct {
	State    raft.HardState
	Snapshot raft.SnapshotMetadata
	// Entries start at Snapshot.Index+1.
	Entries []raft.Entry
	// Commit lies between Snapshot.Index and the last index.
	Commit raft.Index
	// evictedBatches numbers the batch of each entry up to GetEvictedIndex.
	evictedBatches []uint64
}

func (c *Contents) getLastIndex() raft.Index { return c.Snapshot.Index + raft.Index(len(c.Entries)) }

// LoadContents verifies and returns everything that is stored, and passes the chunks of the snapshot to
// restoreChunks; they are valid only during that call. It blocks. Call it once, before AppendWrite.
//
// Damage sets State.IsRecovering. If the snapshot proves damaged after some chunks were delivered,
// Contents.Snapshot is zero and the caller drops what it restored.
func (s *Store) LoadContents(restoreChunks func(chunks [][]byte) error) (contents Contents, err error) {
	err = s.runUnlessClosed(func() error {
		contents, err = s.readContents(restoreChunks)
		return err
	})
	return contents, err
}

// storedLog is the part of a load that precedes the chunks of the snapshot.
type storedLog struct {
	names    []string
	replay   *logReplay
	contents Contents
}

// PreviewContents does the first part of LoadContents, which reads everything except the chunks of the snapshot. It blocks.
// If isTrusted, LoadContents returns the same contents unless those chunks are damaged, and nothing suggests a rollback.
func (s *Store) PreviewContents() (contents Contents, isTrusted bool, err error) {
	if err := s.runUnlessClosed(s.readLog); err != nil {
		return Contents{}, false, err
	}
	contents = s.loadedLog.contents
	return contents, !s.needsRepair(s.loadedLog.replay) && !s.isRollbackSuspected && !contents.State.IsRecovering && !contents.State.IsRollbackSuspected, nil
}

func (s *Store) needsRepair(replay *logReplay) bool {
	return s.manifest.Load().repairCause != "" || replay.damage != nil || replay.tailSegment == nil
}

// readLog sets s.loadedLog, unless that is set.
func (s *Store) readLog() error {
	if s.loadedLog != nil {
		return nil
	}
	m := s.manifest.Load()
	names, err := s.directory.List()
	if err != nil {
		return err
	}
	replay, err := s.replayLog(m)
	if err != nil {
		return err
	}
	if err := replay.recordIfDamage(s.checkUnlistedSegments(names, m)); err != nil {
		return err
	}
	snapshot, err := s.readSnapshotMetadata(replay)
	if err != nil {
		return err
	}
	s.loadedLog = &storedLog{names: names, replay: replay}
	return s.joinContents(s.loadedLog, snapshot)
}

// joinContents sets loaded.contents to snapshot and the entries that continue it.
func (s *Store) joinContents(loaded *storedLog, snapshot raft.SnapshotMetadata) error {
	m, replay, contents := s.manifest.Load(), loaded.replay, &loaded.contents
	*contents = replay.buildContents(snapshot)
	s.log.storedCommit = contents.Commit
	if err := s.replayGrant(replay, contents); err != nil {
		return err
	}
	if err := s.omitInvalidData(m, replay, contents); err != nil {
		return err
	}
	if err := s.reloadUncommitted(contents); err != nil {
		return err
	}
	if err := s.checkWriteTimes(replay, loaded.names); err != nil {
		return err
	}
	if err := s.checkLogEndKept(replay); err != nil {
		return err
	}
	s.restoreCommit(m, replay.last.commitAck, contents)
	return nil
}

func (s *Store) readContents(restoreChunks func(chunks [][]byte) error) (Contents, error) {
	if err := s.readLog(); err != nil {
		return Contents{}, err
	}
	loaded := s.loadedLog
	s.loadedLog = nil
	damage, err := s.restoreSnapshot(loaded.contents.Snapshot, restoreChunks)
	if damage != nil {
		loaded.replay.recordDamage(damage)
		err = s.joinContents(loaded, raft.SnapshotMetadata{})
	}
	if err != nil {
		return Contents{}, err
	}
	m, names, replay, contents := s.manifest.Load(), loaded.names, loaded.replay, loaded.contents
	s.setTruncatedFiles(names)
	if s.needsRepair(replay) {
		contents.State.IsRecovering = true
		err = s.repairLog(replay, &contents, findNextSequence(names, m))
	} else {
		err = s.resumeLog(replay, names)
	}
	if err != nil {
		return Contents{}, err
	}
	s.log.nextSequence = findNextSequence(names, s.manifest.Load())
	return contents, s.finishLoad(&contents)
}

// checkUnlistedSegments reports a batch in a segment beyond the listed ones: the manifest is stale.
func (s *Store) checkUnlistedSegments(names []string, m *manifest) error {
	for _, name := range names {
		if sequence, isSegment := parseNumberedName(name, segmentPrefix); isSegment && sequence > m.getLastSequence() {
			hasBatch, err := s.hasFirstBatch(sequence)
			if hasBatch {
				return formatDamage("%s holds a batch, but the manifest does not list it", name)
			}
			// A crash during the preparation of a segment leaves any header.
			if err != nil && !isDamage(err) {
				return err
			}
		}
	}
	return nil
}

func (s *Store) hasFirstBatch(sequence uint64) (bool, error) {
	record, err := s.readSegmentHeader(sequence)
	if err != nil {
		return false, err
	}
	file, err := s.directory.Open(record.getName())
	if err != nil {
		return false, err
	}
	defer file.Close()
	first, err := new(sectorReader).readSector(file, record.id, firstBatchOffset)
	return first.kind == sectorValid, err
}

// resumeLog continues an undamaged log. It durably erases the sectors of a torn batch before any
// new batch is written, so that the two can never mix. A crash meanwhile leaves a torn batch again.
func (s *Store) resumeLog(replay *logReplay, names []string) error {
	activeIndex := slices.Index(replay.segments, replay.tailSegment)
	s.log.segments, s.log.activeIndex = replay.segments, activeIndex
	if !replay.hasDiscardedLog {
		s.log.retained = s.manifest.Load().findRetainedSegments(names)
	}
	for _, writable := range replay.segments[activeIndex:] {
		file, err := s.directory.Open(writable.getName())
		if err != nil {
			return err
		}
		writable.file = file
		if writable == replay.tornSegment {
			s.options.Logger.Info("truncating a torn batch", "file", writable.getName(), "offset", replay.tornStart)
			if err := s.announceErasure(); err != nil {
				return err
			}
			if err := s.writeZeros(file, replay.tornStart, replay.tornEnd); err != nil {
				return err
			}
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	s.log.offset, s.log.nextBatch = replay.tailOffset, replay.nextBatch
	s.log.writeTime.Store(replay.writeTime)
	s.logSize.Store(replay.logSize)
	s.setRecoveryCause(replay.newest.recoveryCause)
	return s.resumeGrant(replay)
}

// finishLoad disposes of the files that the log does not need, and records the synced end of the
// log in a new manifest, whose new inode also invalidates every earlier copy of the directory.
func (s *Store) finishLoad(contents *Contents) error {
	if err := s.setReplacedLogAside(); err != nil {
		return err
	}
	if err := s.disposeUnlistedFiles(contents.Snapshot.Index); err != nil {
		return err
	}
	stampChangeTime, err := s.renewStamps(s.manifest.Load())
	if err != nil {
		return err
	}
	erasureName := s.manifest.Load().getErasureName()
	err = s.updateManifest(func(m *manifest) {
		m.isRestoredCopy = m.isRestoredCopy && contents.State.IsRecovering
		m.isSealed, m.stampChangeTime, m.recoveryID = false, stampChangeTime, s.options.RecoveryID
		m.uncertainEnd, m.retained = s.uncertainEnd, slices.Clone(s.log.retained)
		m.setsAsideUnlisted, m.syncedBatch, m.state = false, s.log.nextBatch-1, contents.State
	})
	if err != nil {
		return err
	}
	if err := s.directory.Remove(erasureName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.log.startWriter(s, contents)
	s.grants.startWriter(s, contents)
	return nil
}

func (s *Store) disposeUnlistedFiles(snapshotIndex raft.Index) error {
	names, err := s.directory.List()
	if err != nil {
		return err
	}
	m := s.manifest.Load()
	for _, name := range names {
		var err error
		switch {
		case m.listsSegment(name) || s.log.retainsFile(name) || name == formatSnapshotName(snapshotIndex):
		case idfile.IsFileName(name) && (snapshotIndex > 0 || !m.setsAsideUnlisted):
			s.idFiles.hasUnused.Store(true)
		case (isDataName(name) || idfile.IsFileName(name)) && m.setsAsideUnlisted:
			newName := damagedPrefix + m.directoryID.String()[:8] + "-" + name
			s.options.Logger.Warn("setting a file aside", "file", name, "new_name", newName)
			err = s.renameDurably(name, newName)
		case isDataName(name) || isTemporaryName(name) && name != m.getErasureName():
			err = s.directory.Remove(name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
