package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDamagedEntryMayWriteEveryKey(t *testing.T) {
	pending := PendingKeys{PendingSet: new(PendingSet)}
	pending.AddEntry(&raft.Entry{Index: 2, Type: raft.EntryCommands, Checksum: 1}, newTestState(t, 1), 1)
	require.True(t, pending.IsWrittenAfter([]byte("key"), 1))
	require.False(t, pending.IsWrittenAfter([]byte("key"), 2))
}
