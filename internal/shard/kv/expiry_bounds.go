package kv

import (
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// boundFanout is the number of cells in a block, and of the children of a node in a boundTree.
	boundFanout = 32
	// maxLogTime is the bound of a block that has no expiry time.
	maxLogTime raft.LogTime = math.MaxInt64
)

// boundTree holds a time for each block of one size class in level 0. Each further level holds the
// minimums of boundFanout elements, and the last level has one element.
type boundTree [][]raft.LogTime

func (t boundTree) getBound(block int) raft.LogTime {
	if len(t) == 0 || block >= len(t[0]) {
		return maxLogTime
	}
	return t[0][block]
}

func (t boundTree) getMinimum() raft.LogTime {
	if len(t) == 0 {
		return maxLogTime
	}
	return t[len(t)-1][0]
}

func (t *boundTree) addBlocksUpTo(block int) {
	for level, index := 0, block; level == 0 || len((*t)[level-1]) > 1; level, index = level+1, index/boundFanout {
		if level == len(*t) {
			*t = append(*t, []raft.LogTime{t.getMinimum()})
		}
		for len((*t)[level]) <= index {
			(*t)[level] = append((*t)[level], maxLogTime)
		}
	}
}

func (t *boundTree) setBound(block int, bound raft.LogTime) {
	t.addBlocksUpTo(block)
	index := block
	for _, bounds := range *t {
		if bounds[index] == bound {
			return
		}
		bounds[index] = bound
		index /= boundFanout
		bound = slices.Min(bounds[index*boundFanout : min((index+1)*boundFanout, len(bounds))])
	}
}

// findLastBlock returns the last block before end whose bound is at most limit, or -1.
func (t boundTree) findLastBlock(end int, limit raft.LogTime) int {
	if len(t) == 0 {
		return -1
	}
	for index := min(end, len(t[0])) - 1; index >= 0; index-- {
		if t[0][index] <= limit {
			return index
		}
		if index%boundFanout == 0 {
			index = (t[1:].findLastBlock(index/boundFanout, limit) + 1) * boundFanout
		}
	}
	return -1
}

// expiryBounds finds records by expiry time at a cost of a quarter of a byte each. It holds a lower
// bound for each block of boundFanout cells, which is named by its first cell. The zero value is empty.
type expiryBounds struct {
	trees []boundTree // by size class
	// minimum is the lowest bound, if there is a tree.
	minimum raft.LogTime
}

// endOfCells is greater than every reference to a cell.
const endOfCells reference = 1 << referenceBits

func (b *expiryBounds) getBound(cell reference) raft.LogTime {
	if cell.getClass() >= len(b.trees) {
		return maxLogTime
	}
	return b.trees[cell.getClass()].getBound(cell.getPosition() / boundFanout)
}

func (b *expiryBounds) setBound(cell reference, bound raft.LogTime) {
	for len(b.trees) <= cell.getClass() {
		b.trees = append(b.trees, nil)
	}
	b.trees[cell.getClass()].setBound(cell.getPosition()/boundFanout, bound)
	b.minimum = maxLogTime
	for _, tree := range b.trees {
		b.minimum = min(b.minimum, tree.getMinimum())
	}
}

func (b *expiryBounds) getMinimum() raft.LogTime {
	if len(b.trees) == 0 {
		return maxLogTime
	}
	return b.minimum
}

// findLastBlock returns the last block before the block end whose bound is at most limit, which must be below maxLogTime.
func (b *expiryBounds) findLastBlock(end reference, limit raft.LogTime) (block reference, found bool) {
	for class := min(end.getClass(), len(b.trees)-1); class >= 0 && b.minimum <= limit; class-- {
		endIndex := math.MaxInt
		if class == end.getClass() {
			endIndex = end.getPosition() / boundFanout
		}
		if index := b.trees[class].findLastBlock(endIndex, limit); index >= 0 {
			return newCellReference(class, index*boundFanout), true
		}
	}
	return 0, false
}
