package kv

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	// maxHeapRegionSize is the size up to which a region stays on the Go heap, so that a small
	// State needs no system call.
	maxHeapRegionSize = 64 << 10
	// releaseSize is the unit in which a region returns memory. It is a multiple of the page size.
	releaseSize = 64 << 10
)

// region is a byte array that grows without copying: the kernel moves page table entries
// instead. The zero value is empty. Growth invalidates every slice of data.
type region struct {
	data []byte
	// touchedSize is the length of the prefix of data that may be resident.
	touchedSize int
	// isWindow is true while data is a part of a SharedMemory. Growth beyond it copies data to private memory.
	isWindow bool
}

// growMemory makes the first size bytes usable. Bytes that were never written are zero.
func (r *region) growMemory(size int) {
	r.touchedSize = max(r.touchedSize, size)
	if size > len(r.data) {
		r.growCapacity(size)
	}
}

func (r *region) growCapacity(size int) {
	capacity := max(len(r.data), 128)
	for capacity < size {
		capacity *= 2
	}
	if r.isMapped() && !r.isWindow {
		data, err := unix.Mremap(r.data, capacity, unix.MREMAP_MAYMOVE)
		checkMemoryCall("mremap", capacity, err)
		r.data = data
	} else {
		data := allocateMemory(capacity)
		copy(data, r.data)
		if r.isMapped() {
			r.releasePages(r.data)
		}
		r.data, r.isWindow = data, false
	}
}

// shrinkMemory returns the memory after the first size bytes to the kernel. It keeps some slack, so
// that a size that oscillates causes no system calls.
func (r *region) shrinkMemory(size int) {
	keptSize := roundUp(size+releaseSize/2, releaseSize)
	if !r.isMapped() || keptSize >= r.touchedSize {
		return
	}
	r.releasePages(r.data[keptSize:roundUp(r.touchedSize, releaseSize)])
	r.touchedSize = keptSize
}

func (r *region) releasePages(unused []byte) {
	advice := unix.MADV_DONTNEED
	if r.isWindow {
		advice = unix.MADV_REMOVE
	}
	checkMemoryCall("madvise", len(unused), unix.Madvise(unused, advice))
}

// freeMemory empties the region.
func (r *region) freeMemory() {
	if r.isMapped() && !r.isWindow {
		checkMemoryCall("munmap", len(r.data), unix.Munmap(r.data))
	}
	*r = region{}
}

func (r *region) isMapped() bool { return len(r.data) > maxHeapRegionSize }

func allocateMemory(size int) []byte {
	if size <= maxHeapRegionSize {
		return make([]byte, size)
	}
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	checkMemoryCall("mmap", size, err)
	// The first access to a huge page can take milliseconds (journal/key-table.md). The advice
	// fails only on a kernel that has no huge pages.
	_ = unix.Madvise(data, unix.MADV_NOHUGEPAGE)
	return data
}

// checkMemoryCall panics on an error, as the Go runtime does when it is out of memory: a
// replica cannot skip a committed command.
func checkMemoryCall(name string, size int, err error) {
	if err != nil {
		panic(fmt.Sprintf("kv: %s of %d bytes failed: %v", name, size, err))
	}
}

func roundUp(size, granularity int) int { return (size + granularity - 1) / granularity * granularity }
