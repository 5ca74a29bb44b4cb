package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// appendWrite passes r.write to storage. If that truncates commands which may have been acknowledged, it saves them first.
func (r *Replica) appendWrite() {
	store, entries := r.options.Store, slices.DeleteFunc(r.write.Truncated, r.canDiscardEntry)
	if len(entries) == 0 {
		store.AppendWrite(&r.write, r.onWritten)
		return
	}
	// The core may compact these entries before the job ends.
	r.write.Entries = slices.Clone(r.write.Entries)
	var name string
	r.options.Executor.Run(func() (err error) {
		name, err = store.SaveTruncated(raft.Position{Index: entries[0].Index, Term: entries[0].Term}, formatCommands(entries))
		return err
	}, func(err error) {
		if !r.checkFailure(err) {
			r.options.Logger.Warn("saved replaced entries from before a power loss: they were acknowledged only if a volume was rolled back", "file", name, "entry_count", len(entries))
			store.AppendWrite(&r.write, r.onWritten)
		}
	})
}

func (r *Replica) canDiscardEntry(entry raft.Entry) bool {
	// A snapshot includes most entries that it discards. Storage keeps the whole log of a replaced epoch.
	if snapshot := r.write.Snapshot; r.write.DiscardsLog && (!snapshot.ExcludesEntry(&entry) || snapshot.Term.GetEpoch() != entry.Term.GetEpoch()) {
		return true
	}
	return entry.Type != raft.EntryCommands || !r.options.Store.MayHaveLostCommit(&entry) || defect.TruncationUnsaved
}

var operationNames = map[kv.Op]string{
	kv.OpSet: "SET", kv.OpSetOnce: "SET", kv.OpMSet: "MSET", kv.OpDel: "DEL", kv.OpDelIfEq: "DELIFEQ", kv.OpIncrBy: "INCRBY", kv.OpExpire: "EXPIRE",
	kv.OpPersist: "PERSIST", kv.OpDebit: "DEBIT", kv.OpCredit: "CREDIT", kv.OpTransaction: "EXEC",
	kv.OpAuthorize: "AUTHORIZE", kv.OpCapture: "CAPTURE", kv.OpVoid: "VOID", kv.OpSetLimit: "SETLIMIT",
}

// formatCommands returns one line for each command of entries. Its encoding holds the fields that the line omits.
func formatCommands(entries []raft.Entry) (text []byte) {
	for _, entry := range entries {
		for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
			text = fmt.Appendf(text, "index=%d term=%d", entry.Index, entry.Term)
			var command kv.Command
			encoded := reader.ReadBytes()
			if kv.DecodeCommand(encoded, &command) == nil {
				text = fmt.Appendf(text, " operation=%v keys=%q values=%q amount=%d request_id=%q",
					cmp.Or(operationNames[command.Op], fmt.Sprint(command.Op)), command.Keys, command.Values, command.Amount, command.RequestID)
			}
			text = fmt.Appendf(text, " encoding=%q\n", encoded)
		}
	}
	return text
}
