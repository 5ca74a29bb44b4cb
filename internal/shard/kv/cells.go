package kv

import (
	"fmt"
	"math/bits"
)

// A reference to a cell is its size class above positionBits bits of position.
const positionBits = referenceBits - 6

// maxCellCount is the capacity of a size class. Only tests change it.
var maxCellCount = 1 << positionBits

const (
	minCellSize        = 32
	linearCellSizeStep = 8
	maxLinearCellSize  = 64
)

// cellSizes lists the size classes: linear steps up to maxLinearCellSize, then four for each doubling.
var cellSizes = func() (sizes []int) {
	for size := minCellSize; size < maxLinearCellSize; size += linearCellSizeStep {
		sizes = append(sizes, size)
	}
	for base := maxLinearCellSize; base <= MaxValueSize; base *= 2 {
		sizes = append(sizes, base, base*5/4, base*6/4, base*7/4)
	}
	return sizes
}()

func findSizeClass(size int) int {
	if size <= maxLinearCellSize {
		return (max(size-minCellSize, 0) + linearCellSizeStep - 1) / linearCellSizeStep
	}
	// The highest bit selects the doubling, and the next two the step in it.
	const linearClassCount = (maxLinearCellSize-minCellSize)/linearCellSizeStep + 1
	doubling := bits.Len(uint(size-1)/maxLinearCellSize) - 1
	return linearClassCount + 4*doubling + (size-1)>>doubling/(maxLinearCellSize/4)%4
}

func newCellReference(class, position int) reference {
	return reference(class<<positionBits | position)
}
func (r reference) getClass() int    { return int(r >> positionBits) }
func (r reference) getPosition() int { return int(r & (1<<positionBits - 1)) }

// cellArray holds the cells of one size class, without gaps.
type cellArray struct {
	memory    region
	cellCount int
}

// cellStore allocates the memory of key records. Only the last cell of a size class can be
// freed, so the caller fills a gap by moving that cell, and nothing fragments. The zero value
// is empty.
type cellStore struct {
	arrays      []cellArray // by size class, up to the largest that was used
	cellCount   int
	memoryUsage int64
	// changeCount is the number of cells that were stored or released since State.resetApplyCost.
	changeCount int64
}

// getCell returns the memory of a cell, valid until the next allocation or release. It returns nil for a
// reference outside the arrays, which a TableView can meet during a change.
func (s *cellStore) getCell(cell reference) []byte {
	if class := cell.getClass(); class < len(s.arrays) {
		size, data := cellSizes[class], s.arrays[class].memory.data
		if start := cell.getPosition() * size; start+size <= len(data) {
			return data[start : start+size]
		}
	}
	return nil
}

func (s *cellStore) getLastCell(class int) reference {
	return newCellReference(class, s.arrays[class].cellCount-1)
}

func (s *cellStore) allocateCell(class int) reference { return s.allocateCells(class, 1) }

// allocateCells returns the first of count consecutive cells.
func (s *cellStore) allocateCells(class, count int) reference {
	for len(s.arrays) <= class {
		s.arrays = append(s.arrays, cellArray{})
	}
	array := &s.arrays[class]
	if array.cellCount+count > maxCellCount {
		panic(fmt.Sprintf("kv: %d records of %d bytes exceed MaxMemoryUsage", array.cellCount+count, cellSizes[class]))
	}
	array.cellCount += count
	s.cellCount += count
	array.memory.growMemory(array.cellCount * cellSizes[class])
	s.memoryUsage += int64(count * cellSizes[class])
	return newCellReference(class, array.cellCount-count)
}

func (s *cellStore) releaseLastCell(class int) {
	array := &s.arrays[class]
	array.cellCount--
	s.cellCount--
	s.changeCount++
	array.memory.shrinkMemory(array.cellCount * cellSizes[class])
	s.memoryUsage -= int64(cellSizes[class])
}

func (s *cellStore) freeMemory() {
	for i := range s.arrays {
		s.arrays[i].memory.freeMemory()
	}
	*s = cellStore{}
}
