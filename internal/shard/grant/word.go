// Package grant lays out the memory that one node process shares with one process of the machine service. The service
// works for the node only under an open grant, which either side closes at any instant without waiting for the other
// (journal/machine-service.md). The package only accesses byte slices, so the simulator runs it unchanged.
package grant

import (
	"fmt"
	"sync/atomic"
	"unsafe"
)

// WordSize is the size and the alignment of a Word.
const WordSize = 8

const closedBit = 1

// Word holds a position of 63 bits and a closed bit. Every successful Publish precedes Close, and a closed
// Word never changes again. The zero value is open at position 0.
type Word struct{ value atomic.Uint64 }

// GetWord returns the Word at offset in memory.
func GetWord(memory []byte, offset int) *Word {
	address := unsafe.Pointer((*[WordSize]byte)(memory[offset:]))
	if uintptr(address)%WordSize != 0 {
		panic(fmt.Sprintf("the word at offset %d has the unaligned address %p", offset, address))
	}
	return (*Word)(address)
}

// Load returns the position and the closed bit of one instant.
func (w *Word) Load() (position uint64, isClosed bool) {
	value := w.value.Load()
	return value >> 1, value&closedBit != 0
}

// GetPosition is Load without the closed bit.
func (w *Word) GetPosition() uint64 { return w.value.Load() >> 1 }

// RaisePosition reports whether the position is now at least next. A word has only one caller of it.
func (w *Word) RaisePosition(next uint64) bool {
	previous := w.GetPosition()
	return previous >= next || w.Publish(previous, next)
}

// IsClosed reports whether either side has called Close.
func (w *Word) IsClosed() bool { return w.value.Load()&closedBit != 0 }

// Publish moves the position from previous to next. It fails if the word is closed or has another position.
func (w *Word) Publish(previous, next uint64) bool {
	return w.value.CompareAndSwap(previous<<1, next<<1)
}

// Close sets the closed bit. It may be repeated.
func (w *Word) Close() { w.value.Or(closedBit) }

// addToPosition is for a word that is never closed. It returns the new position.
func (w *Word) addToPosition(size uint64) uint64 { return w.value.Add(size<<1) >> 1 }
