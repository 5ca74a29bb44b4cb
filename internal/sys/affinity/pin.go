package affinity

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// ListCPUs returns the numbers of cpus in ascending order.
func ListCPUs(cpus unix.CPUSet) (numbers []int) {
	for cpu := 0; len(numbers) < cpus.Count(); cpu++ {
		if cpus.IsSet(cpu) {
			numbers = append(numbers, cpu)
		}
	}
	return numbers
}

// PinGoroutine binds this goroutine to a thread of its own on cpu. The thread ends with the goroutine.
func PinGoroutine(cpu int) error {
	var cpus unix.CPUSet
	cpus.Set(cpu)
	runtime.LockOSThread()
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(0, &cpus))
}

// LockGoroutine binds this goroutine to a thread of its own, and returns the thread's ID. The thread ends with the goroutine.
func LockGoroutine() (threadID int) {
	runtime.LockOSThread()
	return unix.Gettid()
}
