package kv

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// requestDigest identifies a request ID on one key: the first 128 bits of a SHA-256 digest.
// With a billion IDs remembered, a new one collides with a probability below 1e-29.
type requestDigest [16]byte

func computeRequestDigest(key, requestID []byte) requestDigest {
	var buffer [256]byte
	digest := sha256.Sum256(append(wire.AppendBytes(buffer[:0], key), requestID...))
	return requestDigest(digest[:])
}

// outcome is the remembered result of a command with a request ID. The values are part of the snapshot format.
type outcome uint8

const (
	outcomeApproved outcome = iota
	// outcomeOutOfRange is a declined debit, or a credit that would overflow.
	outcomeOutOfRange
	outcomeNoKey
	outcomeNotInteger
	// Only a payment can have the following outcomes.
	outcomeOverflow
	outcomePartial
	outcomeBlocked
	outcomeVoided
	outcomeNoHold
	outcomeOtherKeys
	outcomeNotVoidable
	outcomeUntrackedDebit
	outcomeHeld
	outcomeNil
	outcomeWrongType
	outcomeLimit

	// outcomeCount is the number of outcomes that a request can have.
	outcomeCount = outcomeOverflow
)

var errorKinds = [outcomeLimit]ResultKind{
	outcomeNoKey: ResultNoKey, outcomeNotInteger: ResultNotInteger, outcomeOverflow: ResultOverflow, outcomeNoHold: ResultNoHold,
	outcomeOtherKeys: ResultOtherKeys, outcomeNotVoidable: ResultNotVoidable, outcomeUntrackedDebit: ResultUntrackedDebit, outcomeHeld: ResultHeld,
	outcomeWrongType: ResultWrongType,
}

// getErrorKind returns ResultOK unless o is an error.
func (o outcome) getErrorKind() ResultKind { return errorKinds[o] }

func (o outcome) isApproval() bool { return o == outcomeApproved || o == outcomePartial }

// request is a remembered debit or credit. Memory and snapshots share its encoding:
//
//	[16]byte       digest
//	uint16         slot*outcomeCount + outcome, little endian
//	byte, uint32   0, which is no valid change, and the low bits of the generation, if there is one
//	byte, varint   0 and the high bits of the generation, if it is serial
//	zigzag varint  change
//	zigzag varint  remaining
type request struct {
	digest requestDigest
	// slot is the hash slot of the key, which lets a restore assign the request to another shard.
	slot    uint16
	outcome outcome
	// change is the amount, negated for a debit.
	change    int64
	remaining int64
	// generation is that of the balance which an approved debit has charged, if that has attributes.
	generation Generation
}

const (
	requestPrefixSize = len(requestDigest{}) + 2
	maxRequestSize    = requestPrefixSize + 2 + generationSize + binary.MaxVarintLen32 + 2*binary.MaxVarintLen64
)

func hasGeneration(encoded []byte) bool {
	return len(encoded) > requestPrefixSize && encoded[requestPrefixSize] == 0
}

func appendRequest(buffer []byte, r *request) []byte {
	buffer = append(buffer, r.digest[:]...)
	buffer = binary.LittleEndian.AppendUint16(buffer, r.slot*uint16(outcomeCount)+uint16(r.outcome))
	if r.generation != noGeneration {
		buffer = r.generation.appendLowBits(append(buffer, 0))
	}
	if r.generation.isSerial() {
		buffer = r.generation.appendHighBits(append(buffer, 0))
	}
	return binary.AppendVarint(binary.AppendVarint(buffer, r.change), r.remaining)
}

// decodeRequest decodes the request at the start of data and returns its encoding, or nil if it is malformed.
func (r *request) decodeRequest(data []byte) (encoded []byte) {
	prefixSize := requestPrefixSize
	if hasGeneration(data) {
		prefixSize += 1 + generationSize
	}
	if len(data) < prefixSize {
		return nil
	}
	if r.generation = noGeneration; prefixSize > requestPrefixSize {
		r.generation = Generation(binary.LittleEndian.Uint32(data[prefixSize-generationSize:]))
		if len(data) > prefixSize && data[prefixSize] == 0 {
			highBits, size := binary.Uvarint(data[prefixSize+1:])
			if size <= 0 || size > binary.MaxVarintLen32 {
				return nil
			}
			r.generation, prefixSize = r.generation+Generation(highBits)*firstSerialGeneration, prefixSize+1+size
		}
	}
	change, changeSize := binary.Varint(data[prefixSize:])
	if changeSize <= 0 {
		return nil
	}
	remaining, remainingSize := binary.Varint(data[prefixSize+changeSize:])
	if remainingSize <= 0 {
		return nil
	}
	packed := binary.LittleEndian.Uint16(data[len(r.digest):])
	r.digest, r.slot, r.outcome = requestDigest(data), packed/uint16(outcomeCount), outcome(packed%uint16(outcomeCount))
	r.change, r.remaining = change, remaining
	return data[:prefixSize+changeSize+remainingSize]
}
