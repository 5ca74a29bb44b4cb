//go:build !amd64

package clock

import "golang.org/x/sys/unix"

func getClockTime(clockID int32, timespec *unix.Timespec) unix.Errno {
	return getClockTimeBySyscall(clockID, timespec)
}
