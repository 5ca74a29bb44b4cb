// Package feedtext formats the records of the change feed for applications.
package feedtext

import (
	"cmp"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// AppendJSON appends record as one JSON object without line breaks.
func AppendJSON(output []byte, record *kv.FeedRecord) []byte {
	w := fieldWriter{output: append(output, '{'), isJSON: true}
	if w.writeRecord(record); len(record.Changes) > 1 {
		w.writeName("steps")
		w.output = appendSteps(w.output, record)
	}
	w.writeName("effects")
	return append(appendEffects(w.output, record), '}')
}

// FieldFormatter formats the entries of a Redis stream. The zero value is ready for use.
type FieldFormatter struct{ fields, list []byte }

// AppendFields appends an array with the name and the value of each member of AppendJSON. A list is one value, in JSON.
func (f *FieldFormatter) AppendFields(output []byte, record *kv.FeedRecord) []byte {
	w := fieldWriter{output: f.fields[:0]}
	if w.writeRecord(record); len(record.Changes) > 1 {
		f.list = appendSteps(f.list[:0], record)
		w.writeBytes("steps", f.list)
	}
	f.list = appendEffects(f.list[:0], record)
	w.writeBytes("effects", f.list)
	f.fields = w.output
	return append(resp.AppendArrayHeader(output, 2*w.fieldCount), f.fields...)
}

func (w *fieldWriter) writeRecord(record *kv.FeedRecord) {
	w.writeInteger("time_ms", int64(record.WallTime))
	if record.Timestamp != 0 {
		w.writeInteger("timestamp", int64(record.Timestamp))
	}
	w.writeInteger("log_time_ms", int64(record.LogTime)/1e6)
	if len(record.User) > 0 {
		w.writeBytes("user", record.User)
	} else if !record.Changes[0].Op.IsEvent() {
		w.writeWord("user", "default")
	}
	if len(record.Changes) > 1 {
		w.writeWord("command", kv.OpTransaction.GetName())
	} else {
		w.writeChange(&record.Changes[0])
	}
}

func appendSteps(output []byte, record *kv.FeedRecord) []byte {
	w := fieldWriter{output: append(output, '['), isJSON: true}
	for index := range record.Changes {
		w.beginObject()
		w.writeChange(&record.Changes[index])
		w.writeByte('}')
	}
	return append(w.output, ']')
}

func (w *fieldWriter) writeChange(change *kv.FeedChange) {
	if w.writeWord("command", change.Op.GetName()); len(change.Keys) > 0 {
		w.writeBytes("key", change.Keys[0])
	}
	if len(change.RequestID) > 0 {
		w.writeBytes("request_id", change.RequestID)
	}
	if len(change.TargetID) > 0 {
		w.writeBytes("target_id", change.TargetID)
	}
	if isWholeVoid := change.Op == kv.OpVoid && change.Amount == math.MaxInt64; change.HasAmount() && !isWholeVoid {
		w.writeInteger("amount", change.Amount)
	}
	w.writeResult(change)
}

var failureReasons = map[kv.ResultKind]string{
	kv.ResultNotInteger: "not-integer", kv.ResultOverflow: "overflow", kv.ResultNoKey: "no-key", kv.ResultHeld: "held", kv.ResultNoHold: "no-hold",
	kv.ResultOtherKeys: "wrong-keys", kv.ResultNotVoidable: "not-voidable", kv.ResultUntrackedDebit: "not-voidable", kv.ResultWrongType: "wrong-type",
}

func (w *fieldWriter) writeResult(change *kv.FeedChange) {
	switch {
	case change.Kind >= kv.ResultNotInteger:
		w.writeWord("outcome", "failed")
		w.writeWord("reason", cmp.Or(failureReasons[change.Kind], "error"))
	case change.Kind == kv.ResultDecision:
		w.writeDecision(change.IsApproved)
		w.writeInteger("available", change.Integer)
	case change.Kind == kv.ResultAuthorization:
		w.writeDecision(change.IsApproved)
		if w.writeInteger("approved_amount", change.Integer); change.Reason != kv.ReasonApproved {
			w.writeWord("reason", change.Reason.String())
		}
		if change.Reason.HasKey() {
			w.writeBytes("reason_key", change.ReasonKey)
		}
	case change.Kind == kv.ResultSettlement || change.Op == kv.OpExpireHold:
		w.writeWord("outcome", "ok")
		w.writeTotals(&change.Totals)
	case change.Op == kv.OpSetOnce && !slices.ContainsFunc(change.Effects, func(effect kv.FeedEffect) bool { return effect.Kind.IsKeyEffect() }):
		w.writeDecision(false)
	default:
		w.writeWord("outcome", "ok")
	}
}

func (w *fieldWriter) writeDecision(isApproved bool) {
	if isApproved {
		w.writeWord("outcome", "approved")
	} else {
		w.writeWord("outcome", "declined")
	}
}

func (w *fieldWriter) writeTotals(totals *kv.Totals) {
	w.writeWord("status", totals.Status.String())
	w.writeInteger("settled", totals.Settled)
	w.writeInteger("released", totals.Released)
	w.writeInteger("held", totals.Held)
}

// effectNames omits the effects that only remember a request ID.
var effectNames = [...]string{
	kv.EffectPutKey: "put", kv.EffectDeleteKey: "delete", kv.EffectExpireKey: "expire", kv.EffectPutHold: "hold", kv.EffectEndHold: "end-hold",
}

const (
	// maxHashTextSize leaves half of the largest reply that a client of release 0.4.0 accepts for the rest of a record.
	maxHashTextSize = 32 << 20
	// maxFieldOverhead bounds the text of a field, apart from two characters for each byte. Records below minPackedSize cannot reach maxHashTextSize.
	maxFieldOverhead, minPackedSize = 48, 1 << 20
)

// hasLargeHashes reports whether the hashes of record may exceed maxHashTextSize as lists of objects, which take up to 12 times their stored size.
func hasLargeHashes(record *kv.FeedRecord) bool {
	if len(record.Encoded) < minPackedSize {
		return false
	}
	textSize := 0
	for step := range record.Changes {
		for index := range record.Changes[step].Effects {
			if effect := &record.Changes[step].Effects[index]; effect.IsHash() {
				if textSize += 2*len(effect.Value) + maxFieldOverhead*kv.Hash(effect.Value).CountFields(); textSize > maxHashTextSize {
					return true
				}
			}
		}
	}
	return false
}

func appendEffects(output []byte, record *kv.FeedRecord) []byte {
	w := fieldWriter{output: append(output, '['), isJSON: true, packsHashes: hasLargeHashes(record)}
	for step := range record.Changes {
		for index := range record.Changes[step].Effects {
			if effect := &record.Changes[step].Effects[index]; effectNames[effect.Kind] != "" && !effect.IsRaiseCursor() {
				if w.beginObject(); len(record.Changes) > 1 {
					w.writeInteger("step", int64(step))
				}
				w.writeEffect(effect)
				w.writeByte('}')
			}
		}
	}
	return append(w.output, ']')
}

func (w *fieldWriter) writeEffect(effect *kv.FeedEffect) {
	if effect.KeepsValue {
		w.writeWord("effect", "ttl")
	} else {
		w.writeWord("effect", effectNames[effect.Kind])
	}
	if w.writeBytes("key", effect.Key); effect.HasTTL && effect.Kind != kv.EffectEndHold {
		w.writeInteger("ttl_ms", effect.TTL.Milliseconds())
	}
	if !effect.Kind.IsKeyEffect() {
		// The node has encoded the payment, and the record's checksum is verified.
		totals, _ := effect.DecodeTotals()
		w.writeBytes("hold_id", effect.RequestID)
		w.writeTotals(&totals)
	}
	if effect.IsHash() {
		w.writeHash(effect.Value)
	} else if effect.Kind == kv.EffectPutKey && !effect.KeepsValue {
		w.writeBytes("value", effect.Value)
	}
	if effect.HasBalance {
		w.writeBalance("balance", &effect.Balance)
	}
	if effect.HasPrevious {
		w.writeBalance("previous", &effect.Previous)
	}
}

func (w *fieldWriter) writeHash(hash kv.Hash) {
	if w.packsHashes {
		w.writeBase64("packed_fields", hash)
		return
	}
	w.writeName("fields")
	w.writeByte('[')
	for field, value := range hash.ListFields() {
		w.beginObject()
		w.writeBytes("field", field)
		w.writeBytes("value", value)
		w.writeByte('}')
	}
	w.writeByte(']')
}

func (w *fieldWriter) writeBalance(name string, balance *kv.Balance) {
	w.writeName(name)
	w.beginObject()
	w.writeInteger("limit", balance.Limit)
	if spent, isValid := balance.ComputeSpent(); isValid {
		w.writeInteger("spent", spent)
	}
	w.writeInteger("held", balance.Held)
	w.writeInteger("available", balance.Available)
	w.writeByte('}')
}
