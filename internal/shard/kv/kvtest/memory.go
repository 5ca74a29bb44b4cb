// Package kvtest provides shared memory for tests and the simulator.
package kvtest

import (
	"bytes"
	"slices"
)

// Memory is a kv.SharedMemory on the heap. It holds the bytes of each mapped offset. The zero value is not usable.
type Memory map[int64][]byte

// MapRange implements kv.SharedMemory. After growth, earlier results keep their old content.
func (m Memory) MapRange(offset int64, size int, _ []byte) ([]byte, error) {
	if missingSize := size - len(m[offset]); missingSize > 0 {
		m[offset] = slices.Concat(m[offset], make([]byte, missingSize))
	}
	return m[offset][:size:size], nil
}

// UnmapRange implements kv.SharedMemory.
func (Memory) UnmapRange([]byte) error { return nil }

// FreeRange implements kv.SharedMemory.
func (m Memory) FreeRange(offset, size int64) error {
	for start, data := range m {
		if first, end := max(offset-start, 0), min(offset+size-start, int64(len(data))); first < end {
			clear(data[first:end])
		}
	}
	return nil
}

// SaveContents returns a function that reverts the later changes to the present ranges.
func (m Memory) SaveContents() (restoreContents func()) {
	saved := Memory{}
	for offset, data := range m {
		saved[offset] = bytes.Clone(data)
	}
	return func() {
		for offset, data := range saved {
			copy(m[offset], data)
		}
	}
}
