package kv

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// EffectPosition follows the first RecordCount records of a feed, and EffectCount effects of the next. A record can exceed MaxCommandSize.
type EffectPosition struct{ RecordCount, EffectCount uint64 }

// IsBefore reports whether p precedes other.
func (p EffectPosition) IsBefore(other EffectPosition) bool {
	return cmp.Or(cmp.Compare(p.RecordCount, other.RecordCount), cmp.Compare(p.EffectCount, other.EffectCount)) < 0
}

func (p EffectPosition) appendPosition(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, p.RecordCount), p.EffectCount)
}

func readPosition(reader *wire.Reader) EffectPosition {
	return EffectPosition{RecordCount: reader.ReadUint(), EffectCount: reader.ReadUint()}
}

// movedEffect is what State.storeEffect needs of a FeedEffect. Its encoding is the kind, the expiry time
// on the source's clock, the key and the request ID, followed by KeepsValue with the contents of a key, a request or a payment.
type movedEffect struct {
	FeedEffect
	expiry raft.LogTime
}

func appendMovedEffect(buffer []byte, effect *FeedEffect, expiry raft.LogTime) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, effect.Kind), expiry), effect.Key), effect.RequestID)
	switch {
	case effect.Kind.IsKeyEffect():
		buffer = wire.AppendBool(buffer, effect.KeepsValue)
		return wire.AppendBytes(append(append(buffer, effect.getContents(expiry).computeDescriptor()), effect.attributes...), effect.Value)
	case effect.Kind == EffectPutRequest:
		return wire.AppendBytes(buffer, appendRequest(make([]byte, 0, maxRequestSize), &effect.request))
	default:
		return wire.AppendBytes(buffer, effect.payment)
	}
}

// visitMovedEffects stops with an error at an effect that is malformed or outside slots.
func visitMovedEffects(data []byte, slots slot.Set, visit func(*movedEffect)) error {
	reader := wire.NewReader(data)
	var effect movedEffect
	for reader.Len() > 0 {
		effect = movedEffect{FeedEffect{Kind: EffectKind(reader.ReadBounded(uint64(effectKindLimit - 1)))}, raft.LogTime(readAmount(&reader))}
		effect.Key, effect.RequestID = readKey(&reader), reader.ReadFixed(int(reader.ReadBounded(MaxRequestIDSize)))
		switch number := slot.ComputeSlot(effect.Key); {
		case effect.Kind == effectEnd || !slots.Contains(number):
			reader.Fail("an effect of kind %d in slot %d does not belong to the move", effect.Kind, number)
		case effect.Kind.IsKeyEffect():
			effect.KeepsValue = reader.ReadBool()
			effect.readContents(&reader)
		case effect.Kind != EffectPutRequest:
			effect.payment = reader.ReadFixed(int(reader.ReadBounded(maxRecordValueSize)))
		case effect.request.decodeRequest(reader.ReadBytes()) == nil:
			reader.Fail("the request of an effect is malformed")
		}
		if reader.Err() == nil {
			visit(&effect)
		}
	}
	return reader.Err()
}
