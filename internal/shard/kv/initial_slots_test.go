package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestInitialSlotTableIsCreatedOnceAndOutlastsARestore(t *testing.T) {
	state, slots := NewState(), slot.Set{{Last: 8191}}
	defer state.Close()
	applyEncoded := func(command []byte) ResultKind {
		var result Result
		require.NoError(t, state.ApplyCommand(command, &result))
		return result.Kind
	}
	setKey := func(key string) ResultKind {
		return applyEncoded(AppendCommand(nil, &Command{Op: OpSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{{1}}}))
	}
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, SlotTableVersion)
	require.Equal(t, ResultInvalid, applyEncoded(AppendCreateSlotTable(nil, nil)))
	require.Equal(t, ResultOK, applyEncoded(AppendCreateSlotTable(nil, slots)))
	require.Equal(t, ResultNil, applyEncoded(AppendCreateSlotTable(nil, slot.NewFullSet())))
	require.Equal(t, ResultMoved, setKey("a")) // Its slot is 15495.
	require.Equal(t, ResultOK, setKey("b"))

	state.TrackChanges(raft.Position{Term: raft.Epoch(1).GetMinTerm(), Index: 2}, SlotTableVersion)
	require.True(t, state.HasInitialSlots() && state.ServesSlot(0, 1))

	state.DisableRestoredSlots(slots, nil)
	state.TrackChanges(raft.Position{Term: raft.Epoch(2).GetMinTerm(), Index: 3}, SlotTableVersion)
	require.False(t, state.HasInitialSlots())
	require.Equal(t, ResultMoved, setKey("b"))
	require.NoError(t, state.CheckIntegrity())
}

func TestCreationOfASlotTableStoresNoData(t *testing.T) {
	batch := wire.AppendBytes(AppendUser(nil, "admin"), AppendCreateSlotTable(nil, slot.NewFullSet()))
	require.False(t, CanStoreData(batch))
	require.True(t, CanStoreData(wire.AppendBytes(batch, AppendCommand(nil, newSet("key", "value", 0)))))
}
