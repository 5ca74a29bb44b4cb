package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// After a crash and chown -R, the writer rebuilds its log while the nodes read it. Every node recovers, so
// a forced recovery has only the entries that these reads find.
func TestNodeKeepsAllEntriesWhileWriterRepairsSharedLog(t *testing.T) {
	for repairReadIndex, isRepaired := 0, true; isRepaired; repairReadIndex++ {
		m := newTestMachine(t, 1, 1)
		n := m.nodes[0]
		n.appendShared(3)
		n.stopNode()
		m.memory.Kill()
		n.memory.ChangeAttributes(testDirectory)
		m.memory.ChangeAttributes(sharedDirectory)
		readIndex := 0
		isRepaired = false
		m.beforeRead = func() {
			if readIndex == repairReadIndex {
				_, err := OpenSharedLog(m.options)
				require.NoError(t, err)
				isRepaired = true
			}
			readIndex++
		}
		expectedIndex := n.acknowledged.getLastIndex()
		actual := n.restartRecovering("file attributes")
		require.Equal(t, expectedIndex, actual.getLastIndex(), "repair before read %d", repairReadIndex)
	}
}
