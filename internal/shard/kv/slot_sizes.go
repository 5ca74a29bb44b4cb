package kv

import "github.com/bellhaven-pay/leasekv/internal/protocol/slot"

const (
	// SizeSamplePartCount is the number of calls of SampleSlotSizes that yield an estimate. Each takes about 100 us.
	SizeSamplePartCount = 32
	// SizeSampleCount is the number of records, beyond one for each size class, from which that estimate can come. It is exact for fewer.
	SizeSampleCount = 1024 * SizeSamplePartCount
)

// SampleSlotSizes adds one part of an estimate of the memory that keys, holds and payments use to sizes.
// Cells are contiguous, so it divides each size class into strata of similar size in bytes, and visits one cell of each.
// The State may change between the parts.
func (s *State) SampleSlotSizes(part int, sizes *[slot.Count]int64) {
	var totalSize int64
	for _, table := range s.listTables() {
		totalSize += table.cells.memoryUsage
	}
	var record keyRecord
	for tableIndex, table := range s.listTables() {
		for class := range table.cells.arrays {
			cellCount, stratumSize := table.cells.arrays[class].cellCount, 1+int(totalSize/SizeSampleCount)/cellSizes[class]
			for first := part * stratumSize; first < cellCount; first += SizeSamplePartCount * stratumSize {
				count := min(stratumSize, cellCount-first)
				// A fixed offset would always meet the same slot if the keys were stored in a cycle.
				offset := int(uint64(first)*0x9E3779B97F4A7C15>>32) % count
				table.readRecord(newCellReference(class, first+offset), &record)
				if number := findRecordSlot(tableKinds[tableIndex], record.key); number < slot.Count {
					sizes[number] += int64(count * cellSizes[class])
				}
			}
		}
	}
}
