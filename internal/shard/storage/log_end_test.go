package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogEndIsUnprovedAfterARebootUnlessItsRecordWasKept(t *testing.T) {
	for seed := range uint64(16) {
		isKept, reboots, isSealed := seed&1 != 0, seed&2 != 0, seed&4 != 0
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(3))
		node.attempted.State.IsRecovering = false
		require.NoError(t, node.appendEntries(10))
		if isSealed {
			require.NoError(t, node.store.SealDirectory())
		}
		if node.memory.Kill(); reboots {
			node.memory.Crash()
		}
		// The suspicion outlasts a process that writes no batch, even if the record is kept again.
		for startIndex := range 2 {
			node.options.IsLogEndKept = func(DirectoryID) bool { return isKept || startIndex > 0 }
			_, err := node.openAndLoad()
			require.NoError(t, err)
			require.Equal(t, reboots && !isKept, node.store.IsRollbackSuspected(), "seed %d, start %d", seed, startIndex)
			require.Equal(t, reboots && !isKept && startIndex == 0, node.store.IsLogEndUnproved(), "seed %d, start %d", seed, startIndex)
			node.memory.Kill()
		}
	}
}
