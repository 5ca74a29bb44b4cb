package simkernel

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Memory comes from the real kernel. A mapped file is backed by a real memfd, which the processes of a machine share.

// callRealKernel makes a system call as if no simulated process were running.
func callRealKernel(trap uintptr, arguments ...uintptr) (uintptr, syscall.Errno) {
	var a [6]uintptr
	copy(a[:], arguments)
	return makeRealSyscall(trap, a[0], a[1], a[2], a[3], a[4], a[5])
}

// WriteRealOutput writes to a descriptor of the real process.
func WriteRealOutput(fd int, output []byte) {
	for len(output) > 0 {
		size, errno := callRealKernel(unix.SYS_WRITE, uintptr(fd), getAddress(output), uintptr(len(output)))
		if errno != 0 {
			return
		}
		output = output[size:]
	}
}

func requireRealCall(trap uintptr, arguments ...uintptr) uintptr {
	result, errno := callRealKernel(trap, arguments...)
	if errno != 0 {
		failUnsupported("a host on which system call %d fails: %v", trap, errno)
	}
	return result
}

var memoryFileName = []byte("simkernel\x00")

// getMemoryFile moves the content of a regular file to a real memfd.
func (n *inode) getMemoryFile() uintptr {
	if n.memoryFile != 0 {
		return n.memoryFile
	}
	n.memoryFile = requireRealCall(unix.SYS_MEMFD_CREATE, getAddress(memoryFileName), unix.MFD_CLOEXEC)
	size := uintptr(n.size+pageSize-1) &^ (pageSize - 1)
	if requireRealCall(unix.SYS_FTRUNCATE, n.memoryFile, size); n.isAnonymous {
		return n.memoryFile
	}
	address := requireRealCall(unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED, n.memoryFile, 0)
	n.readData(getBytes(address, size), 0)
	for index := range int64(size / pageSize) {
		n.pages[index] = getPointer[page](address + uintptr(index)*pageSize)
	}
	return n.memoryFile
}

// releaseMemory marks the robust futexes of the process as those of a dead owner, and ends its mappings.
func (p *Process) releaseMemory() {
	if p.robustList != nil {
		for entry := p.robustList.first; getPointer[robustListHead](entry) != p.robustList; entry = *getPointer[uintptr](entry) {
			const futexOwnerDied = 0x40000000
			*getPointer[uint32](entry + p.robustList.futexOffset) = futexOwnerDied
		}
	}
	for address, size := range p.mappings {
		requireRealCall(unix.SYS_MUNMAP, address, size)
	}
	clear(p.mappings)
	p.robustList = nil
}

type robustListHead struct{ first, futexOffset uintptr }

func (p *Process) handleMemoryCall(c *call) (uintptr, syscall.Errno) {
	a := c.arguments
	switch c.trap {
	case unix.SYS_MEMFD_CREATE:
		n := p.Machine.disk.newInode(unix.S_IFREG | 0o600)
		n.isAnonymous = true
		return p.openObject(n.openFile(0), unix.O_RDWR|unix.O_CLOEXEC), 0
	case unix.SYS_SET_ROBUST_LIST:
		p.robustList = getPointer[robustListHead](a[0])
		return 0, 0
	case unix.SYS_MMAP:
		if a[3]&unix.MAP_ANONYMOUS == 0 {
			o, found := getObject[*openInode](p, a[4])
			if !found {
				return 0, unix.EBADF
			}
			a[4] = o.getMemoryFile()
		}
		address := requireRealCall(c.trap, a[:]...)
		p.mappings[address] = a[1]
		return address, 0
	case unix.SYS_MREMAP:
		address := requireRealCall(c.trap, a[:]...)
		delete(p.mappings, a[0])
		p.mappings[address] = a[2]
		return address, 0
	case unix.SYS_MUNMAP:
		delete(p.mappings, a[0])
		return callRealKernel(c.trap, a[:]...)
	case unix.SYS_MADVISE:
		if a[2] != unix.MADV_DONTNEED && a[2] != unix.MADV_REMOVE {
			return 0, 0
		}
		return callRealKernel(c.trap, a[:]...)
	}
	failUnsupported("system call %d", c.trap)
	return 0, unix.ENOSYS
}
