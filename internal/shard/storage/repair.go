package storage

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// repairBatchSize is the size of the entries at which a repair begins another batch.
const repairBatchSize = 1 << 20

// repairLog replaces the log with one new segment, whose batches hold contents. The listed
// files are untouched until the manifest lists the new one, so a crash only repeats the repair.
// It also creates the log of an empty directory.
func (s *Store) repairLog(replay *logReplay, contents *Contents, sequence uint64) error {
	m := s.manifest.Load()
	if m.repairCause == "" {
		if err := s.requireRepair(cmp.Or(replay.damage, describeMissingBatch(m.firstBatch))); err != nil {
			return err
		}
	}
	// Without the original manifest, nothing shows that the other files are obsolete.
	setsAside := replay.damage != nil || m.firstBatch == 0 || m.setsAsideUnlisted
	replacedFiles, _ := listReplacedFiles(replay.segments)
	if !setsAside && len(replacedFiles)+len(m.pendingRenames) == 0 {
		// The copy of the log needs the space of the spare segments and of an abandoned snapshot.
		if err := s.disposeUnlistedFiles(contents.Snapshot.Index); err != nil {
			return err
		}
	}
	batchNumber := max(replay.newestNumber, m.syncedBatch) + 1
	stampChangeTime, err := s.createStampFile()
	if err != nil {
		return err
	}
	if err := s.createFirstSegment(sequence, batchNumber, contents); err != nil {
		// On a full disk, the partial files of repeated starts would take any space that is freed.
		_ = s.directory.Remove(formatSegmentName(sequence))
		return err
	}
	lastBatch := s.log.nextBatch - 1
	s.bootRecord.raiseSyncedBatch(lastBatch)
	first := s.log.segments[0]
	first.maxIndex, s.log.storedCommit = contents.getLastIndex(), contents.Commit
	first.addBatch((&batch{entries: contents.Entries}).getFirstIndex(), s.log.offset)
	return s.updateManifest(func(m *manifest) {
		m.addPendingRenames(replacedFiles)
		m.repairCause, m.setsAsideUnlisted, m.stampChangeTime = "", setsAside, stampChangeTime
		m.invalidIndex, m.retained = 0, nil
		m.firstBatch, m.syncedBatch, m.state = batchNumber, lastBatch, contents.State
		m.segments = []segmentRecord{first.segmentRecord}
	})
}

func (s *Store) createFirstSegment(sequence, batchNumber uint64, contents *Contents) error {
	id, err := s.generateSegmentID()
	if err != nil {
		return err
	}
	file, err := s.directory.Create(formatSegmentName(sequence))
	if err != nil {
		return err
	}
	first := &segment{file: file, firstBatch: batchNumber}
	s.log.segments, s.log.offset, s.log.nextBatch = []*segment{first}, firstBatchOffset, batchNumber
	if err := s.copyContents(file, id, contents); err != nil {
		return err
	}
	end := s.log.offset
	s.logSize.Store(end - firstBatchOffset)
	spareSize := min(initialSegmentSize, s.options.SegmentSize) - firstBatchOffset - vfs.BlockSize
	if err := s.writeZeros(file, end, end+spareSize); err != nil {
		return err
	}
	if first.segmentRecord, err = s.finishSegment(file, sequence, id); err != nil {
		return err
	}
	return s.directory.Sync(file)
}

// copyContents writes contents to file as one or more batches, and makes contents refer to those.
func (s *Store) copyContents(file vfs.File, segmentID uint64, contents *Contents) error {
	w := &s.log
	next := batch{state: contents.State, recoveryCause: s.GetRecoveryCause(), snapshot: contents.Snapshot.Position}
	var size int64
	writeBatch := func() error {
		next.commit = min(contents.Commit, max(next.getLastIndex(), next.snapshot.Index))
		w.payload = appendBatch(w.payload[:0], &next)
		w.frameBatch(segmentID)
		err := file.WriteAt(w.blocks, w.offset)
		w.offset, w.nextBatch, next.entries, size = w.offset+int64(len(w.blocks)), w.nextBatch+1, nil, 0
		return err
	}
	var batchNumbers []uint64
	maxSize := min(cmp.Or(s.options.MaxReplaySize, repairBatchSize), repairBatchSize)
	err := s.visitEntries(contents, 0, len(contents.Entries), func(entry *raft.Entry) (err error) {
		if size >= maxSize {
			err = writeBatch()
		}
		next.entries, size = append(next.entries, *entry), size+int64(len(entry.Data)+entryOverhead)
		if entry.Index <= contents.GetEvictedIndex() {
			batchNumbers = append(batchNumbers, w.nextBatch)
		}
		return err
	})
	if err != nil {
		return err
	}
	contents.evictedBatches = batchNumbers
	return writeBatch()
}
