package kv

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Balance describes a key that holds an integer. Available is the value of the key. The other fields are its
// attributes, each of which may end the encoding:
//
//	zigzag varint  Limit
//	uint32         the low bits of Generation
//	varints        HoldCount, Held
//	varint         the high bits of Generation
//
// A key without attributes has its value as its limit. Available+Held always fits an int64.
type Balance struct {
	Limit, Held, Available int64
	// HoldCount is the number of open holds that have charged the balance.
	HoldCount  int64
	Generation Generation
}

// ComputeSpent returns Limit-Held-Available, and whether that fits an int64.
func (b *Balance) ComputeSpent() (spent int64, isValid bool) {
	return subtractIntegers(b.Limit, b.Available+b.Held)
}

// addAvailable adds change to Available, which lowers the spent amount. After an overflow it changes nothing.
func (b *Balance) addAvailable(change int64) (isValid bool) {
	available, isAvailableValid := addIntegers(b.Available, change)
	if _, isValid = addIntegers(available, b.Held); !isValid || !isAvailableValid {
		return false
	}
	b.Available = available
	return true
}

// addCharge adds to the spent and the held amount. After an overflow, b must be discarded.
func (b *Balance) addCharge(spentChange, heldChange int64) (isValid bool) {
	b.Held, isValid = addIntegers(b.Held, heldChange)
	// One of the changes is 0, or their signs differ.
	return isValid && b.addAvailable(-(spentChange + heldChange))
}

// changeLimit keeps the spent and the held amount. After an overflow, b must be discarded.
func (b *Balance) changeLimit(limit int64) (isValid bool) {
	spent, isSpentValid := b.ComputeSpent()
	unspent, isUnspentValid := subtractIntegers(limit, spent)
	b.Limit = limit
	b.Available, isValid = subtractIntegers(unspent, b.Held)
	return isSpentValid && isUnspentValid && isValid
}

// appendAttributes omits the attributes that are 0 from the end.
func (b *Balance) appendAttributes(buffer []byte) []byte {
	if b.Generation.isSerial() {
		return b.appendAllAttributes(buffer)
	}
	if buffer = binary.AppendVarint(buffer, b.Limit); b.Generation != noGeneration {
		buffer = b.Generation.appendLowBits(buffer)
	}
	if b.HoldCount > 0 {
		buffer = wire.AppendUint(wire.AppendUint(buffer, b.HoldCount), b.Held)
	}
	return buffer
}

func (b *Balance) appendAllAttributes(buffer []byte) []byte {
	buffer = b.Generation.appendLowBits(binary.AppendVarint(buffer, b.Limit))
	return b.Generation.appendHighBits(wire.AppendUint(wire.AppendUint(buffer, b.HoldCount), b.Held))
}

// readAttributes keeps the fields that reader lacks.
func (b *Balance) readAttributes(reader *wire.Reader) {
	if reader.Len() > 0 {
		b.Limit = reader.ReadInt()
	}
	if reader.Len() > 0 {
		b.Generation = readGenerationLowBits(reader)
	}
	if reader.Len() > 0 {
		b.HoldCount, b.Held = readAmount(reader), readAmount(reader)
	}
	if reader.Len() > 0 {
		b.Generation += readGenerationHighBits(reader)
	}
}

// decodeBalance returns false, and a zero balance, unless r holds an integer.
func (r *keyRecord) decodeBalance() (balance Balance, isInteger bool) {
	return r.replaceExpiry(noExpiry).decodeBalance()
}

func (c *keyContents) decodeBalance() (balance Balance, isInteger bool) {
	available, isInteger := resp.ParseInteger(c.value)
	if !isInteger || c.valueType != typeString {
		return Balance{}, false
	}
	balance = Balance{Limit: available, Available: available}
	reader := wire.NewReader(c.attributes)
	balance.readAttributes(&reader)
	return balance, true
}

func readAmount(reader *wire.Reader) int64 { return int64(reader.ReadBounded(math.MaxInt64)) }

// readBalance returns outcomeApproved, or a zero balance with outcomeNoKey or outcomeNotInteger.
func (l *keyLookup) readBalance() (Balance, outcome) {
	if !l.isLive {
		return Balance{}, outcomeNoKey
	}
	balance, isInteger := l.record.decodeBalance()
	if !isInteger {
		return balance, outcomeNotInteger
	}
	if l.ignoresExtendedAttributes {
		balance.Generation %= firstSerialGeneration
	}
	return balance, outcomeApproved
}

// storesAttributes reports whether a command that release 0.3.0 can apply too stores the attributes of a balance. It must
// not while a replica of that release may compute the state hash. The change log is active from the same feature version.
func (s *State) storesAttributes(lookup *keyLookup) bool {
	return s.IsTrackingChanges() || lookup.isLive && lookup.record.descriptor != 0
}

// putBalance stores balance with its attributes.
func (s *State) putBalance(lookup *keyLookup, key []byte, balance *Balance, expiry raft.LogTime) {
	var buffer [attributeSizeLimit]byte
	s.observeGeneration(balance.Generation)
	s.putInteger(lookup, key, balance.Available, balance.appendAttributes(buffer[:0]), expiry)
}

// updateBalance stores the result of an increment, a debit or a credit, and keeps the expiry time of key.
func (s *State) updateBalance(lookup *keyLookup, key []byte, balance *Balance) {
	if _, expiry := lookup.getVisible(); s.storesAttributes(lookup) {
		s.putBalance(lookup, key, balance, expiry)
	} else {
		s.putInteger(lookup, key, balance.Available, nil, expiry)
	}
}

func (s *State) putInteger(lookup *keyLookup, key []byte, value int64, attributes []byte, expiry raft.LogTime) {
	var buffer [20]byte
	s.putKey(lookup, key, &keyContents{value: strconv.AppendInt(buffer[:0], value, 10), attributes: attributes, expiry: expiry})
}

// GetBalance returns the balance of key with ResultBalance, or else ResultNoKey or ResultNotInteger.
func (s *State) GetBalance(key []byte) (Balance, ResultKind) {
	lookup := s.keys.findKey(key)
	balance, found := lookup.readBalance()
	if found != outcomeApproved {
		return balance, found.getErrorKind()
	}
	return balance, ResultBalance
}

// addIntegers returns left+right, and whether the sum fits an int64.
func addIntegers(left, right int64) (sum int64, isValid bool) {
	sum = left + right
	return sum, (sum > left) == (right > 0)
}

// subtractIntegers returns left-right, and whether the difference fits an int64.
func subtractIntegers(left, right int64) (difference int64, isValid bool) {
	difference = left - right
	return difference, (difference < left) == (right > 0)
}
