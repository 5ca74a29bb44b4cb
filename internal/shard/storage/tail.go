package storage

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// tailSearch finds the last complete batch with a logarithmic number of reads. The blocks in use
// are a prefix of a segment, except within a torn batch. So bisection ends in the last complete
// batch or in the torn one that follows it.
type tailSearch struct {
	reader sectorReader
	// batchNumber is 0 until a batch is found.
	batchNumber uint64
	batch       batch
	damage      error
}

func (t *tailSearch) searchSegment(directory vfs.Directory, record segmentRecord) error {
	file, err := directory.Open(record.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	// The previous process may have been killed before its last write was synced.
	if err := file.Sync(); err != nil {
		return err
	}
	offset, err := t.findLastUsedBlock(file, record)
	for err == nil && t.batchNumber == 0 && offset >= firstBatchOffset {
		offset, err = t.readBatchAround(file, record, offset)
		offset -= vfs.BlockSize
	}
	return err
}

// findLastUsedBlock returns the offset of a block in use that precedes a blank one, or 0.
func (t *tailSearch) findLastUsedBlock(file vfs.File, record segmentRecord) (int64, error) {
	usedBlock, blankBlock := int64(0), record.size/vfs.BlockSize
	for usedBlock+1 < blankBlock {
		middleBlock := (usedBlock + blankBlock) / 2
		if usedBlock == 0 {
			// A segment whose first batch is missing, such as a prepared one, takes a single read.
			middleBlock = firstBatchOffset / vfs.BlockSize
		}
		first, err := t.reader.readSector(file, record.id, middleBlock*vfs.BlockSize)
		if err != nil {
			return 0, err
		}
		if first.kind == sectorBlank {
			blankBlock = middleBlock
		} else {
			usedBlock = middleBlock
		}
	}
	return usedBlock * vfs.BlockSize, nil
}

// readBatchAround reads the batch that covers the block at offset, and returns where it starts.
func (t *tailSearch) readBatchAround(file vfs.File, record segmentRecord, offset int64) (int64, error) {
	first, err := t.reader.readSector(file, record.id, offset)
	if err != nil {
		return 0, err
	}
	start := (offset - first.index*vfs.SectorSize) &^ (vfs.BlockSize - 1)
	end := start + max(first.count, 1)*vfs.SectorSize
	var assembler batchAssembler
	return start, t.reader.readSectors(file, record.id, start, end, func(current sector, offset int64) {
		if current.kind == sectorCorrupt {
			t.damage = cmp.Or(t.damage, describeCorruptSector(record, offset))
		}
		if !assembler.addSector(current) {
			return
		}
		// The entries of a later feature version may not decode. That is no damage.
		if decoded, err := decodeBatch(assembler.payload); err == nil || decoded.state.FeatureVersion > raft.NewestFeatureVersion {
			t.batch, t.batchNumber = decoded, assembler.batchNumber
		}
	})
}

func describeCorruptSector(record segmentRecord, offset int64) error {
	return formatDamage("%s has a checksum mismatch in the sector at offset %d, or it cannot be read", record.getName(), offset)
}
