package storage

import "golang.org/x/sys/unix"

// loadBufferSize is the size of a huge page.
const loadBufferSize = 2 << 20

// loadBuffer receives the large files during LoadContents. A direct read into one huge page is a
// single disk request with a single memory segment, which raises the bandwidth of a disk that many
// loading nodes share (journal/restart-time.md). The zero value is ready for use.
type loadBuffer struct{ blocks []byte }

// selectBuffer returns the buffer for reading a file of fileSize bytes. That is fallback for a
// small file, and if no memory can be mapped.
func (b *loadBuffer) selectBuffer(fileSize int64, fallback []byte) []byte {
	if fileSize < loadBufferSize {
		return fallback
	}
	if b.blocks == nil {
		blocks, err := unix.Mmap(-1, 0, loadBufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return fallback
		}
		// Without huge pages, the buffer has ordinary ones.
		_ = unix.Madvise(blocks, unix.MADV_HUGEPAGE)
		b.blocks = blocks
	}
	return b.blocks
}

// freeMemory invalidates every result of selectBuffer.
func (b *loadBuffer) freeMemory() {
	if b.blocks != nil {
		// Munmap fails only for memory that Mmap did not return.
		_ = unix.Munmap(b.blocks)
		b.blocks = nil
	}
}
