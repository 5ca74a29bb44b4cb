package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// feedRecorder encodes one FeedRecord at a time, while its command executes. A command without effects leaves no trace.
type feedRecorder struct {
	encoded []byte
	// command is executing. isChangeOpen is true from its first effect until its result.
	command      *Command
	isChangeOpen bool
	// keyIndex is the index in command.Keys from which the key of the next effect is searched.
	keyIndex int
	// tagIndex is the index in encoded of the first byte of the last effect.
	tagIndex int
}

// recordContext holds the fields of a record that precede its changes.
type recordContext struct {
	logTime   raft.LogTime
	wallTime  WallTime
	timestamp Timestamp
	user      []byte
}

// beginChange encodes command, and context if that is the first change.
func (r *feedRecorder) beginChange(context *recordContext) {
	buffer, command := r.encoded, r.command
	if len(buffer) == 0 {
		buffer = wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, context.logTime), context.encodeTime()), context.user)
	}
	buffer = append(buffer, byte(command.Op), 0)
	flagsIndex, flags := len(buffer)-1, byte(0)
	if len(command.Keys) != 1 {
		buffer, flags = wire.AppendUint(buffer, len(command.Keys)), changeHasKeyCount
	}
	for _, key := range command.Keys {
		buffer = wire.AppendBytes(buffer, key)
	}
	if len(command.RequestID) > 0 {
		buffer, flags = appendRequestID(buffer, command.RequestID), flags|changeHasRequestID
	}
	if len(command.TargetID) > 0 {
		buffer, flags = appendRequestID(buffer, command.TargetID), flags|changeHasTargetID
	}
	if command.Amount != 0 {
		buffer, flags = binary.AppendVarint(buffer, command.Amount), flags|changeHasAmount
	}
	buffer[flagsIndex] = flags
	r.encoded, r.isChangeOpen, r.keyIndex = buffer, true, 0
}

// appendRequestID appends 0 and a packed UUID, or else 1 plus the length of id, and id.
func appendRequestID(buffer, id []byte) []byte {
	if packed := packID(id, new([uuidSize]byte)); packed.isUUID {
		return append(append(buffer, 0), packed.data...)
	}
	return append(wire.AppendUint(buffer, 1+len(id)), id...)
}

func (r *feedRecorder) addFlag(flag byte) { r.encoded[r.tagIndex] |= flag }

// beginEffect encodes the fields that all effects have.
func (r *feedRecorder) beginEffect(context *recordContext, kind EffectKind, key []byte, expiry raft.LogTime) {
	if !r.isChangeOpen {
		r.beginChange(context)
	}
	r.tagIndex, r.encoded = len(r.encoded), append(r.encoded, byte(kind))
	if index := r.findKeyIndex(key); index != 0 {
		r.addFlag(effectHasKey)
		if r.encoded = wire.AppendUint(r.encoded, 1+index); index < 0 {
			r.encoded = wire.AppendBytes(r.encoded, key)
		}
	}
	if expiry != noExpiry {
		r.addFlag(effectHasTTL)
		r.encoded = binary.AppendVarint(r.encoded, int64(expiry-context.logTime))
	}
}

// findKeyIndex returns an index of key in the command, or -1. Commands change their keys in order, so it compares only a few.
func (r *feedRecorder) findKeyIndex(key []byte) int {
	keys := r.command.Keys
	if len(keys) > 0 && bytes.Equal(keys[0], key) {
		return 0
	}
	for index := r.keyIndex; index < min(len(keys), r.keyIndex+MaxAuthorizationKeys); index++ {
		if bytes.Equal(keys[index], key) {
			r.keyIndex = index
			return index
		}
	}
	return -1
}

// recordKey encodes the change of key from previous to contents. Either is nil for a missing key.
func (r *feedRecorder) recordKey(context *recordContext, kind EffectKind, key []byte, previous *keyRecord, contents *keyContents) {
	var balance Balance
	if contents == nil {
		r.beginEffect(context, kind, key, noExpiry)
	} else {
		r.beginEffect(context, kind, key, contents.expiry)
		if previous != nil && previous.hasLargeValue() && previous.sharesValue(contents) {
			r.addFlag(effectKeepsValue)
			// Release 0.4.0 skips these two fields, as differences in a balance that the key does not have.
			if unixExpiry := decodeUnixExpiry(contents.attributes); unixExpiry != 0 {
				r.addFlag(effectChangesAttributes)
				r.encoded = append(binary.AppendVarint(r.encoded, unixExpiry), 0)
			}
			return
		}
		r.encoded = wire.AppendBytes(append(append(r.encoded, contents.computeDescriptor()), contents.attributes...), contents.value)
	}
	if previous == nil {
		return
	}
	old, hadBalance := previous.decodeBalance()
	if !hadBalance {
		return
	}
	if contents != nil {
		balance, _ = contents.decodeBalance()
	}
	// A difference may wrap around, which the decoder's subtraction reverses.
	r.addFlag(effectHadBalance)
	if r.encoded = binary.AppendVarint(r.encoded, balance.Available-old.Available); balance.Held != old.Held || balance.Limit != old.Limit {
		r.addFlag(effectChangesAttributes)
		r.encoded = binary.AppendVarint(binary.AppendVarint(r.encoded, balance.Held-old.Held), balance.Limit-old.Limit)
	}
}

// sharesValue reports whether contents is a result of r.replaceExpiry, apart from its Unix time. The value must not be empty.
func (r *keyRecord) sharesValue(contents *keyContents) bool {
	return len(contents.value) == len(r.value) && &contents.value[0] == &r.value[0] && contents.valueType == r.getValueType()
}

// beginRequestEffect is beginEffect for a request ID.
func (r *feedRecorder) beginRequestEffect(context *recordContext, kind EffectKind, name *requestName, expiry raft.LogTime) {
	switch r.beginEffect(context, kind, name.owner, expiry); {
	case bytes.Equal(name.id, r.command.RequestID):
	case bytes.Equal(name.id, r.command.TargetID):
		r.addFlag(effectIsTarget)
	default:
		r.addFlag(effectHasID)
		r.encoded = appendRequestID(r.encoded, name.id)
	}
}

func (r *feedRecorder) recordRequest(context *recordContext, name *requestName, stored *request, expiry raft.LogTime) {
	r.beginRequestEffect(context, EffectPutRequest, name, expiry)
	r.encoded = binary.AppendVarint(binary.AppendVarint(append(r.encoded, byte(stored.outcome)), stored.change), stored.remaining)
	if stored.generation != noGeneration {
		r.addFlag(effectHasGeneration)
		r.encoded = stored.generation.appendLowBits(r.encoded)
	}
}

// recordPayment encodes stored, whose appendPayment is encoding.
func (r *feedRecorder) recordPayment(context *recordContext, kind EffectKind, stored *storedPayment, encoding []byte) {
	r.beginRequestEffect(context, kind, &stored.requestName, stored.expiry)
	r.encoded = wire.AppendBytes(r.encoded, encoding)
}

// endChange encodes the result of the command, if that had an effect.
func (r *feedRecorder) endChange(result *Result) {
	if !r.isChangeOpen {
		return
	}
	r.isChangeOpen, r.tagIndex = false, len(r.encoded)
	if r.encoded = binary.AppendVarint(append(r.encoded, byte(effectEnd), byte(result.Kind)), result.Integer); result.IsApproved {
		r.addFlag(resultIsApproved)
	}
	if reply := result.Payment; reply != nil {
		r.addFlag(resultHasPayment)
		keyIndex := -1
		if reply.Reason.HasKey() {
			keyIndex = slices.IndexFunc(r.command.Keys, func(key []byte) bool { return bytes.Equal(key, result.Value) })
		}
		r.encoded = append(r.encoded, byte(reply.Reason), byte(1+keyIndex), byte(reply.Status))
		r.encoded = wire.AppendUint(wire.AppendUint(wire.AppendUint(r.encoded, reply.Settled), reply.Released), reply.Held)
	}
}

// takeRecord returns the encoded record, which is empty if no command had an effect, and valid until the next effect.
func (r *feedRecorder) takeRecord() (encoded []byte) {
	if encoded, r.encoded = r.encoded, r.encoded[:0]; cap(encoded) > 2*MaxCommandSize {
		r.encoded = nil
	}
	return encoded
}
