package kv

import (
	"encoding/binary"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// transactionKind is the command that created a transaction. The values are part of the snapshot format.
type transactionKind uint8

const (
	kindAuthorization transactionKind = iota
	kindRaise
	kindDebit
	kindForcedDebit
	kindCredit
	kindSet
	// kindEarlyVoid blocks a request ID that a VOID found unknown.
	kindEarlyVoid
	kindCount
)

// charge is what a transaction can return to one key.
type charge struct {
	key     []byte
	isCount bool
	// amount was taken from the balance with this generation.
	amount     int64
	generation generation
}

// computeShare returns the part of the amount of a transaction that a key bears.
func (c *charge) computeShare(total int64) int64 {
	if c.isCount {
		return min(total, 1)
	}
	return total
}

// transaction is a remembered request whose status can change, or whose reply a request cannot hold.
// It is the value of a keyRecord whose key is the RequestDigest. Integers without a size are varints:
//
//	byte    kind*statusCount + status
//	byte    outcome*MaxAuthorizationKeys + keyIndex
//	uint32  fingerprint
//	        amount; amount - firstAmount; len(charges)*(MaxAuthorizationKeys+1) + len(balances)
//	        balances, charges (see appendCharge)
//	        slot, if there is no charge
//	        payload, to the end
type transaction struct {
	kind   transactionKind
	status Status
	// amount is the second part of the reply to OUTCOME.
	amount int64
	// fingerprint tells a repeat from another command with the same request ID.
	fingerprint uint32
	// charges begins with the key that owns the request ID. It is empty once no balance can change.
	charges []charge
	// slot is the hash slot of that key. decodeTransaction sets it only if there is no charge.
	slot int
	// payload is the digest of the hold of kindRaise, the value that kindSet returned, or capturedPayload.
	payload []byte

	// These describe the first reply.
	outcome     outcome
	keyIndex    int
	firstAmount int64
	balances    []int64

	// keyBuffer holds the decoded keys of charges.
	keyBuffer []byte
}

// resetFields empties t, and keeps its buffers.
func (t *transaction) resetFields(kind transactionKind) {
	*t = transaction{kind: kind, charges: t.charges[:0], balances: t.balances[:0], keyBuffer: t.keyBuffer[:0]}
}

func (t *transaction) getSlot() int {
	if len(t.charges) == 0 {
		return t.slot
	}
	return slot.ComputeSlot(t.charges[0].key)
}

const (
	countRadix            = MaxAuthorizationKeys + 1
	transactionHeaderSize = 6
)

func appendTransaction(buffer []byte, t *transaction) []byte {
	buffer = append(buffer, byte(t.kind)*byte(statusCount)+byte(t.status), byte(t.outcome)*MaxAuthorizationKeys+byte(t.keyIndex))
	buffer = binary.LittleEndian.AppendUint32(buffer, t.fingerprint)
	buffer = binary.AppendVarint(wire.AppendUint(buffer, t.amount), t.amount-t.firstAmount)
	buffer = wire.AppendUint(buffer, len(t.charges)*countRadix+len(t.balances))
	for _, balance := range t.balances {
		buffer = binary.AppendVarint(buffer, balance)
	}
	previous := new(charge)
	for i := range t.charges {
		buffer, previous = appendCharge(buffer, &t.charges[i], previous, t.amount), &t.charges[i]
	}
	if len(t.charges) == 0 {
		buffer = wire.AppendUint(buffer, t.slot)
	}
	return append(buffer, t.payload...)
}

// The flags of an encoded charge.
const (
	chargeIsCount = 1 << iota
	// chargeHasGeneration means that the generation is not that of the previous charge.
	chargeHasGeneration
	// chargeHasAmount means that the amount is not the key's share of the total.
	chargeHasAmount
	chargeFlagsLimit
)

// appendCharge appends the size of the key's suffix with the flags, the size of the prefix that it shares
// with the previous key, the suffix, and the fields that the flags announce.
func appendCharge(buffer []byte, current, previous *charge, total int64) []byte {
	prefixSize := 0
	for prefixSize < min(len(current.key), len(previous.key)) && current.key[prefixSize] == previous.key[prefixSize] {
		prefixSize++
	}
	flagsIndex := len(buffer)
	buffer = wire.AppendUint(wire.AppendUint(buffer, (len(current.key)-prefixSize)*chargeFlagsLimit), prefixSize)
	buffer = append(buffer, current.key[prefixSize:]...)
	if current.isCount {
		buffer[flagsIndex] |= chargeIsCount
	}
	if current.generation != previous.generation {
		buffer[flagsIndex] |= chargeHasGeneration
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(current.generation))
	}
	if current.amount != current.computeShare(total) {
		buffer[flagsIndex] |= chargeHasAmount
		buffer = wire.AppendUint(buffer, current.amount)
	}
	return buffer
}

// decodeTransaction decodes a value of appendTransaction. Only the payload aliases data.
func (t *transaction) decodeTransaction(data []byte) error {
	reader := wire.NewReader(data)
	header := reader.ReadFixed(transactionHeaderSize)
	if header == nil {
		return reader.Err()
	}
	t.resetFields(transactionKind(header[0] / byte(statusCount)))
	t.status, t.fingerprint = Status(header[0])%statusCount, binary.LittleEndian.Uint32(header[2:])
	t.outcome, t.keyIndex = outcome(header[1]/MaxAuthorizationKeys), int(header[1]%MaxAuthorizationKeys)
	t.amount = int64(reader.ReadBounded(math.MaxInt64))
	t.firstAmount = t.amount - reader.ReadInt()
	counts := reader.ReadBounded(countRadix*countRadix - 1)
	for range counts % countRadix {
		t.balances = append(t.balances, reader.ReadInt())
	}
	var current charge
	for range counts / countRadix {
		t.readCharge(&reader, &current)
		t.charges = append(t.charges, current)
	}
	if len(t.charges) == 0 {
		t.slot = int(reader.ReadBounded(slot.Count - 1))
	}
	t.payload = reader.ReadFixed(reader.Len())
	if t.kind >= kindCount || t.status == StatusUnknown || t.outcome >= outcomeLimit ||
		t.kind == kindRaise && len(t.payload) != len(RequestDigest{}) || t.status == StatusHeld && (len(t.charges) == 0 || len(t.payload) > 0) {
		reader.Fail("transaction has kind %d, status %d, outcome %d, %d charges and a payload of %d bytes", t.kind, t.status, t.outcome, len(t.charges), len(t.payload))
	}
	return reader.Err()
}

// readCharge replaces current, the previous charge, with the next one.
func (t *transaction) readCharge(reader *wire.Reader, current *charge) {
	flags := int(reader.ReadBounded((MaxKeySize+1)*chargeFlagsLimit - 1))
	prefix := current.key[:reader.ReadBounded(uint64(min(len(current.key), MaxKeySize-flags/chargeFlagsLimit)))]
	start := len(t.keyBuffer)
	t.keyBuffer = append(append(t.keyBuffer, prefix...), reader.ReadFixed(flags/chargeFlagsLimit)...)
	current.key, current.isCount = t.keyBuffer[start:], flags&chargeIsCount != 0
	if flags&chargeHasGeneration != 0 {
		if field := reader.ReadFixed(generationSize); field != nil {
			current.generation = generation(binary.LittleEndian.Uint32(field))
		}
	}
	if current.amount = current.computeShare(t.amount); flags&chargeHasAmount != 0 {
		current.amount = int64(reader.ReadBounded(uint64(current.amount)))
	}
}
