package replica

import (
	"fmt"
	"slices"
	"strings"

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

// formatCommands returns one line for each command of entries. Its encoding holds the fields that the line omits.
func formatCommands(entries []raft.Entry) (text []byte) {
	for _, entry := range entries {
		for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
			encoded := reader.ReadBytes()
			if kv.IsAnnotation(encoded) {
				continue
			}
			text = fmt.Appendf(text, "index=%d term=%d", entry.Index, entry.Term)
			var command kv.Command
			if kv.DecodeCommand(encoded, &command) == nil {
				text = fmt.Appendf(text, " operation=%v keys=%q values=%q amount=%d request_id=%q",
					strings.ToUpper(command.Op.GetName()), command.Keys, command.Values, command.Amount, command.RequestID)
			}
			text = fmt.Appendf(text, " encoding=%q\n", encoded)
		}
	}
	return text
}
