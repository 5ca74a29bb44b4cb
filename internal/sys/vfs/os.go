package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// OS is the real file system.
var OS FS = osFS{}

type osFS struct{}

// osDirectory resolves names relative to the locked inode, so a process never writes into
// another directory that has taken over its path.
type osDirectory struct {
	root *os.Root
	lock OSFile
	lockHistory
	mappings [][]byte
	// volatileLock is nil before LockVolatileBlock.
	volatileLock *OSFile
}

func (osFS) LockDirectory(path string) (Directory, error) {
	if err := CreateDirectory(path); err != nil {
		return nil, err
	}
	directory, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := directory.acquireLock(); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

func (osFS) OpenDirectory(path string) (Directory, error) {
	directory, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	return directory, nil
}

func openDirectory(path string) (*osDirectory, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	file, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &osDirectory{root: root, lock: OSFile{file}}, nil
}

// CreateDirectory creates path and its missing ancestors with mode 0700, and syncs the parent of each. It also syncs that
// of the deepest existing one, which a killed or concurrent call may have created. That call has synced all entries above it.
func CreateDirectory(path string) error { return createDirectory(filepath.Clean(path), SyncDirectory) }

func createDirectory(path string, syncDirectory func(string) error) error {
	parentPath := filepath.Dir(path)
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return &fs.PathError{Op: "mkdir", Path: path, Err: unix.ENOTDIR}
	} else if err == nil && isCreatableEntry(path) {
		// No call keeps a new directory in a parent that it cannot open. access(2) does not show a refusal by a sandbox.
		if err := syncDirectory(parentPath); !errors.Is(err, fs.ErrPermission) {
			return err
		}
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(parentPath, syncDirectory); err != nil {
		return err
	}
	mkdirErr := os.Mkdir(path, 0o700)
	if mkdirErr != nil && !errors.Is(mkdirErr, fs.ErrExist) {
		return mkdirErr
	}
	err := syncDirectory(parentPath)
	if err != nil && mkdirErr == nil {
		_ = os.Remove(path) // The next call would accept it in a parent without read permission.
	}
	return err
}

// isCreatableEntry reports whether CreateDirectory can have created the existing path: it is no mount point, and its
// parent is writable.
func isCreatableEntry(path string) bool {
	var status, parentStatus unix.Stat_t
	parentPath := filepath.Dir(path)
	return unix.Stat(path, &status) == nil && unix.Stat(parentPath, &parentStatus) == nil && status.Dev == parentStatus.Dev &&
		unix.Faccessat(unix.AT_FDCWD, parentPath, unix.W_OK, unix.AT_EACCESS) == nil
}

func (d *osDirectory) acquireLock() error {
	var status unix.Stat_t
	err := d.lock.Control("lock", func(descriptor int) error {
		if err := unix.Fstat(descriptor, &status); err != nil {
			return err
		}
		return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
	})
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	if err == nil {
		d.lockHistory = recordLock(status.Dev, status.Ino)
	}
	return err
}

func (*osDirectory) GetTime() int64 { return time.Now().UnixNano() }

// labelAttribute is the extended attribute that holds the label.
const labelAttribute = "user.leasekv"

func (d *osDirectory) SetLabel(label []byte) error {
	return d.lock.Control("fsetxattr", func(descriptor int) error { return unix.Fsetxattr(descriptor, labelAttribute, label, 0) })
}

func (d *osDirectory) GetLabel() ([]byte, error) {
	label := make([]byte, MaxLabelSize)
	var size int
	err := d.lock.Control("fgetxattr", func(descriptor int) (err error) {
		size, err = unix.Fgetxattr(descriptor, labelAttribute, label)
		return err
	})
	if err != nil {
		return nil, err
	}
	return label[:size], nil
}

func (d *osDirectory) List() ([]string, error) {
	file, err := d.root.Open(".")
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(-1)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

func (d *osDirectory) IsEmptyFile(name string) bool { return IsEmptyFile(d.root.Lstat(name)) }

// IsEmptyFile reports whether the results of a stat describe a regular file without data.
func IsEmptyFile(info fs.FileInfo, err error) bool {
	return err == nil && info.Mode().IsRegular() && info.Size() == 0
}

func (d *osDirectory) Create(name string) (File, error) {
	if err := d.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d.openFile(name, os.O_CREATE|os.O_EXCL)
}

func (d *osDirectory) Open(name string) (File, error) { return d.openFile(name, 0) }

func (d *osDirectory) openFile(name string, flags int) (File, error) {
	file, err := d.root.OpenFile(name, flags|os.O_RDWR|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EINVAL) {
		return nil, fmt.Errorf("the file system must support O_DIRECT: %w", err)
	}
	if err != nil {
		return nil, err
	}
	return OSFile{file}, nil
}

func (d *osDirectory) Rename(oldName, newName string) error { return d.root.Rename(oldName, newName) }

func (d *osDirectory) Remove(name string) error { return d.root.Remove(name) }

func (d *osDirectory) Sync(files ...File) error {
	var group errgroup.Group
	for _, file := range files {
		group.Go(file.Sync)
	}
	err := d.lock.Sync()
	return errors.Join(err, group.Wait())
}

// Close unlocks explicitly, because a child between fork and exec shares the descriptor.
func (d *osDirectory) Close() error {
	var err error
	releaseLock := func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_UN) }
	if d.volatileLock != nil {
		err = errors.Join(d.volatileLock.Control("unlock", releaseLock), d.volatileLock.Close())
	}
	err = errors.Join(err, d.lock.Control("unlock", releaseLock))
	for _, mapping := range d.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	d.mappings = nil
	return errors.Join(err, d.lock.Close(), d.root.Close())
}

// OSFile is the File of OS.
type OSFile struct{ file *os.File }

// Control calls systemCall with the descriptor, again after EINTR, and wraps its error.
func (f OSFile) Control(operation string, systemCall func(descriptor int) error) error {
	connection, err := f.file.SyscallConn()
	if err != nil {
		return f.WrapError(operation, err)
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = systemCall(int(descriptor))
		}
	})
	if controlErr != nil {
		err = controlErr
	}
	return f.WrapError(operation, err)
}

// GetDescriptor returns the descriptor, which is valid until Close.
func (f OSFile) GetDescriptor() uintptr { return f.file.Fd() }

// WrapError adds the operation and the path to a non-nil err.
func (f OSFile) WrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: f.file.Name(), Err: err}
}

// ReadAt implements File. It retries a short read only from an aligned offset; any other short
// read has reached the end of the file.
func (f OSFile) ReadAt(buffer []byte, offset int64) (int, error) {
	readSize := 0
	err := f.Control("read", func(descriptor int) error {
		for readSize < len(buffer) && readSize%BlockSize == 0 {
			size, err := unix.Pread(descriptor, buffer[readSize:], offset+int64(readSize))
			if size <= 0 {
				return err
			}
			readSize += size
		}
		return nil
	})
	return readSize, err
}

// WriteAt implements File.
func (f OSFile) WriteAt(data []byte, offset int64) error {
	_, err := f.file.WriteAt(data, offset)
	return err
}

// WriteDurably implements File. RWF_DSYNC is O_DSYNC for a single write.
func (f OSFile) WriteDurably(data []byte, offset int64) error {
	return f.Control("write", func(descriptor int) error {
		for len(data) > 0 {
			size, err := unix.Pwritev2(descriptor, [][]byte{data}, offset, unix.RWF_DSYNC)
			if err != nil {
				return err
			}
			if size == 0 {
				return io.ErrShortWrite
			}
			data, offset = data[size:], offset+int64(size)
		}
		return nil
	})
}

// WaitUntilThawed blocks while the file system is frozen. A write of no bytes takes the lock that a freeze holds,
// and changes no timestamp. The next write reports any error.
func (f OSFile) WaitUntilThawed() {
	_ = f.Control("write", func(descriptor int) error {
		_, err := unix.Pwrite(descriptor, nil, 0)
		return err
	})
}

// Sync implements File.
func (f OSFile) Sync() error { return f.file.Sync() }

// UpdateTimes implements File. It is futimens(3) with null times, which needs only write permission.
func (f OSFile) UpdateTimes() error {
	return f.Control("futimens", func(descriptor int) error {
		if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, uintptr(descriptor), 0, 0, 0, 0, 0); errno != 0 {
			return errno
		}
		return nil
	})
}

// Stat implements File.
func (f OSFile) Stat() (Attributes, error) {
	var status unix.Statx_t
	err := f.Control("statx", func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	})
	attributes := Attributes{
		Size:       int64(status.Size),
		Inode:      status.Ino,
		ModifyTime: convertTimestamp(status.Mtime),
		ChangeTime: convertTimestamp(status.Ctime),
	}
	if status.Mask&unix.STATX_BTIME != 0 {
		attributes.BirthTime = convertTimestamp(status.Btime)
	} else {
		attributes.BirthTime, attributes.LacksBirthTime = int64(f.getInodeGeneration()), true
	}
	return attributes, err
}

// getInodeGeneration returns 0 if the file system has no generations.
func (f OSFile) getInodeGeneration() (generation uint32) {
	// FS_IOC_GETVERSION differs from FS_IOC_GETFLAGS only in its type, 'v' instead of 'f'.
	const request = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8
	_ = f.Control("ioctl", func(descriptor int) (err error) {
		generation, err = unix.IoctlGetUint32(descriptor, request)
		return err
	})
	return generation
}

// CountLinks implements File. It requests no timestamp, because the kernel would then update the inode at the next write.
func (f OSFile) CountLinks() (int, error) {
	var status unix.Statx_t
	var emptyPath byte
	// The inode is in memory. A raw call, because an ordinary one wakes the Go runtime's monitor thread.
	if _, _, errno := unix.RawSyscall6(unix.SYS_STATX, f.GetDescriptor(), uintptr(unsafe.Pointer(&emptyPath)),
		unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_NLINK, uintptr(unsafe.Pointer(&status)), 0); errno != 0 {
		return 0, f.WrapError("statx", errno)
	}
	return int(status.Nlink), nil
}

func convertTimestamp(timestamp unix.StatxTimestamp) int64 {
	return timestamp.Sec*int64(time.Second) + int64(timestamp.Nsec)
}

// Close implements File.
func (f OSFile) Close() error { return f.file.Close() }
