package clock

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// System is the host's Clock. All processes of one kernel boot see the same values.
type System struct{}

// Now implements Clock.
func (System) Now() Reading {
	return Reading{Raw: readSource(unix.CLOCK_MONOTONIC_RAW), Boot: readSource(unix.CLOCK_BOOTTIME)}
}

// ReadBoot returns Now().Boot without reading the other clock.
func (System) ReadBoot() Instant { return readSource(unix.CLOCK_BOOTTIME) }

func readSource(clockID int32) Instant {
	var timespec unix.Timespec
	if errno := getClockTime(clockID, &timespec); errno != 0 {
		panic(fmt.Sprintf("clock_gettime of clock %d: %v", clockID, errno))
	}
	return Instant(timespec.Nano())
}

// getClockTimeBySyscall makes a raw call, because an ordinary one wakes the Go runtime's monitor thread.
func getClockTimeBySyscall(clockID int32, timespec *unix.Timespec) unix.Errno {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(timespec)), 0)
	return errno
}
