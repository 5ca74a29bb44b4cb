package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkRestartInMemory measures what one restart costs the simulator.
func BenchmarkRestartInMemory(b *testing.B) {
	node := newMemoryNode(b, 1)
	node.options.SegmentSize = 16 << 10
	node.populateStore()
	b.ReportAllocs()
	for b.Loop() {
		node.memory.Crash()
		_, err := node.openAndLoad()
		require.NoError(b, err)
	}
}
