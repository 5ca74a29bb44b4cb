package simkernel

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxDescriptorCount = 4096

// object is what an open file refers to.
type object interface {
	readBytes(buffer []byte) (int, syscall.Errno)
	writeBytes(data []byte) (int, syscall.Errno)
	// getEvents returns the EPOLL bits that are ready.
	getEvents() uint32
	// closeObject runs when the last descriptor is closed.
	closeObject()
	getNotifier() *notifier
}

// notifier reports that the events of an object may have changed. It also has the default methods of object.
type notifier struct {
	waitQueue
	watches []*watch
}

func (n *notifier) notifyWatchers() {
	n.wakeAll()
	for _, w := range n.watches {
		w.markReady()
	}
}

func (n *notifier) getNotifier() *notifier               { return n }
func (*notifier) readBytes([]byte) (int, syscall.Errno)  { return 0, unix.EINVAL }
func (*notifier) writeBytes([]byte) (int, syscall.Errno) { return 0, unix.EINVAL }
func (*notifier) closeObject()                           {}

// file is an open file description, which descriptors of several processes may share.
type file struct {
	object         object
	flags          uintptr
	referenceCount int
}

type descriptor struct {
	file         *file
	closesOnExec bool
}

func newFile(o object, flags uintptr) *file { return &file{object: o, flags: flags} }

func (f *file) releaseReference() {
	if f.referenceCount--; f.referenceCount == 0 {
		for _, w := range slices.Clone(f.object.getNotifier().watches) {
			w.removeWatch()
		}
		f.object.closeObject()
	}
}

// retryWhileBlocked repeats operation after EAGAIN, unless the file is nonblocking or messageFlags has MSG_DONTWAIT.
func (f *file) retryWhileBlocked(messageFlags uintptr, operation func() (int, syscall.Errno)) (int, syscall.Errno) {
	for {
		size, errno := operation()
		if errno != unix.EAGAIN || f.flags&unix.O_NONBLOCK != 0 || messageFlags&unix.MSG_DONTWAIT != 0 {
			return size, errno
		}
		f.object.getNotifier().waitForWake()
	}
}

func (f *file) writeBytes(data []byte) (int, syscall.Errno) {
	return f.retryWhileBlocked(0, func() (int, syscall.Errno) { return f.object.writeBytes(data) })
}

func (p *Process) getFile(fd uintptr) *file {
	if fd >= uintptr(len(p.descriptors)) {
		return nil
	}
	return p.descriptors[fd].file
}

func getObject[T object](p *Process, fd uintptr) (o T, found bool) {
	if f := p.getFile(fd); f != nil {
		o, found = f.object.(T)
	}
	return o, found
}

// addDescriptor returns the lowest free descriptor from fd on.
func (p *Process) addDescriptor(f *file, fd int, closesOnExec bool) uintptr {
	for p.getFile(uintptr(fd)) != nil {
		fd++
	}
	if missingCount := fd + 1 - len(p.descriptors); missingCount > 0 {
		p.descriptors = append(p.descriptors, make([]descriptor, missingCount)...)
	}
	f.referenceCount++
	p.descriptors[fd] = descriptor{f, closesOnExec}
	return uintptr(fd)
}

// openObject takes flags in which O_CLOEXEC and O_NONBLOCK have their usual values.
func (p *Process) openObject(o object, flags uintptr) uintptr {
	return p.addDescriptor(newFile(o, flags&^unix.O_CLOEXEC), 0, flags&unix.O_CLOEXEC != 0)
}

func (p *Process) closeDescriptor(fd uintptr) {
	f := p.descriptors[fd].file
	p.descriptors[fd] = descriptor{}
	f.releaseReference()
}

func (p *Process) controlDescriptor(fd, command, argument uintptr) (uintptr, syscall.Errno) {
	d := &p.descriptors[fd]
	switch command {
	case unix.F_DUPFD, unix.F_DUPFD_CLOEXEC:
		return p.addDescriptor(d.file, int(argument), command == unix.F_DUPFD_CLOEXEC), 0
	case unix.F_GETFL:
		return d.file.flags, 0
	case unix.F_SETFL:
		d.file.flags = d.file.flags&^unix.O_NONBLOCK | argument&unix.O_NONBLOCK
	case unix.F_SETFD:
		d.closesOnExec = argument&unix.FD_CLOEXEC != 0
	case unix.F_GET_SEALS:
		return unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_SEAL, 0
	case unix.F_ADD_SEALS:
	default:
		failUnsupported("fcntl command %d", command)
	}
	return 0, 0
}
