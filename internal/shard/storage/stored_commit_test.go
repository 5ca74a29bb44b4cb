package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestOnlyPowerLossMakesCommitUncertain(t *testing.T) {
	for name, test := range map[string]struct{ isSealed, losesPower, expectsCommit bool }{
		"crash":                 {false, false, true},
		"clean stop and reboot": {true, true, true},
		"power loss":            {false, true, false},
	} {
		node := newMemoryNode(t, 1).populateStore()
		require.NoError(t, node.restartIntact())
		write := node.makeWrite(node.acknowledged.getLastIndex()+1, 10)
		require.NoError(t, node.appendWrite(write))
		last := &write.Entries[len(write.Entries)-1]
		node.store.RecordCommit(raft.Position{Index: last.Index, Term: last.Term})
		if test.isSealed {
			require.NoError(t, node.store.SealDirectory())
		}
		if node.memory.Kill(); test.losesPower {
			node.memory.Crash()
		}
		require.NoError(t, node.restartIntact())
		require.Equal(t, test.expectsCommit, node.store.GetCommitAck() == last.Index, name)

		// The uncertainty outlasts a crash of the next process.
		node.store.RecordCommit(node.acknowledged.getPosition(last.Index - 1))
		node.memory.Kill()
		require.NoError(t, node.restartIntact())
		require.Equal(t, !test.expectsCommit, node.store.MayHaveLostCommit(last), name)
	}
}
