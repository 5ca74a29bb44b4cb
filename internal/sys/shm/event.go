package shm

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Event is the descriptor of a non-blocking eventfd, with which one process wakes another. Its methods use raw
// system calls, which do not wake the monitor thread of the Go runtime.
type Event int

// NewEvent returns an event that is not signaled.
func NewEvent() (Event, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return Event(descriptor), os.NewSyscallError("eventfd", err)
}

// Signal makes the descriptor readable. An edge-triggered epoll reports every call, without Clear.
func (e Event) Signal() { e.transferCount(unix.SYS_WRITE) }

// Clear makes the descriptor unreadable until the next Signal.
func (e Event) Clear() { e.transferCount(unix.SYS_READ) }

// transferCount can fail only with EAGAIN, when the event already has the requested state.
func (e Event) transferCount(systemCall uintptr) {
	count := uint64(1)
	_, _, _ = unix.RawSyscall(systemCall, uintptr(e), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

// Close closes the descriptor.
func (e Event) Close() error { return unix.Close(int(e)) }
