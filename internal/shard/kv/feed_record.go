package kv

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// FeedRecord is what one command of the log has changed, atomically. A record can be decoded without any other, and
// its times are relative to LogTime. Integers without a size are varints, signed ones in zigzag encoding:
//
//	record  LogTime, WallTime or timestampFlag + Timestamp, User, then changes to the end
//	change  byte Op, byte flags, [len(Keys)], Keys, [RequestID], [TargetID], [Amount], effects, result
//	effect  byte EffectKind + flags, [key], [TTL], then for
//	          a key:      [descriptor, attributes, Value], [difference in Available, [in Held, in Limit]]
//	          only a TTL: [Unix time, 0]
//	          a request:  [RequestID], byte outcome, change, remaining, [low bits of the generation]
//	          a payment:  [RequestID], payment
//	result  byte flags, byte Kind, Integer, [Reason, 1 + index of ReasonKey, Totals]
type FeedRecord struct {
	// ID is not part of the encoding.
	ID      FeedID
	LogTime raft.LogTime
	// Timestamp is 0 before feature version 6. Otherwise WallTime is derived from it.
	Timestamp Timestamp
	WallTime  WallTime
	// User is empty for the default user, and for the commands of the leader itself.
	User []byte
	// Changes has several elements only for a transaction.
	Changes []FeedChange
	// Encoded is the whole encoding. The byte strings of the record alias it or idBuffer.
	Encoded  []byte
	idBuffer []byte
}

// WallTime is the time of the leader's real-time clock when it proposed an entry, in Unix milliseconds. It can decrease along the log.
type WallTime int64

// FeedChange is one command that had an effect. Its first fields are those of the Command.
type FeedChange struct {
	Op                  Op
	Keys                [][]byte
	RequestID, TargetID []byte
	Amount              int64
	Effects             []FeedEffect

	// These are the fields of the Result. ReasonKey is the Value of a ResultAuthorization.
	Kind       ResultKind
	Integer    int64
	IsApproved bool
	Reason     Reason
	ReasonKey  []byte
	Totals
}

// EffectKind says what a FeedEffect has changed. The values are part of the feed format.
type EffectKind uint8

// Each kind corresponds to a method of mutators.go.
const (
	// effectEnd precedes the result of a change.
	effectEnd EffectKind = iota
	EffectPutKey
	EffectDeleteKey
	EffectExpireKey
	EffectPutRequest
	EffectPutHold
	EffectPutPayment
	// EffectEndHold is EffectPutPayment for a request ID that was an open hold.
	EffectEndHold
	effectKindLimit
)

// IsKeyEffect reports whether k changes a key instead of one of its request IDs.
func (k EffectKind) IsKeyEffect() bool { return k < EffectPutRequest }

// The flags of an encoded change.
const (
	changeHasKeyCount = 1 << iota
	changeHasRequestID
	changeHasTargetID
	changeHasAmount
	changeFlagsLimit
)

// The flags of an encoded effect. Without them, it concerns Keys[0] and the RequestID of its change.
const (
	// effectHasKey is followed by 1 plus an index of Keys, or by 0 and the key.
	effectHasKey = byte(effectKindLimit) << iota
	effectHasTTL
	// These three are the flags of a request ID.
	effectIsTarget
	effectHasID
	effectHasGeneration

	// A key and a result use the same bits.
	effectHadBalance, effectChangesAttributes = effectIsTarget, effectHasID
	effectKeepsValue                          = effectHasGeneration
	resultIsApproved, resultHasPayment        = effectIsTarget, effectHasID
)

// FeedEffect is the new state of one key or request ID.
type FeedEffect struct {
	Kind EffectKind
	// Key is the changed key, or the one that owns RequestID.
	Key, RequestID []byte
	// TTL is the log time from the record to the expiry of the key or ID, or to the deadline of the hold.
	TTL    time.Duration
	HasTTL bool
	// Value is set by EffectPutKey, unless KeepsValue says that only the TTL of a large value has changed.
	Value      []byte
	KeepsValue bool
	// Balance is set if the key now holds an integer, and Previous if it did before. Previous has only the amounts.
	Balance, Previous       Balance
	HasBalance, HasPrevious bool

	attributes []byte
	valueType  valueType
	request    request
	payment    []byte
}

// DecodeRecord decodes the record id. It reuses the lists of r, which then aliases encoded.
func (r *FeedRecord) DecodeRecord(id FeedID, encoded []byte) error {
	reader := wire.NewReader(encoded)
	r.ID, r.Encoded, r.Changes, r.idBuffer = id, encoded, r.Changes[:0], r.idBuffer[:0]
	r.LogTime = raft.LogTime(readAmount(&reader))
	r.readTime(&reader)
	r.User = reader.ReadBytes()
	for len(r.Changes) == 0 || reader.Len() > 0 {
		if len(r.Changes) < cap(r.Changes) {
			r.Changes = r.Changes[:len(r.Changes)+1]
		} else {
			r.Changes = append(r.Changes, FeedChange{})
		}
		r.readChange(&reader, &r.Changes[len(r.Changes)-1])
	}
	return reader.Err()
}

func readByte(reader *wire.Reader) byte {
	if field := reader.ReadFixed(1); field != nil {
		return field[0]
	}
	return 0
}

func (r *FeedRecord) readChange(reader *wire.Reader, change *FeedChange) {
	*change = FeedChange{Op: Op(readByte(reader)), Keys: change.Keys[:0], Effects: change.Effects[:0]}
	flags, keyCount := reader.ReadBounded(changeFlagsLimit-1), 1
	if flags&changeHasKeyCount != 0 {
		keyCount = reader.ReadCount(1)
	}
	for range keyCount {
		change.Keys = append(change.Keys, readKey(reader))
	}
	if flags&changeHasRequestID != 0 {
		change.RequestID = r.readRequestID(reader)
	}
	if flags&changeHasTargetID != 0 {
		change.TargetID = r.readRequestID(reader)
	}
	if flags&changeHasAmount != 0 {
		change.Amount = reader.ReadInt()
	}
	tag := readByte(reader)
	for ; EffectKind(tag)%effectKindLimit != effectEnd; tag = readByte(reader) {
		change.Effects = append(change.Effects, FeedEffect{Kind: EffectKind(tag) % effectKindLimit})
		r.readEffect(reader, tag, change)
	}
	change.readResult(reader, tag)
}

func readKey(reader *wire.Reader) []byte {
	return reader.ReadFixed(int(reader.ReadBounded(MaxKeySize)))
}

// readRequestID reads a value of appendRequestID.
func (r *FeedRecord) readRequestID(reader *wire.Reader) []byte {
	if size := int(reader.ReadBounded(1 + MaxRequestIDSize)); size > 0 {
		return reader.ReadFixed(size - 1)
	}
	packed := packedID{data: reader.ReadFixed(uuidSize), isUUID: true}
	if packed.data == nil {
		return nil
	}
	r.idBuffer = append(r.idBuffer, packed.unpackID(new([uuidTextSize]byte))...)
	return r.idBuffer[len(r.idBuffer)-uuidTextSize:]
}

// readEffect fills the last effect of change.
func (r *FeedRecord) readEffect(reader *wire.Reader, flags byte, change *FeedChange) {
	effect, keyNumber := &change.Effects[len(change.Effects)-1], uint64(1)
	if flags&effectHasKey != 0 {
		keyNumber = reader.ReadUint()
	}
	switch {
	case keyNumber == 0:
		effect.Key = readKey(reader)
	case keyNumber <= uint64(len(change.Keys)):
		effect.Key = change.Keys[keyNumber-1]
	default:
		reader.Fail("an effect names key %d of %d", keyNumber, len(change.Keys))
	}
	if effect.HasTTL = flags&effectHasTTL != 0; effect.HasTTL {
		effect.TTL = time.Duration(reader.ReadInt())
	}
	switch {
	case effect.Kind.IsKeyEffect():
		effect.readKeyState(reader, flags)
		return
	case flags&effectHasID != 0:
		effect.RequestID = r.readRequestID(reader)
	case flags&effectIsTarget != 0:
		effect.RequestID = change.TargetID
	default:
		effect.RequestID = change.RequestID
	}
	if effect.Kind != EffectPutRequest {
		effect.payment = reader.ReadFixed(int(reader.ReadBounded(maxRecordValueSize)))
		return
	}
	effect.request = request{outcome: outcome(reader.ReadBounded(uint64(outcomeCount - 1))), change: reader.ReadInt(), remaining: reader.ReadInt()}
	if flags&effectHasGeneration != 0 {
		// A debit's request follows the effect on its key, which has the high bits.
		effect.request.generation = readGenerationLowBits(reader)
		if count := len(change.Effects); count > 1 {
			effect.request.generation += change.Effects[count-2].Balance.Generation / firstSerialGeneration * firstSerialGeneration
		}
	}
}

func (e *FeedEffect) readKeyState(reader *wire.Reader, flags byte) {
	if e.KeepsValue = flags&effectKeepsValue != 0; e.Kind == EffectPutKey && !e.KeepsValue {
		e.readContents(reader)
		e.Balance, e.HasBalance = e.getContents(noExpiry).decodeBalance()
	}
	if e.HasPrevious = flags&effectHadBalance != 0; e.HasPrevious {
		e.Previous = Balance{Available: e.Balance.Available - reader.ReadInt(), Held: e.Balance.Held, Limit: e.Balance.Limit}
	}
	switch {
	case flags&effectChangesAttributes == 0:
	case e.KeepsValue:
		e.attributes = new(keyContents).replaceUnixExpiry(nil, reader.ReadInt()).attributes
		reader.ReadInt()
	default:
		e.Previous.Held -= reader.ReadInt()
		e.Previous.Limit -= reader.ReadInt()
	}
}

func (e *FeedEffect) readContents(reader *wire.Reader) {
	descriptor := readByte(reader)
	if e.valueType = valueType(descriptor / attributeSizeLimit); e.valueType >= valueTypeLimit {
		reader.Fail("value type %d is unknown", e.valueType)
	}
	e.attributes = reader.ReadFixed(int(descriptor % attributeSizeLimit))
	e.Value = reader.ReadFixed(int(reader.ReadBounded(MaxValueSize)))
}

func (e *FeedEffect) getContents(expiry raft.LogTime) *keyContents {
	return &keyContents{value: e.Value, attributes: e.attributes, valueType: e.valueType, expiry: expiry}
}

func (c *FeedChange) readResult(reader *wire.Reader, flags byte) {
	c.Kind, c.Integer, c.IsApproved = ResultKind(readByte(reader)), reader.ReadInt(), flags&resultIsApproved != 0
	if flags&resultHasPayment == 0 {
		return
	}
	c.Reason = Reason(reader.ReadBounded(uint64(len(reasonNames) - 1)))
	if keyNumber := reader.ReadBounded(uint64(len(c.Keys))); keyNumber > 0 {
		c.ReasonKey = c.Keys[keyNumber-1]
	}
	c.Status = Status(reader.ReadBounded(uint64(statusCount - 1)))
	c.Settled, c.Released, c.Held = readAmount(reader), readAmount(reader), readAmount(reader)
}

// IsHash reports whether Value is a Hash.
func (e *FeedEffect) IsHash() bool { return e.valueType == typeHash }

// DecodeTotals returns the state of the hold after an EffectPutHold or an EffectEndHold.
func (e *FeedEffect) DecodeTotals() (Totals, error) {
	var decoded payment
	err := decoded.decodePayment(e.payment, e.Key)
	return decoded.Totals, err
}

// computeExpiry returns the end of TTL for a record at now. It saturates.
func (e *FeedEffect) computeExpiry(now raft.LogTime) raft.LogTime {
	if !e.HasTTL {
		return noExpiry
	}
	return max(1, now+min(raft.LogTime(e.TTL), math.MaxInt64-now))
}
