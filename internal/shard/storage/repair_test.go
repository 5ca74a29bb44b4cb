package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestRepairUsesSpaceOfAbandonedSnapshot(t *testing.T) {
	node := newMemoryNode(t, 1).populateStore()
	require.NoError(t, node.restartIntact())
	writer, err := node.store.CreateSnapshot(raft.SnapshotMetadata{})
	require.NoError(t, err)
	require.NoError(t, writer.WriteChunk(make([]byte, 2*transferSize)))
	node.memory.Kill()
	node.memory.SetCapacity(node.memory.GetUsedSize() + 2*firstBatchOffset)
	node.options.RecoveryID = "a"
	node.restartRecovering(errForced.Error())
}
