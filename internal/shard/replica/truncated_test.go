package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestBatchThatWaitsForSavedCommandsOutlastsCompaction(t *testing.T) {
	node := startTestNodes(t, 1)[0]
	node.runFor(time.Minute)
	status := node.GetStatus()
	entries := []raft.Entry{{Index: status.LastIndex + 1, Term: status.Term}}
	node.write = raft.Write{Entries: entries, Truncated: []raft.Entry{{Type: raft.EntryCommands}}}
	node.appendWrite()
	// Compaction clears the entries that it drops from the log.
	clear(entries)
	require.Equal(t, status.LastIndex+1, node.write.Entries[0].Index)
}
