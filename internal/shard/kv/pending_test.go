package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDamagedEntryMayWriteEveryKey(t *testing.T) {
	var pending PendingKeys
	pending.AddEntry(&raft.Entry{Index: 2, Type: raft.EntryCommands, Checksum: 1})
	require.True(t, pending.IsWrittenAfter([]byte("key"), 1))
	require.False(t, pending.IsWrittenAfter([]byte("key"), 2))
}
