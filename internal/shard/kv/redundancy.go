package kv

import (
	"math/bits"
	"unsafe"
)

// A record's checksum cannot show that a lookup should have found the record. So every word that leads a lookup to
// a record, or decides whether it has expired, has a parity bit, a copy or a checksum (journal/bugs/memory-bit-flip-served.md).

// mirrored is a variable with a copy. The zero value is intact.
type mirrored[T ~int | ~int64 | ~uint32 | ~uint64] struct{ value, mirror T }

func newMirrored[T ~int64](value T) mirrored[T] { return mirrored[T]{value, value} }

// setValue keeps a difference between the two, because the former value may have been used.
func (m *mirrored[T]) setValue(value T) { m.value, m.mirror = value, m.mirror^m.value^value }

func (m *mirrored[T]) isIntact() bool { return m.value == m.mirror }

// computeParity returns 1 if word has an odd number of set bits, and otherwise 0.
func computeParity(word uint64) uint64 { return uint64(bits.OnesCount64(word) & 1) }

// ListLookupMemory returns the memory of the variables, other than records, by which s finds key and, unless
// requestID is nil, that request of key. It is for fault injection, and valid until s changes.
func (s *State) ListLookupMemory(key, requestID []byte) [][]byte {
	if requestID == nil {
		return append(s.keys.index.listMemory(s.keys.seed.computeHash(key)), viewBytes(&s.keys.seed), viewBytes(&s.keys.now))
	}
	t := s.requests
	hash := t.computeHash(computeRequestDigest(key, requestID))
	variables := append(t.index.listMemory(hash), viewBytes(&t.seed))
	for target := range t.index.findReferences(hash) {
		block := &t.blocks[target/requestBlockSize]
		variables = append(variables, viewBytes(&block.start), viewBytes(&block.queue.live.start))
		if cohorts := block.queue.live.cohorts; len(cohorts) > 0 {
			variables = append(variables, viewBytes(&cohorts[0]))
		}
	}
	return variables
}

func (x *hashIndex) listMemory(hash keyHash) [][]byte {
	if x.directory == nil {
		return nil
	}
	variables := [][]byte{viewBytes(&x.depth), viewBytes(&x.segmentSize), viewBytes(&x.directory[hash>>(hashBits-x.depth.value)])}
	_, segment, home := x.locateHash(hash)
	for position := home; position <= x.skipSmaller(segment, home, hash); position++ {
		variables = append(variables, viewBytes(&segment[position]))
	}
	return variables
}

func viewBytes[T any](variable *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(variable)), unsafe.Sizeof(*variable))
}
