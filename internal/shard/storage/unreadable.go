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

// readBlocks is file.ReadAt. After a media error it reads each block again.
func readBlocks(file vfs.File, buffer []byte, offset int64) (int, error) {
	if size, err := file.ReadAt(buffer, offset); !isMediaError(err) {
		return size, err
	}
	for start := 0; start < len(buffer); start += vfs.BlockSize {
		if size, err := rereadBlock(file, buffer[start:][:vfs.BlockSize], offset+int64(start)); err != nil || size < vfs.BlockSize {
			return start + size, err
		}
	}
	return len(buffer), nil
}

// rereadBlock turns a block into damage only if it fails both before and after a successful read of another block.
// If that one fails too, the device may only be detached, so the error is returned.
func rereadBlock(file vfs.File, block []byte, offset int64) (int, error) {
	if size, err := file.ReadAt(block, offset); !isMediaError(err) {
		return size, err
	}
	var otherOffset int64
	if offset == 0 {
		otherOffset = vfs.BlockSize
	}
	if _, err := file.ReadAt(block, otherOffset); err != nil {
		return 0, err
	}
	if size, err := file.ReadAt(block, offset); !isMediaError(err) {
		return size, err
	}
	return copy(block, bytes.Repeat([]byte{unreadableByte}, vfs.BlockSize)), nil
}
