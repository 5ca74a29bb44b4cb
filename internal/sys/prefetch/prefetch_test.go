package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// node has the size of an allocator's size class, and so starts at a cache line.
type node struct {
	next    any
	skipped *node
	data    []byte
	_       [2*lineSize - 48]byte
}

func TestListFollowsOnlyTheNamedFields(t *testing.T) {
	var list List
	list.AddObject(&node{next: &node{data: make([]byte, 4096)}, skipped: new(node)}, "next", "data", "missing")
	require.Equal(t, 2+2+1, list.CountLines())
	list.LoadList()
	list.LoadObjects()
}

func TestCycleEndsAtTheCapacity(t *testing.T) {
	var list List
	cycle := new(node)
	cycle.next = cycle
	list.AddObject(cycle, "next")
	require.Equal(t, 2*maxSpanCount, list.CountLines())
	list.LoadObjects()
}
