package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDamagedEntryMayWriteEveryKey(t *testing.T) {
	var pending PendingKeys
	pending.AddEntry(&raft.Entry{Index: 2, Type: raft.EntryCommands, Checksum: 1})
	require.True(t, pending.IsWrittenAfter([]byte("key"), 1))
	require.False(t, pending.IsWrittenAfter([]byte("key"), 2))
}

func TestPendingKeysReportExactlyTheUnappliedWrites(t *testing.T) {
	const entryCount, backlogCount, keyCount = 10_000, 1500, 1000
	var pending PendingKeys
	for index := raft.Index(1); index <= entryCount; index++ {
		// A hot key is written again before its previous write is applied.
		command := Command{Op: OpMSet, Keys: [][]byte{fmt.Append(nil, "cold", index), fmt.Append(nil, "hot", index%keyCount)}, Values: [][]byte{nil, nil}}
		pending.addCommands(&raft.Entry{Index: index, Data: wire.AppendBytes(nil, AppendCommand(nil, &command))})
		applied := max(index, backlogCount) - backlogCount
		pending.RemoveApplied(applied)
		require.True(t, pending.IsWrittenAfter(fmt.Append(nil, "cold", applied+1), applied))
		require.True(t, pending.IsWrittenAfter(fmt.Append(nil, "hot", max(applied, 1)%keyCount), applied))
		require.False(t, pending.IsWrittenAfter(fmt.Append(nil, "cold", applied), applied))
		require.False(t, pending.IsWrittenAfter(fmt.Append(nil, "unwritten", index), applied))
	}
	require.Len(t, pending.lastIndexes, backlogCount+keyCount)
}
