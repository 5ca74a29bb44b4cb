// Package vfs is the file system interface of the storage layer. OS is the real file system, and
// Memory is a deterministic one that injects crashes, errors and damage.
//
// All I/O is direct: it bypasses the page cache, so a read never returns data that exists only
// there. Offsets, lengths and buffer addresses are multiples of BlockSize; see AllocateBlocks.
package vfs

import (
	"errors"
	"unsafe"
)

const (
	// SectorSize is the unit that a disk writes atomically.
	SectorSize = 512
	// BlockSize is the unit of I/O, and the largest supported physical sector.
	BlockSize = 4096
	// MaxLabelSize lets the label of a directory fit into an inode of 256 bytes.
	MaxLabelSize = 32
)

// ErrLocked means that another process holds the lock on a directory.
var ErrLocked = errors.New("locked by another process")

// FS gives access to directories.
type FS interface {
	// LockDirectory durably creates the directory if it is missing, and locks it exclusively
	// until Directory.Close or the end of the process.
	LockDirectory(path string) (Directory, error)
	// OpenDirectory opens an existing directory without locking it, for reading.
	OpenDirectory(path string) (Directory, error)
}

// Directory is a locked directory. Its changes are durable only after Sync. An error for a
// missing file matches fs.ErrNotExist.
type Directory interface {
	// GetLockTokens returns the token of this lock, and those of the latest earlier locks that the
	// running kernel granted on the directory. Their holders have ended, or have given them up.
	GetLockTokens() (current LockToken, earlier []LockToken)
	// MapVolatileBlock returns BlockSize bytes of memory, initially zero, that are valid until Close. They
	// are outside the volume: a later process of the same boot gets the same bytes for the same name.
	MapVolatileBlock(name string) ([]byte, error)
	// LockVolatileBlock locks a mapped block until Close, or returns ErrLocked if another Directory has locked it.
	// It may be called once.
	LockVolatileBlock(name string) error
	// GetTime returns the present on the clock from which files get their timestamps.
	GetTime() int64
	// SetLabel replaces the label, up to MaxLabelSize bytes that belong to the directory itself and to none of its files.
	SetLabel(label []byte) error
	// GetLabel returns no bytes, and possibly an error, if no label was set.
	GetLabel() ([]byte, error)
	// List returns the names of the entries in ascending order.
	List() ([]string, error)
	// IsEmptyFile reports whether name is a regular file without data. It needs no permission on that file.
	IsEmptyFile(name string) bool
	// Create returns an empty file with a new inode. It replaces any file of that name.
	Create(name string) (File, error)
	Open(name string) (File, error)
	// Rename atomically replaces newName.
	Rename(oldName, newName string) error
	// Remove deletes a name. Open files stay readable.
	Remove(name string) error
	// Sync makes the changes of the directory durable, and calls File.Sync for each of files. The
	// syncs may run concurrently, so a power loss during the call may keep any of them.
	Sync(files ...File) error
	Close() error
}

// LockToken is drawn at random for each lock on a directory.
type LockToken [16]byte

// File is an open file.
type File interface {
	// ReadAt returns fewer than len(buffer) bytes, and no error, only at the end of the file.
	ReadAt(buffer []byte, offset int64) (int, error)
	// WriteAt writes data. Until Sync, a power loss may keep any subset of its sectors.
	WriteAt(data []byte, offset int64) error
	// WriteDurably writes data with the semantics of O_DSYNC: timestamps are not synced.
	WriteDurably(data []byte, offset int64) error
	// Sync makes data and attributes durable.
	Sync() error
	Stat() (Attributes, error)
	// CountLinks returns the number of names that the file has. It does not block.
	CountLinks() (int, error)
	// UpdateTimes sets the modification and change times to the present, as a write does.
	UpdateTimes() error
	Close() error
}

// Attributes describes a file. Times are in nanoseconds.
type Attributes struct {
	Size  int64
	Inode uint64
	// BirthTime distinguishes the files that have had one inode number. On a file system without birth
	// times it is the inode generation, or 0 if that is missing too.
	BirthTime int64
	// LacksBirthTime is true on such a file system.
	LacksBirthTime bool
	// ModifyTime is set by a write, and by any program that preserves timestamps.
	ModifyTime int64
	// ChangeTime is set by a write and by any change of attributes. Only the kernel chooses it.
	ChangeTime int64
}

// RoundUpToBlock returns the smallest multiple of BlockSize that is at least size.
func RoundUpToBlock[T int | int64](size T) T { return (size + BlockSize - 1) &^ (BlockSize - 1) }

// AllocateBlocks returns a zeroed buffer for direct I/O, of size rounded up to BlockSize.
func AllocateBlocks(size int) []byte {
	size = RoundUpToBlock(size)
	// The allocator aligns most multiples of BlockSize by itself.
	if buffer := make([]byte, size); getMisalignment(buffer) == 0 {
		return buffer
	}
	buffer := make([]byte, size+BlockSize)
	start := (BlockSize - getMisalignment(buffer)) % BlockSize
	return buffer[start : start+size : start+size]
}

func getMisalignment(buffer []byte) int {
	if cap(buffer) == 0 {
		return 0
	}
	return int(getAddress(buffer) % BlockSize)
}

// getAddress is a variable so that escape analysis allocates its argument on the heap:
// a buffer on the stack could move.
var getAddress = func(buffer []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) }
