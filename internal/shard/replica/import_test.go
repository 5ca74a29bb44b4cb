package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// encodeUndeclaredSnapshot returns a debited balance of feature version 5 under the header that release 0.4.0 writes.
func encodeUndeclaredSnapshot(t *testing.T) []byte {
	state, keys := kv.NewState(), [][]byte{[]byte("card")}
	defer state.Close()
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionCorrections)
	for _, command := range []*kv.Command{
		{Op: kv.OpSet, Keys: keys, Values: [][]byte{[]byte("100")}},
		{Op: kv.OpDebit, Keys: keys, Amount: 60, RequestID: []byte("debit"), Retention: time.Hour},
	} {
		require.NoError(t, state.ApplyCommand(kv.AppendCommand(nil, command), new(kv.Result)))
	}
	snapshot := state.BeginSnapshot()
	defer snapshot.Close()
	var data []byte
	for isLast := false; !isLast; {
		data, isLast = snapshot.AppendChunk(data)
	}
	const earlierVersion, headerFieldCount = 3, 3
	reader := wire.NewReader(data[1:])
	for range headerFieldCount {
		reader.ReadUint()
	}
	return append(wire.AppendUint([]byte{byte(kv.RecordHeader), earlierVersion}, state.GetTime()), data[len(data)-reader.Len():]...)
}

func TestImportRefusesRecordsAboveItsFeatureVersion(t *testing.T) {
	for minVersion, expected := range map[raft.FeatureVersion]error{0: errUndeclaredAttributes, raft.FeatureVersionCorrections: nil} {
		seed := startTestNodes(t, 1)[0]
		seed.runFor(3 * time.Second)
		require.NoError(t, seed.requestFence(seed.getLeadership()))
		source, err := seed.BeginImport(1, raft.Membership{{ID: 1}}, nil, minVersion, 0)
		require.NoError(t, err)
		require.ErrorIs(t, source.AddChunk(encodeUndeclaredSnapshot(t)), expected, "minVersion %d", minVersion)
		source.Close()
	}
}
