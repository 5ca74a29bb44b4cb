package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestSavedCommandsStateEachStepWithItsOptions(t *testing.T) {
	keys := [][]byte{[]byte("card")}
	workspace, copies := kv.NewWorkspace(), kv.KeyCopies{Keys: keys}
	require.NoError(t, kv.NewPrediction(workspace.GetState(), 0).CopyKeys(&copies, 0))
	workspace.LoadKeys(&copies)
	workspace.ExecuteCommand(&kv.Command{Op: kv.OpSet, Keys: keys, Values: [][]byte{[]byte("7")}, TTL: time.Minute})
	effects, _ := workspace.BuildEffects()
	for expected, command := range map[string]*kv.Command{
		`amount=250 request_id="swipe"`:                              {Op: kv.OpDebit, Amount: 250, RequestID: []byte("swipe")},
		`amount=5 request_id="c" target_id="order" options=["MORE"]`: {Op: kv.OpCapture, Amount: 5, RequestID: []byte("c"), TargetID: []byte("order"), KeepsHold: true},
		`request_id="a" ttl=1h0m0s options=["PARTIAL" "INIT 1 900 60"]`: {
			Op: kv.OpAuthorize, RequestID: []byte("a"), TTL: time.Hour, Mode: kv.ModePartial,
			KeyOptions: []kv.KeyOption{{HasInitial: true, InitialLimit: 900, InitialTTL: time.Minute}},
		},
		`step=1 operation=SET keys=["card"] values=["7"] amount=0 request_id="" ttl=1m0s`: &effects,
	} {
		command.Keys = keys
		bare := kv.AppendCommand(nil, command)
		for _, encoded := range [][]byte{bare, kv.AppendCommand(nil, &kv.Command{Op: kv.OpTransaction, Transaction: &kv.Transaction{Steps: [][]byte{bare}}})} {
			require.Contains(t, string(formatCommands([]raft.Entry{{Data: wire.AppendBytes(nil, encoded)}})), expected)
		}
	}
}

func TestBatchThatWaitsForSavedCommandsOutlastsCompaction(t *testing.T) {
	node := startTestNodes(t, 1)[0]
	node.runFor(time.Minute)
	status := node.GetStatus()
	entries := []raft.Entry{{Index: status.LastIndex + 1, Term: status.Term}}
	node.write = raft.Write{Entries: entries, Truncated: []raft.Entry{{Type: raft.EntryCommands, Data: newDeleteBatch(nil)}}}
	node.appendWrite()
	// Compaction clears the entries that it drops from the log.
	clear(entries)
	require.Equal(t, status.LastIndex+1, node.write.Entries[0].Index)
}

func newDeleteBatch(annotations []byte) []byte {
	return wire.AppendBytes(annotations, kv.AppendCommand(nil, &kv.Command{Op: kv.OpDel, Keys: [][]byte{[]byte("card")}}))
}

func TestReplacedEntryIsSavedOnlyIfItHasACommand(t *testing.T) {
	node, stamp := startTestNodes(t, 1)[0], kv.AppendWallTime(nil, 1)
	require.True(t, node.canDiscardEntry(raft.Entry{Type: raft.EntryCommands, Data: stamp}))
	require.False(t, node.canDiscardEntry(raft.Entry{Type: raft.EntryCommands, Data: newDeleteBatch(stamp)}))
}
