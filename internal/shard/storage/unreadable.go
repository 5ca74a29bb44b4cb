package storage

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// unreadableByte fills a block that cannot be read. Such a block is neither blank nor valid in any file.
const unreadableByte = 0xA5

// isMediaError reports whether err can mean a bad sector, or a checksum mismatch in the device or the file system.
func isMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

// maxProbeOffset bounds the reads of readOtherBlock.
const maxProbeOffset = 1 << 30

// deviceProbe reads something other than the block of file at failedOffset into block, and fails if nothing can be read.
type deviceProbe func(file vfs.File, block []byte, failedOffset int64) error

// readBlocks is file.ReadAt. After a media error it reads each block again.
func readBlocks(file vfs.File, buffer []byte, offset int64, probeDevice deviceProbe) (int, error) {
	if size, err := file.ReadAt(buffer, offset); !isMediaError(err) {
		return size, err
	}
	for start := 0; start < len(buffer); start += vfs.BlockSize {
		if size, err := rereadBlock(file, buffer[start:][:vfs.BlockSize], offset+int64(start), probeDevice); err != nil || size < vfs.BlockSize {
			return start + size, err
		}
	}
	return len(buffer), nil
}

// rereadBlock turns a block into damage only if it fails both before and after a successful read of another block.
// If the others fail too, the device may only be detached, so the error is returned.
func rereadBlock(file vfs.File, block []byte, offset int64, probeDevice deviceProbe) (int, error) {
	if size, err := file.ReadAt(block, offset); !isMediaError(err) {
		return size, err
	}
	if err := probeDevice(file, block, offset); err != nil {
		return 0, err
	}
	if size, err := file.ReadAt(block, offset); !isMediaError(err) {
		return size, err
	}
	return copy(block, bytes.Repeat([]byte{unreadableByte}, vfs.BlockSize)), nil
}

// readOtherBlock reads blocks other than that at failedOffset until one succeeds. Their offsets double, because bad
// sectors are often adjacent. It returns the last error, or nil if file has no other block.
func readOtherBlock(file vfs.File, block []byte, failedOffset int64) (lastErr error) {
	for offset := int64(0); offset <= maxProbeOffset; offset = max(2*offset, vfs.BlockSize) {
		if offset == failedOffset {
			continue
		}
		size, err := file.ReadAt(block, offset)
		if err == nil && size == 0 {
			break
		}
		if lastErr = err; !isMediaError(err) {
			break
		}
	}
	return lastErr
}

// probeDevice is readOtherBlock. For a file of one block, it reads the store's other files until one succeeds.
func (r *recordReader) probeDevice(file vfs.File, block []byte, failedOffset int64) error {
	if err := readOtherBlock(file, block, failedOffset); err != nil || r.attributes.Size > vfs.BlockSize {
		return err
	}
	names, lastErr := r.directory.List()
	for _, name := range names {
		if name == r.name || name != manifestName && name != stampName && !isDataName(name) {
			continue
		}
		if size, err := readFirstBlock(r.directory, name, block); err != nil {
			lastErr = fmt.Errorf("neither %s nor another file can be read: %w", r.name, err)
		} else if size > 0 {
			return nil
		}
	}
	return lastErr
}

func readFirstBlock(directory vfs.Directory, name string, block []byte) (int, error) {
	file, err := directory.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(block, 0)
}
