package storage

import (
	"bytes"
	"errors"
	"syscall"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// unreadableByte fills a block that cannot be read. Such a block is neither blank nor valid in any file.
const unreadableByte = 0xA5

// isMediaError reports whether err can mean a bad sector, or a checksum mismatch in the device or the file system.
func isMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

// readBlocks is file.ReadAt. After a media error it reads each block again, and turns those that still fail into
// damage. If all of several blocks fail, the device may only be detached, so the error is returned.
func readBlocks(file vfs.File, buffer []byte, offset int64) (int, error) {
	size, firstErr := file.ReadAt(buffer, offset)
	if !isMediaError(firstErr) {
		return size, firstErr
	}
	failedSize := 0
	for start := 0; start < len(buffer); start += vfs.BlockSize {
		block := buffer[start:][:vfs.BlockSize]
		if size, err := file.ReadAt(block, offset+int64(start)); isMediaError(err) {
			failedSize += copy(block, bytes.Repeat([]byte{unreadableByte}, vfs.BlockSize))
		} else if err != nil || size < vfs.BlockSize {
			return start + size, err
		}
	}
	if failedSize == len(buffer) && failedSize > vfs.BlockSize {
		return 0, firstErr
	}
	return len(buffer), nil
}
