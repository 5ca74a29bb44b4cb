package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestCheckpointStoresTheConfirmedIndexOfItsOwnTerm(t *testing.T) {
	for confirmed, expected := range map[raft.Position]raft.Index{{Index: 2, Term: 1}: 2, {Index: 9, Term: 1}: 3, {Index: 2, Term: 2}: 0} {
		m := newTestMachine(t, 1)
		n := m.startNode(1, 0)
		for range 3 {
			require.NoError(t, m.appendEntries(1, n))
		}
		n.store.RecordConfirmed(confirmed)
		for range 10 {
			require.NoError(t, m.appendEntries(1000, n))
		}
		m.disk.Kill()
		require.Equal(t, expected, n.loadContents(nil).Commit, "confirmed position %+v", confirmed)
	}
}
