package affinity

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadProcessTime returns the CPU time of all threads of a process, or 0 if it has exited.
func ReadProcessTime(processID int) time.Duration {
	// This is the result of clock_getcpuclockid(3), which is no system call.
	const schedulerClock = 2
	var timespec unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &timespec)
	return time.Duration(timespec.Nano())
}

// ReadIdleTimes returns for how long each CPU has been idle since the boot.
func ReadIdleTimes() (map[int]time.Duration, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	statistics, err := fileSystem.Stat()
	idleTimes := map[int]time.Duration{}
	for cpu, seconds := range statistics.CPU {
		idleTimes[int(cpu)] = time.Duration((seconds.Idle + seconds.Iowait) * float64(time.Second))
	}
	return idleTimes, err
}
