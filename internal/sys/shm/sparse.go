package shm

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// SparseFile is a memory file that is too large to map as a whole. Only the ranges in use take memory.
type SparseFile struct {
	Descriptor int
	Access     Access
}

// CreateSparseFile returns size zero bytes. The size is sealed, so no access to a mapping can raise SIGBUS.
func CreateSparseFile(name string, size int64) (SparseFile, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return SparseFile{}, os.NewSyscallError("memfd_create", err)
	}
	if err = unix.Ftruncate(descriptor, size); err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW)
	}
	if err != nil {
		return SparseFile{}, errors.Join(fmt.Errorf("resize shared memory to %d bytes: %w", size, err), unix.Close(descriptor))
	}
	return SparseFile{Descriptor: descriptor, Access: ReadWrite}, nil
}

// MapRange maps size bytes from offset, a multiple of the page size. It replaces previous, which is nil or
// the last result for that offset, without copying. After an error, previous stays valid.
func (f SparseFile) MapRange(offset int64, size int, previous []byte) ([]byte, error) {
	if previous != nil {
		return unix.Mremap(previous, size, unix.MREMAP_MAYMOVE)
	}
	data, err := unix.Mmap(f.Descriptor, offset, size, int(f.Access), unix.MAP_SHARED)
	if err == nil {
		// The first access to a huge page can take milliseconds. The advice fails only on a kernel that has none.
		_ = unix.Madvise(data, unix.MADV_NOHUGEPAGE)
	}
	return data, err
}

// UnmapRange reverts MapRange.
func (SparseFile) UnmapRange(data []byte) error { return unix.Munmap(data) }

// FreeRange frees the memory of a range, even while other processes map it. It then reads as zero.
func (f SparseFile) FreeRange(offset, size int64) error {
	return unix.Fallocate(f.Descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

// Close leaves the mappings valid.
func (f SparseFile) Close() error { return unix.Close(f.Descriptor) }
