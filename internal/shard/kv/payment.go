package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// paymentKind is the command that has used a request ID. The values are part of the snapshot format.
type paymentKind uint8

const (
	// kindBlocked is an ID that a VOID has named before any command used it.
	kindBlocked paymentKind = iota
	kindAuthorization
	kindRaise
	kindCapture
	kindVoid
	kindDebit
	kindCredit
	kindSet
	kindSetLimit
	kindCount
)

var commandNames = [kindCount]string{"", "authorize", "authorize", "capture", "void", "debit", "credit", "set", "setlimit"}

// charge links a payment to the balance of one key.
type charge struct {
	key        []byte
	isCount    bool
	generation Generation
	// excluded is the part of the held amount that this balance does not bear, because it was created by a later raise.
	excluded int64
}

// payment is what is remembered under a request ID, except for a debit or credit that no VOID has named, which is a request.
// Integers without a size are varints:
//
//	byte    kind*statusCount + status, plus totalsFlag unless the totals are getImpliedTotals
//	byte    outcome*MaxAuthorizationKeys + keyIndex
//	uint32  fingerprint, little endian
//	        amount; with totalsFlag, Settled, Released and Held
//	        len(numbers)*chargeCountLimit + len(charges), plus serialGenerationsFlag if a generation is serial
//	        numbers, charges (see appendCharge)
//	        payload, to the end
type payment struct {
	kind paymentKind
	// amount is the approved amount of an authorization, a raise, a debit or a credit.
	amount int64
	// The Totals of a capture or a void are those of its reply. So is the Status after outcomeNoHold.
	Totals
	// fingerprint distinguishes a repeat from another command with the same request ID.
	fingerprint uint32
	charges     []charge
	// payload is the value that a SET has returned, the changeList of a hold, or links of that list (getListLinks).
	payload []byte

	// These describe the first reply. numbers holds its integers that the other fields lack.
	outcome  outcome
	keyIndex int
	numbers  []int64

	// keyBuffer holds the decoded keys of charges.
	keyBuffer []byte
}

// resetFields empties p, and keeps its buffers.
func (p *payment) resetFields(kind paymentKind) {
	*p = payment{kind: kind, charges: p.charges[:0], payload: p.payload[:0], numbers: p.numbers[:0], keyBuffer: p.keyBuffer[:0]}
}

// getImpliedTotals returns the totals of a payment whose whole amount has its status.
func (p *payment) getImpliedTotals() Totals {
	switch p.Status {
	case StatusHeld:
		return Totals{Status: p.Status, Held: p.amount}
	case StatusVoided, StatusExpired:
		return Totals{Status: p.Status, Released: p.amount}
	default:
		return Totals{Status: p.Status, Settled: p.amount}
	}
}

const (
	totalsFlag        = 128
	chargeCountLimit  = MaxAuthorizationKeys + 1
	maxNumberCount    = numbersPerKeyChange * MaxAuthorizationKeys
	paymentHeaderSize = 6
	// serialGenerationsFlag means that each generation is followed by its high bits.
	serialGenerationsFlag = (maxNumberCount + 1) * chargeCountLimit
)

// appendPayment omits owner, the key that owns the request ID.
func appendPayment(buffer []byte, p *payment, owner []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, byte(p.kind)*byte(statusCount)+byte(p.Status), byte(p.outcome)*MaxAuthorizationKeys+byte(p.keyIndex))
	buffer = wire.AppendUint(binary.LittleEndian.AppendUint32(buffer, p.fingerprint), p.amount)
	if p.Totals != p.getImpliedTotals() {
		buffer[start] += totalsFlag
		buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, p.Settled), p.Released), p.Held)
	}
	counts := len(p.numbers)*chargeCountLimit + len(p.charges)
	hasHighBits := slices.ContainsFunc(p.charges, func(link charge) bool { return link.generation.isSerial() })
	if hasHighBits {
		counts += serialGenerationsFlag
	}
	buffer = wire.AppendUint(buffer, counts)
	for _, number := range p.numbers {
		buffer = binary.AppendVarint(buffer, number)
	}
	previous := &charge{key: owner}
	for index := range p.charges {
		buffer, previous = appendCharge(buffer, &p.charges[index], previous, hasHighBits), &p.charges[index]
	}
	return append(buffer, p.payload...)
}

// The flags of an encoded charge.
const (
	chargeIsCount = 1 << iota
	// chargeHasGeneration means that the generation is not that of the previous charge.
	chargeHasGeneration
	chargeHasExcluded
	chargeFlagsLimit
)

// appendCharge appends 1 plus the size of the key's suffix with the flags, the size of the prefix that the key shares
// with the previous one, the suffix, and the fields that the flags announce. The owner has only the flags and those fields.
func appendCharge(buffer []byte, current, previous *charge, hasHighBits bool) []byte {
	prefixSize := 0
	for prefixSize < min(len(current.key), len(previous.key)) && current.key[prefixSize] == previous.key[prefixSize] {
		prefixSize++
	}
	flagsIndex := len(buffer)
	if bytes.Equal(current.key, previous.key) {
		buffer = append(buffer, 0)
	} else {
		suffix := current.key[prefixSize:]
		buffer = append(wire.AppendUint(wire.AppendUint(buffer, (1+len(suffix))*chargeFlagsLimit), prefixSize), suffix...)
	}
	if current.isCount {
		buffer[flagsIndex] |= chargeIsCount
	}
	if current.generation != previous.generation {
		buffer[flagsIndex] |= chargeHasGeneration
		if buffer = current.generation.appendLowBits(buffer); hasHighBits {
			buffer = current.generation.appendHighBits(buffer)
		}
	}
	if current.excluded != 0 {
		buffer[flagsIndex] |= chargeHasExcluded
		buffer = wire.AppendUint(buffer, current.excluded)
	}
	return buffer
}

func decodePaymentKind(firstByte byte) paymentKind {
	return paymentKind(firstByte % totalsFlag / byte(statusCount))
}

// decodePayment decodes a value of appendPayment. Nothing aliases data.
func (p *payment) decodePayment(data, owner []byte) error {
	reader := wire.NewReader(data)
	header := reader.ReadFixed(paymentHeaderSize)
	if header == nil {
		return reader.Err()
	}
	p.resetFields(decodePaymentKind(header[0]))
	p.Status, p.fingerprint = Status(header[0])%statusCount, binary.LittleEndian.Uint32(header[2:])
	p.outcome, p.keyIndex = outcome(header[1]/MaxAuthorizationKeys), int(header[1]%MaxAuthorizationKeys)
	p.amount = readAmount(&reader)
	if p.Totals = p.getImpliedTotals(); header[0] >= totalsFlag {
		p.Settled, p.Released, p.Held = readAmount(&reader), readAmount(&reader), readAmount(&reader)
	}
	counts := reader.ReadBounded(2*serialGenerationsFlag - 1)
	hasHighBits := counts >= serialGenerationsFlag
	counts %= serialGenerationsFlag
	for range counts / chargeCountLimit {
		p.numbers = append(p.numbers, reader.ReadInt())
	}
	current := charge{key: owner}
	for range counts % chargeCountLimit {
		p.readCharge(&reader, &current, hasHighBits)
		p.charges = append(p.charges, current)
	}
	p.payload = append(p.payload, reader.ReadFixed(reader.Len())...)
	if p.kind >= kindCount || p.outcome >= outcomeLimit || len(p.numbers) < p.countRequiredNumbers() {
		reader.Fail("payment has kind %d, outcome %d, %d charges and %d numbers", p.kind, p.outcome, len(p.charges), len(p.numbers))
	}
	return reader.Err()
}

// countRequiredNumbers returns how many elements of numbers the reply to a repeat reads.
func (p *payment) countRequiredNumbers() int {
	switch {
	case p.kind == kindCapture || p.kind == kindVoid:
		return numbersPerKeyChange * len(p.charges)
	case p.kind == kindSetLimit && p.outcome == outcomeApproved:
		return numbersPerBalance
	case p.kind == kindDebit:
		return 1
	}
	return 0
}

// readCharge replaces current, the previous charge, with the next one.
func (p *payment) readCharge(reader *wire.Reader, current *charge, hasHighBits bool) {
	flags := int(reader.ReadBounded((MaxKeySize+2)*chargeFlagsLimit - 1))
	if suffixSize := flags/chargeFlagsLimit - 1; suffixSize >= 0 {
		prefix, start := current.key[:reader.ReadBounded(uint64(min(len(current.key), MaxKeySize-suffixSize)))], len(p.keyBuffer)
		p.keyBuffer = append(append(p.keyBuffer, prefix...), reader.ReadFixed(suffixSize)...)
		current.key = p.keyBuffer[start:]
	}
	current.isCount, current.excluded = flags&chargeIsCount != 0, 0
	if flags&chargeHasGeneration != 0 {
		if current.generation = readGenerationLowBits(reader); hasHighBits {
			current.generation += readGenerationHighBits(reader)
		}
	}
	if flags&chargeHasExcluded != 0 {
		current.excluded = int64(reader.ReadBounded(uint64(p.Held)))
	}
}
