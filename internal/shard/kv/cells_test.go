package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeClassIsTheSmallestThatFits(t *testing.T) {
	for _, cellSize := range cellSizes[:len(cellSizes)-1] {
		for _, size := range []int{cellSize - 1, cellSize, cellSize + 1} {
			expected, _ := slices.BinarySearch(cellSizes, size)
			require.Equal(t, expected, findSizeClass(size), "size %d", size)
		}
	}
}
