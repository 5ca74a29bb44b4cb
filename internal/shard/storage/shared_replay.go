package storage

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A restarted node reads the shared log without a lock, because the writer may be running, paused or absent. Every
// record that the node relies on was synced before. A concurrent append or compaction can look like damage, but
// then at another position each time. So damage counts once damageRepeatCount consecutive reads have found the same.
const (
	damageRepeatCount  = 3
	maxSharedReadCount = 100
)

// replaySharedTail extends the prefix of the own log by the records of its reliance. If the shared log cannot
// prove that they are complete, it requires a repair, and still applies those that it found.
func (s *Store) replaySharedTail(replay *logReplay, buffer *loadBuffer) error {
	relied := &replay.last.reliance
	if !relied.isSet() || defect.SharedTailIgnored {
		return nil
	}
	path := filepath.Join(s.options.Directory, relied.log.Path)
	result, err := s.readSharedLogRepeatedly(path, relied, buffer)
	if err != nil {
		return fmt.Errorf("shared log %s: %w", path, err)
	}
	damage := cmp.Or(result.damage, s.applySharedRecords(replay, result.records))
	s.log.shared.synced, s.log.shared.commit = *relied, replay.last.commit
	if len(s.log.shared.tail) > 0 {
		s.options.Logger.Info("restoring entries from the shared log", "entry_count", len(s.log.shared.tail))
	}
	if damage != nil && replay.damage == nil && s.manifest.Load().repairCause == "" && !defect.SharedLossIgnored {
		return s.requireRepair(fmt.Errorf("the log continues in the shared log %s, which may lack entries: %s", path, damage.Error()))
	}
	return nil
}

func (s *Store) applySharedRecords(replay *logReplay, records []sharedRecord) (damage error) {
	for _, record := range records {
		if record.nonce != replay.last.reliance.nonce {
			return errors.New("it has a later record of this node, so the data directory is an old one")
		}
		nextIndex := max((&batch{entries: replay.entries}).getLastIndex(), replay.last.snapshot.Index) + 1
		if len(record.entries) == 0 || record.entries[0].Index != nextIndex {
			return formatDamage("it lacks the entry with index %d", nextIndex)
		}
		replay.entries, replay.last.commit = mergeEntries(replay.entries, &batch{entries: record.entries}), record.commit
		s.log.shared.tail = append(s.log.shared.tail, record.entries...)
	}
	return nil
}

// sharedLogReader reads the records of one node from a shared log, once.
type sharedLogReader struct {
	logReplay
	// store is not locked, and is never modified.
	store  *Store
	buffer *loadBuffer
	node   raft.NodeID
	relied *reliance
	// records are the node's records after relied.start.
	records        []sharedRecord
	hasStartRecord bool
}

func (s *Store) readSharedLogRepeatedly(path string, relied *reliance, buffer *loadBuffer) (*sharedLogReader, error) {
	options := Options{FS: s.options.FS, Directory: path, Identity: getSharedIdentity(s.options.Identity.ClusterID)}
	previousDamage, previousRecordCount, repeatCount := "", 0, 0
	for range maxSharedReadCount {
		r := &sharedLogReader{store: &Store{options: options}, buffer: buffer, node: s.options.Identity.Node, relied: relied}
		if err := r.absorbLoss(r.readLog()); err != nil || r.damage == nil {
			return r, err
		}
		// r.damage is only the first. If that is permanent, it hides a file that the writer has removed during this read.
		if r.damage.Error() != previousDamage || len(r.records) != previousRecordCount {
			previousDamage, previousRecordCount, repeatCount = r.damage.Error(), len(r.records), 0
		}
		if repeatCount++; repeatCount == damageRepeatCount {
			return r, nil
		}
	}
	return nil, fmt.Errorf("it changed during each of %d reads, last with: %s", maxSharedReadCount, previousDamage)
}

// absorbLoss is absorbDamage for every error which shows that the directory is not the intact log.
func (r *sharedLogReader) absorbLoss(err error) error {
	if errors.Is(err, errCopied) || errors.Is(err, ErrForeignDirectory) {
		r.recordDamage(err)
		return nil
	}
	return r.absorbDamage(err)
}

func (r *sharedLogReader) readLog() (err error) {
	store := r.store
	if store.directory, err = store.options.FS.OpenDirectory(store.options.Directory); err != nil {
		return err
	}
	defer store.directory.Close()
	m, attributes, err := store.readManifest()
	if err != nil {
		return err
	}
	store.manifest.Store(m)
	if m.directoryID != r.relied.log.ID {
		r.recordDamage(fmt.Errorf("it was lost, damaged or copied, and has the ID %v instead of %v", m.directoryID, r.relied.log.ID))
	}
	if err := r.absorbLoss(cmp.Or(checkInodeStamp(manifestName, m.ownStamp, attributes), store.checkStamps(m))); err != nil {
		return err
	}
	for _, record := range m.segments {
		if record.sequence < r.relied.start.Segment {
			continue
		}
		if err := r.replayListedSegment(store, record, r.buffer); err != nil {
			return err
		}
	}
	if r.newestNumber < m.syncedBatch {
		r.recordDamage(describeMissingBatch(m.syncedBatch))
	}
	if err := r.absorbDamage(r.checkManifestAge(m)); err != nil {
		return err
	}
	return r.collectRecords()
}

// checkManifestAge reports a batch in a segment that not even the present manifest lists. Segments that the
// writer has added since m hold no record that was synced before this node started.
func (r *sharedLogReader) checkManifestAge(m *manifest) error {
	names, err := r.store.directory.List()
	if err != nil {
		return err
	}
	err = r.store.checkUnlistedSegments(names, m)
	if isDamage(err) {
		if present, _, err := r.store.readManifest(); err != nil || present.getLastSequence() > m.getLastSequence() {
			return err
		}
	}
	return err
}

func (r *sharedLogReader) collectRecords() error {
	startIndex, snapshotIndex := max(r.relied.start.Index, 1), r.newest.snapshot.Index
	if startIndex <= snapshotIndex {
		_, err := r.store.restoreSnapshot(&r.logReplay, r.buffer, func(chunk []byte) error {
			entry, err := decodeSharedChunk(chunk)
			r.collectRecord(&entry, err)
			return nil
		})
		if err != nil {
			return err
		}
	}
	skipped := raft.SnapshotMetadata{Position: raft.Position{Index: max(startIndex-1, snapshotIndex), Term: sharedTerm}}
	// The entries of a shared log are never replaced, so those with the next index continue any position.
	r.last.snapshot = skipped.Position
	for _, entry := range r.buildContents(skipped).Entries {
		r.collectRecord(&entry, nil)
	}
	if !r.hasStartRecord && len(r.records) == 0 {
		r.recordDamage(formatDamage("it lacks the synced record %d", startIndex))
	}
	return nil
}

// collectRecord takes an entry of the shared log, and the error of decoding it.
func (r *sharedLogReader) collectRecord(entry *raft.Entry, err error) {
	record, fields := readSharedHeader(entry.Data)
	switch err = cmp.Or(err, fields.Err()); {
	case err != nil || record.node != r.node:
	case entry.Index == r.relied.start.Index:
		r.hasStartRecord = record.nonce == r.relied.startNonce
	case entry.Index > r.relied.start.Index:
		if record, err = decodeSharedRecord(entry.Data); err == nil {
			r.records = append(r.records, record)
		}
	}
	if err != nil {
		r.recordDamage(formatDamage("record %d: %v", entry.Index, err))
	}
}

// endReliance writes the checkpoint of a restart, before anything depends on the entries that it found: the
// shared log may not have synced the last of them. It blocks.
func (s *Store) endReliance() error {
	w := &s.log
	if !w.shared.synced.isSet() {
		return nil
	}
	if s.isRecoveryRequestRepeated {
		// This batch does not record the request.
		keepRequest := func() error { return s.updateManifest(func(m *manifest) { m.suspectedBatch = w.nextBatch }) }
		if err := s.runUnlessClosed(keepRequest); err != nil {
			return err
		}
	}
	var executor InlineExecutor
	w.executor = &executor
	w.startCheckpoint()
	executor.RunJobs()
	w.executor = s.options.Executor
	return w.err
}
