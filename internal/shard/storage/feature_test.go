package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestOpenRefusesLogOfLaterFeatureVersion(t *testing.T) {
	const laterEntryType = 200
	for _, entryType := range []raft.EntryType{raft.EntryCommands, laterEntryType} {
		node := newMemoryNode(t, 1).populateStore()
		require.NoError(t, node.restartIntact())
		write := node.makeWrite(node.acknowledged.getLastIndex()+1, 10)
		write.State.FeatureVersion, write.Entries[0].Type = raft.NewestFeatureVersion+1, entryType
		require.NoError(t, node.appendWrite(write))
		node.stopNode()
		node.requireRefusal(raft.ErrFeatureVersion)
		node.options.RecoveryID = "a"
		node.requireRefusal(ErrUnknownVersion)
	}
}
