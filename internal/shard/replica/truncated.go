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
	return entry.Type != raft.EntryCommands || !r.options.Store.MayHaveLostCommit(&entry) || !hasCommand(entry.Data) || defect.TruncationUnsaved
}

// hasCommand is false for a batch of annotations, such as one that only resolves a timestamp.
func hasCommand(batch []byte) bool {
	for reader := wire.NewReader(batch); reader.Len() > 0; {
		if !kv.IsAnnotation(reader.ReadBytes()) {
			return true
		}
	}
	return false
}

// formatCommands returns one line for each command of entries, and after it one for each step of a transaction and each key
// that a script has changed.
func formatCommands(entries []raft.Entry) (text []byte) {
	for _, entry := range entries {
		for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
			encoded := reader.ReadBytes()
			if kv.IsAnnotation(encoded) {
				continue
			}
			position := fmt.Sprintf("index=%d term=%d", entry.Index, entry.Term)
			var command kv.Command
			if kv.DecodeCommand(encoded, &command) != nil {
				text = fmt.Appendf(text, "%s encoding=%q\n", position, encoded)
				continue
			}
			text = fmt.Appendf(appendFields(append(text, position...), &command), " encoding=%q\n", encoded)
			if command.Op == kv.OpTransaction || command.Op == kv.OpEffects {
				text = appendSteps(text, position, &command, entry.Time)
			}
		}
	}
	return text
}

func appendSteps(text []byte, position string, command *kv.Command, now raft.LogTime) []byte {
	stepCount := 0
	for step := range command.ListSteps() {
		writes := step.ListSteps()
		if step.Op == kv.OpEffects {
			writes = step.ListEffects(now)
		}
		for write := range writes {
			stepCount++
			text = append(appendFields(fmt.Appendf(text, "%s step=%d", position, stepCount), write), '\n')
		}
	}
	return text
}

// appendFields omits the options that command does not use.
func appendFields(text []byte, command *kv.Command) []byte {
	text = fmt.Appendf(text, " operation=%v keys=%q values=%q amount=%d request_id=%q",
		strings.ToUpper(command.Op.GetName()), command.Keys, command.Values, command.Amount, command.RequestID)
	if len(command.TargetID) > 0 {
		text = fmt.Appendf(text, " target_id=%q", command.TargetID)
	}
	if command.TTL != 0 {
		text = fmt.Appendf(text, " ttl=%v", command.TTL)
	}
	if options := command.ListOptions(); len(options) > 0 {
		text = fmt.Appendf(text, " options=%q", options)
	}
	if command.Transaction != nil && len(command.Transaction.Watches) > 0 {
		text = fmt.Appendf(text, " watch_count=%d", len(command.Transaction.Watches))
	}
	return text
}
