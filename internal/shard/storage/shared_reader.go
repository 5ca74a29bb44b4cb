package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// maxSharedReadCount bounds the attempts to read a cycle before its writer overwrites it.
const maxSharedReadCount = 8

// sharedReader reads the items of one data directory. It takes no lock, because the writer may be paused.
type sharedReader struct {
	reference   SharedLogReference
	directoryID string
	directory   vfs.Directory
	files       sharedFiles
	stamps      sharedStamps
	sectors     sectorReader
	// bootRecord is nil if it cannot be mapped.
	bootRecord sharedBootRecord
	// seenDirectoryIDs, unless nil, collects the directories of all items.
	seenDirectoryIDs map[string]bool
}

// ListSharedLogDirectories returns the data directories that would find records in the shared log at logPath.
func ListSharedLogDirectories(fileSystem vfs.FS, logPath string) ([]DirectoryID, error) {
	logID, err := strconv.ParseUint(strings.TrimPrefix(path.Base(logPath), SharedLogPrefix), 16, 64)
	if err != nil {
		return nil, fmt.Errorf("the name of shared log %s has no ID: %w", logPath, err)
	}
	reader := sharedReader{reference: SharedLogReference{ID: logID}, seenDirectoryIDs: map[string]bool{}}
	defer reader.closeLog()
	if err = reader.openLog(fileSystem, logPath); err == nil {
		_, err = reader.readItems()
	}
	ids := make([]DirectoryID, len(reader.seenDirectoryIDs))
	for index, id := range slices.Sorted(maps.Keys(reader.seenDirectoryIDs)) {
		copy(ids[index][:], id)
	}
	return ids, err
}

// sharedScan describes the consecutive complete batches with which a cycle starts.
type sharedScan struct {
	items []sharedItem
	// itemsAfterDamage are from the complete batches that follow damage. They may continue items, or leave a gap.
	itemsAfterDamage []sharedItem
	// lastBatch is 0 if there is none.
	lastBatch uint64
	writeTime int64
	// isTorn is true if sectors of the next batch follow.
	isTorn bool
	// damage proves that synced items may be missing. isRollbackSuspected is evidence of that, as in checkWriteTimes.
	damage              error
	isRollbackSuspected bool
}

// listItems includes those after damage, which may have hit only the records of other nodes or of a checkpoint.
func (s *sharedScan) listItems() []sharedItem {
	if s.damage == nil {
		return s.items
	}
	return slices.Concat(s.items, s.itemsAfterDamage)
}

func (r *sharedReader) openLog(fileSystem vfs.FS, path string) (err error) {
	if r.directory, err = fileSystem.OpenDirectory(path); err != nil {
		return err
	}
	r.bootRecord, _ = mapSharedBootRecord(r.directory, r.reference.ID)
	if err = r.files.openFiles(r.directory.Open); err == nil {
		r.stamps, err = r.files.readStamps()
	}
	return err
}

func (r *sharedReader) closeLog() {
	if r.files.closeFiles(); r.directory != nil {
		_ = r.directory.Close()
	}
}

// readItems returns at least the items that were synced before the call, or else reports damage.
func (r *sharedReader) readItems() (sharedScan, error) {
	for range maxSharedReadCount {
		cycle, err := r.findNewestCycle()
		if err != nil {
			return sharedScan{}, err
		}
		var scan sharedScan
		syncedBatch := r.readBootRecord()
		if syncedBatch != 0 {
			// A running writer changes nothing up to that batch until it has filled the other file.
			scan, err = r.scanCycle(getCycle(syncedBatch), syncedBatch)
			scan.requireBatch(syncedBatch)
		} else {
			scan, err = r.scanWithoutBootRecord(cycle)
		}
		laterCycle, cycleErr := r.findNewestCycle()
		if err = errors.Join(err, cycleErr); err != nil || laterCycle == cycle || syncedBatch != 0 && scan.damage == nil {
			if r.stamps.fingerprint != r.reference.Fingerprint {
				scan.damage = formatDamage("its files have other inode numbers, birth times or sizes")
			}
			return scan, err
		}
	}
	return sharedScan{}, fmt.Errorf("it was overwritten during each of %d attempts to read it", maxSharedReadCount)
}

// readBootRecord returns the last synced batch, or 0 if the log is from another boot.
func (r *sharedReader) readBootRecord() (syncedBatch uint64) {
	if r.bootRecord != nil && !defect.SharedBootRecordIgnored {
		syncedBatch = r.bootRecord.getBatchWord().GetPosition()
	}
	return syncedBatch
}

func (r *sharedReader) findNewestCycle() (cycle uint64, err error) {
	for _, file := range r.files {
		first, err := r.sectors.readSector(file, r.reference.ID, firstBatchOffset)
		if err != nil {
			return 0, err
		}
		cycle = max(cycle, getCycle(first.batchNumber))
	}
	return max(cycle, 1), nil
}

// scanWithoutBootRecord repeats a scan that finds damage, because the writer can outlive the deletion of its boot record,
// and then overtakes the scan. If it has since completed the missing batch, it had synced no later one before the call.
func (r *sharedReader) scanWithoutBootRecord(cycle uint64) (sharedScan, error) {
	first, err := r.scanBothFiles(cycle)
	if err != nil || first.damage == nil {
		return first, err
	}
	second, err := r.scanBothFiles(cycle)
	if err != nil || second.lastBatch <= first.lastBatch {
		return first, err
	}
	stamps, err := r.files.readStamps()
	if stamps.modifyTime != r.stamps.modifyTime {
		second.damage = nil
	}
	return second, err
}

// scanBothFiles allows only the batch after the last complete one to be torn.
func (r *sharedReader) scanBothFiles(cycle uint64) (sharedScan, error) {
	scan, err := r.scanCycle(cycle, 0)
	if err != nil {
		return scan, err
	}
	var next sharedScan
	if scan.lastBatch == 0 {
		next = scan
		scan, err = r.scanCycle(cycle-1, 0)
	} else {
		next, err = r.scanCycle(cycle+1, 0)
	}
	scan.damage, scan.itemsAfterDamage = cmp.Or(scan.damage, next.damage), append(scan.itemsAfterDamage, next.itemsAfterDamage...)
	// A missing label reads as zeros.
	label, _ := r.directory.GetLabel()
	fields := wire.NewReader(label)
	scan.requireBatch(max(fields.ReadUint(), getFirstBatch(1)))
	explainedTime := max(int64(fields.ReadUint()), scan.writeTime)
	scan.isRollbackSuspected = !scan.isTorn && !next.isTorn && r.stamps.modifyTime > explainedTime+writeTimeTolerance
	if r.stamps.areTimesUnequal {
		scan.damage = cmp.Or(scan.damage, formatDamage("the change time of a file differs from its modification time"))
	}
	return scan, err
}

func (s *sharedScan) requireBatch(number uint64) {
	if s.lastBatch < number {
		s.damage = cmp.Or(s.damage, describeMissingBatch(number))
	}
}

// scanCycle stops after lastBatch, unless that is 0.
func (r *sharedReader) scanCycle(cycle, lastBatch uint64) (scan sharedScan, err error) {
	var assembler, laterAssembler batchAssembler
	// The first block is unused, as parseSector requires.
	nextBatch, nextOffset := getFirstBatch(cycle), int64(firstBatchOffset)
	isDone := func() bool { return lastBatch != 0 && scan.lastBatch == lastBatch }
	visit := func(current sector, offset int64) {
		if current.kind == sectorValid && getCycle(current.batchNumber) < cycle {
			current = sector{kind: sectorBlank}
		}
		switch {
		case scan.damage != nil || isDone():
		case current.kind == sectorCorrupt:
			scan.damage = formatDamage("the sector at offset %d of cycle %d has a checksum mismatch, or cannot be read", offset, cycle)
		case current.kind == sectorValid && (current.batchNumber != nextBatch || offset-current.index*vfs.SectorSize != nextOffset):
			scan.damage = formatDamage("batch %d is at offset %d, but batch %d is incomplete", current.batchNumber, offset, nextBatch)
		case assembler.addSector(current):
			scan.lastBatch, scan.writeTime, scan.isTorn = nextBatch, current.getWriteTime(), false
			nextBatch, nextOffset = nextBatch+1, vfs.RoundUpToBlock(offset+vfs.SectorSize)
			var decodeErr error
			if scan.items, decodeErr = r.appendItems(scan.items, assembler.payload); decodeErr != nil {
				scan.damage = formatDamage("batch %d: %v", scan.lastBatch, decodeErr)
			}
		case current.kind == sectorValid:
			scan.isTorn = true
		}
		isExpected := getCycle(current.batchNumber) == cycle && (lastBatch == 0 || current.batchNumber <= lastBatch)
		if scan.damage != nil && laterAssembler.addSector(current) && isExpected {
			// The first damage is the one to report.
			scan.itemsAfterDamage, _ = r.appendItems(scan.itemsAfterDamage, laterAssembler.payload)
		}
	}
	for offset := int64(firstBatchOffset); offset < r.stamps.size && err == nil && !isDone(); offset += transferSize {
		err = r.sectors.readSectors(r.files.getFile(cycle), r.reference.ID, offset, min(offset+transferSize, r.stamps.size), visit)
	}
	return scan, err
}

// appendItems appends the items of the reader's directory in payload.
func (r *sharedReader) appendItems(items []sharedItem, payload []byte) ([]sharedItem, error) {
	fields := wire.NewReader(payload)
	for fields.Len() > 0 {
		item := readSharedItem(&fields)
		if fields.Err() == nil && r.seenDirectoryIDs != nil {
			r.seenDirectoryIDs[item.directoryID] = true
		}
		if fields.Err() == nil && item.directoryID == r.directoryID {
			item.record = bytes.Clone(item.record)
			items = append(items, item)
		}
	}
	return items, fields.Err()
}
