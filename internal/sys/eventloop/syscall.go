package eventloop

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/blocking"
)

// The calls in this file bypass the Go scheduler: an ordinary system call wakes the runtime's
// monitor thread, which then polls every 20 us for a millisecond.

var processStart = time.Now()

// readMonotonic returns CLOCK_MONOTONIC, relative to the start of the process.
func readMonotonic() time.Duration { return time.Since(processStart) }

// wakeRuntimeMonitor makes one ordinary system call.
func wakeRuntimeMonitor() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

// waitEpoll returns no event and no error if a signal interrupts it, so that the runtime can
// preempt the caller. The timeout may be Forever.
func waitEpoll(epollFD int, events []unix.EpollEvent, timeout time.Duration) (int, error) {
	timespec := new(unix.NsecToTimespec(int64(timeout)))
	if timeout == Forever {
		timespec = nil
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(epollFD), uintptr(unsafe.Pointer(&events[0])),
		uintptr(len(events)), uintptr(unsafe.Pointer(timespec)), 0, 0)
	return convertEpollResult(count, errno)
}

func convertEpollResult(count uintptr, errno unix.Errno) (int, error) {
	switch errno {
	case 0:
		return int(count), nil
	case unix.EINTR:
		return 0, nil
	}
	return 0, fmt.Errorf("epoll_pwait2 (requires Linux 5.11): %w", errno)
}

// blockInEpoll is waitEpoll without a timeout, and releases the goroutine's processor. events must be on the heap.
func blockInEpoll(epollFD int, events []unix.EpollEvent) (int, error) {
	return convertEpollResult(callBlockingEpoll(epollFD, &events[0], len(events)))
}

//go:nosplit
//go:noinline
func callBlockingEpoll(epollFD int, events *unix.EpollEvent, maxCount int) (count uintptr, errno unix.Errno) {
	blocking.EnterSyscall()
	count, _, errno = blocking.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(epollFD), uintptr(unsafe.Pointer(events)), uintptr(maxCount), 0, 0, 0)
	blocking.ExitSyscall()
	return count, errno
}

// sleepRaw returns early if a signal interrupts it.
func sleepRaw(duration time.Duration) {
	timespec := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
}

func controlEpoll(epollFD, operation, fd int, events uint32) error {
	if err := unix.EpollCtl(epollFD, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)}); err != nil {
		return fmt.Errorf("epoll_ctl operation %d on descriptor %d: %w", operation, fd, err)
	}
	return nil
}

// enableEpoll decides whether the set outerFD reports the events of the set innerFD, which it contains.
func enableEpoll(outerFD, innerFD int, isEnabled bool) error {
	var events uint32
	if isEnabled {
		events = unix.EPOLLIN
	}
	return controlEpoll(outerFD, unix.EPOLL_CTL_MOD, innerFD, events)
}

// setTimerFD also clears an earlier expiry, so the descriptor never has to be read.
func setTimerFD(fd int, timeout time.Duration) error {
	if err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}, nil); err != nil {
		return fmt.Errorf("timerfd_settime to %v: %w", timeout, err)
	}
	return nil
}

func signalEventFD(fd int) {
	increment := uint64(1)
	// The write fails only after 2^64 increments.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func receiveBytes(fd int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	return int(count), errno
}

func sendBytes(fd int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return int(count), errno
}

// readSendQueueSize returns 0 after an error.
func readSendQueueSize(fd int) int {
	size, _ := readQueueSize(fd, unix.SIOCOUTQNSD)
	return size
}

func readQueueSize(fd int, request uintptr) (int, unix.Errno) {
	var size int32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(&size)))
	return int(size), errno
}

func setTCPOption(fd, option int, value int32) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, uintptr(option), uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

func closeDescriptor(fd int) { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }

func shutDownOutput(fd int) {
	_, _, _ = unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_WR, 0)
}

func isRetryable(errno unix.Errno) bool { return errno == unix.EAGAIN || errno == unix.EINTR }
