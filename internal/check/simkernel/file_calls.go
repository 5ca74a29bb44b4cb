package simkernel

import (
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

func (p *Process) handleFileCall(c *call) (uintptr, syscall.Errno) {
	switch c.trap {
	case unix.SYS_PREAD64, unix.SYS_PWRITE64, unix.SYS_PWRITEV2, unix.SYS_LSEEK, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_FTRUNCATE, unix.SYS_FALLOCATE,
		unix.SYS_FSTAT, unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FLOCK, unix.SYS_GETDENTS64, unix.SYS_FSETXATTR, unix.SYS_FGETXATTR, unix.SYS_FADVISE64:
	default:
		return p.handlePathCall(c)
	}
	o, found := getObject[*openInode](p, c.arguments[0])
	switch {
	case found:
		return convertSize(o.callFile(c))
	case p.getFile(c.arguments[0]) == nil:
		return 0, unix.EBADF
	case c.trap == unix.SYS_FSTAT:
		*getPointer[unix.Stat_t](c.arguments[1]) = unix.Stat_t{Mode: unix.S_IFSOCK | 0o600}
		return 0, 0
	}
	return 0, unix.ESPIPE
}

func (o *openInode) callFile(c *call) (int, syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_PREAD64:
		return o.readData(getBytes(a[1], a[2]), int64(a[3])), 0
	case unix.SYS_PWRITE64:
		return o.writeAt(getBytes(a[1], a[2]), int64(a[3]), false)
	case unix.SYS_PWRITEV2:
		return o.writeAt(joinVectors(getSlice[unix.Iovec](a[1], a[2])), int64(a[3]), a[5]&unix.RWF_DSYNC != 0)
	case unix.SYS_LSEEK:
		o.offset, o.unlistedNames = int64(a[1])+[...]int64{io.SeekCurrent: o.offset, io.SeekEnd: o.size}[a[2]], nil
		return int(o.offset), 0
	case unix.SYS_FSYNC, unix.SYS_FDATASYNC:
		o.disk.syncInode(o.inode)
	case unix.SYS_FTRUNCATE:
		o.truncateData(int64(a[1]))
	case unix.SYS_FALLOCATE:
		if a[1] != 0 {
			failUnsupported("fallocate with mode %d", a[1])
		}
		o.truncateData(max(o.size, int64(a[2]+a[3])))
	case unix.SYS_FSTAT:
		o.storeStatus(getPointer[unix.Stat_t](a[1]))
	case unix.SYS_FCHMOD:
		o.changeMode(a[1])
	case unix.SYS_FLOCK:
		return 0, o.lockFile(a[1])
	case unix.SYS_GETDENTS64:
		return o.listEntries(getBytes(a[1], a[2])), 0
	case unix.SYS_FSETXATTR:
		if o.attributes == nil {
			o.attributes = map[string][]byte{}
		}
		o.attributes[getString(a[1])], o.changeTime = slices.Clone(getBytes(a[2], a[3])), o.disk.machine.readWallClock()
	case unix.SYS_FGETXATTR:
		value, found := o.attributes[getString(a[1])]
		if !found {
			return 0, unix.ENODATA
		}
		return copy(getBytes(a[2], a[3]), value), 0
	}
	return 0, 0
}

func (n *inode) changeMode(permissions uintptr) {
	n.mode, n.changeTime = n.mode&unix.S_IFMT|uint32(permissions), n.disk.machine.readWallClock()
}

func (n *inode) storeStatus(status *unix.Stat_t) {
	*status = unix.Stat_t{Dev: 1, Ino: n.number, Mode: n.mode, Size: n.size, Mtim: unix.NsecToTimespec(n.modifyTime), Ctim: unix.NsecToTimespec(n.changeTime)}
	for range n.linkCount { // The type of the field depends on the architecture.
		status.Nlink++
	}
}

func convertTimestamp(nanoseconds int64) unix.StatxTimestamp {
	return unix.StatxTimestamp{Sec: nanoseconds / 1e9, Nsec: uint32(nanoseconds % 1e9)}
}

// listEntries writes records of struct linux_dirent64.
func (o *openInode) listEntries(buffer []byte) (size int) {
	const headerSize = 19
	if o.unlistedNames == nil {
		o.unlistedNames = append([]string{}, slices.Sorted(maps.Keys(o.entries))...)
	}
	for ; len(o.unlistedNames) > 0; o.unlistedNames = o.unlistedNames[1:] {
		name := o.unlistedNames[0]
		recordSize := (headerSize + len(name) + 8) &^ 7
		if size+recordSize > len(buffer) {
			break
		}
		if n := o.entries[name]; n != nil {
			record := buffer[size : size+recordSize]
			clear(record)
			binary.NativeEndian.PutUint64(record, n.number)
			binary.NativeEndian.PutUint16(record[16:], uint16(recordSize))
			record[18] = byte(n.mode & unix.S_IFMT >> 12)
			copy(record[headerSize:], name)
			size += recordSize
		}
	}
	return size
}

func (p *Process) handlePathCall(c *call) (uintptr, syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_OPENAT:
		return p.openPath(a[0], a[1], a[2], uint32(a[3]))
	case unix.SYS_MKDIRAT:
		return 0, p.createEntry(a[0], a[1], p.Machine.disk.newInode(unix.S_IFDIR|uint32(a[2])))
	case unix.SYS_GETCWD:
		return uintptr(copy(getBytes(a[0], a[1]), "/\x00")), 0
	case unix.SYS_STATFS:
		const blockCount = 1 << 28
		*getPointer[unix.Statfs_t](a[1]) = unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Bsize: pageSize, Frsize: pageSize, Blocks: blockCount, Bfree: blockCount, Bavail: blockCount}
		_, errno := p.findExistingEntry(currentDirectory, a[0])
		return 0, errno
	case unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_UTIMENSAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_FCHMODAT, unix.SYS_READLINKAT,
		unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_LINKAT:
		entry, errno := p.findExistingEntry(a[0], a[1])
		if errno != 0 {
			return 0, errno
		}
		return p.callEntry(entry, c)
	}
	return p.handleAIOCall(c)
}

// currentDirectory is AT_FDCWD.
const currentDirectory = ^uintptr(-unix.AT_FDCWD - 1)

func (p *Process) callEntry(entry directoryEntry, c *call) (uintptr, syscall.Errno) {
	a, n := &c.arguments, entry.inode
	switch c.trap {
	case unix.SYS_NEWFSTATAT:
		n.storeStatus(getPointer[unix.Stat_t](a[2]))
	case unix.SYS_STATX:
		*getPointer[unix.Statx_t](a[4]) = unix.Statx_t{
			Mask: unix.STATX_BASIC_STATS | unix.STATX_BTIME, Ino: n.number, Mode: uint16(n.mode), Nlink: uint32(n.linkCount), Size: uint64(n.size), Dev_minor: 1,
			Btime: convertTimestamp(n.birthTime), Mtime: convertTimestamp(n.modifyTime), Ctime: convertTimestamp(n.changeTime),
		}
	case unix.SYS_UTIMENSAT:
		if n.updateTimes(); a[2] != 0 {
			n.modifyTime = getPointer[[2]unix.Timespec](a[2])[1].Nano()
		}
	case unix.SYS_FCHMODAT:
		n.changeMode(a[2])
	case unix.SYS_READLINKAT:
		if n.target == "" {
			return 0, unix.EINVAL
		}
		return uintptr(copy(getBytes(a[2], a[3]), n.target)), 0
	case unix.SYS_UNLINKAT:
		return 0, entry.removeEntry(a[2]&unix.AT_REMOVEDIR != 0)
	case unix.SYS_LINKAT:
		return 0, p.createEntry(a[2], a[3], n)
	case unix.SYS_RENAMEAT:
		target, errno := p.findEntry(a[2], a[3])
		if errno != 0 || target.inode == n {
			return 0, errno
		}
		if target.inode != nil && len(target.inode.entries) > 0 {
			return 0, unix.ENOTEMPTY
		}
		entry.inode, target.inode = nil, n
		n.disk.changeEntries(entry, target)
	}
	return 0, 0
}

func (e directoryEntry) removeEntry(expectsDirectory bool) syscall.Errno {
	switch {
	case e.inode.isDirectory() && !expectsDirectory:
		return unix.EISDIR
	case !e.inode.isDirectory() && expectsDirectory:
		return unix.ENOTDIR
	case len(e.inode.entries) > 0:
		return unix.ENOTEMPTY
	}
	e.inode = nil
	e.directory.disk.changeEntries(e)
	return 0
}

func (p *Process) createEntry(directoryFD, pathAddress uintptr, n *inode) syscall.Errno {
	entry, errno := p.findEntry(directoryFD, pathAddress)
	if errno != 0 {
		return errno
	}
	if entry.inode != nil {
		return unix.EEXIST
	}
	entry.inode = n
	n.disk.changeEntries(entry)
	return 0
}

func (p *Process) openPath(directoryFD, pathAddress, flags uintptr, permissions uint32) (uintptr, syscall.Errno) {
	d := &p.Machine.disk
	entry, errno := p.findEntry(directoryFD, pathAddress)
	switch {
	case errno != 0:
		return 0, errno
	case entry.inode == nil && flags&unix.O_CREAT == 0:
		return 0, unix.ENOENT
	case entry.inode == nil:
		entry.inode = d.newInode(unix.S_IFREG | permissions)
		d.changeEntries(entry)
	case flags&unix.O_TMPFILE == unix.O_TMPFILE:
		entry.inode = d.newInode(unix.S_IFREG | permissions)
	case flags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL:
		return 0, unix.EEXIST
	case flags&unix.O_DIRECTORY != 0 && !entry.inode.isDirectory():
		return 0, unix.ENOTDIR
	case flags&unix.O_ACCMODE != unix.O_RDONLY && entry.inode.isDirectory():
		return 0, unix.EISDIR
	case flags&unix.O_TRUNC != 0:
		entry.inode.truncateData(0)
	}
	return p.openObject(entry.inode.openFile(flags), flags), 0
}
