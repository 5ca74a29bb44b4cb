package diskio

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxWriteCount bounds the writes in one context. It counts against the sysctl fs.aio-max-nr.
const maxWriteCount = 4

// From linux/aio_abi.h.
const (
	commandWrite = 1 // IOCB_CMD_PWRITE
	flagEventFD  = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb on a little-endian machine.
type controlBlock struct {
	tag        uint64
	_          uint32
	writeFlags uint32
	command    uint16
	_          int16
	descriptor uint32
	address    uint64
	size       uint64
	offset     int64
	_          uint64
	flags      uint32
	eventFD    uint32
}

// completion is struct io_event.
type completion struct {
	tag uint64
	_   uint64
	// result is a byte count or a negated errno.
	result int64
	_      int64
}

// aioContext is a Linux AIO context that signals completions on an eventfd. The event loop collects them
// with raw system calls, because an ordinary one wakes the Go runtime's monitor thread.
type aioContext struct {
	id      uintptr
	eventFD int
	// completions lives here so that collecting them does not allocate.
	completions [maxWriteCount]completion
}

func newAIOContext() (*aioContext, error) {
	eventFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	c := &aioContext{eventFD: eventFD}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxWriteCount, uintptr(unsafe.Pointer(&c.id)), 0); errno != 0 {
		err := fmt.Errorf("io_setup for %d requests (limited by the sysctl fs.aio-max-nr): %w", maxWriteCount, errno)
		return nil, errors.Join(err, unix.Close(eventFD))
	}
	return c, nil
}

// newWriteBlock describes a write with the semantics of O_DSYNC. The caller keeps data, which must be
// on the heap, reachable until the completion with tag. Where the kernel would wait for a lock, an
// allocation or space in the device queue, the submission or the completion reports EAGAIN instead.
func (c *aioContext) newWriteBlock(descriptor uintptr, data []byte, offset int64, tag int) controlBlock {
	return controlBlock{
		tag:        uint64(tag),
		writeFlags: unix.RWF_DSYNC | unix.RWF_NOWAIT,
		command:    commandWrite,
		descriptor: uint32(descriptor),
		address:    uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))),
		size:       uint64(len(data)),
		offset:     offset,
		flags:      flagEventFD,
		eventFD:    uint32(c.eventFD),
	}
}

// collectCompletions does not wait. It resets the eventfd first, so that a completion that it
// misses makes the eventfd readable again. The result is valid until the next call.
func (c *aioContext) collectCompletions() []completion {
	var counter uint64
	// The read fails only with EAGAIN, when the counter is already 0.
	_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(c.eventFD), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
	for {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 0, maxWriteCount,
			uintptr(unsafe.Pointer(&c.completions[0])), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno == 0 {
			return c.completions[:count]
		}
		if errno != unix.EINTR {
			panic(fmt.Sprintf("io_getevents on context %#x: %v", c.id, errno))
		}
	}
}

// close waits for the writes in flight.
func (c *aioContext) close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, c.id, 0, 0); errno != 0 {
		return fmt.Errorf("io_destroy: %w", errno)
	}
	return unix.Close(c.eventFD)
}
