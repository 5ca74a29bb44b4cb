package storage

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// repairLog replaces the log with one new segment, whose single batch holds contents. The listed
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
	payload := appendBatch(nil, &batch{
		state:         contents.State,
		recoveryCause: s.GetRecoveryCause(),
		commit:        contents.Commit,
		snapshot:      contents.Snapshot.Position,
		entries:       contents.Entries,
	})
	batchNumber := max(replay.newestNumber, m.syncedBatch) + 1
	stampChangeTime, err := s.createStampFile()
	if err != nil {
		return err
	}
	if err := s.createFirstSegment(sequence, batchNumber, payload); err != nil {
		// On a full disk, the partial files of repeated starts would take any space that is freed.
		_ = s.directory.Remove(formatSegmentName(sequence))
		return err
	}
	s.bootRecord.raiseSyncedBatch(batchNumber)
	first := s.log.segments[0]
	first.maxIndex = contents.getLastIndex()
	return s.updateManifest(func(m *manifest) {
		m.addPendingRenames(replacedFiles)
		m.repairCause, m.setsAsideUnlisted, m.stampChangeTime = "", setsAside, stampChangeTime
		m.invalidIndex = 0
		m.firstBatch, m.syncedBatch, m.state = batchNumber, batchNumber, contents.State
		m.segments = []segmentRecord{first.segmentRecord}
	})
}

func (s *Store) createFirstSegment(sequence, batchNumber uint64, payload []byte) error {
	id, err := s.generateSegmentID()
	if err != nil {
		return err
	}
	file, err := s.directory.Create(formatSegmentName(sequence))
	if err != nil {
		return err
	}
	first := &segment{file: file, firstBatch: batchNumber}
	blocks := vfs.AllocateBlocks(int(getFramedSize(len(payload))))
	end := firstBatchOffset + int64(len(blocks))
	s.log.segments, s.log.offset, s.log.nextBatch = []*segment{first}, end, batchNumber+1
	s.logSize.Store(int64(len(blocks)))

	framePayload(blocks, payload, id, batchNumber, firstBatchOffset)
	if err := file.WriteAt(blocks, firstBatchOffset); err != nil {
		return err
	}
	spareSize := min(initialSegmentSize, s.options.SegmentSize) - firstBatchOffset - vfs.BlockSize
	if err := s.writeZeros(file, end, end+spareSize); err != nil {
		return err
	}
	if first.segmentRecord, err = s.finishSegment(file, sequence, id); err != nil {
		return err
	}
	return s.directory.Sync(file)
}
